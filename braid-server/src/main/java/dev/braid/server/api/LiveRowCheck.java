package dev.braid.server.api;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.plan.WindowPlan;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;

/**
 * Asks a view's owners whether a result topic's retention has reached rows of unexpired windows.
 */
final class LiveRowCheck {
  /**
   * A rewrite pauses the sink while it reads the whole topic, and a large topic loses a segment
   * every few minutes. So two rewrites are at least this fraction of the topic's time span apart.
   */
  private static final int REWRITE_INTERVAL_DIVISOR = 100;

  private final CoordinatorAccess access;
  private final NodeClient client;
  private final Map<String, Long> nextRewriteMillisByTopicId = new HashMap<>();

  LiveRowCheck(CoordinatorAccess access, NodeClient client) {
    this.access = access;
    this.client = client;
  }

  /** Returns whether the sink must now write the rows up to {@code deletedThroughMillis} again. */
  boolean isRewriteDue(JobTopology job, int sinkIndex, long deletedThroughMillis) {
    String topicId = job.results().get(sinkIndex).topicId();
    long nowMillis = System.currentTimeMillis();
    nextRewriteMillisByTopicId.values().removeIf(millis -> millis <= nowMillis);
    boolean isDue =
        !nextRewriteMillisByTopicId.containsKey(topicId)
            && findOldestLiveRowMillis(job, sinkIndex).orElse(Long.MAX_VALUE)
                <= deletedThroughMillis;
    if (isDue) {
      nextRewriteMillisByTopicId.put(
          topicId, nowMillis + (nowMillis - deletedThroughMillis) / REWRITE_INTERVAL_DIVISOR);
    }
    return isDue;
  }

  /** Returns a time before which no row of an unexpired window of {@code window} was written. */
  long estimateLiveFromMillis(JobTopology job, int sinkIndex, WindowPlan window) {
    return Math.min(
        System.currentTimeMillis() - window.sizeMillis() - window.retentionMillis(),
        findOldestLiveRowMillis(job, sinkIndex).orElse(Long.MAX_VALUE));
  }

  /** Is empty if an owner gives no value. A later check then finds the same deletion. */
  private Optional<Long> findOldestLiveRowMillis(JobTopology job, int sinkIndex) {
    int view = job.plan().sinks().get(sinkIndex).view();
    return access
        .submitQuery(coordinator -> JobSnapshot.captureJob(coordinator, job.name()))
        .join()
        .map(snapshot -> JobStatistics.collectFromWorkers(client, snapshot).join())
        .flatMap(
            statistics ->
                statistics.summarizeMetric(
                    task -> task.kind() == TaskKind.AGGREGATE && task.stage() == view,
                    TaskMetric.OLDEST_LIVE_ROW_MILLIS))
        .map(LongSummaryStatistics::getMin);
  }
}
