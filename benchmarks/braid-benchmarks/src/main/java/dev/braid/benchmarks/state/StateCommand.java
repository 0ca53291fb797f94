package dev.braid.benchmarks.state;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.benchmarks.cluster.ClusterOptions;
import dev.braid.benchmarks.cluster.CpuAllocation;
import dev.braid.benchmarks.storage.BenchmarkStore;
import dev.braid.benchmarks.storage.StoreProxy;
import dev.braid.benchmarks.storage.StoreRequest;
import dev.braid.cli.CommandException;
import dev.braid.cli.cluster.ClusterSettings;
import dev.braid.cli.load.TerminationSignal;
import dev.braid.cli.pollenfeed.Violations;
import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.connectors.storage.BlockingObjectStores;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.state.store.StoreSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that all state benchmarks share. A subclass sets its own defaults. */
@Command(sortOptions = false, showDefaultValues = true)
abstract class StateCommand implements Callable<Integer> {
  private static final Duration STORE_LATENCY = Duration.ofMillis(30);
  private static final int RACK_COUNT = 4;
  private static final int BYTES_PER_MEGABYTE = 1_000_000;

  @Spec private CommandSpec spec;

  @Option(names = "--task-mb", paramLabel = "N", description = "The stored state of a seeded task.")
  int taskMegabytes;

  @Option(names = "--aggregates", paramLabel = "N", description = "The job's aggregate tasks.")
  int aggregateCount = 4;

  @Option(names = "--rate", paramLabel = "N", description = "Events per second.")
  int rate = 100_000;

  @Option(
      names = "--hot-percent",
      paramLabel = "N",
      description = "One account's share of the events.")
  int hotPercent;

  @Option(
      names = "--store-mb-per-s",
      paramLabel = "N",
      description = "The object store's bandwidth.")
  int storeMegabytesPerSecond = 400;

  @Option(
      names = "--store-requests",
      paramLabel = "N",
      description = "The requests a second that the restore budget assumes of the store.")
  long storeRequestsPerSecond = CoordinatorSettings.DEFAULT.storeRequestsPerSecond();

  @Option(
      names = "--declare-bandwidth",
      description = "Gives the coordinators the store's bandwidth as --store-bandwidth.")
  private boolean declaresBandwidth;

  @Option(names = "--workers", paramLabel = "N", description = "The workers, in four racks.")
  int workerCount = 4;

  @Option(names = "--heap-mib", paramLabel = "N", description = "Each worker's heap.")
  int heapMebibytes = 4096;

  @Option(names = "--partitions", paramLabel = "N", description = "The input topic's partitions.")
  int partitionCount = 8;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "The load before the measurement.")
  Duration warmUp = Duration.ofSeconds(60);

  @Option(
      names = "--window",
      paramLabel = "TIME",
      description = "The load afterwards. It ends early once a recovery is complete.")
  Duration window = Duration.ofSeconds(60);

  @Option(
      names = "--engine-cores",
      paramLabel = "N",
      description = "The cores of all Braid processes. 0 pins nothing.")
  int engineCoreCount = 8;

  @Option(names = "--no-restore-budget", description = "Restores share no cluster-wide budget.")
  private boolean isUnbudgeted;

  @Option(names = "--standbys", description = "Each task has a warm disk cache in another rack.")
  private boolean hasStandbys;

  @Option(names = "--seed", paramLabel = "N", description = "Determines the keys and the events.")
  private long seed = 1;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "An option for the nodes' JVMs.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--request-log",
      paramLabel = "PATH",
      description = "Receives the store's request log. The nodes' logs are then kept too.")
  private @Nullable Path requestLog;

  @Option(names = "--directory", paramLabel = "PATH", description = "Holds the temporary data.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean isHelpRequested;

  abstract Scenario.Failure getFailure();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Math.min(Math.min(taskMegabytes, aggregateCount), Math.min(rate, storeMegabytesPerSecond))
        < 1) {
      throw new CommandException(
          "--task-mb, --aggregates, --rate and --store-mb-per-s must be at least 1");
    }
    if (hotPercent < 0 || hotPercent > 99) {
      throw new CommandException("--hot-percent is " + hotPercent + ", but must be from 0 to 99");
    }
    if (getFailure() != Scenario.Failure.NONE && workerCount < RACK_COUNT) {
      throw new CommandException(
          "--workers is " + workerCount + ", but a failure needs at least " + RACK_COUNT);
    }
    Violations violations = new Violations();
    PrintWriter output = spec.commandLine().getOut();
    List<String> lines;
    try (TerminationSignal signal = new TerminationSignal();
        BenchmarkStore store =
            BenchmarkStore.startStore(directory, Duration.ZERO, StoreProxy.UNLIMITED)) {
      signal.runOnRequest(Thread.currentThread()::interrupt);
      lines = runScenario(store, violations, output);
      if (requestLog != null) {
        Files.write(
            requestLog,
            store.getProxy().listRequests().stream().map(StoreRequest::toString).toList());
      }
    }
    violations.listExamples().forEach(output::println);
    output.println("== " + spec.name() + " (times in ms, as p50/p99/max or p99/max)");
    lines.forEach(output::println);
    return violations.getCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private ClusterSettings createSettings() {
    long storeMebibytesPerSecond = ((long) storeMegabytesPerSecond * BYTES_PER_MEGABYTE) >> 20;
    return new ClusterSettings(
        workerCount,
        ClusterSettings.DEFAULT.coordinatorCount(),
        RACK_COUNT,
        partitionCount,
        null,
        null,
        heapMebibytes,
        null,
        jvmOptions,
        new CoordinatorSettings(
            !isUnbudgeted,
            declaresBandwidth
                ? storeMebibytesPerSecond << 20
                : CoordinatorSettings.DEFAULT.storeBytesPerSecond(),
            storeRequestsPerSecond,
            CoordinatorSettings.DEFAULT.hasRebalancing(),
            getFailure() == Scenario.Failure.PLANNED_MOVES
                ? MoveRunner.REBALANCE_DELAY.toMillis()
                : CoordinatorSettings.DEFAULT.rebalanceDelayMillis(),
            hasStandbys));
  }

  private List<String> runScenario(BenchmarkStore store, Violations violations, PrintWriter output)
      throws IOException, InterruptedException {
    Scenario scenario =
        new Scenario(
            seed,
            aggregateCount,
            (long) taskMegabytes * BYTES_PER_MEGABYTE,
            rate,
            hotPercent,
            (long) storeMegabytesPerSecond * BYTES_PER_MEGABYTE,
            hasStandbys,
            getFailure(),
            warmUp,
            window);
    CpuAllocation cores = CpuAllocation.allocateCores(engineCoreCount);
    cores.pinProcessToOtherCores(store.getServer().getPid());
    ClusterSettings settings = store.applyTo(createSettings());
    store
        .getServer()
        .getSdkProperties(store.getServer().getEndpoint())
        .forEach(System::setProperty);
    try (BenchmarkCluster cluster =
            BenchmarkCluster.startCluster(
                new ClusterOptions(directory, settings, cores),
                scenario.countEvents(warmUp.plus(window)) * BenchmarkCluster.DISK_BYTES_PER_EVENT,
                output);
        BlockingObjectStore objects =
            BlockingObjectStores.openStore(
                URI.create(Objects.requireNonNull(settings.storage())))) {
      // A worker gives its stores two fifths of its heap.
      StoreSettings storeSettings =
          StoreSettings.forMemoryBudget(((long) heapMebibytes << 20) * 2 / 5);
      List<String> lines =
          new StateBenchmark(cluster, objects, store.getProxy(), scenario, violations, output)
              .runBenchmark(storeSettings, STORE_LATENCY);
      if (violations.getCount() == 0 && requestLog == null) {
        cluster.discardLogs();
      }
      return lines;
    }
  }
}
