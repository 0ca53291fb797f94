package dev.braid.benchmarks.cluster;

import dev.braid.benchmarks.storage.BenchmarkStore;
import dev.braid.cli.CommandException;
import dev.braid.cli.cluster.ClusterSettings;
import java.io.IOException;
import java.nio.file.Files;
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

  public ClusterOptions withKafka(String kafka) {
    return new ClusterOptions(parentDirectory, settings.withKafka(kafka), cores);
  }

  void checkFreeSpace(long neededBytes) throws IOException {
    long usableBytes = Files.getFileStore(parentDirectory).getUsableSpace();
    if (usableBytes < neededBytes) {
      throw new CommandException(
          "the topics need about %d GiB, but --directory %s has %d GiB free"
              .formatted(neededBytes >> 30, parentDirectory, usableBytes >> 30));
    }
  }
}
