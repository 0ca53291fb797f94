package dev.braid.core.host;

import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Tells whether a task that prepares for a stop still works, so that a shutdown waits for it. */
final class StopActivity {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Each of these stands still once a job without new input has finished, or is blocked. */
  private static final List<TaskMetric> WORK_COUNTERS =
      List.of(
          TaskMetric.RECORDS_READ,
          TaskMetric.BACKFILLED_RECORDS,
          TaskMetric.DELTAS_APPLIED,
          TaskMetric.ROWS_WRITTEN,
          TaskMetric.RESTORED_BYTES);

  private long nextCheckNanos;
  private long workCount;

  StopActivity(long nowNanos, TaskStatistics statistics, long scanStepCount) {
    checkActivity(nowNanos, statistics, scanStepCount);
  }

  long getNextCheckNanos() {
    return nextCheckNanos;
  }

  /** Returns whether a counter has changed since the previous check. */
  boolean checkActivity(long nowNanos, TaskStatistics statistics, long scanStepCount) {
    long previousCount = workCount;
    workCount =
        scanStepCount
            + WORK_COUNTERS.stream()
                .mapToLong(metric -> statistics.values().getOrDefault(metric, 0L))
                .sum();
    nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
    return workCount != previousCount;
  }
}
