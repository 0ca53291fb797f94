package dev.braid.cli.demo;

import dev.braid.cli.cluster.ClusterSettings;
import dev.braid.cli.cluster.TemporaryCluster;
import dev.braid.cli.load.TerminationSignal;
import dev.braid.cli.load.Workload;
import dev.braid.cli.pollenfeed.Verification;
import dev.braid.core.control.CoordinatorSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code braid demo} command. */
@Command(
    name = "demo",
    description =
        "Runs the main job on a local cluster under load, kills a worker, and checks every count.")
public final class DemoCommand implements Callable<Integer> {
  private static final ClusterSettings SETTINGS =
      ClusterSettings.DEFAULT
          .withWorkerCount(3)
          .withWorkerThreadCount(1)
          .withPartitionCount(4)
          .withCoordinatorSettings(CoordinatorSettings.DEFAULT.withRebalanceDelayMillis(3_000));
  private static final int SELLER_COUNT = 20_000;
  private static final Duration CELEBRITY_PERIOD = Duration.ofSeconds(20);

  @Spec private CommandSpec spec;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long the load runs. Default: until Ctrl-C, and at most 15m.")
  private Duration duration = Duration.ofMinutes(15);

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Events per second. Default: ${DEFAULT-VALUE}.")
  private int rate = 10_000;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();
    Workload workload = createWorkload();
    output.format(
        "Starting Kafka, %d coordinators and %d workers as separate processes.%n",
        SETTINGS.coordinatorCount(), SETTINGS.workerCount());
    Path parent = Path.of(System.getProperty("java.io.tmpdir"));
    try (TerminationSignal signal = new TerminationSignal();
        TemporaryCluster cluster = new TemporaryCluster(parent, SETTINGS, output)) {
      Verification verification =
          new FlashSale(cluster, workload, output).runSale(duration, signal);
      printVerification(verification, output);
      if (!verification.isExact()) {
        return ExitCode.SOFTWARE;
      }
      cluster.discardLogs();
      return ExitCode.OK;
    }
  }

  private Workload createWorkload() {
    long nowMillis = System.currentTimeMillis();
    return new Workload(
        nowMillis,
        SELLER_COUNT,
        Workload.DEFAULT_CELEBRITY_SHARE,
        Workload.countEvents(CELEBRITY_PERIOD, rate),
        nowMillis,
        rate);
  }

  private static void printVerification(Verification verification, PrintWriter output) {
    if (verification.isExact()) {
      output.format(
          Locale.ROOT,
          "EXACT: all %,d keys match the count of %,d events, over HTTP and in the result topics."
              + "%nNo version fell or repeated in the topics' %,d rows.%n",
          verification.keyCount(),
          verification.eventCount(),
          verification.topicRowCount());
    } else {
      verification.examples().forEach(output::println);
      output.format(Locale.ROOT, "WRONG: %,d results differ.%n", verification.violationCount());
    }
  }
}
