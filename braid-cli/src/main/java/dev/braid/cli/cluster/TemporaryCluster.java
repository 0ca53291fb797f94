package dev.braid.cli.cluster;

import dev.braid.cli.client.BraidClient;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * A {@link LocalCluster} in a new directory. Closing it stops the nodes and deletes their data. The
 * nodes' logs remain, unless {@link #discardLogs} was called.
 */
public final class TemporaryCluster implements Closeable {
  private final TemporaryDirectory directory;
  private final LocalCluster cluster;

  /** Starts the cluster under {@code parent}. The path of kept logs goes to {@code output}. */
  public TemporaryCluster(Path parent, ClusterSettings settings, PrintWriter output)
      throws IOException {
    directory = new TemporaryDirectory(parent, output);
    try {
      cluster = LocalCluster.startCluster(directory.getPath(), settings);
    } catch (RuntimeException failure) {
      // A start that fails or is aborted has killed its nodes.
      directory.close();
      throw failure;
    }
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
    directory.discardLogs();
  }

  @Override
  public void close() throws IOException {
    // An interrupt would end the wait for the nodes, which outlive this JVM.
    var unused = Thread.interrupted();
    cluster.killCluster();
    directory.close();
  }
}
