package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.CommandException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.ClusterManifest;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.cli.cluster.NodeRole;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestWatcher;

/**
 * One local cluster for a test class. Every test starts with all nodes running. After a failure the
 * cluster's directory stays under target/, with the nodes' logs.
 */
final class TestCluster
    implements BeforeAllCallback, BeforeEachCallback, AfterAllCallback, TestWatcher {
  private final Supplier<Path> script;
  private final Supplier<String> options;
  private final Thread shutdownHook = new Thread(this::stopNodes);
  private BraidScript braid;
  private boolean hasFailure;

  /** Takes the options of {@code braid cluster up}, separated by spaces. */
  TestCluster(String options) {
    this(() -> options);
  }

  /** Reads {@code options} when the cluster starts. */
  TestCluster(Supplier<String> options) {
    this(() -> BraidScript.CHECKOUT.resolve("bin/braid"), options);
  }

  /** Runs commands with {@code script}, which may be that of another version. */
  TestCluster(Supplier<Path> script, Supplier<String> options) {
    this.script = script;
    this.options = options;
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    String prefix = context.getRequiredTestClass().getSimpleName() + "-";
    Path directory = Files.createTempDirectory(Path.of("target"), prefix).toAbsolutePath();
    braid = new BraidScript(script.get(), directory, new BraidScript(directory).environment());
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    runClusterCommand("up", options.get().split(" ")).expectSuccess();
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    LocalCluster nodes = openNodes();
    if (readManifest().nodes().stream().anyMatch(node -> nodes.findProcess(node.id()).isEmpty())) {
      runClusterCommand("up").expectSuccess();
    }
  }

  @Override
  public void testFailed(ExtensionContext context, Throwable cause) {
    hasFailure = true;
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    stopNodes();
    if (!hasFailure && context.getExecutionException().isEmpty()) {
      deleteDirectory(braid.directory());
    }
  }

  /** Returns a script for which this is the default cluster. */
  BraidScript getScript() {
    return braid;
  }

  Path getDirectory() {
    return braid.directory().resolve("cluster");
  }

  BraidScript.Result runClusterCommand(String subcommand, String... arguments) {
    List<String> command = new ArrayList<>(List.of("cluster", subcommand, "--dir", "cluster"));
    command.addAll(List.of(arguments));
    return braid.runCommand(command.toArray(String[]::new));
  }

  /** Returns the handle through which tests inject faults. */
  LocalCluster openNodes() {
    return LocalCluster.openCluster(getDirectory());
  }

  /** Sends SIGTERM, waits for the exit, and starts the node from this JVM's class path. */
  void restartNode(String id) {
    LocalCluster nodes = openNodes();
    nodes.findProcess(id).orElseThrow().destroy();
    Polling.waitUntilAsserted(() -> assertThat(nodes.findProcess(id)).isEmpty());
    nodes.startNode(id);
  }

  ClusterManifest readManifest() {
    return openNodes().readManifest();
  }

  /** Returns one client for each worker whose process runs. */
  List<BraidClient> openWorkerClients() {
    return readManifest().listNodes(NodeRole.WORKER).stream()
        .filter(worker -> openNodes().findProcess(worker.id()).isPresent())
        .map(worker -> new BraidClient(List.of(URI.create(worker.url()))))
        .toList();
  }

  /**
   * Starts the cluster "copy" on the Kafka of {@code original}, as the default of {@code braid}.
   */
  static LocalCluster startCopy(BraidScript braid, TestCluster original, String options) {
    String command =
        "cluster up --dir copy --kafka " + original.readManifest().kafka() + " " + options;
    braid.runCommand(command.split(" ")).expectSuccess();
    // The original's coordinators use another store.
    braid.runCommand("cluster", "fence").expectSuccess();
    return LocalCluster.openCluster(braid.directory().resolve("copy"));
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  static void deleteDirectory(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  /**
   * A stop may be incomplete only if a test has left a fault behind, which shows before the stop.
   */
  private void stopNodes() {
    boolean hasFault = hasRemainingFault();
    BraidScript.Result result = runClusterCommand("down");
    if (!hasFault || !result.errors().contains("braid: the cluster has stopped.")) {
      result.expectSuccess();
    }
  }

  private boolean hasRemainingFault() {
    try {
      LocalCluster nodes = openNodes();
      return readManifest().nodes().stream()
              .anyMatch(node -> nodes.findProcess(node.id()).isEmpty())
          || !List.of("running", "cancelled")
              .containsAll(openWorkerClients().get(0).listJobs().findValuesAsText("state"));
    } catch (CommandException unavailable) {
      return true;
    }
  }
}
