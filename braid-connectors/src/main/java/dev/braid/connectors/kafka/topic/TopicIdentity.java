package dev.braid.connectors.kafka.topic;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a topic was deleted or recreated. One broker's denial is not enough, because that
 * broker may not have learned of a new topic yet. A broker of another cluster proves nothing,
 * unless that cluster has all bootstrap servers.
 */
final class TopicIdentity {
  /** How long brokers must deny the topic, with no broker confirming it in between. */
  static final Duration DENIAL_PERIOD = Duration.ofSeconds(2);

  private final TopicReference topic;

  /** The clusters that brokers have named since {@link #startQuery}. */
  private final Map<String, String> clusterIdsByAddress = new HashMap<>();

  private @Nullable String clusterId;
  private boolean isDenied;
  private long firstDenialNanos;

  TopicIdentity(TopicReference topic) {
    this.topic = topic;
    this.clusterId = topic.clusterId();
  }

  /** Throws as if {@code broker} were unreachable, if it belongs to another cluster. */
  void checkCluster(Node broker, @Nullable String brokerClusterId) {
    if (brokerClusterId != null) {
      clusterIdsByAddress.put(ClientThread.formatAddress(broker), brokerClusterId);
    }
    if (clusterId != null && !clusterId.equals(brokerClusterId)) {
      throw new DisconnectException(
          "The broker at %s belongs to Kafka cluster %s, but %s is in cluster %s"
              .formatted(ClientThread.formatAddress(broker), brokerClusterId, topic, clusterId));
    }
  }

  void startQuery() {
    clusterIdsByAddress.clear();
  }

  /**
   * Throws a denial if every bootstrap server has answered since {@link #startQuery}, and all
   * answers have named the same other cluster.
   */
  void checkReplacement(long nowNanos) {
    Set<String> clusterIds = Set.copyOf(clusterIdsByAddress.values());
    if (clusterId != null
        && clusterIds.size() == 1
        && !clusterIds.contains(clusterId)
        && topic.listBootstrapNodes().stream()
            .map(ClientThread::formatAddress)
            .allMatch(clusterIdsByAddress::containsKey)) {
      throw recordDenial(
          "Kafka at %s was replaced: it is now cluster %s, but %s is in cluster %s"
              .formatted(topic.bootstrapServers(), clusterIds.iterator().next(), topic, clusterId),
          nowNanos);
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
    String message =
        isMissing
            ? "Topic '%s' with id %s was deleted".formatted(topic.name(), topic.id())
            : "Topic '%s' was recreated: its id is %s, but the job was submitted for id %s"
                .formatted(topic.name(), metadata.topicId(), topic.id());
    throw recordDenial(message, nowNanos);
  }

  /** Returns a retriable exception during {@link #DENIAL_PERIOD}, and then a permanent one. */
  private RuntimeException recordDenial(String message, long nowNanos) {
    if (!isDenied) {
      isDenied = true;
      firstDenialNanos = nowNanos;
    }
    if (nowNanos - firstDenialNanos >= DENIAL_PERIOD.toNanos()) {
      return new PermanentFailureException(message, Diagnosis.ofKind(Diagnosis.Kind.TOPIC_CHANGED));
    }
    return new UnknownTopicIdException(message);
  }
}
