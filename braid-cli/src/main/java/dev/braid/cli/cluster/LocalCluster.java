package dev.braid.cli.cluster;

import dev.braid.cli.CommandException;
import dev.braid.cli.SecretSource;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.node.ShutdownOutcomeFile;
import dev.braid.core.control.StopOutcome;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A cluster whose nodes are processes on this machine. Its whole state is in its directory, so any
 * number of instances and commands can work on it. Every failure is a {@link CommandException}.
 */
public final class LocalCluster {
  /** Exceeds the time for which a coordinator waits for final checkpoints. */
  private static final Duration COORDINATOR_EXIT_TIMEOUT = Duration.ofSeconds(330);

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterDirectory directory;

  private LocalCluster(ClusterDirectory directory) {
    this.directory = directory;
  }

  /**
   * Creates the cluster in {@code path}, or starts the stopped nodes of the existing one. Returns
   * when every node is ready.
   */
  public static LocalCluster startCluster(Path path, ClusterSettings settings) {
    try {
      Files.createDirectories(path);
    } catch (IOException e) {
      throw new CommandException("cannot create the directory " + path + ": " + e, e);
    }
    LocalCluster cluster = openCluster(path);
    cluster.runLocked(() -> cluster.startAllNodes(settings));
    return cluster;
  }

  /** Opens the cluster in {@code path} without starting anything. */
  public static LocalCluster openCluster(Path path) {
    try {
      return new LocalCluster(new ClusterDirectory(path.toRealPath()));
    } catch (IOException e) {
      throw new CommandException("cannot open the cluster directory " + path + ": " + e, e);
    }
  }

  /** Returns the settings of the cluster in {@code path}, or nothing if there is none. */
  static Optional<ClusterSettings> findSettings(Path path) {
    return new ClusterDirectory(path).findLayout().map(ClusterLayout::settings);
  }

  public ClusterManifest readManifest() {
    return directory.readManifest();
  }

  public BraidClient openClient() {
    return new BraidClient(readManifest().listUrls());
  }

  public Path getLogFile(String id) {
    return openNode(id).getLogFile();
  }

  /** Returns the node's process if it runs. */
  public Optional<ProcessHandle> findProcess(String id) {
    return NodeSignals.findProcess(openNode(id));
  }

  /** Makes this the cluster that this user's commands address without {@code --url}. */
  public void registerAsDefault() {
    try {
      DefaultCluster.registerDirectory(directory.root());
    } catch (IOException e) {
      throw new CommandException("cannot register the default cluster: " + e, e);
    }
  }

  /** Starts the node unless it runs, and returns when it is ready. */
  public void startNode(String id) {
    runLocked(
        () -> {
          ClusterLayout layout = applySecurity(directory.readLayout());
          NodeProcess node = openNode(layout, layout.findNode(id));
          if (!isKafka(node)) {
            deleteOutcomes(layout);
          }
          NodeStarter.startNodes(List.of(node));
          directory.writeLayout(layout);
          writeManifest(layout, readManifest().nodes());
        });
  }

  /** Sends SIGKILL, and returns when the process is gone. */
  public void killNode(String id) {
    NodeSignals.killNodes(List.of(openNode(id)));
  }

  public void pauseNode(String id) {
    NodeSignals.sendSignal(List.of(openNode(id)), "STOP");
  }

  public void resumeNode(String id) {
    NodeSignals.sendSignal(List.of(openNode(id)), "CONT");
  }

  /**
   * Stops the nodes that run, and returns what their jobs have saved. Coordinators stop first,
   * since they wait for the final checkpoints, and Kafka last, so that the workers can close their
   * clients.
   */
  public StopOutcome stopCluster() {
    List<NodeProcess> nodes = openNodes(directory.readLayout());
    List<NodeProcess> runningNodes =
        nodes.stream().filter(node -> NodeSignals.findProcess(node).isPresent()).toList();
    runLocked(
        () -> {
          NodeSignals.sendSignal(nodes, "CONT");
          for (NodeRole role : List.of(NodeRole.COORDINATOR, NodeRole.WORKER, NodeRole.KAFKA)) {
            NodeSignals.stopNodes(
                nodes.stream().filter(node -> node.getLayout().role() == role).toList(),
                role == NodeRole.COORDINATOR ? COORDINATOR_EXIT_TIMEOUT : EXIT_TIMEOUT);
          }
        });
    return readBestOutcome(runningNodes)
        .or(() -> readBestOutcome(nodes))
        .orElseGet(
            () ->
                mayHaveJobs(runningNodes)
                    ? StopOutcome.INCOMPLETE_CHECKPOINTS
                    : StopOutcome.COMPLETE);
  }

  /** Returns false if the cluster has its own store, and its first start was aborted. */
  private boolean mayHaveJobs(List<NodeProcess> runningNodes) {
    return directory.hasManifest()
        || !runningNodes.isEmpty()
        || directory.readLayout().settings().storage() != null;
  }

  /** Ends all nodes without final checkpoints. */
  void killCluster() {
    runLocked(() -> NodeSignals.killNodes(openNodes(directory.readLayout())));
  }

  /** A node that has missed the outcome reports a worse one. */
  private static Optional<StopOutcome> readBestOutcome(List<NodeProcess> nodes) {
    return nodes.stream()
        .flatMap(node -> new ShutdownOutcomeFile(node.getDataDirectory()).readOutcome().stream())
        .max(Comparator.naturalOrder());
  }

  /** The start of any node can make the jobs publish again. */
  private void deleteOutcomes(ClusterLayout layout) throws IOException {
    for (NodeProcess node : openNodes(layout)) {
      new ShutdownOutcomeFile(node.getDataDirectory()).deleteOutcome();
    }
  }

  private void startAllNodes(ClusterSettings settings) throws IOException {
    Optional<ClusterLayout> storedLayout = directory.findLayout();
    ClusterLayout layout =
        applySecurity(
            storedLayout
                .map(stored -> stored.applySettings(settings))
                .orElseGet(() -> ClusterLayout.createLayout(settings)));
    directory.prepareStorage(settings, storedLayout.isEmpty());
    directory.writeLayout(layout);
    deleteOutcomes(layout);
    try {
      NodeStarter.startNodes(openNodes(layout));
    } catch (CommandException e) {
      // Otherwise the next attempt would resume with the settings that have just failed.
      if (storedLayout.isPresent()) {
        directory.writeLayout(storedLayout.get());
      } else {
        directory.deleteLayout();
      }
      throw e;
    }
    writeManifest(layout, List.of());
  }

  /** Returns the layout of nodes that inherit this process's secrets, and refuses to drop them. */
  private ClusterLayout applySecurity(ClusterLayout layout) {
    if (SecretSource.hasClusterSecret()) {
      return layout.markSecured();
    }
    if (layout.isSecured()) {
      throw new CommandException(
          "the cluster in "
              + directory.root()
              + " is secured, but this shell has no cluster secret; set BRAID_CLUSTER_SECRET and"
              + " BRAID_ADMIN_TOKEN, or their _FILE variants (see docs/security.md)");
    }
    return layout;
  }

  /**
   * A stopped node keeps its pid from {@code oldEntries}: to kill(1), zero is the caller's group.
   */
  private void writeManifest(ClusterLayout layout, List<NodeEntry> oldEntries) throws IOException {
    List<NodeEntry> entries = new ArrayList<>();
    for (NodeProcess node : openNodes(layout)) {
      String id = node.getLayout().formatId();
      long pid =
          node.findProcess()
              .map(ProcessHandle::pid)
              .or(
                  () ->
                      oldEntries.stream()
                          .filter(old -> old.id().equals(id))
                          .map(NodeEntry::pid)
                          .findAny())
              .orElseThrow(
                  () -> new CommandException(id + " has exited; its log is " + node.getLogFile()));
      entries.add(
          new NodeEntry(
              id,
              node.getLayout().role(),
              layout.formatRack(node.getLayout()),
              pid,
              isKafka(node) ? null : layout.formatUrl(node.getLayout()),
              node.getDataDirectory().toString()));
    }
    directory.writeManifest(
        new ClusterManifest(
            layout.formatKafkaAddress(), directory.formatStorageUri(layout.settings()), entries));
  }

  private void runLocked(IoAction action) {
    try (Closeable lock = directory.acquireLock()) {
      action.run();
    } catch (IOException e) {
      throw new CommandException("cannot update the cluster in " + directory.root() + ": " + e, e);
    }
  }

  private List<NodeProcess> openNodes(ClusterLayout layout) {
    return layout.nodes().stream().map(node -> openNode(layout, node)).toList();
  }

  private NodeProcess openNode(String id) {
    ClusterLayout layout = directory.readLayout();
    return openNode(layout, layout.findNode(id));
  }

  private NodeProcess openNode(ClusterLayout layout, NodeLayout node) {
    return node.role() == NodeRole.KAFKA
        ? new BrokerProcess(directory, node, layout.settings().partitionCount())
        : new BraidProcess(directory, layout, node);
  }

  private static boolean isKafka(NodeProcess node) {
    return node.getLayout().role() == NodeRole.KAFKA;
  }
}
