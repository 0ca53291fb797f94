package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.TaskPlacement;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** The timeouts of one coordinator's attempt to stop the cluster. */
final class StopTimeouts {
  private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Without a majority there are no leases, and so no checkpoints. */
  private static final long MAJORITY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Tasks repeat their uploads during a store outage, and report that as activity. */
  private static final long STORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A sink can repeat its scan without end. This is below a node's default exit timeout. */
  private static final long SINK_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(4);

  private final Clock clock;
  private final long startNanos;

  /** By task key, the last reported activity count. */
  private final Map<Long, Integer> activityCounts = new HashMap<>();

  private long highestProgress;
  private long progressNanos;
  private long majorityNanos;
  private long storeContactNanos;
  private long sinkDeadlineNanos;

  StopTimeouts(Clock clock) {
    this.clock = clock;
    startNanos = clock.getNanos();
    progressNanos = startNanos;
    majorityNanos = startNanos;
    storeContactNanos = startNanos;
    sinkDeadlineNanos = startNanos;
  }

  void recordContacts(boolean reachesMajority, boolean reachesStore) {
    majorityNanos = reachesMajority ? clock.getNanos() : majorityNanos;
    storeContactNanos = reachesStore ? clock.getNanos() : storeContactNanos;
  }

  /** Takes a number that rises whenever a task advances or a request is stored. */
  void recordProgress(long progress) {
    if (progress > highestProgress) {
      highestProgress = progress;
      progressNanos = clock.getNanos();
    }
  }

  void recordReport(TaskReport report) {
    int activityCount = report.stopProgress().activityCount();
    long key = TaskPlacement.packKey(report.jobId(), report.task());
    if (activityCount != Objects.requireNonNullElse(activityCounts.put(key, activityCount), 0)) {
      progressNanos = clock.getNanos();
      // Earlier activity must not delay a stop whose shortfall is known at once.
      if (report.task().kind() == TaskKind.SINK
          && progressNanos - startNanos >= PROGRESS_TIMEOUT_NANOS) {
        sinkDeadlineNanos =
            Math.min(progressNanos + PROGRESS_TIMEOUT_NANOS, startNanos + SINK_TIMEOUT_NANOS);
      }
    }
  }

  /** Returns whether a sink works, even if its owners' delivery timeouts have expired. */
  boolean isSinkActive() {
    return clock.getNanos() < sinkDeadlineNanos;
  }

  boolean isProgressOverdue() {
    return clock.getNanos() - progressNanos >= PROGRESS_TIMEOUT_NANOS;
  }

  /** Returns whether the coordinator should exit without a stored outcome. */
  boolean isOutcomeOverdue() {
    return clock.getNanos() - majorityNanos >= MAJORITY_TIMEOUT_NANOS
        || clock.getNanos() - Math.min(storeContactNanos, progressNanos) >= STORE_TIMEOUT_NANOS;
  }
}
