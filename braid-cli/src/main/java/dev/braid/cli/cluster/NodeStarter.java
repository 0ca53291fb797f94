package dev.braid.cli.cluster;

import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.localkafka.PortRanges;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Starts a group of nodes in parallel. If one fails, or if this JVM is told to exit meanwhile, it
 * kills the processes that it has started.
 */
final class NodeStarter {
  /** A killed process releases its ports shortly after it has disappeared. */
  private static final Duration PORT_TIMEOUT = Duration.ofSeconds(5);

  private static final int LOG_TAIL_BYTES = 8192;
  private static final int LOG_TAIL_LINE_COUNT = 20;

  private final List<NodeProcess> startedNodes = new ArrayList<>();
  private boolean isAborted;

  private NodeStarter() {}

  /** Starts those of {@code nodes} that do not run, and returns when all are ready. */
  static void startNodes(List<NodeProcess> nodes) {
    NodeStarter starter = new NodeStarter();
    Thread shutdownHook = new Thread(starter::abortStart, "abort-cluster-start");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      for (NodeProcess node : nodes) {
        runStep(node, () -> starter.startIfStopped(node));
      }
      // Workers come last: they never become ready after the coordinators have exited.
      Comparator<NodeProcess> workersLast =
          Comparator.comparing(node -> node.getLayout().role() == NodeRole.WORKER);
      for (NodeProcess node : nodes.stream().sorted(workersLast).toList()) {
        runStep(node, node::waitUntilReady);
      }
    } catch (RuntimeException e) {
      starter.abortStart();
      throw e;
    } finally {
      removeShutdownHook(shutdownHook);
    }
  }

  private synchronized void startIfStopped(NodeProcess node) throws IOException {
    if (isAborted) {
      throw new CommandException("the start of the cluster was aborted");
    }
    if (node.findProcess().isPresent()) {
      return;
    }
    NodeLayout layout = node.getLayout();
    for (int port : layout.listPorts()) {
      if (!new Deadline(PORT_TIMEOUT).waitUntil(() -> PortRanges.isFree(port))) {
        throw new CommandException(
            "cannot start " + layout.formatId() + ": another process uses its port " + port);
      }
    }
    startedNodes.add(node);
    node.startProcess();
  }

  private synchronized void abortStart() {
    isAborted = true;
    NodeSignals.killNodes(startedNodes);
  }

  private static void runStep(NodeProcess node, IoAction step) {
    try {
      step.run();
    } catch (IOException e) {
      throw new CommandException(
          "%s did not start: %s%s"
              .formatted(
                  node.getLayout().formatId(), e.getMessage(), formatLogTail(node.getLogFile())),
          e);
    }
  }

  private static String formatLogTail(Path logFile) {
    try (RandomAccessFile log = new RandomAccessFile(logFile.toFile(), "r")) {
      long length = log.length();
      byte[] tail = new byte[(int) Math.min(length, LOG_TAIL_BYTES)];
      log.seek(length - tail.length);
      log.readFully(tail);
      List<String> lines =
          new String(tail, StandardCharsets.UTF_8).replace('\t', ' ').lines().toList();
      int firstIndex = Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT);
      return "\nThe end of %s:\n  %s"
          .formatted(logFile, String.join("\n  ", lines.subList(firstIndex, lines.size())));
    } catch (IOException noLog) {
      return "";
    }
  }

  private static void removeShutdownHook(Thread shutdownHook) {
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException e) {
      throw new CommandException("the start of the cluster was aborted", e);
    }
  }
}
