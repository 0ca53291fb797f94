package dev.braid.cli.node;

import dev.braid.cli.cluster.CoordinatorOptions;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.server.node.CoordinatorNode;
import dev.braid.server.node.Node;
import dev.braid.server.node.NodeOptions;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code braid coordinator}. */
@Command(
    name = "coordinator",
    sortOptions = false,
    preprocessor = NodeConfiguration.class,
    description = "Runs one coordinator in the foreground.")
public final class CoordinatorCommand extends NodeCommand {
  @Mixin private CoordinatorOptions coordinatorOptions;

  @Override
  Node startNode(NodeOptions options) throws IOException {
    return CoordinatorNode.start(
        options, coordinatorOptions.overrideSettings(CoordinatorSettings.DEFAULT));
  }
}
