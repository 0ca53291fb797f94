package dev.braid.benchmarks.soak;

import dev.braid.cli.CommandException;
import dev.braid.cli.cluster.ClusterSettings;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.cli.cluster.NodeEntry;
import dev.braid.cli.cluster.TemporaryCluster;
import dev.braid.cli.load.TerminationSignal;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.localminio.LocalMinio;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid-benchmark soak}. */
@Command(
    name = "soak",
    description =
        "Runs the main job with small heaps, large state, overload and random faults. The exit code"
            + " is 0 only if every row is exact and no node has exited by itself. Needs minio.",
    sortOptions = false,
    showDefaultValues = true)
public final class SoakCommand implements Callable<Integer> {
  private static final int SELLER_COUNT = 2_000_000;

  @Spec private CommandSpec spec;

  @Option(
      names = "--duration",
      description = "How long the load and the faults last.",
      defaultValue = "60m")
  private Duration duration;

  @Option(names = "--seed", description = "Selects the events and the faults.")
  private long seed = 1;

  @Option(names = "--workers", description = "The number of workers.")
  private int workerCount = 3;

  @Option(names = "--heap-mib", description = "The heap of each worker.")
  private int heapMebibytes = 512;

  @Option(names = "--items", description = "The number of distinct items.")
  private int itemCount = 21_000_000;

  @Option(names = "--key-bytes", description = "The length of an item's key.")
  private int keyLength = 256;

  @Option(names = "--directory", description = "Holds the data of the nodes and of Kafka.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--store-directory", description = "Holds the data of the object store.")
  private Path storeDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean isHelpRequested;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (itemCount < 1 || itemCount > SoakView.MAX_KEY_COUNT || keyLength < SoakView.NUMBER_LENGTH) {
      throw new CommandException(
          "--items must be between 1 and %d, and --key-bytes at least %d"
              .formatted(SoakView.MAX_KEY_COUNT, SoakView.NUMBER_LENGTH));
    }
    PrintWriter output = spec.commandLine().getOut();
    SoakLog log = new SoakLog(output);
    try (TerminationSignal signal = new TerminationSignal();
        LocalMinio store = LocalMinio.startServer(storeDirectory);
        TemporaryCluster nodes = new TemporaryCluster(directory, createSettings(store), output)) {
      signal.runOnRequest(Thread.currentThread()::interrupt);
      runJob(nodes.getCluster(), store, log);
      checkLogs(nodes.getCluster(), log);
    }
    log.printLine(log.getViolationCount() + " violations");
    return log.getViolationCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private ClusterSettings createSettings(LocalMinio store) {
    return ClusterSettings.DEFAULT
        .withWorkerCount(workerCount)
        .withWorkerMemoryMebibytes(heapMebibytes)
        .withWorkerThreadCount(2)
        .withStorage("s3://" + LocalMinio.BUCKET + "/soak")
        .withJvmOptions(store.listJvmOptions(store.getEndpoint()));
  }

  private void runJob(LocalCluster cluster, LocalMinio store, SoakLog log)
      throws InterruptedException, ExecutionException {
    SoakView sellers = SoakView.createView("seller", SELLER_COUNT, SoakView.NUMBER_LENGTH);
    SoakView items = SoakView.createView("item", itemCount, keyLength);
    List<SoakView> views = List.of(sellers, items);
    String kafka = cluster.readManifest().kafka();
    PollenfeedJob.startJob(cluster.openClient(), PollenfeedJob.readSql(), kafka);
    compressResultTopics(kafka, views);
    SoakFaults faults =
        new SoakFaults(cluster, ProcessHandle.of(store.getPid()).orElseThrow(), log);
    try (SoakProducer producer = new SoakProducer(kafka, sellers, items, seed);
        SoakRun run = new SoakRun(cluster, views, producer, faults, log)) {
      run.runPhases(duration, seed);
    }
  }

  /** Without compression, the rows of an hour take about 100 GB. */
  private static void compressResultTopics(String kafka, List<SoakView> views)
      throws InterruptedException, ExecutionException {
    AlterConfigOp change =
        new AlterConfigOp(
            new ConfigEntry(TopicConfig.COMPRESSION_TYPE_CONFIG, "zstd"), AlterConfigOp.OpType.SET);
    try (Admin admin = Admin.create(Map.of(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, kafka))) {
      for (SoakView view : views) {
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, view.topic());
        admin.incrementalAlterConfigs(Map.of(topic, List.of(change))).all().get();
      }
    }
  }

  /** Finds the nodes that ran out of memory while the run was starting or killing them. */
  private static void checkLogs(LocalCluster cluster, SoakLog log) throws IOException {
    for (NodeEntry node : cluster.readManifest().nodes()) {
      try (Stream<String> lines =
          Files.lines(cluster.getLogFile(node.id()), StandardCharsets.ISO_8859_1)) {
        lines
            .filter(line -> line.contains(OutOfMemoryError.class.getName()))
            .forEach(line -> log.reportViolation(node.id() + " has logged " + line));
      }
    }
  }
}
