package dev.braid.blackbox;

import dev.braid.blackbox.cluster.ClusterSettings;
import dev.braid.blackbox.record.Feature;
import dev.braid.blackbox.scenario.RunSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of all commands that record a history. */
final class LoadOptions {
  @Option(names = "--seed", description = "Chooses the events and the faults.")
  long seed = 1;

  @Option(names = "--rate", description = "Events a second.")
  int eventsPerSecond = 4000;

  @Option(names = "--partitions", description = "Partitions of the input topic.")
  int partitionCount = 4;

  @Option(names = "--parallelism", description = "Aggregate tasks.")
  int parallelism = 8;

  @Option(
      names = "--features",
      split = ",",
      paramLabel = "NAME",
      description = "Also check some of ${COMPLETION-CANDIDATES}.")
  Set<Feature> features = Set.of();

  @Option(
      names = "--dir",
      description = "For the output. The default is a new temporary directory.")
  private @Nullable Path outputDirectory;

  RunSettings createRunSettings(ClusterSettings cluster) {
    return new RunSettings(cluster, partitionCount, parallelism, eventsPerSecond, seed, features);
  }

  Path createOutputDirectory() throws IOException {
    return outputDirectory == null
        ? Files.createTempDirectory("braid-blackbox-")
        : Files.createDirectories(outputDirectory);
  }
}
