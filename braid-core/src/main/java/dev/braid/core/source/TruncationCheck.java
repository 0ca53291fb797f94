package dev.braid.core.source;

import static dev.braid.core.connector.RecordBatch.UNKNOWN_LEADER_EPOCH;

import dev.braid.base.runtime.LogPosition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.job.JobOffsets;

/**
 * States that the job has read the record before {@code offset} in {@code leaderEpoch}. If Kafka
 * says that this epoch ends earlier, the partition was truncated, even if it has regrown since.
 */
record TruncationCheck(long offset, int leaderEpoch) {
  static final TruncationCheck NONE = new TruncationCheck(0, UNKNOWN_LEADER_EPOCH);

  /** {@code offsets} must have been requested with {@link #leaderEpoch}. */
  boolean isPassed(PartitionOffsets offsets) {
    return JobOffsets.toKafkaOffset(offset) <= offsets.epochEndOffset();
  }

  LogPosition toLogPosition() {
    return new LogPosition(JobOffsets.toKafkaOffset(offset), leaderEpoch);
  }
}
