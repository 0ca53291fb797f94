package dev.braid.core.host;

import dev.braid.base.runtime.Clock;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/** The tasks of one job on one event loop. */
final class JobRunners {
  private final Clock clock;
  private final Long2ObjectLinkedOpenHashMap<TaskRunner> runners =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The runners that have not been running yet. They yield to the job's other tasks (P3). */
  private final Long2ObjectLinkedOpenHashMap<TaskRunner> recoveringRunners =
      new Long2ObjectLinkedOpenHashMap<>();

  private long recoverySliceEndNanos;

  JobRunners(Clock clock) {
    this.clock = clock;
  }

  void addRunner(long key, TaskRunner runner) {
    runners.put(key, runner);
    recoveringRunners.put(key, runner);
  }

  void removeRunner(long key) {
    runners.remove(key);
    recoveringRunners.remove(key);
  }

  boolean isEmpty() {
    return runners.isEmpty();
  }

  /**
   * Gives the running tasks one slice and the recovering ones another. Returns the next deadline.
   */
  long stepTasks(boolean hasLease) {
    long nowNanos = clock.getNanos();
    long deadline =
        TimeSlice.stepTasks(
            runners,
            clock,
            nowNanos,
            TimeSlice.LIMIT_NANOS,
            runner -> !runner.isRecovering() && runner.isDue(nowNanos),
            runner -> runner.isRecovering() ? Clock.NEVER : runner.step(nowNanos, hasLease));
    return Math.min(deadline, stepRecoveringTasks(hasLease));
  }

  private long stepRecoveringTasks(boolean hasLease) {
    recoveringRunners.values().removeIf(runner -> !runner.isRecovering());
    if (recoveringRunners.isEmpty()) {
      return Clock.NEVER;
    }
    long nowNanos = clock.getNanos();
    long deadline =
        TimeSlice.stepTasks(
            recoveringRunners,
            clock,
            nowNanos,
            TimeSlice.computeRecoveryLimitNanos(nowNanos - recoverySliceEndNanos),
            runner -> runner.isDue(nowNanos),
            runner -> runner.step(nowNanos, hasLease));
    recoverySliceEndNanos = clock.getNanos();
    return deadline;
  }
}
