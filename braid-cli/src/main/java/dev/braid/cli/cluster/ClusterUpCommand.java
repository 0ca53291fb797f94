package dev.braid.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import dev.braid.cli.CommandException;
import dev.braid.cli.Json;
import dev.braid.cli.Progress;
import dev.braid.cli.cluster.ClusterCommand.DirectoryOption;
import dev.braid.cli.output.OutputOptions;
import dev.braid.cli.output.Table;
import java.io.PrintWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid cluster up}. An omitted option keeps the existing cluster's value. */
@Command(
    name = "up",
    sortOptions = false,
    description = "Creates or resumes a cluster, and returns when all of its nodes are ready.")
final class ClusterUpCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private DirectoryOption directory;

  @Option(names = "--workers", paramLabel = "N", description = "Default: 4.")
  private @Nullable Integer workerCount;

  @Option(names = "--coordinators", paramLabel = "N", description = "Default: 3.")
  private @Nullable Integer coordinatorCount;

  @Option(names = "--racks", paramLabel = "N", description = "Default: 2.")
  private @Nullable Integer rackCount;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Of the topic events on the cluster's own broker. Default: 8.")
  private @Nullable Integer partitionCount;

  @Option(
      names = "--kafka",
      paramLabel = "HOST:PORT",
      description = "An existing broker. Default: start one.")
  private @Nullable String kafka;

  @Option(
      names = "--storage",
      paramLabel = "URI",
      description = "The object store: file:///PATH or s3://BUCKET/PREFIX. Default: D/storage.")
  private @Nullable String storage;

  @Option(
      names = "--worker-memory",
      paramLabel = "SIZE",
      converter = MebibyteConverter.class,
      description =
          "Each worker's heap, such as 512m or 4g. Default: a share of the machine's memory.")
  private @Nullable Integer workerMemoryMebibytes;

  @Option(
      names = "--worker-threads",
      paramLabel = "N",
      description = "Each worker's event loops. Default: a share of the cores.")
  private @Nullable Integer workerThreadCount;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "For workers and coordinators. Repeatable.")
  private @Nullable List<String> jvmOptions;

  @Mixin private CoordinatorOptions coordinatorOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    ClusterSettings base =
        LocalCluster.findSettings(directory.path).orElse(ClusterSettings.DEFAULT);
    new Progress(spec.commandLine().getErr())
        .printLine("Starting the nodes. Their logs are in " + directory.path.resolve("logs"));
    LocalCluster cluster = LocalCluster.startCluster(directory.path, overrideSettings(base));
    try {
      cluster.registerAsDefault();
    } catch (CommandException e) {
      spec.commandLine().getErr().println("braid: " + e.getMessage() + "; commands need --url");
    }
    ClusterManifest manifest = cluster.readManifest();
    outputOptions.printResult(
        Json.MAPPER.valueToTree(manifest), output -> printNodes(manifest, output));
  }

  private ClusterSettings overrideSettings(ClusterSettings base) {
    return new ClusterSettings(
        requireNonNullElse(workerCount, base.workerCount()),
        requireNonNullElse(coordinatorCount, base.coordinatorCount()),
        requireNonNullElse(rackCount, base.rackCount()),
        requireNonNullElse(partitionCount, base.partitionCount()),
        kafka != null ? kafka : base.kafka(),
        storage != null ? storage : base.storage(),
        workerMemoryMebibytes != null ? workerMemoryMebibytes : base.workerMemoryMebibytes(),
        workerThreadCount != null ? workerThreadCount : base.workerThreadCount(),
        requireNonNullElse(jvmOptions, base.jvmOptions()),
        coordinatorOptions.overrideSettings(base.coordinatorSettings()));
  }

  private static void printNodes(ClusterManifest manifest, PrintWriter output) {
    Table table = new Table("NODE", "RACK", "PID", "ADDRESS");
    for (NodeEntry node : manifest.nodes()) {
      table.addRow(
          node.id(), node.rack(), node.pid(), requireNonNullElse(node.url(), manifest.kafka()));
    }
    table.print(output);
  }
}
