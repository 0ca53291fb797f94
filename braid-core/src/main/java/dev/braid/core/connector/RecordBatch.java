package dev.braid.core.connector;

import dev.braid.core.avro.WriterSchemas;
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
 * @param schemas has the schema of each record that needs one, if the job reads Avro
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
    int[] valueLengths,
    WriterSchemas schemas) {
  public static final int UNKNOWN_LEADER_EPOCH = -1;

  /** One element of each array component. */
  private static final int INDEX_BYTES_PER_RECORD = 28;

  /** Creates a batch without schemas. */
  public RecordBatch(
      long fromOffset,
      long toOffset,
      int leaderEpoch,
      int recordCount,
      long[] offsets,
      long[] timestamps,
      byte[][] valueArrays,
      int[] valueStarts,
      int[] valueLengths) {
    this(
        fromOffset,
        toOffset,
        leaderEpoch,
        recordCount,
        offsets,
        timestamps,
        valueArrays,
        valueStarts,
        valueLengths,
        WriterSchemas.NONE);
  }

  public RecordBatch withSchemas(WriterSchemas newSchemas) {
    return new RecordBatch(
        fromOffset,
        toOffset,
        leaderEpoch,
        recordCount,
        offsets,
        timestamps,
        valueArrays,
        valueStarts,
        valueLengths,
        newSchemas);
  }

  /** Returns the part in {@code [startOffset, endOffset)}, which lies within this batch. */
  public RecordBatch selectRange(long startOffset, long endOffset) {
    int start = findIndex(startOffset);
    int end = findIndex(endOffset);
    return new RecordBatch(
        startOffset,
        endOffset,
        leaderEpoch,
        end - start,
        Arrays.copyOfRange(offsets, start, end),
        Arrays.copyOfRange(timestamps, start, end),
        Arrays.copyOfRange(valueArrays, start, end),
        Arrays.copyOfRange(valueStarts, start, end),
        Arrays.copyOfRange(valueLengths, start, end),
        schemas);
  }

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
