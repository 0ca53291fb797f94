package dev.braid.benchmarks.throughput;

import dev.braid.benchmarks.workload.WorkloadKind;
import java.time.Duration;

/**
 * The input and the sinks of a throughput run.
 *
 * @param commitInterval the sinks' option {@code commit_interval_ms}
 * @param warmRunCount the jobs that follow the first one on the same JVMs
 */
public record ThroughputOptions(
    WorkloadKind kind, long eventCount, Duration commitInterval, int warmRunCount) {}
