package dev.braid.simulation.fault;

import static dev.braid.simulation.runtime.Scheduler.MICROSECOND;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.simulation.Simulation;
import dev.braid.simulation.runtime.Scheduler;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.workload.RandomWorkload;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Decides when which faults hit which tasks, and runs the simulation until the last has begun. */
public final class FaultSchedule {
  /** The faults whose reach is known beforehand, so that P3 and P4 can be decided. */
  private static final List<FaultKind> BOUNDED_KINDS =
      List.of(
          FaultKind.RESTART_TASK,
          FaultKind.HOLD_TASK,
          FaultKind.HOLD_TASK,
          FaultKind.CRASH_WORKER,
          FaultKind.DRAIN_WORKER,
          FaultKind.PAUSE_WORKER,
          FaultKind.PAUSE_EVENT_LOOP,
          FaultKind.PAUSE_HEARTBEAT_THREAD,
          FaultKind.PAUSE_INSIDE_STEP,
          FaultKind.ISOLATE_WORKER,
          FaultKind.CRASH_COORDINATOR,
          FaultKind.PAUSE_COORDINATOR,
          FaultKind.RESTART_WITH_SOURCES,
          FaultKind.CRASH_INSIDE_STEP,
          FaultKind.FREEZE_WORKER,
          FaultKind.BLOCK_HEARTBEATS,
          FaultKind.BLOCK_GRANTS,
          FaultKind.DEGRADE_WORKER_LINKS,
          FaultKind.DEGRADE_INTERFACE,
          FaultKind.STARVE_WORKER,
          FaultKind.CLOSE_CONNECTIONS,
          FaultKind.INTERRUPT_COORDINATOR,
          FaultKind.REPLACE_COORDINATOR,
          FaultKind.DISTURB_TASK_KAFKA,
          FaultKind.CUT_WORKER_FROM_KAFKA,
          FaultKind.DISTURB_TASK_STORAGE,
          FaultKind.DISTURB_COORDINATOR_STORAGE,
          FaultKind.DISTURB_ALL_STORAGE);

  /** The bounded faults that, beside any other one, leave a majority of the coordinators. */
  private static final List<FaultKind> OVERLAPPING_KINDS =
      BOUNDED_KINDS.stream()
          .filter(
              kind ->
                  switch (kind) {
                    case CRASH_COORDINATOR,
                        PAUSE_COORDINATOR,
                        INTERRUPT_COORDINATOR,
                        REPLACE_COORDINATOR ->
                        false;
                    default -> true;
                  })
          .toList();

  private final Simulation simulation;
  private final SeededRandom random;
  private final RandomFaults faults;
  private boolean hasEnded;

  public FaultSchedule(Simulation simulation, RandomWorkload workload) {
    this(simulation, workload::produceRecords);
  }

  /** {@code recordProducer} appends the given number of records. */
  public FaultSchedule(Simulation simulation, IntConsumer recordProducer) {
    this.simulation = simulation;
    this.random = simulation.getContext().random().split();
    this.faults = new RandomFaults(simulation, recordProducer, random);
  }

  /** Injects one fault that lasts long enough to break P3, and waits until it is over. */
  public void runSingleFault() {
    simulation.runFor(random.nextLong(3 * SECOND));
    long durationNanos = random.drawBetween(SECOND, 7 * SECOND);
    faults.injectFault(random.chooseElement(BOUNDED_KINDS), drawTask(), durationNanos);
    simulation.runFor(Math.max(durationNanos, 4 * SECOND));
  }

  /** Injects two or three faults of known reach, each of which begins during all earlier ones. */
  public void runOverlappingFaults() {
    simulation.getCheckers().getScope().declareOverlappingFaults();
    simulation.runFor(random.nextLong(3 * SECOND));
    List<FaultKind> kinds = BOUNDED_KINDS;
    for (int count = random.chooseInt(2, 2, 3); count > 0; count--) {
      injectFault(
          random.chooseElement(kinds), drawTask(), random.drawBetween(3 * SECOND, 7 * SECOND));
      kinds = OVERLAPPING_KINDS;
      simulation.runFor(random.nextLong(1500 * MILLISECOND));
    }
    simulation.runFor(7 * SECOND);
  }

  /**
   * Injects bursts of faults. A run uses few tasks and a burst few kinds, so that faults meet: on
   * one task, on a task and its neighbours, and during a recovery.
   */
  public void runFaultBursts() {
    simulation.getCheckers().getScope().removeBound();
    List<TaskId> targets = Stream.generate(this::drawTask).limit(random.drawBetween(1, 5)).toList();
    List<FaultKind> enabledKinds = new ArrayList<>(List.of(FaultKind.values()));
    // Only a true wall clock reveals a frozen monotonic one, so a run has one of the two faults.
    enabledKinds.remove(
        random.drawChance(0.7) ? FaultKind.SHIFT_WALL_CLOCK : FaultKind.FREEZE_WORKER);
    if (random.drawChance(0.5)) {
      enabledKinds.remove(FaultKind.CORRUPT_CHECKPOINT);
    }
    for (long burstCount = random.drawBetween(1, 4); burstCount > 0; burstCount--) {
      simulation.runFor(random.drawLogUniform(50 * MILLISECOND, 3 * SECOND));
      runBurst(targets, enabledKinds);
    }
    simulation.runFor(random.drawLogUniform(100 * MILLISECOND, 4 * SECOND));
    hasEnded = true;
  }

  public void stopResumingJob() {
    faults.stopResumingJob();
  }

  private void runBurst(List<TaskId> targets, List<FaultKind> enabledKinds) {
    List<FaultKind> kinds = new ArrayList<>();
    for (long count = random.drawBetween(1, 4); count > 0; count--) {
      kinds.add(random.chooseElement(enabledKinds));
    }
    if (random.drawChance(0.6)) {
      kinds.add(random.drawChance(0.6) ? FaultKind.RESTART_TASK : FaultKind.RESTART_WITH_SOURCES);
    }
    if (random.drawChance(0.15)) {
      kinds.add(FaultKind.DESTROY_CHECKPOINTS);
    }
    TaskId mainTarget = random.chooseElement(targets);
    if (random.drawChance(0.3)) {
      // The burst's other faults fall into the preloads and handovers.
      injectFault(FaultKind.DRAIN_WORKER, mainTarget, 0);
      kinds.add(random.nextBoolean() ? FaultKind.CRASH_SUCCESSOR : FaultKind.PAUSE_SUCCESSOR);
      simulation.runFor(random.nextLong(SECOND));
    }
    if (random.drawChance(0.3)) {
      // The worker is revoked without learning of it, so that two epochs run side by side.
      injectFault(FaultKind.BLOCK_HEARTBEATS, mainTarget, 6 * SECOND);
      injectFault(FaultKind.CLOSE_CONNECTIONS, mainTarget, 0);
    }
    for (long count = random.drawBetween(2, 8); count > 0; count--) {
      FaultKind kind = random.chooseElement(kinds);
      TaskId target = random.drawChance(0.5) ? mainTarget : random.chooseElement(targets);
      long durationNanos = random.drawLogUniform(100 * MILLISECOND, 8 * SECOND);
      if (random.drawChance(0.25)) {
        injectDuringRecovery(kind, target, durationNanos);
      } else {
        injectFault(kind, target, durationNanos);
      }
      if (random.drawChance(0.7)) {
        simulation.runFor(random.drawLogUniform(5 * MILLISECOND, 1500 * MILLISECOND));
      }
    }
  }

  private void injectDuringRecovery(FaultKind kind, TaskId target, long durationNanos) {
    TaskState state =
        random.chooseElement(
            List.of(
                TaskState.STOPPED,
                TaskState.RESTORING,
                TaskState.CATCHING_UP,
                TaskState.LAGGING,
                TaskState.RUNNING));
    long delayNanos = random.drawLogUniform(10 * MICROSECOND, 100 * MILLISECOND);
    Scheduler scheduler = simulation.getContext().scheduler();
    simulation
        .getTasks()
        .addTrigger(
            report -> report.state() == state,
            () -> scheduler.schedule(delayNanos, () -> injectFault(kind, target, durationNanos)));
  }

  private void injectFault(FaultKind kind, TaskId target, long durationNanos) {
    if (!hasEnded && simulation.getTasks().findInstance(target) != null) {
      faults.injectFault(kind, target, durationNanos);
    }
  }

  /** Draws the kind first, since a job has few sources and sinks, and they matter as much. */
  private TaskId drawTask() {
    List<TaskId> tasks = simulation.getTopology().listTasks();
    TaskKind kind = random.chooseElement(List.of(TaskKind.values()));
    List<TaskId> tasksOfKind = tasks.stream().filter(task -> task.kind() == kind).toList();
    return random.chooseElement(tasksOfKind.isEmpty() ? tasks : tasksOfKind);
  }
}
