package dev.braid.cli.cluster;

import dev.braid.cli.client.BraidClient;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A {@link LocalCluster} in a new directory. Closing it stops the nodes and deletes their data. The
 * nodes' logs remain, unless {@link #discardLogs} was called.
 */
public final class TemporaryCluster implements Closeable {
  /** Deeper files that end in {@code .log} are Kafka's segments. */
  private static final int MAX_LOG_FILE_DEPTH = 2;

  private final Path directory;
  private final LocalCluster cluster;
  private final PrintWriter output;
  private boolean keepsLogs = true;

  /** Starts the cluster under {@code parent}. The path of kept logs goes to {@code output}. */
  public TemporaryCluster(Path parent, ClusterSettings settings, PrintWriter output)
      throws IOException {
    this.output = output;
    directory = Files.createTempDirectory(parent, "braid-");
    cluster = LocalCluster.startCluster(directory, settings);
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  /** Returns one client for each worker whose process runs. */
  public List<BraidClient> openWorkerClients() {
    return cluster.readManifest().listNodes(NodeRole.WORKER).stream()
        .filter(worker -> cluster.findProcess(worker.id()).isPresent())
        .map(worker -> new BraidClient(List.of(URI.create(Objects.requireNonNull(worker.url())))))
        .toList();
  }

  public void discardLogs() {
    keepsLogs = false;
  }

  @Override
  public void close() throws IOException {
    // An interrupt would end the wait for the nodes, which outlive this JVM.
    var unused = Thread.interrupted();
    cluster.stopCluster();
    List<Path> logFiles = keepsLogs ? listLogFiles() : List.of();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        if (logFiles.stream().noneMatch(logFile -> logFile.startsWith(path))) {
          Files.delete(path);
        }
      }
    }
    if (keepsLogs) {
      output.println("The nodes' logs are in " + directory);
    }
  }

  private List<Path> listLogFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(directory, MAX_LOG_FILE_DEPTH)) {
      return paths.filter(path -> path.toString().endsWith(".log")).toList();
    }
  }
}
