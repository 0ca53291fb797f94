package dev.braid.core.connector;

/**
 * All committed records in the offset range {@code [fromOffset, toOffset)}, in order. Transaction
 * markers and aborted records leave gaps, so a batch may hold no record. It is immutable.
 *
 * <p>The value of record {@code i < recordCount} is {@code valueLengths[i]} bytes of {@code
 * valueArrays[i]}, from {@code valueStarts[i]}. A null value has length zero.
 */
public record RecordBatch(
    long fromOffset,
    long toOffset,
    int recordCount,
    long[] offsets,
    byte[][] valueArrays,
    int[] valueStarts,
    int[] valueLengths) {}
