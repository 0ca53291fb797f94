package dev.braid.benchmarks.cluster;

import dev.braid.benchmarks.storage.StoreProxy;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.ClusterManifest;
import dev.braid.cli.cluster.ClusterSettings;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.cli.cluster.NodeEntry;
import dev.braid.cli.cluster.NodeRole;
import dev.braid.cli.cluster.TemporaryCluster;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A fresh cluster of processes on their own cores, which knows the nodes that a fault has hit. */
public final class BenchmarkCluster implements Closeable {
  /** A flat event's record, and its share of the result topics. */
  public static final long DISK_BYTES_PER_EVENT = 260;

  private final CpuAllocation cores;
  private final @Nullable StoreProxy storeProxy;
  private final TemporaryCluster temporaryCluster;
  private final LocalCluster cluster;
  private final Set<String> failedNodes = ConcurrentHashMap.newKeySet();
  private volatile ClusterManifest manifest;

  private BenchmarkCluster(ClusterOptions options, TemporaryCluster temporaryCluster) {
    cores = options.cores();
    storeProxy = options.storeProxy();
    this.temporaryCluster = temporaryCluster;
    cluster = temporaryCluster.getCluster();
    manifest = cluster.readManifest();
  }

  /** Starts a cluster, unless the disk is smaller than {@code neededBytes}. */
  public static BenchmarkCluster startCluster(
      ClusterOptions options, long neededBytes, PrintWriter output)
      throws IOException, InterruptedException {
    options.checkFreeSpace(neededBytes);
    ClusterSettings settings = options.settings();
    if (options.cores().isPinned() && settings.workerThreadCount() == null) {
      // The JVM caches its processor count, which may be that of a thread that is not pinned.
      settings =
          settings.withWorkerThreadCount(
              Math.max(1, options.cores().engineCores().size() / settings.workerCount()));
    }
    options.cores().pinThreadToEngineCores();
    BenchmarkCluster cluster =
        new BenchmarkCluster(
            options, new TemporaryCluster(options.parentDirectory(), settings, output));
    try {
      cluster.separateCores();
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Returns null if the object store is a directory. */
  public @Nullable StoreProxy getStoreProxy() {
    return storeProxy;
  }

  public String getKafka() {
    return manifest.kafka();
  }

  public List<NodeEntry> listNodes(NodeRole role) {
    return manifest.listNodes(role);
  }

  /** Returns the workers that are neither killed nor paused. Thread-safe. */
  public List<URI> listLiveWorkers() {
    return listNodes(NodeRole.WORKER).stream()
        .filter(worker -> !failedNodes.contains(worker.id()))
        .map(worker -> URI.create(Objects.requireNonNull(worker.url())))
        .toList();
  }

  /** Returns a client of the workers that are live now. */
  public BraidClient openClient() {
    return new BraidClient(listLiveWorkers());
  }

  public List<BraidClient> openWorkerClients() {
    return temporaryCluster.openWorkerClients();
  }

  public void killNode(String id) {
    failedNodes.add(id);
    cluster.killNode(id);
  }

  /** Kills {@code nodes} at the same time. */
  public void killNodes(List<NodeEntry> nodes) {
    nodes.forEach(node -> failedNodes.add(node.id()));
    nodes.forEach(node -> cluster.findProcess(node.id()).ifPresent(ProcessHandle::destroyForcibly));
    nodes.forEach(node -> cluster.killNode(node.id()));
  }

  public void startNode(String id) throws IOException, InterruptedException {
    cores.pinThreadToEngineCores();
    cluster.startNode(id);
    manifest = cluster.readManifest();
    separateCores();
    failedNodes.remove(id);
  }

  public void pauseNode(String id) {
    failedNodes.add(id);
    cluster.pauseNode(id);
  }

  /** Resumes a node that will be paused again, and so stays out of {@link #listLiveWorkers}. */
  public void resumeNodeUnlisted(String id) {
    cluster.resumeNode(id);
  }

  public void resumeNode(String id) {
    cluster.resumeNode(id);
    failedNodes.remove(id);
  }

  /** Returns the user and system time of all workers and coordinators, which must be running. */
  public Duration readEngineCpuTime() {
    return readEngineCpuTimes().values().stream().reduce(Duration.ZERO, Duration::plus);
  }

  /** Returns the CPU time of each worker, and then of each coordinator. */
  public Map<String, Duration> readEngineCpuTimes() {
    Map<String, Duration> times = new LinkedHashMap<>();
    for (NodeRole role : List.of(NodeRole.WORKER, NodeRole.COORDINATOR)) {
      listNodes(role)
          .forEach(node -> times.put(node.id(), CpuAllocation.readCpuTime(node.pid(), node.id())));
    }
    return times;
  }

  public void discardLogs() {
    temporaryCluster.discardLogs();
  }

  @Override
  public void close() throws IOException {
    temporaryCluster.close();
  }

  private void separateCores() throws IOException, InterruptedException {
    cores.pinProcessToOtherCores(ProcessHandle.current().pid());
    for (NodeEntry node : manifest.nodes()) {
      if (node.role() == NodeRole.KAFKA) {
        cores.pinProcessToOtherCores(node.pid());
      } else {
        cores.pinEngineProcess(node.pid(), listNodes(NodeRole.WORKER).indexOf(node));
      }
    }
  }
}
