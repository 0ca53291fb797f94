package dev.braid.cli.node;

import dev.braid.server.node.CoordinatorNode;
import dev.braid.server.node.Node;
import dev.braid.server.node.NodeOptions;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code braid coordinator}. */
@Command(
    name = "coordinator",
    sortOptions = false,
    description = "Runs one coordinator in the foreground.")
public final class CoordinatorCommand extends NodeCommand {
  @Override
  Node startNode(NodeOptions options) throws IOException {
    return CoordinatorNode.start(options);
  }
}
