package dev.braid.core.connector;

/**
 * The bounds of an input partition.
 *
 * @param startOffset the first offset that retention has not deleted
 * @param stableOffset the end of what any {@code read_committed} consumer can have read
 * @param endOffset the end of all acknowledged records, including those of open transactions
 * @param partitionCount the number of partitions of the topic
 * @param leaderEpoch the epoch of the leader that has answered
 * @param epochEndOffset the offset in Kafka at which the requested leader epoch has ended, or
 *     {@link Long#MAX_VALUE} if it is unknown or current
 * @param isPartitionCountCurrent false if only brokers that may have stale metadata have answered
 * @param isPartitionCountRefused whether the count is not current for lack of a permission
 * @param permitsUncleanElection whether a replica without all acknowledged records can be elected
 */
public record PartitionOffsets(
    long startOffset,
    long stableOffset,
    long endOffset,
    int partitionCount,
    int leaderEpoch,
    long epochEndOffset,
    boolean isPartitionCountCurrent,
    boolean isPartitionCountRefused,
    boolean permitsUncleanElection) {
  public PartitionOffsets(
      long startOffset,
      long stableOffset,
      long endOffset,
      int partitionCount,
      int leaderEpoch,
      long epochEndOffset) {
    this(
        startOffset,
        stableOffset,
        endOffset,
        partitionCount,
        leaderEpoch,
        epochEndOffset,
        true,
        false,
        false);
  }

  /** Creates bounds that say nothing about leader epochs. */
  public PartitionOffsets(long startOffset, long stableOffset, long endOffset, int partitionCount) {
    this(
        startOffset,
        stableOffset,
        endOffset,
        partitionCount,
        RecordBatch.UNKNOWN_LEADER_EPOCH,
        Long.MAX_VALUE);
  }

  public PartitionOffsets withPartitionCount(int count, boolean isCurrent, boolean isRefused) {
    return new PartitionOffsets(
        startOffset,
        stableOffset,
        endOffset,
        count,
        leaderEpoch,
        epochEndOffset,
        isCurrent,
        isRefused,
        permitsUncleanElection);
  }

  public PartitionOffsets withEpochEndOffset(long offset) {
    return new PartitionOffsets(
        startOffset,
        stableOffset,
        endOffset,
        partitionCount,
        leaderEpoch,
        offset,
        isPartitionCountCurrent,
        isPartitionCountRefused,
        permitsUncleanElection);
  }

  public PartitionOffsets withUncleanElection(boolean isPermitted) {
    return new PartitionOffsets(
        startOffset,
        stableOffset,
        endOffset,
        partitionCount,
        leaderEpoch,
        epochEndOffset,
        isPartitionCountCurrent,
        isPartitionCountRefused,
        isPermitted);
  }
}
