package dev.braid.connectors.kafka.result;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.Retry;
import dev.braid.connectors.kafka.topic.LeaderRequests;
import dev.braid.connectors.kafka.topic.TopicClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;

/**
 * The transaction marker at offset 0 of a result topic's partition 0. Its producer has reserved the
 * topic. See journal/topic-reservations.md.
 */
public record ReservationMarker(TopicClient client) {
  /** Yields the marker's producer id, if the partition has held nothing but markers. */
  public CompletableFuture<Optional<Long>> findProducerId() {
    return fetchFirstBatches(List.of(0))
        .thenApply(
            responses ->
                responses.values().stream().findFirst().flatMap(ReservationMarker::readProducerId));
  }

  /** Yields whether each of {@code partitions} has held markers, and nothing else. */
  public CompletableFuture<Boolean> checkOnlyMarkers(List<Integer> partitions) {
    return fetchFirstBatches(partitions)
        .thenApply(
            responses ->
                responses.size() == partitions.size()
                    && responses.values().stream()
                        .allMatch(data -> readProducerId(data).isPresent()));
  }

  /** Yields whether {@link #findProducerId} finds the producer of {@code transactionalId}. */
  public CompletableFuture<Boolean> checkOwner(String transactionalId) {
    TransactionCoordinator coordinator = new TransactionCoordinator(client, transactionalId);
    return findProducerId()
        .thenCompose(
            producerId ->
                producerId.isEmpty()
                    ? completedFuture(false)
                    : repeatAttempt(coordinator::describeTransaction)
                        .thenApply(
                            state -> state.map(TransactionState::producerId).equals(producerId)));
  }

  /** Appends a marker of {@code transactionalId} to each partition of {@code endOffsets}. */
  public CompletableFuture<?> appendMarkers(String transactionalId, Map<Integer, Long> endOffsets) {
    TransactionCoordinator coordinator = new TransactionCoordinator(client, transactionalId);
    TransactionProtocol protocol =
        new TransactionProtocol(
            client,
            coordinator,
            new RecordClock(System::currentTimeMillis),
            new MarkerChecksums(
                client, endOffsets.keySet().stream().mapToInt(Integer::intValue).toArray()));
    return repeatAttempt(() -> coordinator.initializeProducer(ProducerIdAndEpoch.NONE))
        .thenCompose(producer -> protocol.commitEmptyTransaction(producer, endOffsets));
  }

  /**
   * Yields whether this release was the first to register {@code lockId}. It registers no existing
   * id, so that the id's epoch and timeout still show its creator after a lost response. Earlier
   * releases register it with a timeout of at most 5 s.
   */
  public CompletableFuture<Boolean> tryCreateLock(String lockId) {
    TransactionCoordinator coordinator = new TransactionCoordinator(client, lockId);
    return repeatAttempt(
        () ->
            coordinator
                .describeTransaction()
                .thenCompose(
                    state ->
                        state.isEmpty()
                            ? coordinator
                                .initializeProducer(ProducerIdAndEpoch.NONE)
                                .thenApply(producer -> producer.epoch == 0)
                            : completedFuture(
                                state.get().producerEpoch() == 0
                                    && state.get().transactionTimeoutMs()
                                        == TransactionCoordinator.TRANSACTION_TIMEOUT_MILLIS)));
  }

  /** Leaves out the partitions that no longer have offset 0. */
  private CompletableFuture<Map<Integer, PartitionData>> fetchFirstBatches(
      List<Integer> partitions) {
    Map<Integer, PartitionData> responses = new HashMap<>();
    return repeatAttempt(
            () ->
                LeaderRequests.sendToLeaders(
                    client,
                    partitions,
                    (leader, ledPartitions) ->
                        MarkerReader.fetchPartitions(
                            client,
                            leader,
                            ledPartitions.stream()
                                .collect(toMap(partition -> partition, partition -> 0L)),
                            data -> {
                              if (data.errorCode() != Errors.OFFSET_OUT_OF_RANGE.code()) {
                                Futures.checkErrorCode(data.errorCode(), client.getTopic());
                                responses.put(data.partitionIndex(), data);
                              }
                            })))
        .thenApply(ignored -> responses);
  }

  /** An offset that the response lacks, as after a compaction, may have been a row. */
  private static Optional<Long> readProducerId(PartitionData data) {
    List<Long> producerIds = new ArrayList<>();
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      if (batch.isControlBatch()) {
        producerIds.add(batch.producerId());
      }
    }
    return producerIds.size() == data.highWatermark()
        ? producerIds.stream().findFirst()
        : Optional.empty();
  }

  private <T> CompletableFuture<T> repeatAttempt(Supplier<CompletableFuture<T>> attempt) {
    return Retry.repeatAttempt(client.thread(), KafkaResultWriter.TIMEOUT, attempt);
  }
}
