package dev.braid.core.connector;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * All committed records in the offset range {@code [fromOffset, toOffset)}, in order. Transaction
 * markers and aborted records leave gaps, so a batch may hold no record. It is immutable.
 *
 * <p>The value of record {@code i < recordCount} is {@code valueLengths[i]} bytes of {@code
 * valueArrays[i]}, from {@code valueStarts[i]}. A null value has length zero.
 *
 * @param leaderEpoch the Kafka leader epoch in which every offset of the range was written. Two
 *     logs that have the same epoch at an offset are equal up to that offset.
 * @param timestamps Kafka's timestamp of each record in milliseconds, or a negative number
 */
public record RecordBatch(
    long fromOffset,
    long toOffset,
    int leaderEpoch,
    int recordCount,
    long[] offsets,
    long[] timestamps,
    byte[][] valueArrays,
    int[] valueStarts,
    int[] valueLengths) {
  public static final int UNKNOWN_LEADER_EPOCH = -1;

  /** One element of each array component. */
  private static final int INDEX_BYTES_PER_RECORD = 28;

  /** Returns the index of the first record at or after {@code offset}, or else the record count. */
  public int findIndex(long offset) {
    int found = Arrays.binarySearch(offsets, 0, recordCount, offset);
    return found < 0 ? ~found : found;
  }

  /**
   * Returns the heap that this batch keeps reachable beyond what {@code previous} does. The values'
   * arrays also hold Kafka's keys and headers, which can be far larger than the values.
   */
  public long computeMemoryBytes(@Nullable RecordBatch previous) {
    byte[] lastArray =
        previous == null || previous.recordCount == 0
            ? null
            : previous.valueArrays[previous.recordCount - 1];
    long arrayBytes = 0;
    for (int index = 0; index < recordCount; index++) {
      if (valueArrays[index] != lastArray) {
        lastArray = valueArrays[index];
        arrayBytes += lastArray.length;
      }
    }
    return Math.max(arrayBytes, computeValueBytes())
        + (long) INDEX_BYTES_PER_RECORD * offsets.length;
  }

  public long computeValueBytes() {
    return Arrays.stream(valueLengths, 0, recordCount).asLongStream().sum();
  }
}
