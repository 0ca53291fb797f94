package dev.braid.core.connector;

import dev.braid.base.runtime.Callback;

/** One partition of a job's input topic. */
public interface InputPartition {
  /**
   * Starts to read committed records at {@code offset}, a bounded amount ahead of the caller.
   * {@code onAvailable} is run on the event loop when a poll that returned null would now return or
   * throw.
   *
   * @param lastLeaderEpoch the leader epoch that {@code offset - 1} had when it was read. The
   *     reader fails if the partition was since truncated below {@code offset}, even if it has
   *     regrown.
   */
  RecordReader openReader(long offset, int lastLeaderEpoch, Runnable onAvailable);

  /**
   * Like {@link #openReader(long, int, Runnable)}. The reader also fails, before it returns any
   * record, if the partition has another batch in place of {@code lastBatch}, which may lie before
   * or after {@code offset}. A connector whose leader epochs are never reused ignores it.
   */
  default RecordReader openReader(
      long offset, int lastLeaderEpoch, BatchChecksum lastBatch, Runnable onAvailable) {
    return openReader(offset, lastLeaderEpoch, onAvailable);
  }

  /** Opens a reader that does not check the records before {@code offset}. */
  default RecordReader openReader(long offset, Runnable onAvailable) {
    return openReader(offset, RecordBatch.UNKNOWN_LEADER_EPOCH, onAvailable);
  }

  /**
   * Requests offsets that are at least as new as this call: an answer from a deposed leader is
   * never passed on (R7). A {@link dev.braid.base.runtime.PermanentFailureException} means that the
   * topic was recreated or is compacted; any other failure is transient. The request always
   * completes.
   *
   * @param leaderEpoch the epoch whose end the result states
   */
  void requestOffsetsAndEpochEnd(int leaderEpoch, Callback<PartitionOffsets> callback);

  default void requestOffsets(Callback<PartitionOffsets> callback) {
    requestOffsetsAndEpochEnd(RecordBatch.UNKNOWN_LEADER_EPOCH, callback);
  }

  /**
   * Compares {@code checksum} with the partition's batch at its last offset. Failures are those of
   * {@link #requestOffsetsAndEpochEnd}. Only a connector whose readers return checksums is asked.
   */
  default void requestBatchStatus(BatchChecksum checksum, Callback<BatchStatus> callback) {
    throw new UnsupportedOperationException("the readers of this partition return no checksums");
  }

  /** Returns the kind of a transient {@code failure} of a request for offsets. */
  default InputStall.Cause classifyFailure(Exception failure) {
    return InputStall.Cause.UNREACHABLE;
  }

  /** Releases the partition. The caller closes its readers itself. */
  /**
   * Returns this partition for readers of records that the job may not have read yet. They fail at
   * a record whose Avro schema id the registry has reused.
   */
  default InputPartition withSchemaIdChecks() {
    return this;
  }

  void close();
}
