package dev.braid.cli.cluster;

import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Stops, kills, pauses and resumes nodes. Nodes that do not run are skipped. */
final class NodeSignals {
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);

  private NodeSignals() {}

  /** Lets the nodes shut down, paused ones too, and kills those that take too long. */
  static void stopNodes(List<NodeProcess> nodes) {
    listProcesses(nodes).forEach(ProcessHandle::destroy);
    sendSignal(nodes, "CONT");
    if (!waitForExit(nodes, SHUTDOWN_TIMEOUT)) {
      killNodes(nodes);
    }
  }

  static void killNodes(List<NodeProcess> nodes) {
    listProcesses(nodes).forEach(ProcessHandle::destroyForcibly);
    if (!waitForExit(nodes, KILL_TIMEOUT)) {
      throw new CommandException(
          "the processes %s still run %d s after SIGKILL"
              .formatted(listProcesses(nodes), KILL_TIMEOUT.toSeconds()));
    }
  }

  /** Sends a signal for which Java has no method, such as {@code STOP}. */
  static void sendSignal(List<NodeProcess> nodes, String signalName) {
    String pids =
        listProcesses(nodes).stream()
            .map(process -> Long.toString(process.pid()))
            .collect(Collectors.joining(" "));
    if (pids.isEmpty()) {
      return;
    }
    try {
      // The shell's built-in exists where the program kill does not. It fails if a node has exited.
      new ProcessBuilder("/bin/sh", "-c", "kill -s " + signalName + " " + pids)
          .redirectError(Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new CommandException("cannot send SIG" + signalName + " to " + pids + ": " + e, e);
    }
  }

  static Optional<ProcessHandle> findProcess(NodeProcess node) {
    try {
      return node.findProcess();
    } catch (IOException e) {
      throw new CommandException(
          "cannot find the process of " + node.getLayout().formatId() + ": " + e, e);
    }
  }

  private static boolean waitForExit(List<NodeProcess> nodes, Duration timeout) {
    return new Deadline(timeout).waitUntil(() -> listProcesses(nodes).isEmpty());
  }

  private static List<ProcessHandle> listProcesses(List<NodeProcess> nodes) {
    return nodes.stream().flatMap(node -> findProcess(node).stream()).toList();
  }
}
