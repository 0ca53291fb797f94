package dev.braid.connectors.kafka.result;

import dev.braid.core.connector.ResultBatch;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Map;

/**
 * What is left of a batch after transactions that each took the next records of some partitions.
 */
final class UncommittedRecords {
  private final ResultBatch batch;
  private final Int2IntOpenHashMap removedCounts = new Int2IntOpenHashMap();
  private int recordCount;

  UncommittedRecords(ResultBatch batch) {
    this.batch = batch;
    this.recordCount = batch.getRecordCount();
  }

  byte[] getInputPositions() {
    return batch.getInputPositions();
  }

  boolean isEmpty() {
    return recordCount == 0;
  }

  /** Estimates the size of what {@link #readRecords} passes, with an overhead for each record. */
  long estimateBytes(int limitBytes, int recordOverheadBytes) {
    double share = Math.min(1, (double) limitBytes / batch.getSizeBytes());
    return (long)
        (share * (batch.getSizeBytes() + (double) recordOverheadBytes * batch.getRecordCount()));
  }

  /** Estimates the size of the keys and values of the given numbers of records. */
  long estimateBytes(Map<Integer, Integer> countsByPartition) {
    long count = countsByPartition.values().stream().mapToLong(Integer::longValue).sum();
    return count * batch.getSizeBytes() / batch.getRecordCount();
  }

  /** Passes the first records in order, until their keys and values have {@code limitBytes}. */
  void readRecords(int limitBytes, ResultBatch.RecordConsumer consumer) {
    if (removedCounts.isEmpty() && batch.getSizeBytes() <= limitBytes) {
      batch.readRecords(consumer);
      return;
    }
    Int2IntOpenHashMap skipCounts = removedCounts.clone();
    int[] remainingBytes = {limitBytes};
    batch.readRecords(
        (partition, bytes, keyOffset, keyLength, valueOffset, valueLength) -> {
          if (remainingBytes[0] > 0 && skipCounts.addTo(partition, -1) <= 0) {
            remainingBytes[0] -= keyLength + valueLength;
            consumer.acceptRecord(partition, bytes, keyOffset, keyLength, valueOffset, valueLength);
          }
        });
  }

  /** Removes the given number of first records of each partition. */
  void removeRecords(Map<Integer, Integer> countsByPartition) {
    countsByPartition.forEach(
        (partition, count) -> {
          removedCounts.addTo(partition, count);
          recordCount -= count;
        });
  }
}
