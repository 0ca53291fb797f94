package dev.braid.cli.demo;

import dev.braid.cli.CommandException;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.cli.cluster.NodeEntry;
import dev.braid.cli.cluster.NodeRole;
import dev.braid.core.placement.NodeInfo;
import dev.braid.server.api.DemoGateway;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/** The demo's worker processes. It keeps one running, so the final check has an answer. */
final class DemoWorkers implements DemoGateway.WorkerControl {
  private final LocalCluster cluster;
  private final List<String> workerIds;

  DemoWorkers(LocalCluster cluster) {
    this.cluster = cluster;
    workerIds =
        cluster.readManifest().listNodes(NodeRole.WORKER).stream().map(NodeEntry::id).toList();
  }

  /** Starts the listener through which a visitor sees the cluster and controls these workers. */
  DemoGateway openGateway() throws IOException {
    return new DemoGateway(listNodes(NodeRole.COORDINATOR), listNodes(NodeRole.WORKER), this);
  }

  /** Runs {@code action} unless a worker is down. No visitor's request interleaves with it. */
  synchronized void runIfAllAreRunning(Runnable action) {
    if (workerIds.stream().allMatch(this::isRunning)) {
      action.run();
    }
  }

  @Override
  public synchronized void killWorker(String id) {
    checkWorkerId(id);
    if (workerIds.stream().noneMatch(other -> !other.equals(id) && isRunning(other))) {
      throw new CommandException(id + " is the last worker that runs; start another one first");
    }
    cluster.killNode(id);
  }

  @Override
  public synchronized void startWorker(String id) {
    checkWorkerId(id);
    cluster.startNode(id);
  }

  private boolean isRunning(String id) {
    return cluster.findProcess(id).isPresent();
  }

  private void checkWorkerId(String id) {
    if (!workerIds.contains(id)) {
      throw new CommandException("'" + id + "' is not one of the workers " + workerIds);
    }
  }

  private List<NodeInfo> listNodes(NodeRole role) {
    return cluster.readManifest().listNodes(role).stream()
        .map(node -> new NodeInfo(node.id(), "", node.rack(), Objects.requireNonNull(node.url())))
        .toList();
  }
}
