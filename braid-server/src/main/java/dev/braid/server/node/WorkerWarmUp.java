package dev.braid.server.node;

import dev.braid.base.runtime.Clock;
import dev.braid.core.connector.Connectors;
import dev.braid.core.host.HostAssignment;
import dev.braid.core.host.TaskAssignment;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.warmup.SpareCpuBudget;
import dev.braid.core.warmup.WarmUp;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.IdleCpuMeter;
import dev.braid.server.runtime.SystemClock;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Runs a worker's warm-ups on a loop of their own, within a {@link SpareCpuBudget}, and then ends
 * that loop. See journal/new-jvm.md.
 */
final class WorkerWarmUp {
  /** New tasks need the CPUs and the compiler before a measurement can show it. */
  private static final long NEW_TASK_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A worker that joins a running job delays handovers to it for at most this long. */
  private static final long MAX_HANDOVER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final Clock clock = SystemClock.INSTANCE;
  private final SpareCpuBudget budget =
      new SpareCpuBudget(IdleCpuMeter.ofThisProcess()::measureIdleNanos, clock.getNanos());
  private final EventLoop loop;
  private final RecoveryWarmUp recovery;
  private final List<WarmUp> unfinishedWarmUps = new ArrayList<>();
  private final Set<Long> knownTaskKeys = new HashSet<>();
  private long pauseEndNanos = Long.MIN_VALUE;
  private volatile long handoverDelayEndNanos = Long.MIN_VALUE;

  WorkerWarmUp(EventLoop loop, Connectors connectors, Optional<WarmUp> storeWarmUp) {
    this.loop = loop;
    recovery = new RecoveryWarmUp(connectors);
    unfinishedWarmUps.add(recovery);
    storeWarmUp.ifPresent(unfinishedWarmUps::add);
    loop.setStateMachine(this::step);
  }

  /** Takes the assignment of any of the worker's loops, on any thread. */
  void handleAssignment(HostAssignment assignment, ClusterState state) {
    loop.execute(() -> applyAssignment(assignment, state));
  }

  /** Ends the warm-ups that have not finished, from any thread. */
  void cancelWarmUps() {
    loop.execute(
        () -> {
          unfinishedWarmUps.forEach(WarmUp::close);
          unfinishedWarmUps.clear();
        });
  }

  /** Returns whether a handover would end a new worker's warm-up, and run on uncompiled code. */
  boolean isDelayingHandovers() {
    return clock.getNanos() < handoverDelayEndNanos;
  }

  private void applyAssignment(HostAssignment assignment, ClusterState state) {
    long nowNanos = clock.getNanos();
    for (TaskAssignment task : assignment.tasks()) {
      if (knownTaskKeys.add(TaskPlacement.packKey(task.jobId(), task.task()))) {
        pauseEndNanos = nowNanos + NEW_TASK_PAUSE_NANOS;
      }
    }
    if (assignment.tasks().stream().anyMatch(task -> task.epoch() > 1) || hasEndedWorkers(state)) {
      recovery.cancelJob();
    }
    if (!recovery.isFinished()
        && recovery.updateJobs(assignment.jobs(), state.getSessions().size(), nowNanos)) {
      handoverDelayEndNanos = nowNanos + MAX_HANDOVER_DELAY_NANOS;
    }
  }

  /** A copy of such a job could end this worker too, even after its task was failed. */
  private static boolean hasEndedWorkers(ClusterState state) {
    return state.getJobs().stream()
        .filter(JobState::isRunning)
        .limit(1)
        .anyMatch(job -> !job.listCrashes().isEmpty());
  }

  private long step() {
    long startNanos = clock.getNanos();
    long deadlineNanos =
        startNanos < pauseEndNanos ? pauseEndNanos : budget.computeNextStepNanos(startNanos);
    if (deadlineNanos <= startNanos) {
      deadlineNanos = Clock.NEVER;
      for (WarmUp warmUp : unfinishedWarmUps) {
        // A later warm-up runs only while the earlier ones wait.
        if (deadlineNanos > startNanos && !warmUp.isFinished()) {
          deadlineNanos = Math.min(deadlineNanos, warmUp.step(startNanos));
        }
      }
      budget.recordStep(clock.getNanos() - startNanos);
    }
    closeFinishedWarmUps();
    return deadlineNanos;
  }

  private void closeFinishedWarmUps() {
    for (WarmUp warmUp : unfinishedWarmUps.stream().filter(WarmUp::isFinished).toList()) {
      warmUp.close();
      unfinishedWarmUps.remove(warmUp);
    }
    if (recovery.isFinished()) {
      handoverDelayEndNanos = Long.MIN_VALUE;
    }
    if (unfinishedWarmUps.isEmpty()) {
      loop.requestClose(knownTaskKeys::clear);
    }
  }
}
