package dev.braid.connectors.kafka;

import dev.braid.connectors.kafka.topic.TopicSettings;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.repair.TopicSnapshot;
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

  /** Returns the input topic, with the offsets that the source's {@code start_from} denotes now. */
  public InputTopic describeInputTopic(SourcePlan source) throws TopicException {
    try (AdminSession session =
        new AdminSession(clientSettings, source.bootstrapServers(), source.topic())) {
      TopicDescription topic = findInputTopic(session, source);
      return new InputTopic(
          topic.topicId().toString(),
          StartOffsets.resolveOffsets(session, topic, source.startMillis()));
    }
  }

  /** Returns the present bounds of the input topic, together with {@code newResultTopicIds}. */
  public TopicSnapshot captureTopics(SourcePlan source, Map<Integer, String> newResultTopicIds)
      throws TopicException {
    try (AdminSession session =
        new AdminSession(clientSettings, source.bootstrapServers(), source.topic())) {
      TopicDescription topic = findInputTopic(session, source);
      return new TopicSnapshot(
          topic.topicId().toString(),
          session.listOffsets(topic, OffsetSpec.earliest()),
          session.listOffsets(topic, OffsetSpec.latest()),
          newResultTopicIds);
    }
  }

  /**
   * Returns the sink's topic. A missing one is created, compacted and with the broker's default
   * replication factor.
   *
   * @param defaultPartitionCount the number of partitions if the topic is created
   * @param maxTaskCount the number of sink tasks, unless the topic has fewer partitions
   */
  public ResultTopic prepareResultTopic(SinkPlan sink, int defaultPartitionCount, int maxTaskCount)
      throws TopicException {
    try (AdminSession session =
        new AdminSession(clientSettings, sink.bootstrapServers(), sink.topic())) {
      int transactionVersion = session.describeTransactionVersion();
      if (transactionVersion < REQUIRED_TRANSACTION_VERSION) {
        throw TopicException.ofRefusal(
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

      List<Long> endOffsets = session.listOffsets(topic, OffsetSpec.latest());
      int taskCount = Math.min(maxTaskCount, endOffsets.size());
      return new ResultTopic(topic.topicId().toString(), endOffsets, taskCount);
    }
  }

  /**
   * Reserves a result topic that has no records yet for one Braid cluster, and returns false if
   * another has reserved it. The first registration of a transactional id is the compare-and-swap,
   * and a second id records its winner. See journal/job-life-cycle.md.
   */
  public boolean tryReserveResultTopic(SinkPlan sink, ResultTopic topic, long clusterId)
      throws TopicException {
    String reservationId = "braid-reservation-" + topic.topicId();
    String holderId = reservationId + "-" + Long.toHexString(clusterId);
    try (AdminSession session =
        new AdminSession(clientSettings, sink.bootstrapServers(), sink.topic())) {
      return session.hasTransactionalId(holderId)
          || (session.tryCreateTransactionalId(reservationId)
              && session.tryCreateTransactionalId(holderId));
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

  private static TopicDescription findInputTopic(AdminSession session, SourcePlan source)
      throws TopicException {
    TopicDescription topic =
        session
            .findTopic()
            .orElseThrow(
                () ->
                    TopicException.ofRefusal(
                        "Input topic '%s' does not exist in Kafka at %s"
                            .formatted(source.topic(), source.bootstrapServers())));
    TopicSettings settings = session.describeSettings();
    if (settings.isCompacted()) {
      throw TopicException.ofRefusal(settings.describeCompaction(source.topic()));
    }
    return topic;
  }
}
