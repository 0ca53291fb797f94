package dev.braid.benchmarks;

import dev.braid.benchmarks.burst.BurstCommand;
import dev.braid.benchmarks.combining.CombiningCommand;
import dev.braid.benchmarks.combining.SourceCostCommand;
import dev.braid.benchmarks.engine.EngineOptions.Goal;
import dev.braid.benchmarks.freshness.FreshnessOptions;
import dev.braid.benchmarks.plot.PlotCommand;
import dev.braid.benchmarks.reads.ReadsCommand;
import dev.braid.benchmarks.rocksdb.StoreComparisonCommand;
import dev.braid.benchmarks.soak.SoakCommand;
import dev.braid.benchmarks.state.LargeStateCommand;
import dev.braid.benchmarks.state.PlannedMovesCommand;
import dev.braid.benchmarks.state.RackLossCommand;
import dev.braid.benchmarks.state.RecoveryCommand;
import dev.braid.benchmarks.state.RescaleCommand;
import dev.braid.benchmarks.state.StoreRequestsCommand;
import dev.braid.benchmarks.stubs.StubClusterCommand;
import dev.braid.benchmarks.throughput.ThroughputOptions;
import dev.braid.cli.Braid;
import dev.braid.cli.CommandException;
import dev.braid.cli.load.TerminationSignal;
import dev.braid.cli.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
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
      BurstCommand.class,
      PlotCommand.class,
      CombiningCommand.class,
      SourceCostCommand.class,
      RecoveryCommand.class,
      RackLossCommand.class,
      PlannedMovesCommand.class,
      RescaleCommand.class,
      LargeStateCommand.class,
      SoakCommand.class,
      StubClusterCommand.class,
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

  @Mixin private EngineSelection engines = new EngineSelection();

  @Mixin private BenchmarkOptions options = new BenchmarkOptions();

  @Option(
      names = "--series",
      paramLabel = "FILE",
      description = "Freshness: writes the time series around each fault as CSV.")
  private @Nullable Path seriesFile;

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
    BenchmarkRunner runner = new BenchmarkRunner(options, engines, spec.commandLine().getOut());
    // All options are validated first, so that a mistake is reported at once.
    Workload freshnessWorkload = options.createFreshnessWorkload();
    FreshnessOptions freshness = options.createFreshnessOptions(engines.hasPeers());
    Workload throughputWorkload = options.createThroughputWorkload();
    ThroughputOptions throughput = options.createThroughputOptions();
    var unused = engines.listKinds(THROUGHPUT.equals(selection) ? Goal.THROUGHPUT : Goal.FRESHNESS);
    try (TerminationSignal signal = new TerminationSignal()) {
      signal.runOnRequest(Thread.currentThread()::interrupt);
      if (!THROUGHPUT.equals(selection)) {
        runner.runFreshness(freshnessWorkload, freshness);
      }
      if (!FRESHNESS.equals(selection)) {
        runner.runThroughput(throughputWorkload, throughput);
      }
    } catch (InterruptedException e) {
      throw new CommandException("a signal has ended the benchmark", e);
    }
    if (seriesFile != null) {
      runner.writeSeries(seriesFile);
    }
    runner.printSummary();
    return runner.isExact() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
