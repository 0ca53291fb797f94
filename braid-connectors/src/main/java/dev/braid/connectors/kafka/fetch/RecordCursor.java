package dev.braid.connectors.kafka.fetch;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Iterator;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the records of a fetch response in place. Kafka's own iterator allocates a record
 * and its buffers at each step. Every number in a record is a zigzag varint:
 *
 * <pre>
 * length | attributes (1 byte) | timestamp delta | offset delta |
 *          key length (-1: null) | key | value length (-1: null) | value | headers
 * </pre>
 */
public final class RecordCursor implements AutoCloseable {
  /** A record that exhausted the heap would end one worker after another. */
  private static final int MAX_DECOMPRESSED_RECORD_BYTES =
      (int) Math.min(256 << 20, Math.max(20 << 20, Runtime.getRuntime().maxMemory() / 16));

  private static final int EXPECTED_COMPRESSION_RATIO = 4;

  /** A zstd batch is decompressed in one call if the window has room for this ratio. */
  private static final int HIGH_COMPRESSION_RATIO = 8;

  private static final int MAX_LENGTH_FIELD_BYTES = 5;

  /** The fields of a record up to its key's length. */
  private static final int MAX_PREFIX_BYTES = 26;

  private static final int NO_LIMIT = -1;

  /**
   * Compressed batches are read into windows of up to this size, or of one larger record. Small
   * batches share one, so that the decoder finds many records in each array.
   */
  private static final int MAX_WINDOW_BYTES = 256 << 10;

  private static final int CACHE_LINE_BYTES = 64;

  private final FetchedRecords records;
  private final Iterator<FetchedRecords.Batch> batches;
  private final BufferSupplier decompressionBuffers;
  private long remainingCount;

  /** The part of a compressed batch that follows {@link #batchEnd}, if there is one. */
  private @Nullable InputStream input;

  private byte[] array = new byte[0];
  private int position;
  private int batchEnd;

  /** Whether {@link #array} is a window, whose bytes from {@link #batchEnd} on are unused. */
  private boolean isWindow;

  /** The window from before the current uncompressed batch, which the next compressed one uses. */
  private byte @Nullable [] suspendedWindow;

  /** The index of the first unused byte of {@link #suspendedWindow}. */
  private int suspendedWindowEnd;

  /** The size of the compressed batches that have not been opened. */
  private long unopenedCompressedBytes;

  private long windowBytes;
  private int maxWindowBytes = MAX_WINDOW_BYTES;
  private int maxValueBytes = NO_LIMIT;
  private int batchRemainingCount;
  private long baseOffset;
  private long batchEndOffset;
  private long baseTimestamp;

  /** Is 0 if the broker's append time replaces the records' own timestamps, and otherwise -1. */
  private long timestampDeltaMask;

  private long offset;
  private long timestamp;
  private int recordLength;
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
      unopenedCompressedBytes += batch.header().isCompressed() ? batch.header().sizeInBytes() : 0;
    }
  }

  /**
   * Moves to the next record, or returns false at the end.
   *
   * @throws org.apache.kafka.common.KafkaException if a batch is malformed or too large
   * @throws PermanentFailureException if a decompressor cannot be loaded
   */
  public boolean advanceRecord() {
    return advanceRecord(Long.MAX_VALUE);
  }

  /**
   * Also returns false, and stays where it is, if the next record exceeds {@code maxRecordBytes}.
   */
  public boolean advanceRecord(long maxRecordBytes) {
    try {
      return readNextRecord(maxRecordBytes);
    } catch (KafkaException | Error failure) {
      // Kafka wraps the errors of opening a stream. Snappy loads its library at the first read.
      Throwable cause = failure instanceof KafkaException ? failure.getCause() : failure;
      if (!(cause instanceof Error) || cause instanceof VirtualMachineError) {
        throw failure;
      }
      throw new PermanentFailureException(
          ("the decompressor for the batch at offset %d cannot be loaded: %s. It needs a"
                  + " java.io.tmpdir that is writable and not mounted noexec")
              .formatted(baseOffset, cause),
          cause);
    }
  }

  private boolean readNextRecord(long maxRecordBytes) {
    while (remainingCount > 0) {
      while (batchRemainingCount == 0) {
        openBatch(batches.next());
      }
      if (!(input == null ? parseRecord(maxRecordBytes) : decompressRecord(maxRecordBytes))) {
        return false;
      }
      if (offset >= records.fromOffset()) {
        return true;
      }
    }
    return false;
  }

  /** Frees the decompressor's native memory. That is implied by the end, and by a failure. */
  @Override
  public void close() {
    Utils.closeQuietly(input, "decompressor");
    input = null;
  }

  /** Lowers the size of the further windows into which batches are decompressed. */
  void limitWindowBytes(int maxBytes) {
    maxWindowBytes = Math.min(maxBytes, MAX_WINDOW_BYTES);
  }

  /**
   * Makes compressed records of any size readable. Of one that exceeds {@code maxBytes}, the cursor
   * yields an empty key and at most the first {@code maxBytes} of the value.
   */
  public void limitValueBytes(int maxBytes) {
    maxValueBytes = maxBytes;
  }

  /** Drops a window that was enlarged for the current record, whose bytes become unavailable. */
  void releaseLargeWindow() {
    if (array.length > maxWindowBytes && batchEnd - position <= MAX_LENGTH_FIELD_BYTES) {
      array = Arrays.copyOfRange(array, position, batchEnd);
      position = 0;
      batchEnd = array.length;
    }
  }

  /** Returns the size of the record, with its key and headers. */
  int getRecordLength() {
    return recordLength;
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

  public long getTimestamp() {
    return timestamp;
  }

  /** Returns the array that holds the record. The bytes of its records are never modified. */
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

  /**
   * Returns the value of the header with {@code key}, or null. The cursor must have no {@linkplain
   * #limitValueBytes limit} on values.
   */
  public byte @Nullable [] copyHeaderValue(byte[] key) {
    int recordEnd = position;
    position = valueStart + valueLength;
    try {
      for (long headerCount = readVarint(); headerCount > 0; headerCount--) {
        int headerKeyLength = readLength();
        int headerKeyStart = position;
        position += headerKeyLength;
        int headerValueLength = readLength();
        position += headerValueLength;
        if (Arrays.equals(
            array, headerKeyStart, headerKeyStart + headerKeyLength, key, 0, key.length)) {
          return Arrays.copyOfRange(array, position - headerValueLength, position);
        }
      }
      return null;
    } finally {
      position = recordEnd;
    }
  }

  private boolean parseRecord(long maxRecordBytes) {
    int recordStart = position;
    int length = readLength();
    if (length > maxRecordBytes) {
      position = recordStart;
      return false;
    }
    int recordEnd = position + length;
    beginRecord(length);
    keyLength = readLength();
    keyStart = position;
    position += keyLength;
    valueLength = readLength();
    valueStart = position;
    if (valueStart + valueLength > recordEnd) {
      throw createMalformedFailure();
    }
    position = recordEnd;
    return true;
  }

  /** Reads the fields between the record's {@code length} and that of its key. */
  private void beginRecord(int length) {
    remainingCount--;
    batchRemainingCount--;
    recordLength = length;
    position++;
    timestamp = baseTimestamp + (readVarint() & timestampDeltaMask);
    offset = baseOffset + readVarint();
  }

  /** Reads a compressed record without holding more of it than {@link #maxValueBytes}. */
  private void readTruncatedRecord() throws IOException {
    fillWindow(MAX_PREFIX_BYTES);
    long unreadBytes = readVarint();
    if (unreadBytes > Integer.MAX_VALUE) {
      throw createMalformedFailure();
    }
    int fieldStart = position;
    beginRecord((int) unreadBytes);
    long keyBytes = Math.max(0, readVarint());
    unreadBytes -= position - fieldStart + keyBytes;
    skipBytes(keyBytes);
    fillWindow(MAX_LENGTH_FIELD_BYTES);
    fieldStart = position;
    long valueBytes = Math.max(0, readVarint());
    unreadBytes -= position - fieldStart;
    valueLength = (int) Math.min(valueBytes, maxValueBytes);
    fillWindow(valueLength);
    if (valueBytes > unreadBytes || valueLength > batchEnd - position) {
      throw createMalformedFailure();
    }
    keyStart = position;
    keyLength = 0;
    valueStart = position;
    skipBytes(unreadBytes);
  }

  /** Skips bytes of a compressed batch, and keeps {@link #array}. */
  private void skipBytes(long byteCount) throws IOException {
    int bufferedBytes = (int) Math.min(byteCount, batchEnd - position);
    position += bufferedBytes;
    if (byteCount > bufferedBytes) {
      if (input == null) {
        throw createMalformedFailure();
      }
      input.skipNBytes(byteCount - bufferedBytes);
    }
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
    boolean hasAppendTime = header.timestampType() == TimestampType.LOG_APPEND_TIME;
    baseTimestamp = hasAppendTime ? header.maxTimestamp() : header.baseTimestamp();
    timestampDeltaMask = hasAppendTime ? 0 : -1;
    batchRemainingCount = header.countOrNull();
    int recordBytes = header.sizeInBytes() - DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    if (header.compressionType() == CompressionType.NONE) {
      if (isWindow && array.length <= MAX_WINDOW_BYTES) {
        suspendedWindow = array;
        suspendedWindowEnd = batchEnd;
      }
      array = batch.array();
      position = batch.recordsStart();
      batchEnd = position + recordBytes;
      isWindow = false;
      prefetchBatch();
      return;
    }
    if (suspendedWindow != null) {
      array = suspendedWindow;
      batchEnd = suspendedWindowEnd;
      isWindow = true;
      suspendedWindow = null;
    }
    position = batchEnd;
    windowBytes = unopenedCompressedBytes * EXPECTED_COMPRESSION_RATIO;
    unopenedCompressedBytes -= header.sizeInBytes();
    if (batchRemainingCount > 0 && !tryDecompressZstdBatch(batch, recordBytes)) {
      input =
          Lz4FrameStream.hasLargeBlocks(batch)
              ? new Lz4FrameStream(batch)
              : header.recordInputStream(decompressionBuffers);
    }
  }

  /** Returns false if the batch needs a stream, which also describes a malformed one. */
  private boolean tryDecompressZstdBatch(FetchedRecords.Batch batch, int recordBytes) {
    long expectedBytes = (long) recordBytes * HIGH_COMPRESSION_RATIO;
    if (batch.header().compressionType() != CompressionType.ZSTD
        || expectedBytes > maxWindowBytes) {
      return false;
    }
    reserveWindow((int) expectedBytes);
    int size =
        ZstdFrames.tryDecompress(batch.array(), batch.recordsStart(), recordBytes, array, batchEnd);
    if (size == ZstdFrames.FAILED || (maxValueBytes != NO_LIMIT && size > maxValueBytes)) {
      return false;
    }
    batchEnd += size;
    return true;
  }

  /** Each record's start depends on the one before, so their cache misses could not overlap. */
  private void prefetchBatch() {
    int sum = prefetchedSum;
    for (int index = position; index < batchEnd; index += CACHE_LINE_BYTES) {
      sum += array[index];
    }
    prefetchedSum = sum;
  }

  private boolean decompressRecord(long maxRecordBytes) {
    boolean hasMoreRecords = false;
    try {
      fillWindow(MAX_LENGTH_FIELD_BYTES);
      int recordStart = position;
      long declaredLength = readVarint();
      position = recordStart;
      if (declaredLength > maxRecordBytes) {
        hasMoreRecords = true;
        return false;
      }
      boolean isTruncated = maxValueBytes != NO_LIMIT && declaredLength > maxValueBytes;
      if (!isTruncated && declaredLength > MAX_DECOMPRESSED_RECORD_BYTES) {
        throw new InvalidRecordException(
            "a record of the batch at offset %d exceeds %d bytes when decompressed (a sixteenth of the heap, from 20 to 256 MiB)"
                .formatted(baseOffset, MAX_DECOMPRESSED_RECORD_BYTES));
      }
      if (isTruncated) {
        readTruncatedRecord();
      } else {
        fillWindow(MAX_LENGTH_FIELD_BYTES + (int) Math.max(0, declaredLength));
        parseRecord(maxRecordBytes);
      }
      hasMoreRecords = batchRemainingCount > 0;
      if (!hasMoreRecords && input != null) {
        // A decompressor verifies its own checksum at the end of the stream.
        input.read();
      }
      return true;
    } catch (IOException failure) {
      throw new InvalidRecordException(
          "the batch at offset " + baseOffset + " cannot be decompressed", failure);
    } finally {
      if (!hasMoreRecords) {
        close();
      }
    }
  }

  /** Makes {@code byteCount} bytes from the position available, or all that the batch has left. */
  private void fillWindow(int byteCount) throws IOException {
    if (batchEnd - position >= byteCount || input == null) {
      return;
    }
    reserveWindow(byteCount);
    batchEnd += input.readNBytes(array, batchEnd, array.length - batchEnd);
    if (batchEnd < array.length) {
      close();
    }
  }

  /** Makes {@link #array} a window with room for {@code byteCount} bytes from the position. */
  private void reserveWindow(int byteCount) {
    if (isWindow && array.length - position >= byteCount) {
      return;
    }
    int keptBytes = batchEnd - position;
    windowBytes = Math.min(windowBytes, maxWindowBytes);
    byte[] window = new byte[(int) Math.max(byteCount, windowBytes)];
    windowBytes *= 2;
    System.arraycopy(array, position, window, 0, keptBytes);
    array = window;
    position = 0;
    batchEnd = keptBytes;
    isWindow = true;
  }

  private InvalidRecordException createMalformedFailure() {
    return new InvalidRecordException("the batch at offset " + baseOffset + " is malformed");
  }
}
