package dev.braid.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.SecretSource;
import dev.braid.cli.client.BraidClient;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A cluster whose nodes are processes on this machine. Its whole state is in its directory, so any
 * number of instances and commands can work on it. Every failure is a {@link CommandException}.
 */
public final class LocalCluster {
  private static final Duration FINAL_CHECKPOINT_TIMEOUT = Duration.ofSeconds(15);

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
          NodeStarter.startNodes(List.of(openNode(layout, layout.findNode(id))));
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
   * Makes all jobs stop reading and checkpoint what they have published, so that a restart needs
   * none of that input. Returns false if no task has completed its checkpoint for a while.
   */
  public boolean writeFinalCheckpoints() {
    ClusterLayout layout = directory.readLayout();
    List<URI> workers =
        openNodes(layout).stream()
            .filter(
                node ->
                    node.getLayout().role() == NodeRole.WORKER
                        && NodeSignals.findProcess(node).isPresent())
            .map(node -> URI.create(layout.formatUrl(node.getLayout())))
            .toList();
    if (workers.isEmpty()) {
      return true;
    }
    BraidClient client = new BraidClient(workers);
    Deadline deadline = new Deadline(FINAL_CHECKPOINT_TIMEOUT);
    int highestCount = 0;
    do {
      List<JsonNode> replies =
          workers.stream().flatMap(worker -> client.prepareShutdown(worker).stream()).toList();
      int completedCount =
          replies.stream().mapToInt(reply -> reply.path("completed_task_count").asInt()).sum();
      if (!replies.isEmpty()
          && replies.stream()
              .allMatch(reply -> reply.path("cluster_task_count").asInt() == completedCount)) {
        return true;
      }
      if (completedCount > highestCount) {
        highestCount = completedCount;
        deadline = new Deadline(FINAL_CHECKPOINT_TIMEOUT);
      }
    } while (deadline.waitForRetry());
    return false;
  }

  /**
   * Stops the nodes that run. Coordinators stop first, so that workers do not drain into each
   * other, and Kafka last, so that the workers can close their clients.
   */
  public void stopCluster() {
    List<NodeProcess> nodes = openNodes(directory.readLayout());
    runLocked(
        () -> {
          for (NodeRole role : List.of(NodeRole.COORDINATOR, NodeRole.WORKER, NodeRole.KAFKA)) {
            NodeSignals.stopNodes(
                nodes.stream().filter(node -> node.getLayout().role() == role).toList());
          }
        });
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
