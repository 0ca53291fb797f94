package dev.braid.connectors.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.config.TopicConfig;

/**
 * The settings with which an input topic can lose records that a job still needs.
 *
 * @param isFlushed whether the broker writes each record to its disk before it exposes it
 * @param retentionMillis negative for an unlimited retention
 */
record InputDurability(
    String topic,
    Replication replication,
    boolean isFlushed,
    long retentionMillis,
    List<String> brokerHosts) {
  /** A smaller Kafka cluster cannot both replicate each record and outlast a broker's failure. */
  private static final int MIN_BROKER_COUNT = 3;

  /** The age that a task's backup can reach. */
  private static final Duration MIN_RETENTION = Duration.ofMinutes(30);

  private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|127\\.[0-9.]+|::1");

  static InputDurability describeTopic(AdminSession session, TopicDescription topic)
      throws TopicException {
    Config config = session.describeConfig();
    int replicaCount =
        topic.partitions().stream()
            .mapToInt(partition -> partition.replicas().size())
            .min()
            .orElse(1);
    ConfigEntry flushCount = config.get(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG);
    return new InputDurability(
        topic.name(),
        Replication.ofTopic(replicaCount, config),
        flushCount != null && "1".equals(flushCount.value()),
        Long.parseLong(config.get(TopicConfig.RETENTION_MS_CONFIG).value()),
        session.listBrokerHosts());
  }

  /**
   * Throws if one fault suffices. Kafka exposes a record only once all in-sync replicas have it, so
   * with a second replica a loss takes two faults, whatever {@code min.insync.replicas} is. A
   * replica on the same machine would not outlast a power loss.
   */
  void checkSettings() throws TopicException {
    if (replication.replicaCount() == 1 && !isFlushed && hasSeveralMachines()) {
      throw TopicException.ofRefusal(
          "Input topic '%s' has a partition with one replica, so one broker's power loss can lose counted records. Expected at least 2 replicas, or flush.messages=1"
              .formatted(topic));
    }
    if (hasShortRetention()) {
      throw TopicException.ofRefusal(describeShortRetention());
    }
  }

  List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    if (replication.minInSyncReplicas() < 2
        && !isFlushed
        && brokerHosts.size() >= MIN_BROKER_COUNT) {
      warnings.add(
          "Input topic '%s' has replication factor %d and min.insync.replicas=%d, so the power loss of a partition's only in-sync replica can lose counted records, which stops the job. Expected 3 and 2"
              .formatted(topic, replication.replicaCount(), replication.minInSyncReplicas()));
    }
    if (hasShortRetention()) {
      warnings.add(describeShortRetention());
    }
    return warnings;
  }

  private boolean hasSeveralMachines() {
    return brokerHosts.stream().filter(LOOPBACK_HOST.asMatchPredicate().negate()).distinct().count()
        > 1;
  }

  private boolean hasShortRetention() {
    return retentionMillis >= 0 && retentionMillis < MIN_RETENTION.toMillis();
  }

  private String describeShortRetention() {
    return "Input topic '%s' has retention.ms=%d, so Kafka can delete the records that follow a task's backup, and its restore stops the job. Expected at least %d"
        .formatted(topic, retentionMillis, MIN_RETENTION.toMillis());
  }
}
