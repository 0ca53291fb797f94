package dev.braid.core.host;

import dev.braid.base.runtime.Clock;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.random.RandomGenerator;

/** The tasks of one job on one event loop. */
final class JobRunners {
  private final Clock clock;
  private final FinalWritePacer finalWrites;
  private final Long2ObjectLinkedOpenHashMap<TaskRunner> runners =
      new Long2ObjectLinkedOpenHashMap<>();

  /**
   * The runners that have not been running yet, except sources. They yield to the job's other tasks
   * (P3).
   */
  private final Long2ObjectLinkedOpenHashMap<TaskRunner> recoveringRunners =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The recovering sources. Every owner waits for them, so they have a slice of their own. */
  private final Long2ObjectLinkedOpenHashMap<TaskRunner> recoveringSources =
      new Long2ObjectLinkedOpenHashMap<>();

  private long recoverySliceEndNanos;

  JobRunners(Clock clock, RandomGenerator random) {
    this.clock = clock;
    this.finalWrites = new FinalWritePacer(random);
  }

  FinalWritePacer getFinalWrites() {
    return finalWrites;
  }

  void addRunner(long key, TaskRunner runner) {
    runners.put(key, runner);
    (runner.isSource() ? recoveringSources : recoveringRunners).put(key, runner);
  }

  void removeRunner(long key) {
    runners.remove(key);
    recoveringRunners.remove(key);
    recoveringSources.remove(key);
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
    deadline =
        Math.min(deadline, stepRecoveringTasks(recoveringSources, TimeSlice.LIMIT_NANOS, hasLease));
    if (!recoveringRunners.isEmpty()) {
      long limitNanos =
          TimeSlice.computeRecoveryLimitNanos(clock.getNanos() - recoverySliceEndNanos);
      deadline = Math.min(deadline, stepRecoveringTasks(recoveringRunners, limitNanos, hasLease));
      recoverySliceEndNanos = clock.getNanos();
    }
    return Math.min(deadline, finalWrites.grantPermits(clock.getNanos(), runners.size()));
  }

  private long stepRecoveringTasks(
      Long2ObjectLinkedOpenHashMap<TaskRunner> tasks, long limitNanos, boolean hasLease) {
    tasks.values().removeIf(runner -> !runner.isRecovering());
    if (tasks.isEmpty()) {
      return Clock.NEVER;
    }
    long nowNanos = clock.getNanos();
    return TimeSlice.stepTasks(
        tasks,
        clock,
        nowNanos,
        limitNanos,
        runner -> runner.isDue(nowNanos),
        runner -> runner.step(nowNanos, hasLease));
  }
}
