package dev.braid.benchmarks.cluster;

import dev.braid.benchmarks.storage.BenchmarkStore;
import dev.braid.cli.cluster.ClusterSettings;
import java.nio.file.Path;

/**
 * How a benchmark starts its cluster.
 *
 * @param parentDirectory holds the cluster's temporary directory
 */
public record ClusterOptions(Path parentDirectory, ClusterSettings settings, CpuAllocation cores) {
  public ClusterOptions withStore(BenchmarkStore store) {
    return new ClusterOptions(parentDirectory, store.applyTo(settings), cores);
  }
}
