package dev.braid.server.api;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.plan.WindowPlan;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Asks a view's owners whether a result topic's retention has reached rows of unexpired windows.
 */
final class LiveRowCheck {
  /**
   * A rewrite pauses the sink while it reads the whole topic, and a large topic loses a segment
   * every few minutes. So two rewrites are at least this fraction of the topic's time span apart.
   */
  private static final int REWRITE_INTERVAL_DIVISOR = 100;

  /**
   * A horizon normally lags by up to a quarter of the retention or 10 s, waits 10 s for an idle
   * partition, and takes a few seconds to move. Owners also round write times down. This fraction
   * of a row's lifetime plus {@link #EXPIRY_MARGIN_MILLIS} covers all of that.
   */
  private static final int EXPIRY_MARGIN_DIVISOR = 3;

  private static final long EXPIRY_MARGIN_MILLIS = 30_000;

  private final CoordinatorAccess access;
  private final NodeClient client;
  private final Map<String, Long> nextRewriteMillisByTopicId = new ConcurrentHashMap<>();

  /**
   * The owners' last answers. They stay lower bounds, because later rows have later write times.
   */
  private final Map<String, Long> liveFromMillisByTopicId = new ConcurrentHashMap<>();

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
                <= computeRewriteThroughMillis(
                    computeLifetimeMillis(job, sinkIndex), deletedThroughMillis, nowMillis);
    if (isDue) {
      nextRewriteMillisByTopicId.put(
          topicId, nowMillis + (nowMillis - deletedThroughMillis) / REWRITE_INTERVAL_DIVISOR);
    }
    return isDue;
  }

  /**
   * Like {@link #isRewriteDue}, for a check that no later one follows. It ignores the interval
   * between rewrites. If an owner gives no value, it uses their last answer, or assumes live rows.
   */
  boolean isRewriteDueAtStop(JobTopology job, int sinkIndex, long deletedThroughMillis) {
    String topicId = job.results().get(sinkIndex).topicId();
    return findOldestLiveRowMillis(job, sinkIndex)
            .orElse(liveFromMillisByTopicId.getOrDefault(topicId, Long.MIN_VALUE))
        <= computeRewriteThroughMillis(
            computeLifetimeMillis(job, sinkIndex),
            deletedThroughMillis,
            System.currentTimeMillis());
  }

  private static long computeLifetimeMillis(JobTopology job, int sinkIndex) {
    int view = job.plan().sinks().get(sinkIndex).view();
    WindowPlan window = job.plan().views().get(view).findExpiringWindow().orElseThrow();
    return window.sizeMillis() + window.retentionMillis();
  }

  /**
   * Returns the latest write time of a live row that needs a rewrite. A deleted row that has
   * outlived {@code lifetimeMillis} only by the horizon's normal lag is about to expire. If it does
   * not, a later check finds the same deletion.
   */
  static long computeRewriteThroughMillis(
      long lifetimeMillis, long deletedThroughMillis, long nowMillis) {
    return Math.min(deletedThroughMillis, nowMillis - addExpiryMargin(lifetimeMillis));
  }

  /** Returns the age by which a row with {@code lifetimeMillis} has normally expired. */
  static long addExpiryMargin(long lifetimeMillis) {
    return lifetimeMillis + lifetimeMillis / EXPIRY_MARGIN_DIVISOR + EXPIRY_MARGIN_MILLIS;
  }

  /** Returns a time before which no row of an unexpired window of {@code window} was written. */
  static long estimateLiveFromMillis(WindowPlan window, Optional<Long> oldestLiveRowMillis) {
    return Math.min(
        System.currentTimeMillis() - window.sizeMillis() - window.retentionMillis(),
        oldestLiveRowMillis.orElse(Long.MAX_VALUE));
  }

  /** Is empty if an owner gives no value. A later check then finds the same deletion. */
  Optional<Long> findOldestLiveRowMillis(JobTopology job, int sinkIndex) {
    int view = job.plan().sinks().get(sinkIndex).view();
    long startMillis = System.currentTimeMillis();
    Optional<JobStatistics> found =
        access
            .submitQuery(coordinator -> JobSnapshot.captureJob(coordinator, job.name()))
            .join()
            .map(snapshot -> JobStatistics.collectStatistics(client, snapshot).join());
    Optional<Long> oldestMillis =
        found
            .flatMap(
                statistics ->
                    statistics.summarizeMetric(
                        task -> task.kind() == TaskKind.AGGREGATE && task.stage() == view,
                        TaskMetric.OLDEST_LIVE_ROW_MILLIS))
            .map(LongSummaryStatistics::getMin);
    long measuredMillis = startMillis - found.map(JobStatistics::computeMaxAgeMillis).orElse(0L);
    oldestMillis.ifPresent(
        millis ->
            liveFromMillisByTopicId.put(
                job.results().get(sinkIndex).topicId(), Math.min(millis, measuredMillis)));
    return oldestMillis;
  }
}
