package dev.braid.connectors.kafka.result;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.RecordSizeLimit;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one partition's share of a transaction as a Kafka record batch of a bounded size. Kafka's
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

  private final ProducerIdAndEpoch producer;
  private final long timestampMillis;
  private final int maxBatchBytes;
  private final int topicBatchBytes;
  private final byte[] lastHeaders;
  private final @Nullable Lz4FrameWriter compressor;

  /** With a compressor, the records that are not in {@link #batch} yet. */
  private final ByteWriter block = new ByteWriter(0);

  /** The size of each record's key and value. */
  private final IntArrayList recordLengths = new IntArrayList();

  private final ByteWriter batch;
  private int decompressedBytes;
  private int batchRecordCount;
  private boolean isFull;

  private BatchEncoder(
      ProducerIdAndEpoch producer,
      long timestampMillis,
      int topicBatchBytes,
      long expectedBytes,
      byte[] headers,
      @Nullable Lz4FrameWriter compressor) {
    this.compressor = compressor;
    this.producer = producer;
    this.timestampMillis = timestampMillis;
    this.maxBatchBytes = Math.min(topicBatchBytes, MAX_BATCH_BYTES);
    this.topicBatchBytes = topicBatchBytes;
    this.lastHeaders = headers;
    batch = new ByteWriter((int) Math.min(maxBatchBytes, EMPTY_HEADER.length + expectedBytes));
    batch.writeBytes(EMPTY_HEADER, 0, EMPTY_HEADER.length);
    if (compressor != null) {
      Lz4FrameWriter.writeHeader(batch);
    }
  }

  /**
   * Returns one batch with the first records of each partition that has any. A leader has only a
   * transaction's first batch verified by the coordinator, so a second could pass a lost fence.
   *
   * @param limitBytes the size of the keys and values after which no further record is encoded
   */
  static Map<Integer, MemoryRecords> encodeTransaction(
      UncommittedRecords records,
      int limitBytes,
      ProducerIdAndEpoch producer,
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
                producer,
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
    Map<Integer, MemoryRecords> batchesByPartition = new HashMap<>();
    encoders.forEach(
        (partition, encoder) -> batchesByPartition.put(partition, encoder.finishBatch()));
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
    if (isFull) {
      return;
    }
    boolean canHaveHeaders =
        EMPTY_HEADER.length + computeMaxRecordBytes(keyLength + valueLength, lastHeaders)
            <= topicBatchBytes;
    byte[] possibleHeaders = canHaveHeaders ? lastHeaders : NO_HEADERS;
    int maxRecordBytes = computeMaxRecordBytes(keyLength + valueLength, possibleHeaders);
    if (compressor != null && block.size() + maxRecordBytes > Lz4FrameWriter.MAX_BLOCK_BYTES) {
      compressor.writeBlocks(block, batch);
    }
    isFull =
        batchRecordCount + 1 == recordLengths.size()
            || !hasRoom(
                computeMaxRecordBytes(keyLength + valueLength, NO_HEADERS)
                    + computeMaxRecordBytes(
                        recordLengths.getInt(batchRecordCount + 1), lastHeaders));
    byte[] headers = isFull ? possibleHeaders : NO_HEADERS;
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
  }

  /** Assumes that the records which are not compressed yet will not shrink. */
  private boolean hasRoom(int recordBytes) {
    return compressor == null
        ? batch.size() + recordBytes <= maxBatchBytes
        : batch.size() + Lz4FrameWriter.computeMaxBytes(block.size() + recordBytes) <= maxBatchBytes
            && decompressedBytes + recordBytes <= MAX_DECOMPRESSED_BYTES;
  }

  private MemoryRecords finishBatch() {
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
        producer.producerId,
        producer.epoch,
        /* baseSequence= */ 0,
        /* isTransactional= */ true,
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        batchRecordCount);
    return MemoryRecords.readableRecords(buffer.rewind());
  }
}
