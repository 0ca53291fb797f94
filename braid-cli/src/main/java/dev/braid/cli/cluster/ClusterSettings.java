package dev.braid.cli.cluster;

import dev.braid.cli.CommandException;
import dev.braid.core.control.CoordinatorSettings;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The options of {@code braid cluster up}.
 *
 * @param partitionCount of the topic {@code events} on the cluster's own broker
 * @param kafka external bootstrap servers, or null to start a broker
 * @param storage the object store's URI, or null for a directory inside the cluster's
 * @param workerMemoryMebibytes the heap of each worker, or null for a share of the machine's memory
 * @param workerThreadCount the event loops of each worker, or null for a share of the cores
 * @param jvmOptions for workers and coordinators; they override Braid's own
 */
public record ClusterSettings(
    int workerCount,
    int coordinatorCount,
    int rackCount,
    int partitionCount,
    @Nullable String kafka,
    @Nullable String storage,
    @Nullable Integer workerMemoryMebibytes,
    @Nullable Integer workerThreadCount,
    List<String> jvmOptions,
    CoordinatorSettings coordinatorSettings) {
  private static final Pattern BOOTSTRAP_SERVERS =
      Pattern.compile("[^\\s,]+:[0-9]{1,5}(,[^\\s,]+:[0-9]{1,5})*");

  public static final ClusterSettings DEFAULT =
      new ClusterSettings(
          4, 3, 2, 8, null, null, null, null, List.of(), CoordinatorSettings.DEFAULT);

  public ClusterSettings {
    checkRange("--workers", workerCount, 1, 256);
    checkRange("--coordinators", coordinatorCount, 1, 9);
    checkRange("--racks", rackCount, 1, 256);
    checkRange("--partitions", partitionCount, 1, 4096);
    checkRange("--worker-memory (in MiB)", workerMemoryMebibytes, 128, 1 << 22);
    checkRange("--worker-threads", workerThreadCount, 1, 256);
    if (kafka != null && !BOOTSTRAP_SERVERS.matcher(kafka).matches()) {
      throw new CommandException("--kafka is '" + kafka + "', expected HOST:PORT[,HOST:PORT...]");
    }
    jvmOptions = List.copyOf(jvmOptions);
  }

  public ClusterSettings withWorkerCount(int workerCount) {
    return new ClusterSettings(
        workerCount,
        coordinatorCount,
        rackCount,
        partitionCount,
        kafka,
        storage,
        workerMemoryMebibytes,
        workerThreadCount,
        jvmOptions,
        coordinatorSettings);
  }

  public ClusterSettings withPartitionCount(int partitionCount) {
    return new ClusterSettings(
        workerCount,
        coordinatorCount,
        rackCount,
        partitionCount,
        kafka,
        storage,
        workerMemoryMebibytes,
        workerThreadCount,
        jvmOptions,
        coordinatorSettings);
  }

  public ClusterSettings withKafka(String kafka) {
    return new ClusterSettings(
        workerCount,
        coordinatorCount,
        rackCount,
        partitionCount,
        kafka,
        storage,
        workerMemoryMebibytes,
        workerThreadCount,
        jvmOptions,
        coordinatorSettings);
  }

  public ClusterSettings withStorage(String storage) {
    return new ClusterSettings(
        workerCount,
        coordinatorCount,
        rackCount,
        partitionCount,
        kafka,
        storage,
        workerMemoryMebibytes,
        workerThreadCount,
        jvmOptions,
        coordinatorSettings);
  }

  public ClusterSettings withWorkerMemoryMebibytes(int workerMemoryMebibytes) {
    return new ClusterSettings(
        workerCount,
        coordinatorCount,
        rackCount,
        partitionCount,
        kafka,
        storage,
        workerMemoryMebibytes,
        workerThreadCount,
        jvmOptions,
        coordinatorSettings);
  }

  public ClusterSettings withWorkerThreadCount(int workerThreadCount) {
    return new ClusterSettings(
        workerCount,
        coordinatorCount,
        rackCount,
        partitionCount,
        kafka,
        storage,
        workerMemoryMebibytes,
        workerThreadCount,
        jvmOptions,
        coordinatorSettings);
  }

  public ClusterSettings withJvmOptions(List<String> jvmOptions) {
    return new ClusterSettings(
        workerCount,
        coordinatorCount,
        rackCount,
        partitionCount,
        kafka,
        storage,
        workerMemoryMebibytes,
        workerThreadCount,
        jvmOptions,
        coordinatorSettings);
  }

  public ClusterSettings withCoordinatorSettings(CoordinatorSettings coordinatorSettings) {
    return new ClusterSettings(
        workerCount,
        coordinatorCount,
        rackCount,
        partitionCount,
        kafka,
        storage,
        workerMemoryMebibytes,
        workerThreadCount,
        jvmOptions,
        coordinatorSettings);
  }

  /** Refuses the changes that the jobs and data of a cluster with {@code stored} depend on. */
  void checkCompatibleWith(ClusterSettings stored) {
    checkUnchanged("--coordinators", coordinatorCount, stored.coordinatorCount);
    checkUnchanged("--racks", rackCount, stored.rackCount);
    checkUnchanged("--partitions", partitionCount, stored.partitionCount);
    if (kafka == null || stored.kafka == null) {
      // An external Kafka may move, but it cannot replace the cluster's own broker.
      checkUnchanged("--kafka", kafka, stored.kafka);
    }
    checkUnchanged("--storage", storage, stored.storage);
    if (workerCount < stored.workerCount) {
      throw new CommandException(
          "--workers is %d, but the existing cluster has %d and can only grow"
              .formatted(workerCount, stored.workerCount));
    }
  }

  private static void checkUnchanged(
      String option, @Nullable Object value, @Nullable Object storedValue) {
    if (!Objects.equals(value, storedValue)) {
      throw new CommandException(
          "%s is %s, but the existing cluster was created with %s"
              .formatted(option, value, Objects.toString(storedValue, "the default")));
    }
  }

  private static void checkRange(String option, @Nullable Integer value, int minimum, int maximum) {
    if (value != null && (value < minimum || value > maximum)) {
      throw new CommandException(
          "%s is %d, but must be between %d and %d".formatted(option, value, minimum, maximum));
    }
  }
}
