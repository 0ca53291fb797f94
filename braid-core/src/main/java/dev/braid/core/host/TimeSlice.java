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

  private TimeSlice() {}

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
      Predicate<T> isDue,
      ToLongFunction<T> stepTask) {
    long deadlineNanos = Clock.NEVER;
    int steppedCount = 0;
    for (T task : tasks.values()) {
      boolean isTimed = isDue.test(task);
      deadlineNanos = Math.min(deadlineNanos, stepTask.applyAsLong(task));
      steppedCount++;
      if (isTimed && clock.getNanos() - startNanos >= LIMIT_NANOS) {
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
