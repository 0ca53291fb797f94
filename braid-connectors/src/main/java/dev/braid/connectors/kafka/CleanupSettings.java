package dev.braid.connectors.kafka;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_COMPACT;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_DELETE;
import static org.apache.kafka.common.config.TopicConfig.MAX_COMPACTION_LAG_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_BYTES_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_MS_CONFIG;

import dev.braid.core.plan.WindowPlan;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.jspecify.annotations.Nullable;

/**
 * Compares a result topic's cleanup settings with what its view needs. The topic must keep a key's
 * last row for as long as the view has that key, because a key without new events gets no new row.
 *
 * @param window null if the view has no windows
 */
record CleanupSettings(@Nullable WindowPlan window, Config config) {
  private static final String COMPACT_AND_DELETE =
      CLEANUP_POLICY_COMPACT + "," + CLEANUP_POLICY_DELETE;
  private static final String UNLIMITED = "-1";
  private static final List<String> RETENTION_NAMES =
      List.of(RETENTION_MS_CONFIG, RETENTION_BYTES_CONFIG);

  /** How long a new topic keeps a window's row after the window has expired. */
  private static final Duration EXPIRED_ROW_RETENTION = Duration.ofDays(7);

  /** Without this limit, Kafka compacts a topic only once half of it is new. */
  private static final Duration ERASED_ROW_RETENTION = Duration.ofDays(1);

  /** Returns the settings of a new topic for a view with {@code window}. */
  static Map<String, String> createDefaults(@Nullable WindowPlan window) {
    if (window == null) {
      return Map.of(CLEANUP_POLICY_CONFIG, CLEANUP_POLICY_COMPACT);
    }
    String retentionMillis =
        findRowLifetimeMillis(window)
            .map(millis -> Long.toString(millis + EXPIRED_ROW_RETENTION.toMillis()))
            .orElse(UNLIMITED);
    return Map.of(
        CLEANUP_POLICY_CONFIG, COMPACT_AND_DELETE,
        RETENTION_MS_CONFIG, retentionMillis,
        RETENTION_BYTES_CONFIG, UNLIMITED);
  }

  /** Returns the settings of a new topic for a view with {@code delete_when}. */
  static Map<String, String> createErasureDefaults() {
    return Map.of(
        CLEANUP_POLICY_CONFIG,
        CLEANUP_POLICY_COMPACT,
        MAX_COMPACTION_LAG_MS_CONFIG,
        Long.toString(ERASED_ROW_RETENTION.toMillis()));
  }

  /** Returns the settings of a new topic for a view with DISTINCT ON. */
  static Map<String, String> createEventDefaults() {
    return Map.of(
        CLEANUP_POLICY_CONFIG,
        CLEANUP_POLICY_DELETE,
        RETENTION_MS_CONFIG,
        Long.toString(EXPIRED_ROW_RETENTION.toMillis()),
        RETENTION_BYTES_CONFIG,
        UNLIMITED);
  }

  boolean isCompacting() {
    return getValue(CLEANUP_POLICY_CONFIG).contains(CLEANUP_POLICY_COMPACT);
  }

  /**
   * Returns the settings to change. A topic that only inherits the broker's settings gets the
   * defaults. A compacted topic of a windowed view also gets the policy {@code delete}, without
   * which Kafka ignores its {@code retention.ms}, but then deletes only by its own limits.
   */
  Map<String, String> planChanges() {
    if (isDeleting()) {
      boolean isInherited =
          !isSetOnTopic(CLEANUP_POLICY_CONFIG)
              && RETENTION_NAMES.stream().noneMatch(this::isSetOnTopic);
      return isInherited && losesRows() ? createDefaults(window) : Map.of();
    }
    if (window == null
        || RETENTION_NAMES.stream().anyMatch(name -> isSetOnTopic(name) && isTooLow(name))) {
      return Map.of();
    }
    Map<String, String> changes = new HashMap<>(Map.of(CLEANUP_POLICY_CONFIG, COMPACT_AND_DELETE));
    RETENTION_NAMES.stream()
        .filter(name -> !isSetOnTopic(name))
        .forEach(name -> changes.put(name, UNLIMITED));
    return changes;
  }

  /** Returns whether Kafka may delete the last row of a key that the view still has. */
  boolean losesRows() {
    return isDeleting() && RETENTION_NAMES.stream().anyMatch(this::isTooLow);
  }

  /** Returns the message for a topic that {@link #losesRows}. */
  String describeLoss(String topicName) {
    return ("Result topic '%s' has cleanup.policy=%s, retention.ms=%s and retention.bytes=%s, so Kafka"
            + " deletes the only rows of keys that have stopped changing. It needs"
            + " cleanup.policy=compact, or retention.bytes=-1 and %s")
        .formatted(
            topicName,
            getValue(CLEANUP_POLICY_CONFIG),
            getValue(RETENTION_MS_CONFIG),
            getValue(RETENTION_BYTES_CONFIG),
            findRowLifetimeMillis(window)
                .map(millis -> "a retention.ms of at least " + millis)
                .orElse("retention.ms=-1"));
  }

  /** Returns how long the view keeps a row, or nothing if it keeps rows forever. */
  static Optional<Long> findRowLifetimeMillis(@Nullable WindowPlan window) {
    return Optional.ofNullable(window)
        .filter(plan -> plan.retentionMillis() > 0)
        .map(plan -> plan.sizeMillis() + plan.retentionMillis());
  }

  /** Returns the age at which Kafka deletes a record, or nothing if it never does. */
  Optional<Long> findRetentionMillis() {
    return Optional.of(Long.parseLong(getValue(RETENTION_MS_CONFIG)))
        .filter(millis -> isDeleting() && millis >= 0);
  }

  private boolean isDeleting() {
    return getValue(CLEANUP_POLICY_CONFIG).contains(CLEANUP_POLICY_DELETE);
  }

  private boolean isTooLow(String retentionName) {
    long limit = Long.parseLong(getValue(retentionName));
    long requiredLimit =
        retentionName.equals(RETENTION_MS_CONFIG)
            ? findRowLifetimeMillis(window).orElse(Long.MAX_VALUE)
            : Long.MAX_VALUE;
    return limit >= 0 && limit < requiredLimit;
  }

  private boolean isSetOnTopic(String name) {
    return config.get(name).source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG;
  }

  private String getValue(String name) {
    return config.get(name).value();
  }
}
