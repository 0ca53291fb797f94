package dev.braid.server.api;

import dev.braid.connectors.kafka.LiveRowOffsets;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.TopicRetention;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.WindowPlan;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends the retention of result topics while they have old rows of unexpired windows, and keeps
 * each one's {@link TopicRetention} in the cluster's state.
 */
final class RetentionKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(RetentionKeeper.class);

  /**
   * A row that Kafka may delete within this time is reported, since the next check would be late.
   */
  private static final long REPORT_MARGIN_MILLIS = 60_000;

  /** A sink uses its worker's clock while that is at most this far behind Kafka's. */
  private static final long MAX_TIMESTAMP_LAG_MILLIS = 60_000;

  private final CoordinatorAccess access;
  private final TopicAdministrator topics;
  private final Map<String, String> lossesByTopicId = new ConcurrentHashMap<>();

  /** The topics whose extension has waited for the state to hold their configured retention. */
  private final Set<String> dueTopicIds = ConcurrentHashMap.newKeySet();

  /** When the first of the consecutive checks without the report of an owner ran. */
  private final Map<String, Long> silenceStartMillisByTopicId = new ConcurrentHashMap<>();

  RetentionKeeper(CoordinatorAccess access, TopicAdministrator topics) {
    this.access = access;
    this.topics = topics;
  }

  /**
   * Returns the explanation if the topic's retention is too short and cannot be extended. It is
   * thread-safe.
   */
  Optional<String> findRowLoss(String topicId) {
    return Optional.ofNullable(lossesByTopicId.get(topicId));
  }

  /** Returns whether the topic needs a check ahead of the interval, once for each cause. */
  boolean pollDueCheck(String topicId) {
    return dueTopicIds.remove(topicId);
  }

  void retainTopics(Set<String> topicIds) {
    lossesByTopicId.keySet().retainAll(topicIds);
    dueTopicIds.retainAll(topicIds);
    silenceStartMillisByTopicId.keySet().retainAll(topicIds);
  }

  /** {@code reportedMillis} is the write time of the oldest live row, unless an owner is silent. */
  void updateTopic(
      JobTopology job,
      int sinkIndex,
      TopicRetention stored,
      LiveRowOffsets sample,
      Optional<Long> reportedMillis)
      throws TopicException {
    Optional<Long> oldestLiveRowMillis =
        resolveOldestLiveRowMillis(stored.topicId(), reportedMillis, sample.timeMillis());
    TopicRetention updated = RetentionPlanner.updateSample(stored, sample);
    if (sample.retentionMillis() == Long.MAX_VALUE) {
      lossesByTopicId.remove(stored.topicId());
    } else if (oldestLiveRowMillis.isPresent()) {
      updated = adjustRetention(job, sinkIndex, updated, sample, oldestLiveRowMillis.get());
    }
    if (!updated.equals(stored)) {
      storeRetention(job, stored, updated);
    }
  }

  private Optional<Long> resolveOldestLiveRowMillis(
      String topicId, Optional<Long> reportedMillis, long nowMillis) {
    if (reportedMillis.isPresent()) {
      silenceStartMillisByTopicId.remove(topicId);
      return reportedMillis;
    }
    long startMillis = silenceStartMillisByTopicId.computeIfAbsent(topicId, id -> nowMillis);
    return RetentionPlanner.assumeOldestLiveRowMillis(nowMillis - startMillis);
  }

  /**
   * Changes the topic only if {@code stored} has the value to return to, and otherwise returns it
   * with that value.
   */
  private TopicRetention adjustRetention(
      JobTopology job,
      int sinkIndex,
      TopicRetention stored,
      LiveRowOffsets sample,
      long oldestLiveRowMillis)
      throws TopicException {
    SinkPlan sink = job.plan().sinks().get(sinkIndex);
    TopicAdministrator kafka = topics.bindToJob(job);
    long rowAgeMillis =
        kafka
            .findFirstTimestamp(sink, Math.max(0, oldestLiveRowMillis - MAX_TIMESTAMP_LAG_MILLIS))
            .map(millis -> Math.max(0, sample.timeMillis() - millis))
            .orElse(0L);
    long currentMillis = sample.retentionMillis();
    long configuredMillis = RetentionPlanner.findConfiguredMillis(stored, currentMillis);
    long plannedMillis = RetentionPlanner.computeRetentionMillis(configuredMillis, rowAgeMillis);
    if (plannedMillis != currentMillis) {
      if (stored.configuredMillis() != configuredMillis) {
        return stored.withConfiguredMillis(configuredMillis);
      }
      if (kafka.trySetRetention(sink, plannedMillis)) {
        currentMillis = plannedMillis;
      }
    }
    WindowPlan window = job.plan().views().get(sink.view()).findExpiringWindow().orElseThrow();
    // An owner reports 0 if it does not know the age of its rows, as after an upgrade.
    if (oldestLiveRowMillis > 0
        && rowAgeMillis + REPORT_MARGIN_MILLIS > currentMillis
        && sample.timeMillis() - oldestLiveRowMillis
            > LiveRowCheck.addExpiryMargin(window.sizeMillis() + window.retentionMillis())) {
      lossesByTopicId.put(
          stored.topicId(),
          "Result topic '%s' has retention.ms=%d, which Braid cannot raise, but rows of unexpired windows are up to %d ms old, so Kafka deletes them. It needs a higher retention.ms"
              .formatted(sink.topic(), currentMillis, rowAgeMillis));
    } else {
      lossesByTopicId.remove(stored.topicId());
    }
    return stored;
  }

  /** Does not wait, so that an outage of the store delays no check. */
  private void storeRetention(JobTopology job, TopicRetention stored, TopicRetention updated) {
    Futures.handleOutcome(
        access.<Boolean>runOperation(
            (coordinator, callback) ->
                coordinator.getCommands().replaceRetention(job.id(), stored, updated, callback)),
        isStored -> {
          if (updated.configuredMillis() != stored.configuredMillis()) {
            dueTopicIds.add(stored.topicId());
          }
        },
        failure ->
            LOG.debug("A later check stores the retention of job {} again", job.name(), failure));
  }
}
