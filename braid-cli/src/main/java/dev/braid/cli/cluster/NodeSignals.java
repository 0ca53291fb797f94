package dev.braid.cli.cluster;

import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.localkafka.PortRanges;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Stops, kills, pauses and resumes nodes. Nodes that do not run are skipped. */
final class NodeSignals {

  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);

  private NodeSignals() {}

  /** Lets the nodes shut down, paused ones too, and kills those that exceed {@code timeout}. */
  static void stopNodes(List<NodeProcess> nodes, Duration timeout) {
    List<RunningNode> running = listRunningNodes(nodes);
    running.forEach(node -> node.process().destroy());
    sendSignal(nodes, "CONT");
    if (!waitForExit(running, timeout)) {
      killNodes(nodes);
    }
  }

  static void killNodes(List<NodeProcess> nodes) {
    List<RunningNode> running = listRunningNodes(nodes);
    running.forEach(node -> node.process().destroyForcibly());
    if (!waitForExit(running, KILL_TIMEOUT)) {
      throw new CommandException(
          "one of the processes %s still runs %d s after SIGKILL"
              .formatted(formatPids(running), KILL_TIMEOUT.toSeconds()));
    }
  }

  /** Sends a signal for which Java has no method, such as {@code STOP}. */
  static void sendSignal(List<NodeProcess> nodes, String signalName) {
    ProcessSignals.sendSignal(
        listRunningNodes(nodes).stream().map(RunningNode::process).toList(), signalName);
  }

  static Optional<ProcessHandle> findProcess(NodeProcess node) {
    try {
      return node.findProcess();
    } catch (IOException e) {
      throw new CommandException(
          "cannot find the process of " + node.getLayout().formatId() + ": " + e, e);
    }
  }

  private static boolean waitForExit(List<RunningNode> nodes, Duration timeout) {
    return new Deadline(timeout).waitUntil(() -> nodes.stream().allMatch(RunningNode::hasExited));
  }

  private static List<RunningNode> listRunningNodes(List<NodeProcess> nodes) {
    return nodes.stream()
        .flatMap(node -> findProcess(node).map(process -> new RunningNode(node, process)).stream())
        .toList();
  }

  private static String formatPids(List<RunningNode> nodes) {
    return nodes.stream()
        .map(node -> Long.toString(node.process().pid()))
        .collect(Collectors.joining(" "));
  }

  private record RunningNode(NodeProcess node, ProcessHandle process) {
    /**
     * An exiting process loses its command line before it closes its sockets, and counts as alive
     * until it is reaped, which in some containers is never.
     */
    boolean hasExited() {
      return !process.isAlive()
          || (findProcess(node).isEmpty()
              && node.getLayout().listPorts().stream().allMatch(PortRanges::isFree));
    }
  }
}
