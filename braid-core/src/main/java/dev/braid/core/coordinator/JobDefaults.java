package dev.braid.core.coordinator;

/** The default numbers of tasks and result partitions for a cluster's size. */
public final class JobDefaults {
  private static final int MIN_SINK_TASK_COUNT = 4;
  private static final int WORKERS_PER_SINK_TASK = 8;

  private JobDefaults() {}

  /** Returns the number of partitions for a result topic that does not exist yet. */
  public static int chooseResultPartitionCount(int workerCount) {
    return Math.max(MIN_SINK_TASK_COUNT, workerCount / WORKERS_PER_SINK_TASK);
  }

  public static int chooseSinkTaskCount(int workerCount, int resultPartitionCount) {
    return Math.min(resultPartitionCount, chooseResultPartitionCount(workerCount));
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
