package dev.braid.benchmarks.stubs;

import dev.braid.benchmarks.cluster.BenchmarkBroker;
import dev.braid.benchmarks.cluster.ClusterOptions;
import dev.braid.benchmarks.cluster.CpuAllocation;
import dev.braid.cli.CommandException;
import dev.braid.cli.cluster.ClusterSettings;
import dev.braid.cli.cluster.TemporaryDirectory;
import dev.braid.cli.load.TerminationSignal;
import dev.braid.cli.load.Workload;
import dev.braid.localminio.LocalMinio;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid-benchmark stub-cluster}. */
@Command(
    name = "stub-cluster",
    description =
        "Measures real coordinators and a few real workers among thousands of stub workers. Needs Linux.",
    showDefaultValues = true,
    sortOptions = false)
public final class StubClusterCommand implements Callable<Integer> {
  private static final long DISK_BYTES_PER_EVENT = 100;

  @Spec private CommandSpec spec;
  @Mixin private StubClusterOptions options = new StubClusterOptions();

  @Option(names = "--rate", description = "Events a second in the phase `load`.")
  private int eventsPerSecond = 10_000;

  @Option(names = "--window", description = "The length of the phases `no-job`, `idle` and `load`.")
  private Duration window = Duration.ofSeconds(30);

  @Option(
      names = "--warm-up",
      description = "The time after the start in which all owners report their first checkpoints.")
  private Duration warmUp = Duration.ofMinutes(2);

  @Option(
      names = "--pause-cycles",
      split = ",",
      description = "For each, a phase `slow-source` stops a source worker for 60%% of each cycle.")
  private List<Duration> pauseCycles = List.of();

  @Option(names = "--seed", description = "Determines the events.")
  private long seed = 1;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean isHelpRequested;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    options.checkCounts();
    PrintWriter output = spec.commandLine().getOut();
    Workload workload =
        new Workload(
            seed,
            Workload.DEFAULT_SELLER_COUNT,
            Workload.DEFAULT_CELEBRITY_SHARE,
            Workload.CONSTANT_CELEBRITY,
            System.currentTimeMillis(),
            eventsPerSecond);
    ClusterOptions brokerOptions =
        new ClusterOptions(
            options.parentDirectory,
            ClusterSettings.DEFAULT.withPartitionCount(options.getPartitionCount()),
            CpuAllocation.allocateCores(0));
    long diskBytes =
        (2 + pauseCycles.size())
            * Workload.countEvents(window, eventsPerSecond)
            * DISK_BYTES_PER_EVENT;
    try (TerminationSignal signal = new TerminationSignal();
        BenchmarkBroker broker = BenchmarkBroker.startBroker(brokerOptions, diskBytes, output);
        LocalMinio minio =
            options.usesMinio ? LocalMinio.startServer(options.parentDirectory) : null;
        TemporaryDirectory directory = new TemporaryDirectory(options.parentDirectory, output);
        StubCluster cluster = new StubCluster(options, directory.getPath(), minio)) {
      signal.runOnRequest(Thread.currentThread()::interrupt);
      cluster.startNodes();
      StubBenchmark benchmark =
          new StubBenchmark(cluster, broker.getAddress(), options.parallelism, workload);
      runPhases(benchmark, new PhaseMeter(cluster, output), output);
      if (!benchmark.isExact()) {
        return ExitCode.SOFTWARE;
      }
      broker.discardLogs();
      directory.discardLogs();
      return ExitCode.OK;
    } catch (InterruptedException e) {
      throw new CommandException("a signal has ended the benchmark", e);
    }
  }

  private void runPhases(StubBenchmark benchmark, PhaseMeter meter, PrintWriter output)
      throws InterruptedException {
    meter.measurePhase("no-job", () -> waitWithoutLoad(window));
    meter.measurePhase("start", benchmark::startJob);
    meter.measurePhase("warm-up", () -> waitWithoutLoad(warmUp));
    meter.measurePhase("idle", () -> waitWithoutLoad(window));
    meter.measurePhase("load", () -> benchmark.writeLoad(window));
    for (Duration cycle : pauseCycles) {
      meter.measurePhase("slow-source", () -> benchmark.slowDownSourceWorker(window, cycle));
    }
    if (options.sourceWorkerCount > 1) {
      meter.measurePhase("source-loss", () -> benchmark.loseSourceWorker(window));
    }
    meter.measurePhase("status", benchmark::requestStatuses);
    output.println("placement: " + benchmark.checkPlacement());
    output.println("check: " + benchmark.checkRows());
    meter.measurePhase("cool-down", () -> waitWithoutLoad(window.dividedBy(3)));
    meter.measurePhase("rack-loss", benchmark::loseRack);
    if (options.coordinatorCount > 1) {
      meter.measurePhase("pause-writer", () -> benchmark.pauseCoordinator(0, window));
      meter.measurePhase("pause-backup", () -> benchmark.pauseCoordinator(1, window));
      meter.measurePhase("failover", () -> benchmark.restartCoordinator(window.dividedBy(3)));
      output.println("placement: " + benchmark.checkPlacement());
    }
  }

  private String waitWithoutLoad(Duration duration) throws InterruptedException {
    Thread.sleep(duration.toMillis());
    return "workers=" + options.workerCount;
  }
}
