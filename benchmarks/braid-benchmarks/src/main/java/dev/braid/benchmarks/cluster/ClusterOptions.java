package dev.braid.benchmarks.cluster;

import dev.braid.benchmarks.storage.BenchmarkStore;
import dev.braid.benchmarks.storage.StoreProxy;
import dev.braid.cli.CommandException;
import dev.braid.cli.cluster.ClusterSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How a benchmark starts its cluster.
 *
 * @param parentDirectory holds the cluster's temporary directory
 * @param storeProxy null if the object store is a directory
 */
public record ClusterOptions(
    Path parentDirectory,
    ClusterSettings settings,
    CpuAllocation cores,
    @Nullable StoreProxy storeProxy) {
  public ClusterOptions(Path parentDirectory, ClusterSettings settings, CpuAllocation cores) {
    this(parentDirectory, settings, cores, null);
  }

  public ClusterOptions withStore(BenchmarkStore store) {
    return new ClusterOptions(parentDirectory, store.applyTo(settings), cores, store.getProxy());
  }

  public ClusterOptions withKafka(String kafka) {
    return new ClusterOptions(parentDirectory, settings.withKafka(kafka), cores, storeProxy);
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
