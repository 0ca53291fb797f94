package dev.braid.server.api;

import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.server.http.HttpException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Waits until each source of a job's first views has passed a truncation check that began after
 * this wait. A source that is down may not have noticed that an added view would count less.
 */
final class TruncationCheckWait {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long POLL_INTERVAL_MILLIS = 200;

  /** The check that was running at the first observation began too early. */
  private static final int REQUIRED_CHECK_COUNT = 2;

  private record SourceEpoch(int partition, int epoch) {}

  private final CoordinatorAccess access;
  private final NodeClient client;
  private final JobTopology job;
  private final long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
  private final Map<SourceEpoch, Long> firstCheckCounts = new HashMap<>();
  private final BitSet checkedPartitions = new BitSet();

  TruncationCheckWait(CoordinatorAccess access, NodeClient client, JobTopology job) {
    this.access = access;
    this.client = client;
    this.job = job;
  }

  /** Returns the job's status once all checks have passed or one has failed, or fails with 503. */
  CompletableFuture<JobStatus> waitForChecks() {
    return access
        .submitQuery(coordinator -> JobSnapshot.captureJob(coordinator, job.name()))
        .thenApply(
            found ->
                found.orElseThrow(
                    () -> HttpException.ofConflict("job '" + job.name() + "' was deleted")))
        .thenCompose(
            snapshot ->
                JobStatistics.pollSources(client, snapshot)
                    .thenCompose(statistics -> continueWait(snapshot.status(), statistics)));
  }

  private CompletableFuture<JobStatus> continueWait(JobStatus status, JobStatistics statistics) {
    statistics.listPrimarySources().forEach(this::recordCheckCount);
    int partition = checkedPartitions.nextClearBit(0);
    if (partition >= job.countSources()
        || !status.truncatedSources().isEmpty()
        || status.state() == JobStatus.State.CANCELLED) {
      return CompletableFuture.completedFuture(status);
    }
    if (System.nanoTime() - deadlineNanos >= 0) {
      throw HttpException.ofUnavailable(
          "%s has not confirmed that its partition still has all counted records, so an added view might count less; try again when it runs"
              .formatted(job.getTaskName(TaskId.ofSource(job.findPrimaryGroup(), partition))));
    }
    return CompletableFuture.runAsync(
            () -> {},
            CompletableFuture.delayedExecutor(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS))
        .thenCompose(unused -> waitForChecks());
  }

  private void recordCheckCount(TaskStatistics source) {
    Long checkCount = source.values().get(TaskMetric.TRUNCATION_CHECKS);
    if (checkCount != null) {
      int partition = source.task().index();
      long firstCount =
          firstCheckCounts.computeIfAbsent(
              new SourceEpoch(partition, source.epoch()), absent -> checkCount);
      if (checkCount - firstCount >= REQUIRED_CHECK_COUNT) {
        checkedPartitions.set(partition);
      }
    }
  }
}
