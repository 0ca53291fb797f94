package dev.braid.benchmarks.reads;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.benchmarks.cluster.BenchmarkResult;
import dev.braid.benchmarks.cluster.ClusterOptions;
import dev.braid.benchmarks.cluster.CpuAllocation;
import dev.braid.cli.CommandException;
import dev.braid.cli.cluster.ClusterSettings;
import dev.braid.cli.load.TerminationSignal;
import dev.braid.cli.load.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid-benchmark reads}. */
@Command(
    name = "reads",
    description = "Reads skewed keys over HTTP at fixed rates during ingest.",
    showDefaultValues = true,
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class ReadsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--loads",
      paramLabel = "RATExKEYS",
      split = ",",
      description = "Requests per second, and keys in each, for one window after another.")
  private List<String> loads = List.of("20000x100", "200000x1");

  @Option(names = "--rate", paramLabel = "N", description = "Events per second.")
  private int eventsPerSecond = 500_000;

  @Option(names = "--warm-up", paramLabel = "TIME", description = "Precedes each window.")
  private Duration warmUp = Duration.ofSeconds(20);

  @Option(names = "--window", paramLabel = "TIME", description = "The measured time of each load.")
  private Duration window = Duration.ofSeconds(10);

  @Option(names = "--workers", paramLabel = "N", description = "They share the engine's cores.")
  private int workerCount = ClusterSettings.DEFAULT.workerCount();

  @Option(names = "--engine-cores", paramLabel = "N", description = "0 pins nothing.")
  private int engineCoreCount = 8;

  @Option(names = "--seed", paramLabel = "N", description = "Determines the events and the reads.")
  private long seed = 1;

  @Option(names = "--jvm-option", paramLabel = "OPTION", description = "For the nodes' JVMs.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(names = "--directory", paramLabel = "PATH", description = "Holds the temporary data.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    List<ReadLoad> readLoads = loads.stream().map(ReadLoad::parse).toList();
    Workload workload =
        new Workload(
            seed,
            Workload.DEFAULT_SELLER_COUNT,
            Workload.DEFAULT_CELEBRITY_SHARE,
            Workload.CONSTANT_CELEBRITY,
            System.currentTimeMillis(),
            eventsPerSecond);
    ClusterOptions options =
        new ClusterOptions(
            directory,
            ClusterSettings.DEFAULT.withWorkerCount(workerCount).withJvmOptions(jvmOptions),
            CpuAllocation.allocateCores(engineCoreCount));
    long eventCount =
        Workload.countEvents(warmUp.plus(window).multipliedBy(loads.size() + 1), eventsPerSecond);
    try (TerminationSignal signal = new TerminationSignal()) {
      signal.runOnRequest(Thread.currentThread()::interrupt);
      try (BenchmarkCluster cluster = BenchmarkCluster.startCluster(options, eventCount, output)) {
        BenchmarkResult result =
            new ReadsBenchmark(cluster, workload, warmUp, window, output).runBenchmark(readLoads);
        result.verification().examples().forEach(output::println);
        result.summaryLines().forEach(output::println);
        output.println(result.formatCheckLine());
        if (!result.verification().isExact()) {
          return ExitCode.SOFTWARE;
        }
        cluster.discardLogs();
        return ExitCode.OK;
      }
    } catch (InterruptedException e) {
      throw new CommandException("a signal has ended the benchmark", e);
    }
  }
}
