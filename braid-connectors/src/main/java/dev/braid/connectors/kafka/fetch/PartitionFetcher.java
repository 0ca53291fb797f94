package dev.braid.connectors.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.RequestClass;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.BatchStatus;
import dev.braid.core.connector.PartitionOffsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.errors.ThrottlingQuotaExceededException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/** Fetches consecutive ranges of one partition, one at a time, on the client thread. */
public final class PartitionFetcher {
  /** What to do about offsets that retention or compaction has removed. */
  public enum MissingOffsets {
    FAIL,
    SKIP
  }

  static final int MAX_FETCH_BYTES = 1_000_000;

  /** The wait at the broker on a connection for which other fetches may be queued. */
  static final int SHORT_POLL_MILLIS = 100;

  /** Fewer unreadable responses in a row may be errors of the network. */
  private static final int MAX_UNREADABLE_COUNT = 3;

  private final TopicClient client;
  private final int partition;
  private final MissingOffsets missingOffsets;
  private final ReplacementCheck replacementCheck;
  private final LostMarkerCheck lostMarkerCheck = new LostMarkerCheck();
  private long nextOffset;
  private int unreadableCount;
  private boolean hasFailed;

  /** Shrinks under a quota, because a broker withholds a whole response that would exceed it. */
  private int separateRequestBytes = MAX_FETCH_BYTES;

  /**
   * Lets the leader notice that its log no longer holds what was read before {@code nextOffset}.
   */
  private int lastLeaderEpoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;

  public PartitionFetcher(
      TopicClient client, int partition, long offset, MissingOffsets missingOffsets) {
    this.client = client;
    this.partition = partition;
    this.nextOffset = offset;
    this.missingOffsets = missingOffsets;
    this.replacementCheck = new ReplacementCheck(client, partition);
  }

  /** Makes the first fetch fail unless the record before it was written in {@code leaderEpoch}. */
  void expectLastLeaderEpoch(int leaderEpoch) {
    lastLeaderEpoch = leaderEpoch;
  }

  /** Makes the first fetch fail if the partition has another batch in place of {@code checksum}. */
  void expectLastBatch(BatchChecksum checksum) {
    replacementCheck.recordBatch(checksum);
  }

  /** Makes one attempt to fetch the next range, which is empty if no record arrives in time. */
  public CompletableFuture<FetchedRecords> fetchRecords() {
    return client
        .metadata()
        .refreshLeaders()
        .thenCompose(ignored -> fetchRecords(this::sendSeparateRequest));
  }

  /**
   * Like {@link #fetchRecords()}, with {@code sender} choosing the request that carries the fetch.
   */
  CompletableFuture<FetchedRecords> fetchRecords(
      Function<FetchPosition, CompletableFuture<PartitionData>> sender) {
    return client
        .metadata()
        .resolveLeader(partition, hasFailed)
        .thenCompose(ignored -> sender.apply(getPosition()))
        .thenCompose(
            data -> handleResponse(data).thenCompose(records -> verifyRange(data, records)))
        .whenComplete(
            (records, failure) -> {
              hasFailed =
                  failure != null
                      && !(Futures.unwrapFailure(failure)
                          instanceof ThrottlingQuotaExceededException);
              if (hasFailed) {
                client.metadata().invalidateLeaders();
                replacementCheck.recordFailure();
              } else if (failure == null && records.toOffset() > nextOffset) {
                nextOffset = records.toOffset();
                lastLeaderEpoch = records.lastLeaderEpoch();
                if (missingOffsets == MissingOffsets.FAIL) {
                  replacementCheck.recordBatch(records.lastChecksum());
                }
              }
            });
  }

  /** Makes one attempt to compare {@code checksum} with the partition's batch at its offset. */
  CompletableFuture<BatchStatus> fetchBatchStatus(BatchChecksum checksum) {
    return client
        .metadata()
        .resolveLeader(partition, hasFailed)
        .thenCompose(ignored -> replacementCheck.fetchBatchStatus(checksum, getPosition()))
        .whenComplete(
            (status, failure) -> {
              if (failure != null || status == BatchStatus.MISSING) {
                client.metadata().invalidateLeaders();
              }
            });
  }

  private CompletableFuture<FetchedRecords> verifyRange(
      PartitionData data, FetchedRecords records) {
    return replacementCheck
        .verifyLastBatch(this::getPosition)
        .thenApply(
            ignored -> {
              if (missingOffsets == MissingOffsets.FAIL) {
                lostMarkerCheck.recordResponse(data, records.toOffset());
              }
              return records;
            });
  }

  private FetchPosition getPosition() {
    return new FetchPosition(
        client.metadata().getLeader(partition),
        client.getTopic().id(),
        partition,
        nextOffset,
        client.metadata().getPartition(partition).leaderEpoch(),
        lastLeaderEpoch);
  }

  private CompletableFuture<PartitionData> sendSeparateRequest(FetchPosition position) {
    BrokerFetch request = new BrokerFetch(position.leader());
    CompletableFuture<PartitionData> response =
        request.addPartition(position, separateRequestBytes);
    Futures.ignoreOutcome(
        request.sendRequest(
            client.thread(), RequestClass.SCAN_FETCH, SHORT_POLL_MILLIS, separateRequestBytes));
    return response.whenComplete(
        (data, failure) -> {
          if (failure == null) {
            separateRequestBytes =
                Math.min(MAX_FETCH_BYTES, separateRequestBytes + separateRequestBytes / 4);
          } else if (Futures.unwrapFailure(failure) instanceof ThrottlingQuotaExceededException) {
            separateRequestBytes =
                Math.max(FetchBudget.MIN_REQUEST_BYTES, separateRequestBytes / 4);
          }
        });
  }

  private CompletableFuture<FetchedRecords> handleResponse(PartitionData data) {
    if (data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
      return client.offsets().requestOffsets(partition).thenApply(this::handleOutOfRange);
    }
    Futures.checkErrorCode(data.errorCode(), client.getTopic());
    if (FetchResponse.isDivergingEpoch(data)) {
      long epochEndOffset = data.divergingEpoch().endOffset();
      throw epochEndOffset < nextOffset
          ? createTruncationFailure(Diagnosis.Kind.TRUNCATED, epochEndOffset)
          : createTruncationFailure(Diagnosis.Kind.DIVERGED, nextOffset - 1);
    }
    return completedFuture(parseRecords(data));
  }

  private FetchedRecords parseRecords(PartitionData data) {
    FetchedRecords records;
    try {
      boolean isInput = missingOffsets == MissingOffsets.FAIL;
      long limitOffset = isInput ? lostMarkerCheck.findReadLimit(data, nextOffset) : Long.MAX_VALUE;
      records = FetchedRecords.parseResponse(data, nextOffset, limitOffset, isInput);
      unreadableCount = 0;
    } catch (PermanentFailureException failure) {
      if (++unreadableCount < MAX_UNREADABLE_COUNT) {
        throw new CorruptRecordException(failure);
      }
      throw new PermanentFailureException(
          "Cannot read " + describePartition() + ": " + failure.getMessage(),
          failure.getDiagnosis(),
          failure);
    }
    if (records.hasMissingOffsets() && missingOffsets == MissingOffsets.FAIL) {
      throw new PermanentFailureException(
          "Records between offsets %d and %d of %s are missing, because the topic was compacted"
              .formatted(records.fromOffset(), records.toOffset(), describePartition()),
          Diagnosis.ofRange(Diagnosis.Kind.UNREADABLE, records.fromOffset(), records.toOffset()));
    }
    return records;
  }

  /** Uses confirmed offsets, because a deposed leader also reports an offset as out of range. */
  private FetchedRecords handleOutOfRange(PartitionOffsets offsets) {
    if (nextOffset > offsets.endOffset()) {
      throw createTruncationFailure(Diagnosis.Kind.DIVERGED, offsets.endOffset());
    }
    if (nextOffset >= offsets.startOffset()) {
      throw new OffsetNotAvailableException(
          "The leader of " + describePartition() + " did not have offset " + nextOffset);
    }
    if (missingOffsets == MissingOffsets.FAIL) {
      throw new PermanentFailureException(
          "Offsets %d to %d of %s were deleted by retention or DeleteRecords, but are still needed"
              .formatted(nextOffset, offsets.startOffset() - 1, describePartition()),
          Diagnosis.ofRange(Diagnosis.Kind.DELETED, nextOffset, offsets.startOffset()));
    }
    return FetchedRecords.ofDeletedRange(nextOffset, offsets.startOffset());
  }

  private PermanentFailureException createTruncationFailure(
      Diagnosis.Kind kind, long truncationOffset) {
    return new PermanentFailureException(
        "Kafka truncated %s to offset %d or lower, after it was read up to offset %d"
            .formatted(describePartition(), truncationOffset, nextOffset),
        Diagnosis.ofRange(kind, truncationOffset, truncationOffset));
  }

  List<Node> listFollowers() {
    return client.metadata().listFollowers(partition);
  }

  String describePartition() {
    return client.getTopic().describePartition(partition);
  }
}
