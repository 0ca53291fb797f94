package dev.braid.connectors.kafka.result;

import dev.braid.core.connector.ResultBatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;

/** Encodes one partition's share of a transaction as Kafka record batches of a bounded size. */
final class BatchEncoder {
  private static final int MAX_BATCH_BYTES = 1_000_000;

  /** A record's length, attributes, deltas, field lengths and header count, at their longest. */
  private static final int RECORD_OVERHEAD_BYTES = DefaultRecord.MAX_RECORD_OVERHEAD + 11;

  private final ProducerIdAndEpoch producer;
  private final int maxBatchBytes;
  private final int initialCapacityBytes;
  private final Queue<MemoryRecords> batches = new ArrayDeque<>();
  private @Nullable MemoryRecordsBuilder builder;
  private int batchBytes;

  /** Every transaction has a new producer epoch, so its sequence numbers start at zero. */
  private int nextSequence;

  private BatchEncoder(ProducerIdAndEpoch producer, int maxBatchBytes, int initialCapacityBytes) {
    this.producer = producer;
    this.maxBatchBytes = maxBatchBytes;
    this.initialCapacityBytes = initialCapacityBytes;
  }

  /** Returns the batches of each partition that has a record, in the order of their sequence. */
  static Map<Integer, Queue<MemoryRecords>> encodeTransaction(
      ResultBatch records, ProducerIdAndEpoch producer, int partitionCount, int topicBatchBytes) {
    int maxBatchBytes = Math.min(topicBatchBytes, MAX_BATCH_BYTES);
    long totalBytes =
        records.getSizeBytes() + (long) RECORD_OVERHEAD_BYTES * records.getRecordCount();
    int capacityBytes =
        (int)
            Math.min(
                maxBatchBytes,
                DefaultRecordBatch.RECORD_BATCH_OVERHEAD + totalBytes / partitionCount);
    long timestampMillis = System.currentTimeMillis();
    Map<Integer, BatchEncoder> encoders = new HashMap<>();
    for (int index = 0; index < records.getRecordCount(); index++) {
      encoders
          .computeIfAbsent(
              records.getPartition(index),
              partition -> new BatchEncoder(producer, maxBatchBytes, capacityBytes))
          .appendRecord(timestampMillis, records.copyKey(index), records.copyValue(index));
    }
    Map<Integer, Queue<MemoryRecords>> batchesByPartition = new HashMap<>();
    encoders.forEach(
        (partition, encoder) -> {
          encoder.finishBatch();
          batchesByPartition.put(partition, encoder.batches);
        });
    return batchesByPartition;
  }

  private void appendRecord(long timestampMillis, byte[] key, byte[] value) {
    int recordBytes = key.length + value.length + RECORD_OVERHEAD_BYTES;
    if (batchBytes + recordBytes > maxBatchBytes) {
      finishBatch();
    }
    if (builder == null) {
      builder =
          MemoryRecords.builder(
              ByteBuffer.allocate(
                  Math.max(initialCapacityBytes, DefaultRecordBatch.RECORD_BATCH_OVERHEAD)),
              Compression.NONE,
              /* baseOffset= */ 0,
              producer.producerId,
              producer.epoch,
              nextSequence,
              /* isTransactional= */ true);
      batchBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    }
    builder.append(timestampMillis, key, value);
    batchBytes += recordBytes;
    nextSequence++;
  }

  private void finishBatch() {
    if (builder != null) {
      batches.add(builder.build());
      builder = null;
    }
  }
}
