package dev.braid.connectors.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.RequestClass;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.core.connector.BatchChecksum;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.errors.ThrottlingQuotaExceededException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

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

  void setLastBatch(BatchChecksum checksum) {
    lastBatch = checksum;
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

  /** A throttle repeats only this request, because repeating the caller's would cause the next. */
  private CompletableFuture<Void> fetchLastBatch(FetchPosition position) {
    BrokerFetch request = new BrokerFetch(position.leader());
    CompletableFuture<PartitionData> response =
        request.addPartition(
            new FetchPosition(
                position.leader(),
                position.topicId(),
                partition,
                lastBatch.lastOffset(),
                position.leaderEpoch(),
                RecordBatch.NO_PARTITION_LEADER_EPOCH),
            MAX_RESPONSE_BYTES);
    Futures.ignoreOutcome(
        request.sendRequest(
            client.thread(), RequestClass.SCAN_FETCH, /* maxWaitMillis= */ 0, MAX_RESPONSE_BYTES));
    return response
        .thenAccept(data -> compareBatch(data, position.lastLeaderEpoch()))
        .exceptionallyCompose(
            failure ->
                Futures.unwrapFailure(failure) instanceof ThrottlingQuotaExceededException throttle
                    ? client
                        .thread()
                        .startDelay(MILLISECONDS.toNanos(throttle.throttleTimeMs()))
                        .thenCompose(ignored -> fetchLastBatch(position))
                    : CompletableFuture.failedFuture(failure));
  }

  /** A batch that is deleted, compacted or corrupt is no evidence. */
  private void compareBatch(PartitionData data, int lastLeaderEpoch) {
    if (data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
      return;
    }
    Futures.checkErrorCode(data.errorCode(), client.getTopic());
    RecordBatch batch = ((MemoryRecords) FetchResponse.recordsOrFail(data)).firstBatch();
    String partitionName = client.getTopic().describePartition(partition);
    // A later leader epoch shows a truncation since the caller's fetch, whose retry diagnoses it.
    if (batch == null
        || (lastLeaderEpoch >= 0
            && batch.partitionLeaderEpoch() > lastLeaderEpoch
            && isComplete(batch))) {
      throw new OffsetNotAvailableException(
          "The leader of " + partitionName + " did not have offset " + lastBatch.lastOffset());
    }
    if (isComplete(batch) && !readChecksum(batch).equals(lastBatch)) {
      throw new PermanentFailureException(
          ("%s has other records at offset %d than the job has read there, as after a restore of"
                  + " Kafka from an older copy")
              .formatted(partitionName, lastBatch.lastOffset()),
          lastBatch.diagnoseMismatch());
    }
  }

  private boolean isComplete(RecordBatch batch) {
    Integer recordCount = batch.countOrNull();
    return batch.baseOffset() <= lastBatch.lastOffset()
        && recordCount != null
        && recordCount == batch.nextOffset() - batch.baseOffset()
        && batch.isValid();
  }
}
