package dev.braid.connectors.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.connectors.kafka.topic.TopicReference;
import dev.braid.core.connector.PartitionOffsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/** Fetches consecutive ranges of one partition, one at a time, on the client thread. */
public final class PartitionFetcher {
  /** What to do about offsets that retention or compaction has removed. */
  public enum MissingOffsets {
    FAIL,
    SKIP
  }

  /** From this version on, a fetch names the topic by id, so it cannot read a recreated topic. */
  private static final short MIN_FETCH_VERSION = 13;

  private static final int MAX_FETCH_BYTES = 1_000_000;
  private static final int LONG_POLL_MILLIS = 500;
  private static final int TIMEOUT_MILLIS = 5000;

  /** Fewer unreadable responses in a row may be errors of the network. */
  private static final int MAX_UNREADABLE_COUNT = 3;

  private final TopicClient client;
  private final int partition;
  private final MissingOffsets missingOffsets;
  private long nextOffset;
  private int unreadableCount;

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
  }

  /** Makes the first fetch fail unless the record before it was written in {@code leaderEpoch}. */
  void expectLastLeaderEpoch(int leaderEpoch) {
    lastLeaderEpoch = leaderEpoch;
  }

  /** Makes one attempt to fetch the next range, which is empty if no record arrives in time. */
  public CompletableFuture<FetchedRecords> fetchRecords() {
    return client
        .metadata()
        .refreshLeaders()
        .thenCompose(ignored -> sendRequest())
        .thenCompose(this::handleResponse)
        .whenComplete(
            (records, failure) -> {
              if (failure != null) {
                client.metadata().invalidateLeaders();
              } else if (records.toOffset() > nextOffset) {
                nextOffset = records.toOffset();
                lastLeaderEpoch = records.lastLeaderEpoch();
              }
            });
  }

  private CompletableFuture<FetchResponse> sendRequest() {
    TopicReference topic = client.getTopic();
    FetchRequest.PartitionData range =
        new FetchRequest.PartitionData(
            topic.id(),
            nextOffset,
            FetchRequest.INVALID_LOG_START_OFFSET,
            MAX_FETCH_BYTES,
            Optional.of(client.metadata().getPartition(partition).leaderEpoch()),
            Optional.of(lastLeaderEpoch));
    FetchRequest.Builder request =
        new FetchRequest.Builder(
                MIN_FETCH_VERSION,
                ApiKeys.FETCH.latestVersion(),
                FetchRequest.CONSUMER_REPLICA_ID,
                /* replicaEpoch= */ -1,
                /* maxWait= */ LONG_POLL_MILLIS,
                /* minBytes= */ 1,
                Map.of(new TopicPartition(topic.name(), partition), range))
            .isolationLevel(IsolationLevel.READ_COMMITTED);
    return client
        .thread()
        .sendRequest(
            client.metadata().getLeader(partition), request, FetchResponse.class, TIMEOUT_MILLIS);
  }

  private CompletableFuture<FetchedRecords> handleResponse(FetchResponse response) {
    Futures.checkErrorCode(response.data().errorCode(), client.getTopic());
    List<FetchableTopicResponse> topics = response.data().responses();
    if (topics.isEmpty()) {
      throw new OffsetNotAvailableException("Kafka throttled a fetch of " + describePartition());
    }
    PartitionData data = topics.get(0).partitions().get(0);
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
      records =
          FetchedRecords.parseResponse(data, nextOffset, missingOffsets == MissingOffsets.FAIL);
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

  String describePartition() {
    return client.getTopic().describePartition(partition);
  }
}
