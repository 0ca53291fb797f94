package dev.braid.connectors.kafka.result;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.Retry;
import dev.braid.connectors.kafka.topic.TopicClient;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * Appends the batches of one transaction. A partition has one batch in flight, and its leader
 * recognizes a repeated batch by its sequence number, so every request can be retried.
 */
final class TransactionUpload {
  /** From this version on, the leader itself adds the partition to the transaction. */
  private static final short MIN_PRODUCE_VERSION = 12;

  private static final short ACKS_ALL = -1;
  private static final int TIMEOUT_MILLIS = 5000;

  private final TopicClient client;
  private final String transactionalId;
  private final Map<Integer, Queue<MemoryRecords>> unacknowledgedBatches;
  private final Map<Integer, Long> endOffsets = new HashMap<>();

  TransactionUpload(
      TopicClient client, String transactionalId, Map<Integer, Queue<MemoryRecords>> batches) {
    this.client = client;
    this.transactionalId = transactionalId;
    this.unacknowledgedBatches = batches;
  }

  /** Returns the offset after the last appended record of each partition. */
  CompletableFuture<Map<Integer, Long>> appendBatches() {
    if (unacknowledgedBatches.isEmpty()) {
      return completedFuture(endOffsets);
    }
    return Retry.repeatAttempt(client.thread(), KafkaResultWriter.TIMEOUT, this::sendFirstBatches)
        .thenCompose(ignored -> appendBatches());
  }

  private CompletableFuture<List<Void>> sendFirstBatches() {
    return client
        .metadata()
        .refreshLeaders()
        .thenCompose(
            ignored -> {
              List<CompletableFuture<Void>> requests = new ArrayList<>();
              unacknowledgedBatches.keySet().stream()
                  .collect(groupingBy(client.metadata()::getLeader))
                  .forEach((leader, partitions) -> requests.add(sendRequest(leader, partitions)));
              return Futures.collectResults(requests);
            })
        .whenComplete(
            (ignored, failure) -> {
              if (failure != null
                  && !(Futures.unwrapFailure(failure) instanceof ConcurrentTransactionsException)) {
                client.metadata().invalidateLeaders();
              }
            });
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
            .setTransactionalId(transactionalId)
            .setAcks(ACKS_ALL)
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
    List<PartitionProduceResponse> results =
        response.data().responses().iterator().next().partitionResponses();
    for (PartitionProduceResponse result : results) {
      if (result.errorCode() == Errors.NONE.code()) {
        Queue<MemoryRecords> batches = getBatches(result.index());
        int recordCount = batches.remove().firstBatch().countOrNull();
        endOffsets.put(result.index(), result.baseOffset() + recordCount);
        if (batches.isEmpty()) {
          unacknowledgedBatches.remove(result.index());
        }
      }
    }
    results.forEach(this::checkRowSize);
    results.forEach(result -> Futures.checkErrorCode(result.errorCode(), client.getTopic()));
  }

  private Queue<MemoryRecords> getBatches(int partition) {
    return requireNonNull(unacknowledgedBatches.get(partition));
  }

  /** A batch of several rows is refused only until the writer learns of a lowered limit. */
  private void checkRowSize(PartitionProduceResponse result) {
    if (result.errorCode() != Errors.MESSAGE_TOO_LARGE.code()) {
      return;
    }
    MemoryRecords batch = getBatches(result.index()).element();
    if (batch.firstBatch().countOrNull() == 1) {
      String key =
          StandardCharsets.UTF_8.decode(batch.records().iterator().next().key()).toString();
      throw new PermanentFailureException(
          "The row of key '%.200s' is too large for %s: set its max.message.bytes to at least %d"
              .formatted(key, client.getTopic(), batch.sizeInBytes()));
    }
  }
}
