package dev.braid.simulation.fault;

import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.simulation.FailoverMonitor;
import dev.braid.simulation.Simulation;
import dev.braid.simulation.runtime.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Injects up to three long, overlapping faults whose delays are bounded, and runs until they have
 * ended. Together they hit fewer than half of the workers, so the others can take all tasks.
 */
public final class FailoverSchedule {
  private enum Kind {
    CUT_GROUP,
    CUT_PAIR,
    CUT_FROM_KAFKA,
    LOSSY_WORKER,
    STARVED_WORKER,
    STARVED_CLUSTER,
    CRASHED_WORKER,
    PAUSED_WORKER,
    HELD_TASK,
    RESTARTED_TASK
  }

  private static final long MAX_DURATION_NANOS = 25 * SECOND;

  private final Simulation simulation;
  private final SeededRandom random;
  private final RandomPartialFaults partial;
  private final List<String> healthyMachines;
  private final int minHealthyCount;

  public FailoverSchedule(Simulation simulation) {
    this.simulation = simulation;
    this.random = simulation.getContext().random().split();
    this.partial = new RandomPartialFaults(simulation, random);
    this.healthyMachines = new ArrayList<>(simulation.getCluster().listWorkerMachines());
    this.minHealthyCount = healthyMachines.size() / 2 + 1;
  }

  public void runFaults() {
    simulation.runUntilAllTasksRun();
    simulation.runFor(random.drawBetween(SECOND, 5 * SECOND));
    // A task may move to a worker that an earlier fault has hit, so P4's scope is not known.
    simulation.getCheckers().getScope().removeBound();
    FailoverMonitor.startChecking(simulation);
    long endNanos = 0;
    if (random.drawChance(0.3)) {
      // The recoveries from the other faults then find one of their senders down.
      long holdNanos = random.drawBetween(10 * SECOND, MAX_DURATION_NANOS);
      restartTask(random.nextBoolean() ? TaskKind.SOURCE : TaskKind.PARTIAL, holdNanos);
      endNanos = simulation.getContext().getNanos() + holdNanos;
      simulation.runFor(random.nextLong(3 * SECOND));
      if (random.nextBoolean()) {
        restartTask(TaskKind.AGGREGATE, 0);
      }
    }
    for (int count = random.chooseInt(1, 1, 2, 2, 3); count > 0; count--) {
      // Half of the faults end near the time at which the coordinators react.
      long durationNanos =
          random.drawBetween(SECOND / 2, random.nextBoolean() ? 5 * SECOND : MAX_DURATION_NANOS);
      injectFault(random.chooseElement(List.of(Kind.values())), durationNanos);
      endNanos = Math.max(endNanos, simulation.getContext().getNanos() + durationNanos);
      simulation.runFor(random.nextLong(durationNanos));
    }
    simulation.runFor(Math.max(0, endNanos - simulation.getContext().getNanos()) + 4 * SECOND);
  }

  private void injectFault(Kind kind, long durationNanos) {
    int spareCount = healthyMachines.size() - minHealthyCount;
    if (spareCount < (kind == Kind.CUT_PAIR ? 2 : 1)) {
      restartAnyTask(0);
      return;
    }
    simulation.getContext().coverage().countPath("bounded fault " + kind);
    switch (kind) {
      case CUT_GROUP ->
          partial.cutFromWorkers(takeMachines(1 + random.nextInt(spareCount)), durationNanos);
      case CUT_PAIR -> partial.cutFromWorker(takeMachine(), takeMachine(), durationNanos);
      case CUT_FROM_KAFKA ->
          partial.cutFromKafka(takeMachines(1 + random.nextInt(spareCount)), durationNanos);
      case LOSSY_WORKER -> partial.degradeInterface(takeMachine(), durationNanos);
      case STARVED_WORKER -> partial.starveWorker(takeMachine(), durationNanos);
      case STARVED_CLUSTER -> partial.starveCluster(durationNanos);
      case CRASHED_WORKER -> crashWorker(takeMachine(), durationNanos);
      case PAUSED_WORKER -> pauseWorker(takeMachine(), durationNanos);
      case HELD_TASK -> restartAnyTask(durationNanos);
      case RESTARTED_TASK -> restartAnyTask(0);
    }
  }

  private void crashWorker(String machine, long downtimeNanos) {
    recordWorkerFailure(machine, downtimeNanos);
    simulation.getFaults().crashNode(machine, random.nextBoolean());
    simulation
        .getContext()
        .scheduler()
        .schedule(downtimeNanos, () -> simulation.getCluster().startNode(machine));
  }

  private void pauseWorker(String machine, long durationNanos) {
    recordWorkerFailure(machine, durationNanos);
    simulation.getFaults().pauseNode(machine, durationNanos);
  }

  private void restartAnyTask(long holdNanos) {
    restartTask(random.chooseElement(simulation.getTopology().listTasks()).kind(), holdNanos);
  }

  private void restartTask(TaskKind kind, long holdNanos) {
    TaskId task =
        random.chooseElement(
            simulation.getTopology().listTasks().stream()
                .filter(each -> each.kind() == kind)
                .toList());
    simulation.getCheckers().getDelayBounds().recordTaskOutage(task, holdNanos);
    simulation.getFaults().restartTask(task, holdNanos);
  }

  private void recordWorkerFailure(String machine, long durationNanos) {
    simulation.getCheckers().getDelayBounds().recordWorkerFailure(List.of(machine), 0);
    simulation.getCheckers().getRevocation().recordFault(machine, durationNanos);
  }

  private List<String> takeMachines(int machineCount) {
    return Stream.generate(this::takeMachine).limit(machineCount).toList();
  }

  private String takeMachine() {
    return healthyMachines.remove(random.nextInt(healthyMachines.size()));
  }
}
