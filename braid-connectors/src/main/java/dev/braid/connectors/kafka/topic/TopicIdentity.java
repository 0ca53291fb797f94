package dev.braid.connectors.kafka.topic;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import java.time.Duration;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a topic was deleted or recreated. One broker's denial is not enough, because that
 * broker may not have learned of a new topic yet. A broker of another cluster proves nothing.
 */
final class TopicIdentity {
  /** How long brokers must deny the topic, with no broker confirming it in between. */
  static final Duration DENIAL_PERIOD = Duration.ofSeconds(2);

  private final TopicReference topic;
  private @Nullable String clusterId;
  private boolean isDenied;
  private long firstDenialNanos;

  TopicIdentity(TopicReference topic) {
    this.topic = topic;
    this.clusterId = topic.clusterId();
  }

  /** Throws as if {@code broker} were unreachable, if it belongs to another cluster. */
  void checkCluster(Node broker, @Nullable String brokerClusterId) {
    if (clusterId != null && !clusterId.equals(brokerClusterId)) {
      throw new DisconnectException(
          "The broker at %s belongs to Kafka cluster %s, but %s is in cluster %s"
              .formatted(ClientThread.formatAddress(broker), brokerClusterId, topic, clusterId));
    }
  }

  /** Records the cluster of a broker that has confirmed the topic's id. */
  void recordCluster(@Nullable String brokerClusterId) {
    clusterId = brokerClusterId;
  }

  void recordConfirmation() {
    isDenied = false;
  }

  /** Returns normally only if {@code metadata} describes the expected topic. */
  void checkMetadata(MetadataResponseTopic metadata, long nowNanos) {
    boolean isMissing = metadata.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code();
    if (!isMissing) {
      Futures.checkErrorCode(metadata.errorCode(), topic);
      if (metadata.topicId().equals(topic.id())) {
        recordConfirmation();
        return;
      }
    }
    if (!isDenied) {
      isDenied = true;
      firstDenialNanos = nowNanos;
    }
    String message =
        isMissing
            ? "Topic '%s' with id %s was deleted".formatted(topic.name(), topic.id())
            : "Topic '%s' was recreated: its id is %s, but the job was submitted for id %s"
                .formatted(topic.name(), metadata.topicId(), topic.id());
    if (nowNanos - firstDenialNanos >= DENIAL_PERIOD.toNanos()) {
      throw new PermanentFailureException(message, Diagnosis.ofKind(Diagnosis.Kind.TOPIC_CHANGED));
    }
    throw new UnknownTopicIdException(message);
  }
}
