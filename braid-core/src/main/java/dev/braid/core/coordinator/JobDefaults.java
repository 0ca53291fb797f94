package dev.braid.core.coordinator;

import java.util.Comparator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The default numbers of tasks and result partitions for a cluster's size. */
public final class JobDefaults {
  private static final int MIN_SINK_TASK_COUNT = 4;
  private static final int WORKERS_PER_SINK_TASK = 8;

  /** An input partition is sized for 50,000 events/s, and a view writes up to a row for each. */
  private static final int INPUT_PARTITIONS_PER_SINK_TASK = 4;

  private JobDefaults() {}

  /** Returns the number of result partitions of a job with few input partitions. */
  public static int chooseResultPartitionCount(int workerCount) {
    return Math.max(MIN_SINK_TASK_COUNT, workerCount / WORKERS_PER_SINK_TASK);
  }

  /**
   * Returns the number of partitions for a result topic that does not exist yet, which is also the
   * most tasks of a sink. Above the minimum it is the nearest divisor of a given {@code
   * aggregateCount} within a factor of two, so that each owner feeds only one sink task.
   */
  public static int chooseResultPartitionCount(
      int workerCount, int inputPartitionCount, @Nullable Integer aggregateCount) {
    int targetCount =
        Math.max(
            chooseResultPartitionCount(workerCount),
            Math.min(workerCount, inputPartitionCount / INPUT_PARTITIONS_PER_SINK_TASK));
    if (aggregateCount == null || targetCount == MIN_SINK_TASK_COUNT) {
      return targetCount;
    }
    return IntStream.rangeClosed(Math.max(MIN_SINK_TASK_COUNT, targetCount / 2), 2 * targetCount)
        .filter(count -> aggregateCount % count == 0)
        .boxed()
        .min(Comparator.comparingInt(count -> Math.abs(count - targetCount)))
        .orElse(targetCount);
  }

  /**
   * Returns a view's number of aggregate tasks: one for each of the cluster's event loops, rounded
   * up to a multiple of {@code resultPartitionCount}, so that each feeds only one sink task.
   */
  public static int chooseAggregateCount(int loopCount, int resultPartitionCount) {
    int partitionCount = Math.max(1, resultPartitionCount);
    return Math.max(1, (loopCount + partitionCount - 1) / partitionCount) * partitionCount;
  }
}
