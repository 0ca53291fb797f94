package dev.braid.benchmarks.throughput;

import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import java.time.Duration;

/**
 * The input and the sinks of a throughput run.
 *
 * @param commitInterval the sinks' option {@code commit_interval_ms}
 */
public record ThroughputOptions(
    long eventCount, Partitioning partitioning, Duration commitInterval) {}
