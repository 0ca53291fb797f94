package dev.braid.benchmarks.throughput;

import dev.braid.benchmarks.workload.WorkloadKind;
import java.util.List;

/** The input of a throughput run, and the jobs that drain it in turn on the same JVMs. */
public record ThroughputOptions(WorkloadKind kind, long eventCount, List<JobVariant> jobs) {}
