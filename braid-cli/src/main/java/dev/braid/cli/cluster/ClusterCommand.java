package dev.braid.cli.cluster;

import dev.braid.cli.CommandException;
import dev.braid.core.control.StopOutcome;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code braid cluster} and its subcommands. */
@Command(
    name = "cluster",
    description =
        "Starts and stops a cluster of processes on this machine, and fences replaced coordinators.",
    subcommands = {ClusterUpCommand.class, FenceCommand.class})
public final class ClusterCommand {
  @Spec private CommandSpec spec;

  @Command(name = "start-node", description = "Starts one stopped node again.")
  void startNode(
      @Mixin DirectoryOption directory,
      @Parameters(paramLabel = "ID", description = "The node's id, such as worker-0.") String id) {
    LocalCluster cluster = LocalCluster.openCluster(directory.path);
    cluster.startNode(id);
    long pid = cluster.readManifest().getNode(id).pid();
    spec.commandLine().getOut().println(id + " runs as process " + pid);
  }

  @Command(
      name = "down",
      description = "Checkpoints all jobs, and stops all nodes. Their data stays.")
  void stopCluster(@Mixin DirectoryOption directory) {
    StopOutcome outcome = LocalCluster.openCluster(directory.path).stopCluster();
    if (outcome != StopOutcome.COMPLETE) {
      throw new CommandException("the cluster has stopped. " + outcome.describeShutdown());
    }
  }

  /** The option that selects the cluster. */
  static final class DirectoryOption {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "D",
        description = "The cluster's directory.")
    Path path;
  }
}
