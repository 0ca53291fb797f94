package dev.braid.core.connector;

/**
 * The bounds of an input partition.
 *
 * @param startOffset the first offset that retention has not deleted
 * @param stableOffset the end of what any {@code read_committed} consumer can have read
 * @param endOffset the end of all acknowledged records, including those of open transactions
 * @param partitionCount the number of partitions of the topic
 */
public record PartitionOffsets(
    long startOffset, long stableOffset, long endOffset, int partitionCount) {}
