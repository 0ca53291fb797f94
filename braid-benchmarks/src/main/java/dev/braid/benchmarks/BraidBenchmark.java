package dev.braid.benchmarks;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.benchmarks.cluster.BenchmarkResult;
import dev.braid.benchmarks.cluster.ClusterOptions;
import dev.braid.benchmarks.freshness.FreshnessBenchmark;
import dev.braid.benchmarks.freshness.FreshnessOptions;
import dev.braid.benchmarks.reads.ReadsCommand;
import dev.braid.benchmarks.rocksdb.StoreComparisonCommand;
import dev.braid.benchmarks.state.LargeStateCommand;
import dev.braid.benchmarks.state.PlannedMovesCommand;
import dev.braid.benchmarks.state.RackLossCommand;
import dev.braid.benchmarks.state.RecoveryCommand;
import dev.braid.benchmarks.state.StoreRequestsCommand;
import dev.braid.benchmarks.storage.BenchmarkStore;
import dev.braid.benchmarks.throughput.ThroughputBenchmark;
import dev.braid.benchmarks.throughput.ThroughputOptions;
import dev.braid.benchmarks.workload.WorkloadKind;
import dev.braid.cli.Braid;
import dev.braid.cli.CommandException;
import dev.braid.cli.load.TerminationSignal;
import dev.braid.cli.load.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The main class of {@code bin/braid-benchmark}. */
@Command(
    name = "braid-benchmark",
    description =
        "Measures freshness through faults, and events per CPU-second, each on a new cluster of"
            + " processes. The exit code is 0 only if every result was exact.",
    sortOptions = false,
    subcommands = {
      ReadsCommand.class,
      RecoveryCommand.class,
      RackLossCommand.class,
      PlannedMovesCommand.class,
      LargeStateCommand.class,
      StoreRequestsCommand.class,
      StoreComparisonCommand.class
    })
public final class BraidBenchmark implements Callable<Integer> {
  private static final String FRESHNESS = "freshness";
  private static final String THROUGHPUT = "throughput";

  @Spec private CommandSpec spec;

  @Parameters(
      arity = "0..1",
      paramLabel = "BENCHMARK",
      description = "freshness or throughput. Default: both.")
  private @Nullable String selection;

  @Mixin private BenchmarkOptions options = new BenchmarkOptions();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean isHelpRequested;

  public static void main(String[] arguments) {
    System.exit(Braid.executeCommand(new BraidBenchmark(), arguments));
  }

  @Override
  public Integer call() throws IOException {
    if (selection != null && !List.of(FRESHNESS, THROUGHPUT).contains(selection)) {
      throw new ParameterException(
          spec.commandLine(), "BENCHMARK is '" + selection + "', expected freshness or throughput");
    }
    PrintWriter output = spec.commandLine().getOut();
    ClusterOptions clusterOptions = options.createClusterOptions();
    List<BenchmarkResult> results = new ArrayList<>();
    try (TerminationSignal signal = new TerminationSignal()) {
      signal.runOnRequest(Thread.currentThread()::interrupt);
      for (Run run : listRuns(output)) {
        results.add(executeRun(run, clusterOptions, output));
      }
    } catch (InterruptedException e) {
      throw new CommandException("a signal has ended the benchmark", e);
    }
    printSummary(results, clusterOptions, output);
    boolean isExact = results.stream().allMatch(result -> result.verification().isExact());
    return isExact ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  /** Validates the options of all selected benchmarks, so that a mistake is reported at once. */
  private List<Run> listRuns(PrintWriter output) {
    List<Run> runs = new ArrayList<>();
    if (!THROUGHPUT.equals(selection)) {
      Workload workload = options.createFreshnessWorkload();
      FreshnessOptions freshness = options.createFreshnessOptions();
      runs.add(
          new Run(
              FRESHNESS,
              Workload.countEvents(freshness.getTotalDuration(), workload.eventsPerSecond())
                  * WorkloadKind.CELEBRITY.getDiskBytesPerEvent(),
              cluster ->
                  new FreshnessBenchmark(cluster, workload, freshness, output).runBenchmark()));
    }
    if (!FRESHNESS.equals(selection)) {
      Workload workload = options.createThroughputWorkload();
      ThroughputOptions throughput = options.createThroughputOptions();
      runs.add(
          new Run(
              THROUGHPUT,
              throughput.eventCount() * throughput.kind().getDiskBytesPerEvent(),
              cluster ->
                  new ThroughputBenchmark(cluster, workload, throughput, output).runBenchmark()));
    }
    return runs;
  }

  private BenchmarkResult executeRun(Run run, ClusterOptions clusterOptions, PrintWriter output)
      throws IOException, InterruptedException {
    output.println("== " + run.name() + ": starting a cluster");
    try (BenchmarkStore store = options.startStore();
        BenchmarkCluster cluster =
            BenchmarkCluster.startCluster(
                store == null ? clusterOptions : clusterOptions.withStore(store),
                run.diskBytes(),
                output)) {
      BenchmarkResult result = run.benchmark().runBenchmark(cluster);
      result.verification().examples().forEach(output::println);
      if (result.verification().isExact()) {
        cluster.discardLogs();
      }
      return result;
    }
  }

  private static void printSummary(
      List<BenchmarkResult> results, ClusterOptions options, PrintWriter output) {
    output.println("== summary (times in ms, pairs are p99/max)");
    output.println(
        "cluster workers=%s engine_cores=%s"
            .formatted(
                options.settings().workerCount(),
                options.cores().isPinned() ? options.cores().engineCores().size() : "unpinned"));
    results.forEach(result -> result.summaryLines().forEach(output::println));
    results.forEach(result -> output.println(result.formatCheckLine()));
  }

  private record Run(String name, long diskBytes, Benchmark benchmark) {}

  private interface Benchmark {
    BenchmarkResult runBenchmark(BenchmarkCluster cluster) throws IOException, InterruptedException;
  }
}
