package dev.braid.core.host;

import dev.braid.base.runtime.Clock;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Steps a loop's tasks in turn, for a limited time. Each task's step is bounded, but their sum is
 * not: with many recovering tasks in a cold JVM it reaches a second, during which the loop would
 * answer no read and send nothing.
 */
final class TimeSlice {
  static final long LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MIN_RECOVERY_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** On a saturated loop, all other work gets this many times as long as the recovering tasks. */
  private static final int RUNNING_SHARE = 3;

  private TimeSlice() {}

  /**
   * Returns the slice of the recovering tasks, {@code otherWorkNanos} after their last one. They
   * also get all the time that the loop would be idle, since their next slice then follows at once.
   */
  static long computeRecoveryLimitNanos(long otherWorkNanos) {
    return Math.max(
        MIN_RECOVERY_LIMIT_NANOS, Math.min(LIMIT_NANOS, otherWorkNanos / RUNNING_SHARE));
  }

  /**
   * Returns the earliest deadline that {@code stepTask} returned. If the slice ends first, returns
   * {@code startNanos}, and rotates {@code tasks} so that the next call continues with the rest.
   *
   * @param isDue whether a task's step does any work. Only such a step is timed.
   */
  static <T> long stepTasks(
      Long2ObjectLinkedOpenHashMap<T> tasks,
      Clock clock,
      long startNanos,
      long limitNanos,
      Predicate<T> isDue,
      ToLongFunction<T> stepTask) {
    long deadlineNanos = Clock.NEVER;
    int steppedCount = 0;
    for (T task : tasks.values()) {
      boolean isTimed = isDue.test(task);
      deadlineNanos = Math.min(deadlineNanos, stepTask.applyAsLong(task));
      steppedCount++;
      if (isTimed && clock.getNanos() - startNanos >= limitNanos) {
        break;
      }
    }
    if (steppedCount == tasks.size()) {
      return deadlineNanos;
    }
    for (int index = 0; index < steppedCount; index++) {
      tasks.getAndMoveToLast(tasks.firstLongKey());
    }
    return startNanos;
  }
}
