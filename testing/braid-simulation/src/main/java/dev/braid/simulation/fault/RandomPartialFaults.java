package dev.braid.simulation.fault;

import static dev.braid.simulation.runtime.Scheduler.MICROSECOND;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.simulation.Simulation;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.runtime.SeededRandom;
import java.util.List;

/** Draws the details of {@link PartialFaults}. */
final class RandomPartialFaults {
  private final SimulatedCluster cluster;
  private final PartialFaults faults;
  private final SeededRandom random;

  RandomPartialFaults(Simulation simulation, SeededRandom random) {
    this.cluster = simulation.getCluster();
    this.faults = new PartialFaults(simulation);
    this.random = random;
  }

  /** Returns {@code machine} and each other worker with a chance of one in three. */
  List<String> drawGroup(String machine) {
    return cluster.listWorkerMachines().stream()
        .filter(worker -> worker.equals(machine) || random.nextInt(3) == 0)
        .toList();
  }

  void cutFromWorkers(List<String> machines, long durationNanos) {
    faults.cutFromWorkers(drawCut(machines, durationNanos));
  }

  void cutFromWorker(String machine, String peer, long durationNanos) {
    faults.cutFromWorker(drawCut(List.of(machine), durationNanos), peer);
  }

  void cutFromKafka(List<String> machines, long durationNanos) {
    faults.cutFromKafka(drawCut(machines, durationNanos));
  }

  void degradeInterface(String machine, long durationNanos) {
    faults.degradeInterface(
        machine,
        random.chooseInt(0, 50, 200, 200, 400) * MILLISECOND,
        random.chooseDouble(0.02, 0.02, 0.1, 0.3),
        durationNanos);
  }

  void starveWorker(String machine, long durationNanos) {
    faults.starveWorker(
        machine, random.drawLogUniform(MILLISECOND, 100 * MILLISECOND), durationNanos);
  }

  void starveCluster(long durationNanos) {
    faults.starveCluster(random.drawLogUniform(200 * MICROSECOND, 10 * MILLISECOND), durationNanos);
  }

  private Cut drawCut(List<String> machines, long durationNanos) {
    Cut cut = Cut.of(machines, durationNanos);
    if (random.nextBoolean()) {
      cut = cut.withDirection(random.chooseElement(List.of(Cut.Direction.values())));
    }
    return random.drawChance(0.3)
        ? cut.withFlapping(
            random.drawLogUniform(200 * MILLISECOND, 5 * SECOND),
            random.drawLogUniform(200 * MILLISECOND, 5 * SECOND))
        : cut;
  }
}
