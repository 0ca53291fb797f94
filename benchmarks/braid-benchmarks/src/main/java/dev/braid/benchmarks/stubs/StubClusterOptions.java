package dev.braid.benchmarks.stubs;

import dev.braid.cli.CommandException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The size of a {@link StubCluster} and of its job. */
final class StubClusterOptions {
  @Option(names = "--workers", description = "All workers, real ones and stubs.")
  int workerCount = 2000;

  @Option(names = "--coordinators", description = "Each adds as many heartbeats for the stubs.")
  int coordinatorCount = 1;

  @Option(
      names = "--tls",
      description = "Uses TLS. 2,000 workers then need 10,000 handshakes and more.")
  boolean usesTls;

  @Option(names = "--source-workers", description = "Real workers for the sources.")
  int sourceWorkerCount = 1;

  @Option(names = "--source-threads", description = "Event loops of each source worker.")
  int sourceLoopCount = 1;

  @Option(names = "--owner-workers", description = "Real workers for other tasks.")
  int ownerWorkerCount = 1;

  @Option(
      names = "--partitions",
      description = "Input partitions. Default: one for each source worker.")
  @Nullable Integer partitionCount;

  @Option(names = "--parallelism", description = "Aggregate tasks for each of the two views.")
  int parallelism = 19_500;

  @Option(
      names = "--s3",
      description = "Stores on MinIO, which must be on PATH, and not in a directory.")
  boolean usesMinio;

  @Option(
      names = "--nice-workers",
      description =
          "Lowers the priority of all workers but the two racks that measure grant_delay_ms.")
  boolean lowersWorkerPriority;

  @Option(names = "--jvm-option", description = "An option for the JVMs of all real nodes.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(names = "--directory", description = "Holds the cluster's temporary directory.")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  int getPartitionCount() {
    return Objects.requireNonNullElse(partitionCount, sourceWorkerCount);
  }

  int countStubWorkers() {
    return workerCount - sourceWorkerCount - ownerWorkerCount;
  }

  void checkCounts() {
    if (!List.of(1, 3, 5).contains(coordinatorCount)) {
      throw new CommandException(
          "--coordinators is %d, expected 1, 3 or 5".formatted(coordinatorCount));
    }
    if (sourceWorkerCount < 1
        || ownerWorkerCount < 1
        || getPartitionCount() < 1
        || parallelism < 1) {
      throw new CommandException(
          "--source-workers (%d), --owner-workers (%d), --partitions (%d) and --parallelism (%d) must be positive"
              .formatted(sourceWorkerCount, ownerWorkerCount, getPartitionCount(), parallelism));
    }
    if (countStubWorkers() <= StubProcess.WORKERS_PER_RACK) {
      throw new CommandException(
          "--workers is %d, but must exceed the %d real workers and the %d stubs of the rack that is lost"
              .formatted(
                  workerCount, sourceWorkerCount + ownerWorkerCount, StubProcess.WORKERS_PER_RACK));
    }
  }
}
