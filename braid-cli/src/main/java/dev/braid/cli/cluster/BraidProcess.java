package dev.braid.cli.cluster;

import dev.braid.cli.Braid;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.BraidClient;
import dev.braid.localkafka.DetachedJvm;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** A worker or coordinator: {@code braid worker} or {@code braid coordinator} in its own JVM. */
final class BraidProcess implements NodeProcess {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final ClusterDirectory directory;
  private final ClusterLayout cluster;
  private final NodeLayout layout;

  BraidProcess(ClusterDirectory directory, ClusterLayout cluster, NodeLayout layout) {
    this.directory = directory;
    this.cluster = cluster;
    this.layout = layout;
  }

  @Override
  public NodeLayout getLayout() {
    return layout;
  }

  @Override
  public Path getDataDirectory() {
    return directory.getDataDirectory(layout.formatId());
  }

  @Override
  public Path getLogFile() {
    return directory.getLogFile(layout.formatId());
  }

  @Override
  public Optional<ProcessHandle> findProcess() throws IOException {
    return createJvm().findProcess();
  }

  @Override
  public void startProcess() throws IOException {
    NodeJvmOptions jvmOptions = NodeJvmOptions.ofThisMachine(cluster.settings());
    List<String> arguments = new ArrayList<>(jvmOptions.listOptions(layout.role()));
    arguments.add(Braid.class.getName());
    arguments.add(layout.role().getLabel());
    arguments.add("--id=" + layout.formatId());
    arguments.add("--listen=" + layout.formatPeerAddress());
    arguments.add("--http-listen=" + layout.formatClientAddress());
    arguments.add("--coordinators=" + formatCoordinatorAddresses());
    arguments.add("--storage=" + directory.formatStorageUri(cluster.settings()));
    arguments.add("--data-directory=" + getDataDirectory());
    arguments.add("--function-directory=" + directory.getFunctionDirectory());
    if (layout.role() == NodeRole.WORKER) {
      arguments.add("--rack=" + cluster.formatRack(layout));
      arguments.add("--threads=" + jvmOptions.getWorkerThreadCount());
    } else {
      arguments.addAll(
          CoordinatorOptions.formatArguments(cluster.settings().coordinatorSettings()));
    }
    createJvm().startProcess(arguments);
  }

  @Override
  public void waitUntilReady() throws IOException {
    // Without a majority no worker gets a lease, and nodes may be started one by one in any order.
    String probePath = isCoordinatorMajorityRunning() ? "/readyz" : "/healthz";
    Deadline deadline = new Deadline(START_TIMEOUT);
    while (!BraidClient.probeNode(URI.create(cluster.formatUrl(layout)), probePath)) {
      if (findProcess().isEmpty()) {
        throw new IOException("the process has exited");
      }
      if (!deadline.waitForRetry()) {
        throw new IOException(
            "%s%s did not succeed within %d s"
                .formatted(cluster.formatUrl(layout), probePath, START_TIMEOUT.toSeconds()));
      }
    }
  }

  private boolean isCoordinatorMajorityRunning() throws IOException {
    int runningCount = 0;
    for (NodeLayout coordinator : cluster.listNodes(NodeRole.COORDINATOR)) {
      if (new BraidProcess(directory, cluster, coordinator).findProcess().isPresent()) {
        runningCount++;
      }
    }
    return runningCount > cluster.settings().coordinatorCount() / 2;
  }

  private String formatCoordinatorAddresses() {
    return cluster.listNodes(NodeRole.COORDINATOR).stream()
        .map(NodeLayout::formatPeerAddress)
        .collect(Collectors.joining(","));
  }

  private DetachedJvm createJvm() {
    return new DetachedJvm(directory.getPidFile(layout.formatId()), getLogFile());
  }
}
