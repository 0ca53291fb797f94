package dev.braid.connectors.kafka.result;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.braid.connectors.kafka.client.Retry;
import dev.braid.connectors.kafka.topic.TopicClient;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;

/**
 * Begins and ends the transactions of one transactional id in such a way that none stays open for
 * good. Only a marker of the same producer id can end a transaction whose own marker was lost, so
 * the producer id changes only while no transaction is open. See journal/transaction-markers.md.
 */
final class TransactionProtocol {
  /** Kafka 4.0.0 cannot abort a transaction that is open at this epoch (KAFKA-19367). */
  private static final int LAST_EPOCH = Short.MAX_VALUE - 1;

  /**
   * The epochs from this one on carry no rows. They are kept for repairing a lost marker, each
   * attempt of which takes up to three.
   */
  private static final int FIRST_RESERVED_EPOCH = LAST_EPOCH - 32;

  private static final long MAX_OPENING_DELAY_NANOS = Duration.ofMillis(25).toNanos();

  /**
   * A transaction whose markers are in its partitions.
   *
   * @param endOffsets the offset after each partition's marker
   * @param logWriteNanos how long the coordinator took to replicate its decision
   */
  record Commit(
      ProducerIdAndEpoch nextProducer, Map<Integer, Long> endOffsets, long logWriteNanos) {}

  private final TopicClient client;
  private final TransactionCoordinator coordinator;
  private final RecordClock clock;
  private final MarkerChecksums checksums;

  TransactionProtocol(
      TopicClient client,
      TransactionCoordinator coordinator,
      RecordClock clock,
      MarkerChecksums checksums) {
    this.client = client;
    this.coordinator = coordinator;
    this.clock = clock;
    this.checksums = checksums;
  }

  /**
   * Commits a transaction without records in the partitions of {@code endOffsets}. Its markers end
   * any transaction whose own marker was lost, and make the leaders refuse all earlier epochs. An
   * abort would do that too, but would erase rows whose commit Kafka has acknowledged.
   */
  CompletableFuture<Commit> commitEmptyTransaction(
      ProducerIdAndEpoch producer, Map<Integer, Long> endOffsets) {
    if (endOffsets.isEmpty()) {
      return completedFuture(new Commit(producer, endOffsets, /* logWriteNanos= */ 0));
    }
    return skipEpochs(producer, LAST_EPOCH)
        .thenCompose(
            current ->
                repeatAttempt(() -> coordinator.addPartitions(current, endOffsets.keySet()))
                    .thenCompose(ignored -> commitTransaction(current, endOffsets, Map.of())));
  }

  /**
   * Opens a transaction in the partitions of {@code previous}, and returns its identity. The
   * coordinator refuses that until it has written the completion of {@code previous} to its log.
   */
  CompletableFuture<ProducerIdAndEpoch> openNextTransaction(Commit previous) {
    long delayNanos = Math.min(previous.logWriteNanos() / 2, MAX_OPENING_DELAY_NANOS);
    return client
        .thread()
        .startDelay(delayNanos)
        .thenCompose(ignored -> skipReservedEpochs(previous.nextProducer()))
        .thenCompose(
            current ->
                Retry.repeatAttempt(
                    client.thread(),
                    KafkaResultWriter.TIMEOUT,
                    delayNanos,
                    () -> coordinator.addPartitions(current, previous.endOffsets().keySet())));
  }

  /** Returns the next identity, without fencing a successor. No transaction may be open. */
  private CompletableFuture<ProducerIdAndEpoch> raiseEpoch(ProducerIdAndEpoch producer) {
    return repeatAttempt(() -> coordinator.initializeProducer(producer));
  }

  /** Returns the identity for a transaction with rows. No transaction may be open. */
  CompletableFuture<ProducerIdAndEpoch> skipReservedEpochs(ProducerIdAndEpoch producer) {
    return skipEpochs(producer, FIRST_RESERVED_EPOCH);
  }

  /**
   * Fails if the open transaction's records have a {@code timestampMillis} far behind the broker's
   * time. Only a writer that has yet to see a marker can make that mistake.
   */
  CompletableFuture<?> checkTimestamp(long timestampMillis) {
    if (clock.hasBrokerTime()) {
      return completedFuture(null);
    }
    return repeatAttempt(coordinator::describeTransaction)
        .thenAccept(
            state ->
                state
                    .map(TransactionState::transactionStartTimeMs)
                    .filter(startMillis -> startMillis > 0)
                    .ifPresent(startMillis -> clock.checkTimestamp(timestampMillis, startMillis)));
  }

  /**
   * Commits the open transaction, whose records end at {@code endOffsets}. It fails if a partition
   * of {@code unreplicatedEpochs} has another leader epoch before its marker is replicated.
   */
  CompletableFuture<Commit> commitTransaction(
      ProducerIdAndEpoch producer,
      Map<Integer, Long> endOffsets,
      Map<Integer, Integer> unreplicatedEpochs) {
    long startNanos = System.nanoTime();
    return repeatAttempt(() -> coordinator.commitTransaction(producer))
        .thenCompose(
            nextProducer -> {
              long logWriteNanos = System.nanoTime() - startNanos;
              return new MarkerReader(
                      client, producer, endOffsets, unreplicatedEpochs, clock, checksums)
                  .waitForMarkers()
                  .thenApply(offsets -> new Commit(nextProducer, offsets, logWriteNanos));
            });
  }

  /** From {@code firstSkippedEpoch} on, raises the epoch until Kafka assigns a new producer id. */
  private CompletableFuture<ProducerIdAndEpoch> skipEpochs(
      ProducerIdAndEpoch producer, int firstSkippedEpoch) {
    return producer.epoch < firstSkippedEpoch
        ? completedFuture(producer)
        : raiseEpoch(producer).thenCompose(next -> skipEpochs(next, firstSkippedEpoch));
  }

  private <T> CompletableFuture<T> repeatAttempt(Supplier<CompletableFuture<T>> attempt) {
    return Retry.repeatAttempt(client.thread(), KafkaResultWriter.TIMEOUT, attempt);
  }
}
