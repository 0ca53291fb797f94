package dev.braid.connectors.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.config.TopicConfig;

/** Finds the settings with which an input topic can lose records that a job still needs. */
final class InputDurability {
  /** A smaller Kafka cluster cannot both replicate each record and outlast a broker's failure. */
  private static final int MIN_BROKER_COUNT = 3;

  /** The age that a task's backup can reach. */
  private static final Duration MIN_RETENTION = Duration.ofMinutes(30);

  private InputDurability() {}

  static List<String> listWarnings(AdminSession session, TopicDescription topic)
      throws TopicException {
    Config config = session.describeConfig();
    List<String> warnings = new ArrayList<>();
    int replicaCount =
        topic.partitions().stream()
            .mapToInt(partition -> partition.replicas().size())
            .min()
            .orElse(1);
    Replication replication = Replication.ofTopic(replicaCount, config);
    if (replication.minInSyncReplicas() < 2 && session.countBrokers() >= MIN_BROKER_COUNT) {
      warnings.add(
          "Input topic '%s' has replication factor %d and min.insync.replicas=%d, so one broker's power loss can lose counted records, which stops the job. Expected 3 and 2"
              .formatted(topic.name(), replicaCount, replication.minInSyncReplicas()));
    }
    long retentionMillis = Long.parseLong(config.get(TopicConfig.RETENTION_MS_CONFIG).value());
    if (retentionMillis >= 0 && retentionMillis < MIN_RETENTION.toMillis()) {
      warnings.add(
          "Input topic '%s' has retention.ms=%d, so Kafka can delete the records that follow a task's backup, and its restore stops the job. Expected at least %d"
              .formatted(topic.name(), retentionMillis, MIN_RETENTION.toMillis()));
    }
    return warnings;
  }
}
