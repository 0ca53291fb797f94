package dev.braid.connectors.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.RequestClass;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.BatchStatus;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.errors.ThrottlingQuotaExceededException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a reader's last batch again whenever Kafka may have been restored from an older copy: at
 * the start, after a failed fetch, and after a pause. Such a cluster reuses leader epochs, so its
 * leader accepts the reader's position. See journal/reused-leader-epochs.md.
 */
final class ReplacementCheck {
  /** No broker restarts within this time. An idle reader gets a response every 500 ms. */
  private static final long MAX_UNCHECKED_PAUSE_NANOS = SECONDS.toNanos(2);

  /** The broker exceeds this limit to return one whole batch. */
  private static final int MAX_RESPONSE_BYTES = 1;

  private final TopicClient client;
  private final int partition;
  private BatchChecksum lastBatch = BatchChecksum.NONE;
  private long uncheckedPauseEndNanos = System.nanoTime();

  ReplacementCheck(TopicClient client, int partition) {
    this.client = client;
    this.partition = partition;
  }

  static BatchChecksum readChecksum(RecordBatch batch) {
    return new BatchChecksum(
        batch.lastOffset(), batch.partitionLeaderEpoch(), (int) batch.checksum());
  }

  /** A backfill starts with a batch beyond its position, which stays until it has passed it. */
  void recordBatch(BatchChecksum checksum) {
    lastBatch = lastBatch.selectLater(checksum);
  }

  void recordFailure() {
    uncheckedPauseEndNanos = System.nanoTime();
  }

  /**
   * Call it after each successful fetch at {@code positions}, and before its records are used. In
   * that order, a restore that precedes the fetch also precedes the check.
   */
  CompletableFuture<Void> verifyLastBatch(Supplier<FetchPosition> positions) {
    CompletableFuture<Void> check =
        lastBatch.isNone() || System.nanoTime() - uncheckedPauseEndNanos < 0
            ? completedFuture(null)
            : fetchLastBatch(positions.get());
    return check.thenRun(
        () -> uncheckedPauseEndNanos = System.nanoTime() + MAX_UNCHECKED_PAUSE_NANOS);
  }

  /** {@code position} names the leader. */
  CompletableFuture<BatchStatus> fetchBatchStatus(BatchChecksum checksum, FetchPosition position) {
    BatchStatus statusBeyondEnd =
        position.leaderEpoch() > checksum.leaderEpoch()
            ? BatchStatus.INCOMPARABLE
            : BatchStatus.MISSING;
    return fetchBatch(checksum, position)
        .thenCompose(
            data -> {
              if (isOutOfRange(data)) {
                return client
                    .offsets()
                    .requestOffsets(partition)
                    .thenApply(
                        offsets ->
                            checksum.lastOffset() < offsets.startOffset()
                                ? BatchStatus.DELETED
                                : statusBeyondEnd);
              }
              RecordBatch batch = findFirstBatch(data);
              return completedFuture(
                  batch == null ? statusBeyondEnd : classifyBatch(batch, checksum));
            });
  }

  private CompletableFuture<Void> fetchLastBatch(FetchPosition position) {
    // Beyond the reader's position, an ordinary truncation does not affect the fetched records.
    return lastBatch.lastOffset() < position.offset()
        ? fetchBatch(lastBatch, position)
            .thenAccept(data -> comparePassedBatch(data, position.lastLeaderEpoch()))
        : fetchBatchStatus(lastBatch, position).thenAccept(this::checkLaterBatch);
  }

  /** A throttle repeats only this request, because repeating the caller's would cause the next. */
  private CompletableFuture<PartitionData> fetchBatch(
      BatchChecksum checksum, FetchPosition position) {
    BrokerFetch request = new BrokerFetch(position.leader());
    CompletableFuture<PartitionData> response =
        request.addPartition(
            new FetchPosition(
                position.leader(),
                position.topicId(),
                partition,
                checksum.lastOffset(),
                position.leaderEpoch(),
                RecordBatch.NO_PARTITION_LEADER_EPOCH),
            MAX_RESPONSE_BYTES);
    Futures.ignoreOutcome(
        request.sendRequest(
            client.thread(), RequestClass.SCAN_FETCH, /* maxWaitMillis= */ 0, MAX_RESPONSE_BYTES));
    return response.exceptionallyCompose(
        failure ->
            Futures.unwrapFailure(failure) instanceof ThrottlingQuotaExceededException throttle
                ? client
                    .thread()
                    .startDelay(MILLISECONDS.toNanos(throttle.throttleTimeMs()))
                    .thenCompose(ignored -> fetchBatch(checksum, position))
                : CompletableFuture.failedFuture(failure));
  }

  /** A batch that is deleted, compacted or corrupt is no evidence. */
  private void comparePassedBatch(PartitionData data, int lastLeaderEpoch) {
    if (isOutOfRange(data)) {
      return;
    }
    RecordBatch batch = findFirstBatch(data);
    // A later leader epoch shows a truncation since the caller's fetch, whose retry diagnoses it.
    if (batch == null
        || (lastLeaderEpoch >= 0
            && batch.partitionLeaderEpoch() > lastLeaderEpoch
            && isComplete(batch, lastBatch))) {
      throw createRetriableFailure();
    }
    if (isComplete(batch, lastBatch) && !readChecksum(batch).equals(lastBatch)) {
      throw lastBatch.createMismatchFailure(describePartition());
    }
  }

  private void checkLaterBatch(BatchStatus status) {
    if (status == BatchStatus.REPLACED) {
      throw lastBatch.createMismatchFailure(describePartition());
    }
    if (status == BatchStatus.MISSING) {
      throw createRetriableFailure();
    }
  }

  private OffsetNotAvailableException createRetriableFailure() {
    return new OffsetNotAvailableException(
        "The leader of " + describePartition() + " did not have offset " + lastBatch.lastOffset());
  }

  private @Nullable RecordBatch findFirstBatch(PartitionData data) {
    Futures.checkErrorCode(data.errorCode(), client.getTopic());
    return ((MemoryRecords) FetchResponse.recordsOrFail(data)).firstBatch();
  }

  private String describePartition() {
    return client.getTopic().describePartition(partition);
  }

  private static boolean isOutOfRange(PartitionData data) {
    return data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code();
  }

  static BatchStatus classifyBatch(RecordBatch batch, BatchChecksum checksum) {
    if (!isComplete(batch, checksum) || batch.partitionLeaderEpoch() > checksum.leaderEpoch()) {
      return BatchStatus.INCOMPARABLE;
    }
    return readChecksum(batch).equals(checksum) ? BatchStatus.PRESENT : BatchStatus.REPLACED;
  }

  private static boolean isComplete(RecordBatch batch, BatchChecksum checksum) {
    Integer recordCount = batch.countOrNull();
    return batch.baseOffset() <= checksum.lastOffset()
        && recordCount != null
        && recordCount == batch.nextOffset() - batch.baseOffset()
        // The log cleaner's delete horizon changes the CRC of a batch whose records all remain.
        && batch.deleteHorizonMs().isEmpty()
        && batch.isValid();
  }
}
