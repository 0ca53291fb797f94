package dev.braid.connectors.kafka.fetch;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.RequestClass;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.errors.ThrottlingQuotaExceededException;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * One fetch request, for any partitions of one broker. The broker fills the response in the order
 * in which they were added. Only the first one with records gets a batch that exceeds the limits.
 */
final class BrokerFetch {
  /** From this version on, a fetch names the topic by id, so it cannot read a recreated topic. */
  private static final short MIN_FETCH_VERSION = 13;

  private static final int TIMEOUT_MILLIS = 5000;

  private final Node broker;
  private final Map<TopicPartition, FetchPosition> positions = new HashMap<>();
  private final Map<TopicPartition, FetchRequest.PartitionData> ranges = new LinkedHashMap<>();
  private final CompletableFuture<Map<TopicPartition, PartitionData>> results =
      new CompletableFuture<>();
  private long requestedBytes;

  BrokerFetch(Node broker) {
    this.broker = broker;
  }

  /** A request names a partition once, so only readers at the same position can share it. */
  boolean canAdd(FetchPosition position) {
    TopicPartition key = createKey(position.topicId(), position.partition());
    return positions.getOrDefault(key, position).equals(position);
  }

  /** Returns the partition's part of the response, whose error code the caller must check. */
  CompletableFuture<PartitionData> addPartition(FetchPosition position, int maxBytes) {
    TopicPartition key = createKey(position.topicId(), position.partition());
    if (!canAdd(position)) {
      throw new IllegalArgumentException(position + " conflicts with " + positions.get(key));
    }
    positions.put(key, position);
    ranges.put(
        key,
        new FetchRequest.PartitionData(
            position.topicId(),
            position.offset(),
            FetchRequest.INVALID_LOG_START_OFFSET,
            maxBytes,
            Optional.of(position.leaderEpoch()),
            Optional.of(position.lastLeaderEpoch())));
    requestedBytes += maxBytes;
    return results.thenApply(
        partitions -> {
          PartitionData data = partitions.get(key);
          if (data == null) {
            throw new OffsetNotAvailableException("A fetch response omitted partition " + key);
          }
          return data;
        });
  }

  /** Returns the sum of the partitions' size limits. */
  long getRequestedBytes() {
    return requestedBytes;
  }

  /** Returns the size of the received records. */
  CompletableFuture<Long> sendRequest(
      ClientThread thread, RequestClass fetchClass, int maxWaitMillis, int maxBytes) {
    FetchRequest.Builder request =
        new FetchRequest.Builder(
                MIN_FETCH_VERSION,
                ApiKeys.FETCH.latestVersion(),
                FetchRequest.CONSUMER_REPLICA_ID,
                /* replicaEpoch= */ -1,
                /* maxWait= */ maxWaitMillis,
                /* minBytes= */ 1,
                ranges)
            .setMaxBytes(maxBytes)
            .isolationLevel(IsolationLevel.READ_COMMITTED);
    CompletableFuture<Map<TopicPartition, PartitionData>> response =
        thread
            .sendRequest(broker, fetchClass, request, FetchResponse.class, TIMEOUT_MILLIS)
            .thenApply(this::indexPartitions);
    Futures.handleOutcome(response, results::complete, results::completeExceptionally);
    return response.thenApply(
        partitions -> partitions.values().stream().mapToLong(FetchResponse::recordsSize).sum());
  }

  private Map<TopicPartition, PartitionData> indexPartitions(FetchResponse response) {
    Futures.checkErrorCode(response.data().errorCode(), "a fetch");
    if (response.data().responses().isEmpty() && response.throttleTimeMs() > 0) {
      throw new ThrottlingQuotaExceededException(
          response.throttleTimeMs(),
          "Kafka broker %s throttled a fetch for %d ms, because the client exceeds its quota"
              .formatted(ClientThread.formatAddress(broker), response.throttleTimeMs()));
    }
    Map<TopicPartition, PartitionData> partitions = new HashMap<>();
    for (FetchableTopicResponse topic : response.data().responses()) {
      for (PartitionData data : topic.partitions()) {
        partitions.put(createKey(topic.topicId(), data.partitionIndex()), data);
      }
    }
    return partitions;
  }

  /**
   * The request's builder groups partitions by topic name, but sends only the id. The id serves as
   * the name here, since jobs may read two incarnations of one name.
   */
  private static TopicPartition createKey(Uuid topicId, int partition) {
    return new TopicPartition(topicId.toString(), partition);
  }
}
