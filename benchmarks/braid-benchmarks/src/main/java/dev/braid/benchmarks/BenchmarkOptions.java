package dev.braid.benchmarks;

import dev.braid.benchmarks.cluster.ClusterOptions;
import dev.braid.benchmarks.cluster.CpuAllocation;
import dev.braid.benchmarks.fault.Fault;
import dev.braid.benchmarks.freshness.FreshnessOptions;
import dev.braid.benchmarks.storage.BenchmarkStore;
import dev.braid.benchmarks.storage.StoreProxy;
import dev.braid.benchmarks.throughput.JobVariant;
import dev.braid.benchmarks.throughput.ThroughputOptions;
import dev.braid.benchmarks.workload.WorkloadKind;
import dev.braid.cli.CommandException;
import dev.braid.cli.cluster.ClusterSettings;
import dev.braid.cli.cluster.MebibyteConverter;
import dev.braid.cli.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the benchmarks, with their defaults for a full and for a quick run. */
final class BenchmarkOptions {
  /** Below this rate a cold probe key's share of its partition could make it hot. */
  private static final int MIN_RATE = 5_000;

  private static final List<Fault> DEFAULT_FAULTS =
      List.of(
          Fault.RESTART_SOURCE,
          Fault.RESTART_PARTIAL,
          Fault.RESTART_AGGREGATE,
          Fault.RESTART_SINK,
          Fault.KILL_COORDINATOR,
          Fault.KILL_WORKER,
          Fault.PAUSE_WORKER);
  private static final List<Fault> QUICK_FAULTS =
      List.of(Fault.RESTART_AGGREGATE, Fault.KILL_WORKER);

  @Option(names = "--quick", description = "Shorter defaults, for a run of about a minute.")
  private boolean isQuick;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Freshness: events per second. Default: ${DEFAULT-VALUE}.")
  private int rate = 500_000;

  @Option(
      names = "--faults",
      paramLabel = "NAME",
      split = ",",
      completionCandidates = FaultNames.class,
      description =
          "Freshness: the faults in order, or all, or none. Default: all but the holds, slow-worker and drain-worker. Names:"
              + " ${COMPLETION-CANDIDATES}.")
  private @Nullable List<String> faultNames;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "Freshness: the load before the steady window. Default: 15s.")
  private @Nullable Duration warmUp;

  @Option(
      names = "--steady",
      paramLabel = "TIME",
      description = "Freshness: the window without faults. Default: 15s.")
  private @Nullable Duration steadyWindow;

  @Option(
      names = "--window",
      paramLabel = "TIME",
      description = "Freshness: the window after each fault. Default: 30s.")
  private @Nullable Duration faultWindow;

  @Option(
      names = "--hold",
      paramLabel = "TIME",
      description = "Freshness: how long a task is held, or a worker slow. Default: 20s.")
  private Duration hold = Duration.ofSeconds(20);

  @Option(
      names = "--events",
      paramLabel = "N",
      description =
          "Throughput: the events in the topic. Default: 50000000, or 20000000 for cold-uuid and wide.")
  private @Nullable Long eventCount;

  @Option(
      names = "--commit-interval",
      paramLabel = "TIME",
      description = "Of the results. Default: 1s for throughput, each engine's own for freshness.")
  private @Nullable Duration commitInterval;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      converter = WorkloadConverter.class,
      description =
          "Throughput: celebrity (the default), cold-uuid, keyed, wide or one-partition. Freshness takes its keys and partitions.")
  private WorkloadKind workloadKind = WorkloadKind.CELEBRITY;

  @Option(
      names = "--warm-runs",
      paramLabel = "N",
      description = "Throughput: the jobs that follow the first on the same JVMs. Default: 1.")
  private int warmRunCount = 1;

  @Option(
      names = "--variant",
      paramLabel = "NAME=VALUE,...",
      description =
          "Throughput: one more job after the warm ones, with another commit-interval or other peer settings.")
  private List<String> variants = new ArrayList<>();

  @Option(
      names = "--celebrity-period",
      paramLabel = "TIME",
      description =
          "Changes the celebrity after this much input at --rate. Default: 5s for throughput, never for freshness.")
  private @Nullable Duration celebrityPeriod;

  @Option(
      names = "--past-hot-keys",
      paramLabel = "N",
      description = "Freshness: makes this many sellers hot once before the warm-up. Default: 0.")
  private int pastHotKeyCount;

  @Option(
      names = "--celebrity-share",
      paramLabel = "FRACTION",
      description = "The hottest seller's share of the events. Default: 0.25, or 0 for cold-uuid.")
  private @Nullable Double celebrityShare;

  @Option(
      names = "--sellers",
      paramLabel = "N",
      description = "Each has 20 items. Default: ${DEFAULT-VALUE}.")
  private int sellerCount = Workload.DEFAULT_SELLER_COUNT;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Determines the events. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "--engine-cores",
      paramLabel = "N",
      description =
          "The cores of all of an engine's processes. 0 pins nothing. Default: ${DEFAULT-VALUE}.")
  private int engineCoreCount = 8;

  @Option(
      names = "--worker-cores",
      paramLabel = "RANGE",
      split = ",",
      description = "Makes Braid's workers uneven: the engine cores of each, such as 0-1,2,3,3.")
  private List<String> workerCores = new ArrayList<>();

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "An option for the JVMs of workers and coordinators, such as a profiler's.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--directory",
      paramLabel = "PATH",
      description = "Holds the clusters' temporary data. Default: ${DEFAULT-VALUE}.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--store-latency",
      paramLabel = "TIME",
      description = "Uses MinIO behind a proxy with this latency. Default: a directory.")
  private @Nullable Duration storeLatency;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description =
          "Of the input topic, and so the tasks of each stage. Default: ${DEFAULT-VALUE}.")
  private int partitionCount = ClusterSettings.DEFAULT.partitionCount();

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "The worker JVMs of each engine. Default: ${DEFAULT-VALUE}.")
  private int workerCount = ClusterSettings.DEFAULT.workerCount();

  @Option(
      names = "--worker-memory",
      paramLabel = "SIZE",
      converter = MebibyteConverter.class,
      description = "The heap of each worker, such as 2g. Default: a share of the machine.")
  private @Nullable Integer workerMemoryMebibytes;

  @Option(
      names = "--compress",
      description = "Freshness: the broker compresses all topics with zstd, for long runs.")
  private boolean compressesTopics;

  @Option(names = "--keep-logs", description = "Keeps the engines' logs even if a run is exact.")
  private boolean keepsLogs;

  boolean compressesTopics() {
    return compressesTopics;
  }

  boolean keepsLogs() {
    return keepsLogs;
  }

  /** Starts the store that {@code --store-latency} asks for, or returns null. */
  @Nullable BenchmarkStore startStore() throws IOException, InterruptedException {
    return storeLatency == null
        ? null
        : BenchmarkStore.startStore(directory, storeLatency, StoreProxy.UNLIMITED);
  }

  ClusterOptions createClusterOptions() throws IOException {
    ClusterSettings settings =
        ClusterSettings.DEFAULT
            .withJvmOptions(jvmOptions)
            .withPartitionCount(partitionCount)
            .withWorkerCount(workerCount);
    return new ClusterOptions(
        directory,
        workerMemoryMebibytes == null
            ? settings
            : settings.withWorkerMemoryMebibytes(workerMemoryMebibytes),
        CpuAllocation.allocateCores(engineCoreCount).restrictWorkers(workerCores));
  }

  Workload createFreshnessWorkload() {
    if (rate < MIN_RATE) {
      throw new CommandException("--rate is " + rate + ", but must be at least " + MIN_RATE);
    }
    return createWorkload(
        celebrityPeriod == null
            ? Workload.CONSTANT_CELEBRITY
            : Workload.countEvents(celebrityPeriod, rate));
  }

  Workload createThroughputWorkload() {
    return createWorkload(
        Workload.countEvents(
            Objects.requireNonNullElse(celebrityPeriod, Duration.ofSeconds(5)), rate));
  }

  FreshnessOptions createFreshnessOptions(boolean hasPeers) {
    if (pastHotKeyCount < 0 || pastHotKeyCount > sellerCount) {
      throw new CommandException(
          "--past-hot-keys is %d, but must be from 0 to --sellers, %d"
              .formatted(pastHotKeyCount, sellerCount));
    }
    return new FreshnessOptions(
        workloadKind.getPartitioning(),
        Objects.requireNonNullElse(warmUp, Duration.ofSeconds(isQuick ? 6 : 15)),
        Objects.requireNonNullElse(steadyWindow, Duration.ofSeconds(isQuick ? 4 : 15)),
        Objects.requireNonNullElse(faultWindow, Duration.ofSeconds(isQuick ? 5 : 30)),
        hold,
        commitInterval,
        pastHotKeyCount,
        hasPeers ? listPeerFaults() : listFaults());
  }

  ThroughputOptions createThroughputOptions() {
    long count =
        Objects.requireNonNullElse(
            eventCount, isQuick ? 5_000_000L : workloadKind.getDefaultEventCount());
    if (count < 1) {
      throw new CommandException("--events is " + count + ", but must be at least 1");
    }
    if (warmRunCount < 0) {
      throw new CommandException("--warm-runs is " + warmRunCount + ", but must be at least 0");
    }
    Duration interval = Objects.requireNonNullElse(commitInterval, Duration.ofSeconds(1));
    List<JobVariant> jobs = new ArrayList<>(List.of(new JobVariant("cold", interval, Map.of())));
    jobs.addAll(Collections.nCopies(warmRunCount, new JobVariant("warm", interval, Map.of())));
    variants.forEach(text -> jobs.add(JobVariant.parseVariant(text, interval)));
    return new ThroughputOptions(workloadKind, count, jobs);
  }

  private Workload createWorkload(long celebrityPeriodEvents) {
    return new Workload(
        seed,
        sellerCount,
        Objects.requireNonNullElse(celebrityShare, workloadKind.getDefaultCelebrityShare()),
        celebrityPeriodEvents,
        System.currentTimeMillis(),
        rate);
  }

  private List<Fault> listPeerFaults() {
    List<Fault> faults = faultNames == null ? Fault.PEER_FAULTS : listFaults();
    if (!Fault.PEER_FAULTS.containsAll(faults)) {
      throw new CommandException(
          "--faults is %s, but a peer in --engines has only %s"
              .formatted(faultNames, Fault.PEER_FAULTS.stream().map(Fault::getName).toList()));
    }
    return faults;
  }

  private List<Fault> listFaults() {
    if (faultNames == null) {
      return isQuick ? QUICK_FAULTS : DEFAULT_FAULTS;
    }
    return switch (String.join(",", faultNames)) {
      case "all" -> Stream.of(Fault.values()).filter(this::isPossible).toList();
      case "none" -> List.of();
      default -> faultNames.stream().map(this::parseFault).toList();
    };
  }

  private Fault parseFault(String name) {
    Fault fault = Fault.parseName(name);
    if (!isPossible(fault)) {
      throw new CommandException("the fault " + name + " needs --store-latency");
    }
    return fault;
  }

  private boolean isPossible(Fault fault) {
    return fault != Fault.STORE_OUTAGE || storeLatency != null;
  }

  static final class WorkloadConverter extends EnumConverter<WorkloadKind> {
    WorkloadConverter() {
      super(WorkloadKind.class);
    }
  }

  /** Lists the faults in the usage text. */
  static final class FaultNames extends ArrayList<String> {
    FaultNames() {
      super(Fault.listNames());
    }
  }
}
