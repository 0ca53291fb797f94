package dev.braid.connectors.kafka.fetch;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Cuts fetch responses into batches on the caller's thread, so that decompression scales with the
 * event loops and leaves the records in that core's cache.
 */
final class KafkaRecordReader implements RecordReader {
  private static final int MAX_BATCH_RECORDS = 4096;
  private static final int MAX_BATCH_VALUE_BYTES = 1 << 20;

  private final Prefetcher prefetcher;
  private final BufferSupplier decompressionBuffers = BufferSupplier.create();
  private @Nullable RecordCursor cursor;
  private @Nullable PermanentFailureException failure;
  private long nextOffset;

  KafkaRecordReader(Prefetcher prefetcher, long offset) {
    this.prefetcher = prefetcher;
    this.nextOffset = offset;
  }

  @Override
  public @Nullable RecordBatch pollBatch() {
    if (failure != null) {
      throw failure;
    }
    if (cursor == null) {
      FetchedRecords records = prefetcher.pollRecords();
      if (records == null) {
        return null;
      }
      cursor = new RecordCursor(records, decompressionBuffers);
    }
    RecordBatch batch = readBatch(cursor);
    if (failure != null && batch.toOffset() == batch.fromOffset()) {
      throw failure;
    }
    return batch;
  }

  @Override
  public void close() {
    prefetcher.close();
    if (cursor != null) {
      cursor.close();
    }
  }

  private RecordBatch readBatch(RecordCursor records) {
    int capacity = (int) Math.min(records.getRemainingCount(), MAX_BATCH_RECORDS);
    long[] offsets = new long[capacity];
    long[] timestamps = new long[capacity];
    byte[][] valueArrays = new byte[capacity][];
    int[] valueStarts = new int[capacity];
    int[] valueLengths = new int[capacity];
    int recordCount = 0;
    int valueBytes = 0;
    try {
      while (recordCount < capacity
          && valueBytes < MAX_BATCH_VALUE_BYTES
          && records.advanceRecord()) {
        offsets[recordCount] = records.getOffset();
        timestamps[recordCount] = records.getTimestamp();
        valueArrays[recordCount] = records.getArray();
        valueStarts[recordCount] = records.getValueStart();
        valueLengths[recordCount] = records.getValueLength();
        valueBytes += records.getValueLength();
        recordCount++;
      }
    } catch (KafkaException malformed) {
      failure =
          new PermanentFailureException(
              "Cannot read " + prefetcher.describePartition() + ": " + malformed.getMessage(),
              records.diagnoseBatch(),
              malformed);
    }
    long fromOffset = nextOffset;
    if (failure != null) {
      nextOffset = Math.max(nextOffset, failure.getDiagnosis().fromOffset());
    } else if (records.getRemainingCount() == 0) {
      nextOffset = records.getRecords().toOffset();
      cursor = null;
    } else {
      nextOffset = records.getOffset() + 1;
    }
    return new RecordBatch(
        fromOffset,
        nextOffset,
        records.getRecords().lastLeaderEpoch(),
        recordCount,
        offsets,
        timestamps,
        valueArrays,
        valueStarts,
        valueLengths);
  }
}
