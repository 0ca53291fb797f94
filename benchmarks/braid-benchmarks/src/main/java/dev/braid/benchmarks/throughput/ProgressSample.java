package dev.braid.benchmarks.throughput;

import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * The committed results at one time, and the CPU time that had been used by then.
 *
 * @param stableOffsets each result partition's end for a {@code read_committed} consumer
 * @param engineCpuTimes by the name of the process
 */
record ProgressSample(
    Map<TopicPartition, Long> stableOffsets,
    long timeNanos,
    Map<String, Duration> engineCpuTimes,
    Duration brokerCpuTime) {

  /** Returns whether the rows at {@code rowOffsets} were all committed. */
  boolean coversRows(Map<TopicPartition, Long> rowOffsets) {
    return rowOffsets.entrySet().stream()
        .allMatch(row -> stableOffsets.getOrDefault(row.getKey(), 0L) > row.getValue());
  }
}
