package dev.braid.connectors.kafka.result;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.RecordSizeLimit;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.function.IntFunction;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one partition's share of a transaction as Kafka record batches of a bounded size. Kafka's
 * own builder writes a record byte by byte through a stream, at five times the cost. Every number
 * in a record is a zigzag varint:
 *
 * <pre>
 * length | attributes: 0 | timestamp delta: 0 | offset delta |
 *          key length | key | value length | value | header count: 0
 * </pre>
 *
 * <p>The last record of each batch has the header {@link #INPUT_POSITIONS_HEADER} instead of none,
 * because consumers may get a batch whose successor is never written.
 */
final class BatchEncoder {
  static final byte[] INPUT_POSITIONS_HEADER = "braid.input".getBytes(StandardCharsets.UTF_8);

  /** The header count 0. */
  private static final byte[] NO_HEADERS = {0};

  private static final int MAX_BATCH_BYTES = 1_000_000;

  /** A consumer decompresses a whole batch at once. */
  private static final int MAX_DECOMPRESSED_BYTES = 4 * MAX_BATCH_BYTES;

  private static final int EXPECTED_COMPRESSION_RATIO = 3;
  private static final byte[] EMPTY_HEADER = new byte[DefaultRecordBatch.RECORD_BATCH_OVERHEAD];

  /** The attributes, the timestamp delta and the header count. */
  private static final int ZERO_FIELD_BYTES = 3;

  /** Those fields and the four varints at their longest. */
  private static final int MAX_RECORD_OVERHEAD_BYTES = ZERO_FIELD_BYTES + 4 * 5;

  private final ProducerSequences sequences;
  private final long timestampMillis;
  private final int maxBatchBytes;
  private final int topicBatchBytes;
  private final byte[] lastHeaders;
  private final Queue<MemoryRecords> batches = new ArrayDeque<>();
  private final @Nullable Lz4FrameWriter compressor;

  /** With a compressor, the records that are not in {@link #batch} yet. */
  private final ByteWriter block = new ByteWriter(0);

  /** The size of each record's key and value. */
  private final IntArrayList recordLengths = new IntArrayList();

  private long expectedRemainingBytes;
  private int decompressedBytes;
  private ByteWriter batch = new ByteWriter(0);
  private int batchRecordCount;
  private int encodedRecordCount;
  private int baseSequence;

  private BatchEncoder(
      ProducerSequences sequences,
      int partition,
      long timestampMillis,
      int topicBatchBytes,
      long expectedBytes,
      byte[] headers,
      @Nullable Lz4FrameWriter compressor) {
    this.compressor = compressor;
    this.sequences = sequences;
    this.baseSequence = sequences.firstSequences().getOrDefault(partition, 0);
    this.timestampMillis = timestampMillis;
    this.maxBatchBytes = Math.min(topicBatchBytes, MAX_BATCH_BYTES);
    this.topicBatchBytes = topicBatchBytes;
    this.lastHeaders = headers;
    this.expectedRemainingBytes = expectedBytes;
  }

  /**
   * Returns the batches of each partition that has a record, in the order of their sequence.
   *
   * @param limitBytes the size of the keys and values after which no further record is encoded
   */
  static Map<Integer, Queue<MemoryRecords>> encodeTransaction(
      UncommittedRecords records,
      int limitBytes,
      ProducerSequences sequences,
      long timestampMillis,
      int partitionCount,
      BatchSizeLimit sizeLimit) {
    int topicBatchBytes = sizeLimit.getMaxBatchBytes();
    Lz4FrameWriter compressor =
        sizeLimit.settings().isCompressedWithLz4() ? new Lz4FrameWriter() : null;
    long totalBytes =
        records.estimateBytes(limitBytes, MAX_RECORD_OVERHEAD_BYTES)
            / (compressor == null ? 1 : EXPECTED_COMPRESSION_RATIO);
    Int2ObjectMap<BatchEncoder> encoders = new Int2ObjectOpenHashMap<>();
    byte[] headers = encodeHeaders(records.getInputPositions());
    IntFunction<BatchEncoder> createEncoder =
        partition ->
            new BatchEncoder(
                sequences,
                partition,
                timestampMillis,
                topicBatchBytes,
                totalBytes / partitionCount,
                headers,
                compressor);
    records.readRecords(
        limitBytes,
        (partition, bytes, keyOffset, keyLength, valueOffset, valueLength) ->
            encoders
                .computeIfAbsent(partition, createEncoder)
                .recordLengths
                .add(keyLength + valueLength));
    records.readRecords(
        limitBytes,
        (partition, bytes, keyOffset, keyLength, valueOffset, valueLength) ->
            encoders
                .get(partition)
                .appendRecord(bytes, keyOffset, keyLength, valueOffset, valueLength));
    Map<Integer, Queue<MemoryRecords>> batchesByPartition = new HashMap<>();
    encoders.forEach(
        (partition, encoder) -> {
          if (encoder.batchRecordCount > 0) {
            encoder.finishBatch();
          }
          batchesByPartition.put(partition, encoder.batches);
        });
    return batchesByPartition;
  }

  /** Returns the limit of a topic whose {@code max.message.bytes} is {@code topicBatchBytes}. */
  static RecordSizeLimit createSizeLimit(int topicBatchBytes) {
    return (keyLength, valueLength) -> {
      int recordLength = computeRecordLength(0, keyLength, valueLength);
      int batchBytes = EMPTY_HEADER.length + ByteUtils.sizeOfVarint(recordLength) + recordLength;
      return batchBytes > topicBatchBytes ? OptionalInt.of(batchBytes) : OptionalInt.empty();
    };
  }

  /** Returns a record's bytes from its header count on. */
  private static byte[] encodeHeaders(byte[] inputPositions) {
    if (inputPositions.length == 0) {
      return NO_HEADERS;
    }
    ByteWriter headers = new ByteWriter();
    headers.writeSignedVarLong(1);
    headers.writeSignedVarLong(INPUT_POSITIONS_HEADER.length);
    headers.writeBytes(INPUT_POSITIONS_HEADER, 0, INPUT_POSITIONS_HEADER.length);
    headers.writeSignedVarLong(inputPositions.length);
    headers.writeBytes(inputPositions, 0, inputPositions.length);
    return headers.toByteArray();
  }

  private static int computeMaxRecordBytes(int keyAndValueLength, byte[] headers) {
    return MAX_RECORD_OVERHEAD_BYTES + keyAndValueLength + headers.length - NO_HEADERS.length;
  }

  /** Returns the length of a record without headers. */
  private static int computeRecordLength(int offsetDelta, int keyLength, int valueLength) {
    return ZERO_FIELD_BYTES
        + ByteUtils.sizeOfVarint(offsetDelta)
        + ByteUtils.sizeOfVarint(keyLength)
        + keyLength
        + ByteUtils.sizeOfVarint(valueLength)
        + valueLength;
  }

  private void appendRecord(
      byte[] bytes, int keyOffset, int keyLength, int valueOffset, int valueLength) {
    boolean canHaveHeaders =
        EMPTY_HEADER.length + computeMaxRecordBytes(keyLength + valueLength, lastHeaders)
            <= topicBatchBytes;
    byte[] possibleHeaders = canHaveHeaders ? lastHeaders : NO_HEADERS;
    int maxRecordBytes = computeMaxRecordBytes(keyLength + valueLength, possibleHeaders);
    if (compressor != null && block.size() + maxRecordBytes > Lz4FrameWriter.MAX_BLOCK_BYTES) {
      compressor.writeBlocks(block, batch);
    }
    if (batchRecordCount > 0 && !hasRoom(maxRecordBytes)) {
      finishBatch();
    }
    if (batchRecordCount == 0) {
      long capacityBytes = EMPTY_HEADER.length + Math.max(0, expectedRemainingBytes);
      batch = new ByteWriter((int) Math.min(maxBatchBytes, capacityBytes));
      batch.writeBytes(EMPTY_HEADER, 0, EMPTY_HEADER.length);
      if (compressor != null) {
        Lz4FrameWriter.writeHeader(batch);
      }
    }
    encodedRecordCount++;
    boolean isLast =
        encodedRecordCount == recordLengths.size()
            || !hasRoom(
                computeMaxRecordBytes(keyLength + valueLength, NO_HEADERS)
                    + computeMaxRecordBytes(recordLengths.getInt(encodedRecordCount), lastHeaders));
    byte[] headers = isLast ? possibleHeaders : NO_HEADERS;
    decompressedBytes += computeMaxRecordBytes(keyLength + valueLength, headers);
    ByteWriter output = compressor == null ? batch : block;
    output.writeSignedVarLong(
        computeRecordLength(batchRecordCount, keyLength, valueLength)
            + headers.length
            - NO_HEADERS.length);
    output.writePrefix(0, 2);
    output.writeSignedVarLong(batchRecordCount++);
    output.writeSignedVarLong(keyLength);
    output.writeBytes(bytes, keyOffset, keyLength);
    // A tombstone has the length -1, which takes one byte like 0.
    output.writeSignedVarLong(valueLength == 0 ? -1 : valueLength);
    output.writeBytes(bytes, valueOffset, valueLength);
    output.writeBytes(headers, 0, headers.length);
    if (isLast && lastHeaders.length > NO_HEADERS.length && canHaveHeaders) {
      finishBatch();
    }
  }

  /** Assumes that the records which are not compressed yet will not shrink. */
  private boolean hasRoom(int recordBytes) {
    return compressor == null
        ? batch.size() + recordBytes <= maxBatchBytes
        : batch.size() + Lz4FrameWriter.computeMaxBytes(block.size() + recordBytes) <= maxBatchBytes
            && decompressedBytes + recordBytes <= MAX_DECOMPRESSED_BYTES;
  }

  private void finishBatch() {
    if (compressor != null) {
      compressor.writeBlocks(block, batch);
      Lz4FrameWriter.writeEndMark(batch);
    }
    ByteBuffer buffer = ByteBuffer.wrap(batch.getArray(), 0, batch.size());
    DefaultRecordBatch.writeHeader(
        buffer,
        /* baseOffset= */ 0,
        /* lastOffsetDelta= */ batchRecordCount - 1,
        batch.size(),
        RecordBatch.MAGIC_VALUE_V2,
        compressor == null ? CompressionType.NONE : CompressionType.LZ4,
        TimestampType.CREATE_TIME,
        /* baseTimestamp= */ timestampMillis,
        /* maxTimestamp= */ timestampMillis,
        sequences.producer().producerId,
        sequences.producer().epoch,
        baseSequence,
        sequences.isTransactional(),
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        batchRecordCount);
    batches.add(MemoryRecords.readableRecords(buffer.rewind()));
    expectedRemainingBytes -= batch.size();
    baseSequence = DefaultRecordBatch.incrementSequence(baseSequence, batchRecordCount);
    batchRecordCount = 0;
    decompressedBytes = 0;
  }
}
