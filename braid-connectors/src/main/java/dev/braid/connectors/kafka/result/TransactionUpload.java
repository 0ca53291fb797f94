package dev.braid.connectors.kafka.result;

import static java.util.Objects.requireNonNull;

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
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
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

/**
 * Appends one transactional batch to each of some partitions. A leader recognizes a repeated batch
 * by its sequence number, so every request can be retried.
 */
final class TransactionUpload {
  /** From this version on, the leader itself adds the partition to the transaction. */
  private static final short MIN_PRODUCE_VERSION = 12;

  private static final short ACKS_ALL = -1;
  private static final short ACKS_LEADER = 1;
  private static final int TIMEOUT_MILLIS = 5000;

  /** An upload counts as delayed after this time, which is well within Kafka's timeout. */
  private static final Duration MAX_DURATION = Duration.ofSeconds(5);

  private final TopicClient client;
  private final String transactionalId;
  private final short acks;
  private final Map<Integer, MemoryRecords> unacknowledgedBatches;
  private final Map<Integer, Integer> leaderEpochs = new HashMap<>();
  private final Map<Integer, Long> endOffsets = new HashMap<>();
  private final Map<Integer, Integer> recordCounts = new HashMap<>();
  private final long startNanos = System.nanoTime();
  private boolean wasThrottled;
  private boolean isTopicIdUnchecked;

  /** Unless it {@code waitsForReplicas}, only the marker that follows shows their replication. */
  TransactionUpload(
      TopicClient client,
      String transactionalId,
      boolean waitsForReplicas,
      Map<Integer, MemoryRecords> batches) {
    this.client = client;
    this.transactionalId = transactionalId;
    this.acks = waitsForReplicas ? ACKS_ALL : ACKS_LEADER;
    this.unacknowledgedBatches = batches;
  }

  /** Succeeds only when every batch that was sent is acknowledged, so the counts are exact. */
  CompletableFuture<?> appendBatches() {
    return Retry.repeatAttempt(
        client.thread(),
        KafkaResultWriter.TIMEOUT,
        () ->
            LeaderRequests.sendToLeaders(
                client, unacknowledgedBatches.keySet(), this::sendRequest));
  }

  /**
   * Sends only one request, to one leader. The transaction begins with that request, so its timeout
   * does not run while the request waits for the end of a throttle.
   */
  CompletableFuture<?> appendWithOneRequest() {
    int largestPartition =
        Collections.max(
            unacknowledgedBatches.keySet(),
            Comparator.comparingInt(partition -> getBatch(partition).sizeInBytes()));
    int leaderId = client.metadata().getPartition(largestPartition).leaderId();
    unacknowledgedBatches
        .keySet()
        .removeIf(partition -> client.metadata().getPartition(partition).leaderId() != leaderId);
    return appendBatches();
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

  /** Returns the leader epoch of each partition whose records may not be replicated yet. */
  Map<Integer, Integer> getUnreplicatedEpochs() {
    return acks == ACKS_ALL ? Map.of() : leaderEpochs;
  }

  boolean wasThrottled() {
    return wasThrottled;
  }

  boolean isDelayed() {
    return wasThrottled || System.nanoTime() - startNanos > MAX_DURATION.toNanos();
  }

  private CompletableFuture<Void> sendRequest(Node leader, List<Integer> partitions) {
    TopicProduceData topic =
        new TopicProduceData().setName(client.getTopic().name()).setTopicId(client.getTopic().id());
    for (int partition : partitions) {
      MemoryRecords batch = getBatch(partition);
      leaderEpochs.put(partition, client.metadata().getPartition(partition).leaderEpoch());
      topic.partitionData().add(new PartitionProduceData().setIndex(partition).setRecords(batch));
    }
    ProduceRequestData data =
        new ProduceRequestData()
            .setTransactionalId(transactionalId)
            .setAcks(acks)
            .setTimeoutMs(TIMEOUT_MILLIS);
    data.topicData().add(topic);
    ProduceRequest.Builder request =
        new ProduceRequest.Builder(MIN_PRODUCE_VERSION, ApiKeys.PRODUCE.latestVersion(), data);
    return client
        .thread()
        .sendRequest(leader, request, ProduceResponse.class, TIMEOUT_MILLIS)
        .thenAccept(this::handleResponse);
  }

  private void handleResponse(ProduceResponse response) {
    wasThrottled |= response.throttleTimeMs() > 0;
    TopicProduceResponse topic = response.data().responses().iterator().next();
    isTopicIdUnchecked |= !topic.topicId().equals(client.getTopic().id());
    List<PartitionProduceResponse> results = topic.partitionResponses();
    for (PartitionProduceResponse result : results) {
      if (result.errorCode() == Errors.NONE.code()) {
        int recordCount = getBatch(result.index()).firstBatch().countOrNull();
        unacknowledgedBatches.remove(result.index());
        recordCounts.put(result.index(), recordCount);
        endOffsets.put(result.index(), result.baseOffset() + recordCount);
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

  private MemoryRecords getBatch(int partition) {
    return requireNonNull(unacknowledgedBatches.get(partition));
  }

  /** Names a row that is refused because the writer has yet to learn of a lowered limit. */
  private void checkRowSize(PartitionProduceResponse result) {
    if (result.errorCode() != Errors.MESSAGE_TOO_LARGE.code()) {
      return;
    }
    MemoryRecords batch = getBatch(result.index());
    if (batch.firstBatch().countOrNull() == 1) {
      byte[] key = Utils.toArray(batch.records().iterator().next().key());
      throw new RecordTooLargeException(
          new RejectedRow(key, batch.sizeInBytes()).describeRejection(client.getTopic().name(), 1));
    }
  }
}
