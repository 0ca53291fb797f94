package dev.braid.benchmarks.burst;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.benchmarks.cluster.BenchmarkResult;
import dev.braid.benchmarks.cluster.ClusterOptions;
import dev.braid.benchmarks.cluster.CpuAllocation;
import dev.braid.cli.CommandException;
import dev.braid.cli.cluster.ClusterSettings;
import dev.braid.cli.load.TerminationSignal;
import dev.braid.cli.pollenfeed.JobInstance;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.View;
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

/** {@code braid-benchmark burst}. */
@Command(
    name = "burst",
    description = "Measures the result topics' freshness through a burst, on three slow replicas.",
    showDefaultValues = true,
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class BurstCommand implements Callable<Integer> {
  private static final int INPUT_PARTITION_COUNT = 4;

  @Spec private CommandSpec spec;

  @Option(names = "--rate", paramLabel = "N", description = "Events per second outside the burst.")
  private int eventsPerSecond = 40_000;

  @Option(names = "--burst-rate", paramLabel = "N", description = "Events per second in the burst.")
  private int burstEventsPerSecond = 133_000;

  @Option(names = "--warm-up", paramLabel = "TIME", description = "Precedes the steady window.")
  private Duration warmUp = Duration.ofSeconds(20);

  @Option(names = "--steady", paramLabel = "TIME", description = "Precedes the burst.")
  private Duration steadyWindow = Duration.ofSeconds(5);

  @Option(names = "--burst", paramLabel = "TIME", description = "The burst's duration.")
  private Duration burstWindow = Duration.ofSeconds(15);

  @Option(
      names = "--broker-loss",
      paramLabel = "TIME",
      description = "Kills a broker after the burst, and continues for this time.")
  private Duration brokerLossWindow = Duration.ZERO;

  @Option(names = "--brokers", paramLabel = "N", description = "At least 3.")
  private int brokerCount = 3;

  @Option(
      names = "--replication-round",
      paramLabel = "TIME",
      description = "The period of the followers' fetches.")
  private Duration replicationRound = Duration.ofMillis(50);

  @Option(names = "--result-partitions", paramLabel = "N", description = "For each view.")
  private int resultPartitionCount = 1;

  @Option(names = "--compression", paramLabel = "TYPE", description = "Of the result topics.")
  private String compressionType = "lz4";

  @Option(names = "--parallelism", paramLabel = "N", description = "Aggregate tasks for each view.")
  private int aggregateCount = 16;

  @Option(names = "--workers", paramLabel = "N", description = "They share all cores.")
  private int workerCount = 2;

  @Option(names = "--seed", paramLabel = "N", description = "Determines the events.")
  private long seed = 1;

  @Option(names = "--jvm-option", paramLabel = "OPTION", description = "For the nodes' JVMs.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(names = "--directory", paramLabel = "PATH", description = "Holds the temporary data.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws IOException {
    if (eventsPerSecond <= 0 || burstEventsPerSecond <= eventsPerSecond) {
      throw new CommandException(
          "--rate is %d and --burst-rate is %d, expected 0 < --rate < --burst-rate"
              .formatted(eventsPerSecond, burstEventsPerSecond));
    }
    if (brokerCount < 3) {
      throw new CommandException("--brokers is %d, expected at least 3".formatted(brokerCount));
    }
    PrintWriter output = spec.commandLine().getOut();
    try (TerminationSignal signal = new TerminationSignal();
        ReplicatedKafka kafka = new ReplicatedKafka(directory, brokerCount, output)) {
      signal.runOnRequest(Thread.currentThread()::interrupt);
      kafka.startBrokers(replicationRound);
      kafka.createInputTopic(PollenfeedJob.INPUT_TOPIC, INPUT_PARTITION_COUNT);
      for (View view : View.values()) {
        kafka.createResultTopic(
            JobInstance.DEFAULT.getTopic(view), resultPartitionCount, compressionType);
      }
      return runBenchmark(kafka, output);
    } catch (InterruptedException e) {
      throw new CommandException("a signal has ended the benchmark", e);
    }
  }

  private int runBenchmark(ReplicatedKafka kafka, PrintWriter output)
      throws IOException, InterruptedException {
    ClusterSettings settings =
        ClusterSettings.DEFAULT
            .withWorkerCount(workerCount)
            .withPartitionCount(INPUT_PARTITION_COUNT)
            .withJvmOptions(jvmOptions)
            .withKafka(kafka.getAddress());
    ClusterOptions options =
        new ClusterOptions(directory, settings, CpuAllocation.allocateCores(0));
    try (BenchmarkCluster cluster = BenchmarkCluster.startCluster(options, 0, output)) {
      PollenfeedJob.startJob(
          cluster.openClient(),
          JobInstance.DEFAULT,
          PollenfeedJob.readSql(),
          kafka.getAddress(),
          aggregateCount);
      BurstBenchmark.Schedule schedule =
          new BurstBenchmark.Schedule(
              eventsPerSecond,
              burstEventsPerSecond,
              warmUp,
              steadyWindow,
              burstWindow,
              brokerLossWindow);
      BenchmarkResult result = new BurstBenchmark(cluster, kafka, schedule, seed).runBenchmark();
      result.verification().examples().forEach(output::println);
      result.summaryLines().forEach(output::println);
      output.println(result.formatCheckLine());
      if (!result.verification().isExact()) {
        return ExitCode.SOFTWARE;
      }
      cluster.discardLogs();
      kafka.discardLogs();
      return ExitCode.OK;
    }
  }
}
