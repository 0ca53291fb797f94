package dev.braid.benchmarks.throughput;

import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * The committed results at one time, and the CPU time that had been used by then.
 *
 * @param stableOffsets each result partition's end for a {@code read_committed} consumer
 */
record ProgressSample(
    Map<TopicPartition, Long> stableOffsets,
    long timeNanos,
    Duration engineCpuTime,
    Duration brokerCpuTime) {

  /** Returns whether the rows at {@code rowOffsets} were all committed. */
  boolean coversRows(Map<TopicPartition, Long> rowOffsets) {
    return rowOffsets.entrySet().stream()
        .allMatch(row -> stableOffsets.getOrDefault(row.getKey(), 0L) > row.getValue());
  }
}
