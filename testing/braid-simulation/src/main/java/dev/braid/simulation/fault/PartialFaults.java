package dev.braid.simulation.fault;

import static dev.braid.simulation.runtime.Scheduler.MICROSECOND;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.simulation.Simulation;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.runtime.PacketPaths;
import dev.braid.simulation.runtime.PacketPaths.PathFault;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.RemoteService.Request;
import dev.braid.simulation.runtime.SharedProcessor;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulatedNetwork.Message;
import dev.braid.simulation.runtime.SimulatedThread;
import dev.braid.simulation.runtime.SimulationContext;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Injects the faults during which workers still reach the coordinators, and tells the checkers
 * which delays and revocations each one permits.
 */
public final class PartialFaults {
  /** A heartbeat costs this many times less than an action of a task's thread. */
  private static final int HEARTBEAT_COST_DIVISOR = 50;

  private final Simulation simulation;
  private final SimulationContext context;

  public PartialFaults(Simulation simulation) {
    this.simulation = simulation;
    this.context = simulation.getContext();
  }

  /** Cuts the links between the group and all other workers. */
  public void cutFromWorkers(Cut cut) {
    recordCut(cut, "the other workers", cut.machines());
    cutLinks(cut, thread -> !cut.includesThread(thread));
  }

  /** Cuts the links between the group and {@code peer}. Either end may lose its tasks. */
  public void cutFromWorker(Cut cut, String peer) {
    recordCut(cut, peer, Stream.concat(cut.machines().stream(), Stream.of(peer)).toList());
    cutLinks(cut, thread -> thread.getProcess().getMachine().equals(peer));
  }

  public void cutFromKafka(Cut cut) {
    recordCut(cut, "Kafka", cut.machines());
    RemoteService kafka = simulation.getKafka().getService();
    cutServicePaths(kafka.getRequestPaths(), cut, true);
    cutServicePaths(kafka.getReplyPaths(), cut, false);
  }

  /** Cuts the group off from the broker that gets the requests of {@code taskName}. */
  public void cutFromBroker(Cut cut, String taskName) {
    recordCut(cut, "the broker of " + taskName, cut.machines());
    Predicate<Request> isLost =
        request -> cut.includesThread(request.sender()) && request.target().equals(taskName);
    simulation
        .getKafka()
        .getService()
        .getRequestPaths()
        .getFaults()
        .addFault(PathFault.ofCut(isLost), cut.durationNanos());
  }

  /** Delays and loses the packets that {@code machine} sends to anyone, as netem does. */
  public void degradeInterface(
      String machine, long delayNanos, double lossRate, long durationNanos) {
    recordSlowWorker(
        "delay the packets of %s by %d ms, with loss %s"
            .formatted(machine, delayNanos / MILLISECOND, lossRate),
        machine,
        durationNanos);
    Predicate<Message> isSent = message -> message.isFrom(machine) && !message.isTo(machine);
    simulation
        .getNetwork()
        .getPaths()
        .getFaults()
        .addFault(new PathFault<>(isSent, lossRate, delayNanos), durationNanos);
    Predicate<Request> isRequested =
        request -> request.sender().getProcess().getMachine().equals(machine);
    for (RemoteService service :
        List.of(simulation.getKafka().getService(), simulation.getBucket().getService())) {
      service
          .getRequestPaths()
          .getFaults()
          .addFault(new PathFault<>(isRequested, lossRate, delayNanos), durationNanos);
    }
  }

  /** Puts all threads of {@code machine} on one core, where an action takes {@code actionNanos}. */
  public void starveWorker(String machine, long actionNanos, long durationNanos) {
    recordSlowWorker(describeStarvation(machine, actionNanos), machine, durationNanos);
    shareProcessor(List.of(machine), actionNanos, durationNanos);
  }

  /** Puts all workers on one core. Moving tasks cannot help, so no worker may be revoked. */
  public void starveCluster(long actionNanos, long durationNanos) {
    simulation
        .getFaults()
        .recordFault(describeStarvation("all workers", actionNanos), durationNanos);
    simulation.getCheckers().getScope().removeBound();
    simulation.getCheckers().getDelayBounds().recordClusterOverload(durationNanos);
    shareProcessor(simulation.getCluster().listWorkerMachines(), actionNanos, durationNanos);
  }

  private void cutLinks(Cut cut, Predicate<SimulatedThread> isPeer) {
    long startNanos = context.getNanos();
    Predicate<Message> isLost =
        message -> {
          boolean isOutgoing =
              cut.includesThread(message.sender()) && isPeer.test(message.receiver());
          boolean isIncoming =
              cut.includesThread(message.receiver()) && isPeer.test(message.sender());
          return message.traffic() == SimulatedNetwork.Traffic.DATA
              && (isOutgoing || isIncoming)
              && cut.losesPacket(isOutgoing, context.getNanos() - startNanos);
        };
    simulation
        .getNetwork()
        .getPaths()
        .getFaults()
        .addFault(PathFault.ofCut(isLost), cut.durationNanos());
  }

  private void cutServicePaths(PacketPaths<Request> paths, Cut cut, boolean isOutgoing) {
    long startNanos = context.getNanos();
    Predicate<Request> isLost =
        request ->
            cut.includesThread(request.sender())
                && cut.losesPacket(isOutgoing, context.getNanos() - startNanos);
    paths.getFaults().addFault(PathFault.ofCut(isLost), cut.durationNanos());
  }

  private void shareProcessor(List<String> machines, long actionNanos, long durationNanos) {
    SharedProcessor processor = new SharedProcessor(context, durationNanos);
    for (WorkerProcess worker : simulation.getCluster().listWorkers()) {
      if (machines.contains(worker.getMachine())) {
        worker
            .getProcess()
            .getThreads()
            .forEach(thread -> thread.runOnProcessor(processor, actionNanos));
        worker.getHeartbeatThread().runOnProcessor(processor, actionNanos / HEARTBEAT_COST_DIVISOR);
      }
    }
  }

  private void recordCut(Cut cut, String peerDescription, List<String> machines) {
    recordFault("cut " + cut + " off from " + peerDescription, machines, cut.durationNanos());
    simulation
        .getCheckers()
        .getDelayBounds()
        .recordWorkerFailure(machines, cut.isFlapping() ? cut.durationNanos() : 0);
  }

  private void recordSlowWorker(String description, String machine, long durationNanos) {
    recordFault(description, List.of(machine), durationNanos);
    simulation.getCheckers().getDelayBounds().recordSlowWorker(machine);
  }

  private void recordFault(String description, List<String> machines, long durationNanos) {
    simulation.getFaults().recordFault(description, durationNanos);
    for (String machine : machines) {
      simulation.getFaults().addToScope(machine, durationNanos);
      simulation.getCheckers().getRevocation().recordFault(machine, durationNanos);
    }
  }

  private static String describeStarvation(String target, long actionNanos) {
    return "starve %s, with %d us for each action".formatted(target, actionNanos / MICROSECOND);
  }
}
