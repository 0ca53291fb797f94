package dev.braid.connectors.kafka.result;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.Retry;
import dev.braid.connectors.kafka.topic.LeaderRequests;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.core.channel.RejectedRow;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Appends the batches of one transaction, or of an append without one. A partition has one batch in
 * flight, and its leader recognizes a repeated batch by its sequence number, so every request can
 * be retried.
 */
final class TransactionUpload {
  /** From this version on, the leader itself adds the partition to the transaction. */
  private static final short MIN_PRODUCE_VERSION = 12;

  /** From this version on, a request names the topic by id, so a recreated topic refuses it. */
  private static final short MIN_TOPIC_ID_VERSION = 13;

  private static final short ACKS_ALL = -1;
  private static final int TIMEOUT_MILLIS = 5000;

  /** An upload starts no further batch after this time, which is well within Kafka's timeout. */
  private static final Duration MAX_DURATION = Duration.ofSeconds(5);

  private final TopicClient client;
  private final String transactionalId;
  private final @Nullable AppendRoute route;
  private final Map<Integer, Queue<MemoryRecords>> unacknowledgedBatches;
  private final Map<Integer, Long> endOffsets = new HashMap<>();
  private final Map<Integer, Integer> recordCounts = new HashMap<>();
  private final long startNanos = System.nanoTime();
  private boolean wasThrottled;
  private boolean isTopicIdUnchecked;

  /** {@code route} is null for transactional {@code batches}. */
  TransactionUpload(
      TopicClient client,
      String transactionalId,
      @Nullable AppendRoute route,
      Map<Integer, Queue<MemoryRecords>> batches) {
    this.client = client;
    this.transactionalId = transactionalId;
    this.route = route;
    this.unacknowledgedBatches = batches;
  }

  /** Appends all batches, or stops early if the upload {@link #isDelayed}. */
  CompletableFuture<?> appendBatches() {
    return appendFirstBatches()
        .thenCompose(
            ignored ->
                unacknowledgedBatches.isEmpty() || isDelayed()
                    ? completedFuture(null)
                    : appendBatches());
  }

  /**
   * Sends only one request, to one leader. The transaction begins with that request, so its timeout
   * does not run while the request waits for the end of a throttle.
   */
  CompletableFuture<?> appendWithOneRequest() {
    int largestPartition =
        Collections.max(
            unacknowledgedBatches.keySet(),
            Comparator.comparingInt(partition -> getBatches(partition).element().sizeInBytes()));
    int leaderId = client.metadata().getPartition(largestPartition).leaderId();
    unacknowledgedBatches
        .keySet()
        .removeIf(partition -> client.metadata().getPartition(partition).leaderId() != leaderId);
    return appendFirstBatches();
  }

  /**
   * Fails if the records went to a recreated topic. A write to Kafka 4.0 names only the topic, so
   * this asks for its id unless the records directly follow the writer's earlier ones.
   */
  CompletableFuture<?> checkTopicId(IntToLongFunction previousEndOffsets) {
    return Futures.collectResults(
        endOffsets.keySet().stream()
            .filter(
                partition ->
                    isTopicIdUnchecked
                        && !followsRecords(partition, previousEndOffsets.applyAsLong(partition)))
            .map(client.offsets()::requestOffsets)
            .toList());
  }

  /** Returns the offset after the last appended record of each partition. */
  Map<Integer, Long> getEndOffsets() {
    return endOffsets;
  }

  /** Returns the number of appended records of each partition. */
  Map<Integer, Integer> getRecordCounts() {
    return recordCounts;
  }

  /** Returns whether every leader has addressed the topic by its id. */
  boolean hasUsedTopicId() {
    return !isTopicIdUnchecked;
  }

  boolean wasThrottled() {
    return wasThrottled;
  }

  boolean isDelayed() {
    return wasThrottled || System.nanoTime() - startNanos > MAX_DURATION.toNanos();
  }

  /** Succeeds only when every batch that was sent is acknowledged, so the counts are exact. */
  private CompletableFuture<List<Void>> appendFirstBatches() {
    return Retry.repeatAttempt(
        client.thread(),
        KafkaResultWriter.TIMEOUT,
        () ->
            LeaderRequests.sendToLeaders(
                client, unacknowledgedBatches.keySet(), this::sendRequest));
  }

  private CompletableFuture<Void> sendRequest(Node leader, List<Integer> partitions) {
    TopicProduceData topic =
        new TopicProduceData().setName(client.getTopic().name()).setTopicId(client.getTopic().id());
    for (int partition : partitions) {
      MemoryRecords batch = getBatches(partition).element();
      topic.partitionData().add(new PartitionProduceData().setIndex(partition).setRecords(batch));
    }
    ProduceRequestData data =
        new ProduceRequestData()
            .setTransactionalId(route == null ? transactionalId : null)
            .setAcks(ACKS_ALL)
            .setTimeoutMs(TIMEOUT_MILLIS);
    data.topicData().add(topic);
    short minVersion = route == null ? MIN_PRODUCE_VERSION : MIN_TOPIC_ID_VERSION;
    ProduceRequest.Builder request =
        new ProduceRequest.Builder(minVersion, ApiKeys.PRODUCE.latestVersion(), data);
    return sendOnRoute(leader, request).thenAccept(this::handleResponse);
  }

  private CompletableFuture<ProduceResponse> sendOnRoute(
      Node leader, ProduceRequest.Builder request) {
    if (route == null) {
      return client.thread().sendRequest(leader, request, ProduceResponse.class, TIMEOUT_MILLIS);
    }
    return route.hasSameLeaders(client)
        ? client
            .thread()
            .sendOnConnectionBefore(
                route.unfencedNanos(), leader, request, ProduceResponse.class, TIMEOUT_MILLIS)
        : CompletableFuture.failedFuture(
            new KafkaException("A partition of " + client.getTopic() + " has a new leader"));
  }

  private void handleResponse(ProduceResponse response) {
    wasThrottled |= response.throttleTimeMs() > 0;
    TopicProduceResponse topic = response.data().responses().iterator().next();
    isTopicIdUnchecked |= !topic.topicId().equals(client.getTopic().id());
    List<PartitionProduceResponse> results = topic.partitionResponses();
    for (PartitionProduceResponse result : results) {
      if (result.errorCode() == Errors.NONE.code()) {
        Queue<MemoryRecords> batches = getBatches(result.index());
        MemoryRecords batch = batches.remove();
        int recordCount = batch.firstBatch().countOrNull();
        recordCounts.merge(result.index(), recordCount, Integer::sum);
        endOffsets.put(result.index(), result.baseOffset() + recordCount);
        if (batches.isEmpty()) {
          unacknowledgedBatches.remove(result.index());
        }
      }
    }
    results.forEach(this::checkRowSize);
    results.forEach(result -> Futures.checkErrorCode(result.errorCode(), client.getTopic()));
  }

  private boolean followsRecords(int partition, long previousEndOffset) {
    return previousEndOffset > 0
        && previousEndOffset + recordCounts.getOrDefault(partition, 0)
            == endOffsets.getOrDefault(partition, 0L);
  }

  private Queue<MemoryRecords> getBatches(int partition) {
    return requireNonNull(unacknowledgedBatches.get(partition));
  }

  /** Names a row that is refused because the writer has yet to learn of a lowered limit. */
  private void checkRowSize(PartitionProduceResponse result) {
    if (result.errorCode() != Errors.MESSAGE_TOO_LARGE.code()) {
      return;
    }
    MemoryRecords batch = getBatches(result.index()).element();
    if (batch.firstBatch().countOrNull() == 1) {
      byte[] key = Utils.toArray(batch.records().iterator().next().key());
      throw new RecordTooLargeException(
          new RejectedRow(key, batch.sizeInBytes()).describeRejection(client.getTopic().name(), 1));
    }
  }
}
