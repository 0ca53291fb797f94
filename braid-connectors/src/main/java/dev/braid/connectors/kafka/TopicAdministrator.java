package dev.braid.connectors.kafka;

import dev.braid.connectors.kafka.topic.TopicSettings;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.SourcePlan;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;

/** Prepares a job's topics and its consumer group. Its methods block, and are thread-safe. */
public final class TopicAdministrator {
  private static final int REQUIRED_TRANSACTION_VERSION = 2;

  private final List<KafkaSettings> clientSettings;

  public TopicAdministrator(List<KafkaSettings> clientSettings) {
    this.clientSettings = List.copyOf(clientSettings);
  }

  /** Returns the input topic, with each partition's earliest offset as its start. */
  public InputTopic describeInputTopic(SourcePlan source) throws TopicException {
    try (AdminSession session =
        new AdminSession(clientSettings, source.bootstrapServers(), source.topic())) {
      TopicDescription topic =
          session
              .findTopic()
              .orElseThrow(
                  () ->
                      createRefusal(
                          "Input topic '%s' does not exist in Kafka at %s"
                              .formatted(source.topic(), source.bootstrapServers())));
      TopicSettings settings = session.describeSettings();
      if (settings.isCompacted()) {
        throw createRefusal(settings.describeCompaction(source.topic()));
      }
      return new InputTopic(
          topic.topicId().toString(), session.listOffsets(topic, OffsetSpec.earliest()));
    }
  }

  /**
   * Returns the sink's topic. A missing one is created, compacted and with the broker's default
   * replication factor.
   *
   * @param defaultPartitionCount the number of partitions if the topic is created
   * @param maxTaskCount the number of sink tasks, unless the topic has fewer partitions
   */
  public PreparedResultTopic prepareResultTopic(
      SinkPlan sink, int defaultPartitionCount, int maxTaskCount) throws TopicException {
    try (AdminSession session =
        new AdminSession(clientSettings, sink.bootstrapServers(), sink.topic())) {
      int transactionVersion = session.describeTransactionVersion();
      if (transactionVersion < REQUIRED_TRANSACTION_VERSION) {
        throw createRefusal(
            "Kafka at %s has transaction.version=%d, but sink '%s' needs %d (Kafka 4.0 or later)"
                .formatted(
                    sink.bootstrapServers(),
                    transactionVersion,
                    sink.name(),
                    REQUIRED_TRANSACTION_VERSION));
      }
      TopicDescription topic = session.findTopic().orElse(null);
      if (topic == null) {
        topic = session.createCompactedTopic(defaultPartitionCount);
      }
      // The writer needs the settings, so a missing permission is reported here.
      session.describeSettings();
      List<Long> startOffsets = session.listOffsets(topic, OffsetSpec.earliest());
      List<Long> endOffsets = session.listOffsets(topic, OffsetSpec.latest());
      int taskCount = Math.min(maxTaskCount, endOffsets.size());
      return new PreparedResultTopic(
          new ResultTopic(topic.topicId().toString(), endOffsets, taskCount),
          !startOffsets.equals(endOffsets));
    }
  }

  /** Returns the job's consumer group. It has no members, and only holds offsets for lag tools. */
  public static String formatGroupId(JobTopology job) {
    return "braid-" + job.uniqueName();
  }

  /** Stores {@code offsets} of the job's input, by partition, in its consumer group. */
  public void commitGroupOffsets(JobTopology job, Map<Integer, Long> offsets)
      throws TopicException {
    SourcePlan source = job.plan().source();
    try (AdminSession session =
        new AdminSession(clientSettings, source.bootstrapServers(), source.topic())) {
      session.commitOffsets(formatGroupId(job), offsets);
    }
  }

  private static TopicException createRefusal(String message) {
    return new TopicException(message, /* isTransient= */ false, null);
  }
}
