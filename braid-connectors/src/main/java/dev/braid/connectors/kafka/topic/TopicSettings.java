package dev.braid.connectors.kafka.topic;

import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.config.TopicConfig;

/** The settings of a topic that the connector depends on. */
public record TopicSettings(
    String cleanupPolicy,
    int maxBatchBytes,
    String compressionType,
    boolean permitsUncleanElection) {
  public static final String LZ4 = "lz4";

  static final List<String> NAMES =
      List.of(
          TopicConfig.CLEANUP_POLICY_CONFIG,
          TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
          TopicConfig.COMPRESSION_TYPE_CONFIG,
          TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG);

  public static TopicSettings parseSettings(UnaryOperator<String> valueOfName) {
    return new TopicSettings(
        valueOfName.apply(TopicConfig.CLEANUP_POLICY_CONFIG),
        Integer.parseInt(valueOfName.apply(TopicConfig.MAX_MESSAGE_BYTES_CONFIG)),
        valueOfName.apply(TopicConfig.COMPRESSION_TYPE_CONFIG),
        Boolean.parseBoolean(valueOfName.apply(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG)));
  }

  public boolean isCompressedByBroker() {
    return !compressionType.equals("producer") && !compressionType.equals("uncompressed");
  }

  /** A sink compresses the batches of such a topic itself. */
  public boolean isCompressedWithLz4() {
    return compressionType.equals(LZ4);
  }

  public boolean isCompacted() {
    return cleanupPolicy.contains(TopicConfig.CLEANUP_POLICY_COMPACT);
  }

  /** Returns the message that refuses the compacted {@code topicName} as a job's input. */
  public String describeCompaction(String topicName) {
    return ("Input topic '%s' is compacted (cleanup.policy=%s), so its records cannot be replayed."
            + " Expected cleanup.policy=delete")
        .formatted(topicName, cleanupPolicy);
  }
}
