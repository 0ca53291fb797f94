package dev.braid.core.job;

/**
 * The number of tasks of each view.
 *
 * @param fanOut the number of candidate partial tasks of each aggregate task
 */
public record Parallelism(int aggregateCount, int partialCount, int fanOut) {
  /** Returns the default number of partial tasks and fan-out for {@code aggregateCount}. */
  public static Parallelism ofAggregateCount(int aggregateCount) {
    int partialCount = Math.max(4, aggregateCount / 64);
    return new Parallelism(aggregateCount, partialCount, partialCount >= 32 ? 8 : 4);
  }
}
