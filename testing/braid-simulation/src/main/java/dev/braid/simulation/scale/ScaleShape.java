package dev.braid.simulation.scale;

import dev.braid.core.coordinator.JobDefaults;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.Parallelism;
import dev.braid.simulation.JobShape;
import dev.braid.simulation.cluster.ClusterShape;

/**
 * The size of a run.
 *
 * @param taskCount the approximate number of tasks, which determines the number of aggregate tasks
 */
record ScaleShape(int workerCount, int sourceCount, int taskCount, int eventsPerSecond) {
  static final int VIEW_COUNT = 2;

  private static final int WORKERS_PER_RACK = 15;

  ScaleShape {
    if (workerCount < 2 * WORKERS_PER_RACK || sourceCount < 1 || eventsPerSecond < 1) {
      throw new IllegalArgumentException(
          "workerCount (%d) must be at least %d, and sourceCount (%d) and eventsPerSecond (%d) positive"
              .formatted(workerCount, 2 * WORKERS_PER_RACK, sourceCount, eventsPerSecond));
    }
  }

  ClusterShape createClusterShape() {
    return new ClusterShape(workerCount, 1, workerCount / WORKERS_PER_RACK, 5, 0);
  }

  /** Returns a job with two views and two sinks, whose other numbers are the defaults. */
  JobShape createJobShape() {
    int sinkTaskCount = JobDefaults.chooseResultPartitionCount(workerCount);
    int viewTaskCount = (taskCount - sourceCount) / VIEW_COUNT - sinkTaskCount;
    int partialCount = Parallelism.ofAggregateCount(viewTaskCount).partialCount();
    int aggregateCount =
        JobDefaults.chooseAggregateCount(viewTaskCount - partialCount, sinkTaskCount);
    return new JobShape(
        VIEW_COUNT,
        VIEW_COUNT,
        1,
        false,
        null,
        sourceCount,
        0,
        Parallelism.ofAggregateCount(aggregateCount),
        HotKeyPolicy.DEFAULT,
        sinkTaskCount,
        sinkTaskCount);
  }
}
