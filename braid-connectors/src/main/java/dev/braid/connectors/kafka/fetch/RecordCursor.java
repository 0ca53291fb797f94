package dev.braid.connectors.kafka.fetch;

import dev.braid.base.runtime.Diagnosis;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Iterator;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Iterates over the records of a fetch response in place. Kafka's own iterator allocates a record
 * and its buffers at each step. Every number in a record is a zigzag varint:
 *
 * <pre>
 * length | attributes (1 byte) | timestamp delta | offset delta |
 *          key length (-1: null) | key | value length (-1: null) | value | headers
 * </pre>
 */
public final class RecordCursor {
  /** A batch that exhausted the heap would end one worker after another. */
  private static final int MAX_DECOMPRESSED_BATCH_BYTES =
      (int) Math.min(256 << 20, Math.max(20 << 20, Runtime.getRuntime().maxMemory() / 16));

  private static final int EXPECTED_COMPRESSION_RATIO = 4;
  private static final int CACHE_LINE_BYTES = 64;

  private final FetchedRecords records;
  private final Iterator<FetchedRecords.Batch> batches;
  private final BufferSupplier decompressionBuffers;
  private long remainingCount;

  private byte[] array = new byte[0];
  private int position;
  private int batchEnd;
  private int batchRemainingCount;
  private long baseOffset;
  private long batchEndOffset;

  private long offset;
  private int keyStart;
  private int keyLength;
  private int valueStart;
  private int valueLength;

  /** Storing a sum here keeps the compiler from removing the loads of {@link #prefetchBatch}. */
  private int prefetchedSum;

  public RecordCursor(FetchedRecords records, BufferSupplier decompressionBuffers) {
    this.records = records;
    this.batches = records.batches().iterator();
    this.decompressionBuffers = decompressionBuffers;
    for (FetchedRecords.Batch batch : records.batches()) {
      remainingCount += batch.header().countOrNull();
    }
  }

  /**
   * Moves to the next record, or returns false at the end.
   *
   * @throws org.apache.kafka.common.KafkaException if a batch is malformed or too large
   */
  public boolean advanceRecord() {
    while (remainingCount > 0) {
      while (batchRemainingCount == 0) {
        openBatch(batches.next());
      }
      remainingCount--;
      batchRemainingCount--;
      parseRecord();
      if (offset >= records.fromOffset()) {
        return true;
      }
    }
    return false;
  }

  /** Returns an upper bound of the number of further records, which is exact after the first. */
  long getRemainingCount() {
    return remainingCount;
  }

  /** Describes the batch in which {@link #advanceRecord} has thrown. */
  Diagnosis diagnoseBatch() {
    return Diagnosis.ofRange(Diagnosis.Kind.UNREADABLE, baseOffset, batchEndOffset);
  }

  FetchedRecords getRecords() {
    return records;
  }

  public long getOffset() {
    return offset;
  }

  /** Returns the array that holds the record. It is never modified or reused. */
  byte[] getArray() {
    return array;
  }

  int getValueStart() {
    return valueStart;
  }

  int getValueLength() {
    return valueLength;
  }

  /** Returns the key, which is empty if it is null. */
  public byte[] copyKey() {
    return Arrays.copyOfRange(array, keyStart, keyStart + keyLength);
  }

  /** Returns the value, which is empty if it is null. */
  public byte[] copyValue() {
    return Arrays.copyOfRange(array, valueStart, valueStart + valueLength);
  }

  private void parseRecord() {
    int recordLength = readLength();
    int recordEnd = position + recordLength;
    position++;
    readVarint();
    offset = baseOffset + readVarint();
    keyLength = readLength();
    keyStart = position;
    position += keyLength;
    valueLength = readLength();
    valueStart = position;
    if (valueStart + valueLength > recordEnd) {
      throw createMalformedFailure();
    }
    position = recordEnd;
  }

  private int readLength() {
    long length = readVarint();
    if (length > batchEnd - position) {
      throw createMalformedFailure();
    }
    return (int) Math.max(0, length);
  }

  /** Nearly all varints of a record have one or two bytes. */
  private long readVarint() {
    if (batchEnd - position >= 2) {
      int first = array[position];
      int second = array[position + 1];
      if ((first & second) >= 0) {
        int secondMask = first >> 7;
        long bits = (first & 0x7F) | ((second << 7) & secondMask);
        position += 1 - secondMask;
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    return readLongVarint();
  }

  private long readLongVarint() {
    long bits = 0;
    for (int shift = 0; position < batchEnd; shift += 7) {
      byte next = array[position++];
      bits |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw createMalformedFailure();
  }

  private void openBatch(FetchedRecords.Batch batch) {
    DefaultRecordBatch header = batch.header();
    baseOffset = header.baseOffset();
    batchEndOffset = header.nextOffset();
    batchRemainingCount = header.countOrNull();
    int recordBytes = header.sizeInBytes() - DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    if (header.compressionType() == CompressionType.NONE) {
      array = batch.array();
      position = batch.recordsStart();
      batchEnd = position + recordBytes;
      prefetchBatch();
    } else if (batchRemainingCount > 0) {
      decompressBatch(header, recordBytes);
    }
  }

  /** Each record's start depends on the one before, so their cache misses could not overlap. */
  private void prefetchBatch() {
    int sum = prefetchedSum;
    for (int index = position; index < batchEnd; index += CACHE_LINE_BYTES) {
      sum += array[index];
    }
    prefetchedSum = sum;
  }

  private void decompressBatch(DefaultRecordBatch header, int compressedBytes) {
    array = new byte[limitCapacity((long) compressedBytes * EXPECTED_COMPRESSION_RATIO + 1)];
    position = 0;
    try (InputStream input = header.recordInputStream(decompressionBuffers)) {
      batchEnd = input.readNBytes(array, 0, array.length);
      while (batchEnd == array.length) {
        if (batchEnd > MAX_DECOMPRESSED_BATCH_BYTES) {
          throw new InvalidRecordException(
              "the batch at offset %d exceeds %d bytes when decompressed (a sixteenth of the heap, from 20 to 256 MiB)"
                  .formatted(baseOffset, MAX_DECOMPRESSED_BATCH_BYTES));
        }
        array = Arrays.copyOf(array, limitCapacity(2L * array.length));
        batchEnd += input.readNBytes(array, batchEnd, array.length - batchEnd);
      }
    } catch (IOException failure) {
      throw new InvalidRecordException(
          "the batch at offset " + baseOffset + " cannot be decompressed", failure);
    }
  }

  private static int limitCapacity(long capacityBytes) {
    return (int) Math.min(capacityBytes, MAX_DECOMPRESSED_BATCH_BYTES + 1);
  }

  private InvalidRecordException createMalformedFailure() {
    return new InvalidRecordException("the batch at offset " + baseOffset + " is malformed");
  }
}
