package dev.braid.core.connector;

import dev.braid.base.runtime.Callback;
import dev.braid.core.job.DeliveryProblem;
import java.util.Optional;

/**
 * The transactional producer of one sink task (R10). Every offset array has one element for each of
 * the task's partitions, in the order of {@link dev.braid.core.job.ResultTopic#listPartitions}.
 *
 * <p>Every request completes. A {@link dev.braid.base.runtime.PermanentFailureException} means that
 * the topic was recreated or has gained partitions. After any other failure the caller initializes
 * again; the writer never does so by itself. Scans and lookups may overlap with any request.
 */
public interface ResultWriter {
  /** Denotes a partition's current leader epoch in {@link #findEpochEnds}. */
  int CURRENT_EPOCH = Integer.MAX_VALUE;

  /** In {@link #findMarkerChecksums}, denotes a batch of records in place of a marker. */
  int DATA_BATCH = -1;

  /** In {@link #findMarkerChecksums}, denotes a batch that compaction has removed. */
  int COMPACTED_BATCH = -2;

  /**
   * Receives the records of a scan, on any one thread. The arrays are valid during the call only.
   * An exception from the visitor fails the scan.
   */
  interface RecordVisitor {
    void visitRecord(byte[] key, byte[] value);

    /** Receives the {@link ResultBatch#getInputPositions} that a visited record holds. */
    default void visitInputPositions(byte[] inputPositions) {}

    /** Returns true to fail the scan for good if Kafka has deleted a part of its range. */
    default boolean needsAllRecords() {
      return false;
    }
  }

  /**
   * Fences all earlier writers of this task and completes or aborts their transaction. The result
   * is the partitions' end offsets, which lie after every record that those writers committed.
   */
  void initialize(Callback<long[]> callback);

  /**
   * Writes {@code batch} in one or more transactions, each with the next records of its partitions.
   * The result is the partitions' end offsets: after every record of the batch, and not after any
   * later one. After a failure the outcome is unknown.
   */
  void commitBatch(ResultBatch batch, Callback<long[]> callback);

  /**
   * Visits the committed records in {@code [fromOffsets, toOffsets)} that retention has not
   * deleted. The result is their number.
   */
  void scanRecords(
      long[] fromOffsets, long[] toOffsets, RecordVisitor visitor, Callback<Long> callback);

  /**
   * Looks up each partition's history of leaders. The result has the highest leader epoch of its
   * log that is at most the one in {@code leaderEpochs}, and the offset at which that epoch's
   * records end. If the log has only later epochs, it has the requested epoch and the log's start
   * offset.
   */
  void findEpochEnds(int[] leaderEpochs, Callback<ResultPosition> callback);

  /**
   * Looks up the batch that contains the last offset before each of {@code endOffsets}. The result
   * has a marker's positive checksum, {@link #DATA_BATCH} or {@link #COMPACTED_BATCH}. It has
   * {@link ResultPosition#NO_MARKER} for an offset outside the log, such as the one before 0. The
   * callback may run during this call.
   */
  default void findMarkerChecksums(long[] endOffsets, Callback<int[]> callback) {
    callback.handleSuccess(new int[endOffsets.length]);
  }

  /** Returns the last known limit. A batch with a record above it cannot be committed. */
  default RecordSizeLimit getSizeLimit() {
    return RecordSizeLimit.NONE;
  }

  /** Estimates how long a batch would now wait for work that the last one has left. */
  default long estimateWriteDelayNanos() {
    return 0;
  }

  /** Returns a number that rises while a batch is committed in several transactions. */
  default long countTransactions() {
    return 0;
  }

  /** Returns why the writer has been unable to commit for some time, if that is so. */
  default Optional<DeliveryProblem> findProblem() {
    return Optional.empty();
  }

  void close();
}
