package dev.braid.simulation.fault;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.simulation.Simulation;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulatedProcess;
import java.util.List;
import java.util.function.Predicate;

/** Faults of the network, with random details. */
final class NetworkFaults {
  private final SimulatedCluster cluster;
  private final FaultInjector faults;
  private final SeededRandom random;

  NetworkFaults(Simulation simulation, SeededRandom random) {
    this.cluster = simulation.getCluster();
    this.faults = simulation.getFaults();
    this.random = random;
  }

  /** Blocks one direction between a worker and all coordinators, or all but one. */
  void blockControlTraffic(String machine, boolean isOutgoing, long durationNanos) {
    String spared =
        random.drawChance(0.3) ? random.chooseElement(cluster.listCoordinatorMachines()) : "none";
    Predicate<SimulatedNetwork.Message> filter =
        message ->
            message.traffic() == SimulatedNetwork.Traffic.CONTROL
                && (isOutgoing ? message.isFrom(machine) : message.isTo(machine))
                && !message.crossesBoundaryOf(spared);
    faults.disturbLinksOf(
        machine,
        "block %s %s, except for %s"
            .formatted(isOutgoing ? "heartbeats from" : "grants to", machine, spared),
        SimulatedNetwork.LinkFault.ofPartition(filter),
        durationNanos);
  }

  void blockLink(String machine, long durationNanos) {
    String peer = random.chooseElement(cluster.listProcesses()).getMachine();
    String source = random.nextBoolean() ? machine : peer;
    String destination = source.equals(machine) ? peer : machine;
    faults.disturbNetwork(
        "block messages from " + source + " to " + destination,
        SimulatedNetwork.LinkFault.ofPartition(
            message -> message.isFrom(source) && message.isTo(destination)),
        durationNanos);
  }

  void splitCluster(long durationNanos) {
    List<String> side =
        cluster.listProcesses().stream()
            .map(SimulatedProcess::getMachine)
            .filter(machine -> random.nextBoolean())
            .toList();
    faults.disturbNetwork(
        "cut off " + side,
        SimulatedNetwork.LinkFault.ofPartition(
            message ->
                side.stream().anyMatch(message::isFrom) != side.stream().anyMatch(message::isTo)),
        durationNanos);
    if (random.nextBoolean()) {
      faults.disturbStore(
          "cut off " + side + " from the store",
          RemoteService.ServiceFault.ofOutage(
              request -> side.contains(request.sender().getProcess().getMachine())),
          durationNanos);
    }
  }

  void degradeLinksOf(String machine, long durationNanos) {
    SimulatedNetwork.LinkFault fault =
        drawDegradation(message -> message.isFrom(machine) || message.isTo(machine));
    faults.disturbLinksOf(
        machine, "degrade the links of " + machine + ": " + fault, fault, durationNanos);
  }

  void degradeAllLinks(long durationNanos) {
    SimulatedNetwork.LinkFault fault = drawDegradation(message -> true);
    faults.disturbNetwork("degrade all links: " + fault, fault, durationNanos);
  }

  /** Half of these spare control traffic, so that leases hold while data is disturbed. */
  private SimulatedNetwork.LinkFault drawDegradation(Predicate<SimulatedNetwork.Message> filter) {
    return new SimulatedNetwork.LinkFault(
        random.nextBoolean()
            ? filter
            : filter.and(message -> message.traffic() == SimulatedNetwork.Traffic.DATA),
        random.chooseDouble(0, 0.05, 0.3),
        random.chooseDouble(0, 0.1, 0.3),
        random.chooseInt(5, 200, 8000) * MILLISECOND);
  }

  /** Drops the packets between two workers, which both still reach the coordinators. */
  void breakWorkerLink(String machine, long durationNanos) {
    String peer = random.chooseElement(cluster.listWorkerMachines());
    faults.disturbNetwork(
        "drop the packets between " + machine + " and " + peer,
        SimulatedNetwork.LinkFault.ofPartition(
            message ->
                message.traffic() == SimulatedNetwork.Traffic.DATA
                    && message.crossesBoundaryOf(machine)
                    && message.crossesBoundaryOf(peer)),
        durationNanos);
  }
}
