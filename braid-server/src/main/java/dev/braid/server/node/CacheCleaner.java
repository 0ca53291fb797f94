package dev.braid.server.node;

import dev.braid.connectors.cache.DirectoryDiskCache;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.WorkerSession;
import dev.braid.server.runtime.FatalErrors;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the cached files of the tasks that have left this worker, or whose job has ended. */
final class CacheCleaner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CacheCleaner.class);
  private static final long INTERVAL_SECONDS = 10;

  /** A task that returns within this many intervals, as after a restart, finds its files. */
  private static final int RETAINED_INTERVAL_COUNT = 4;

  /** The storage prefixes of this worker's tasks at each of the last intervals. */
  private final ArrayDeque<List<String>> recentPrefixes = new ArrayDeque<>();

  private final ScheduledExecutorService thread;

  CacheCleaner(String nodeId, DirectoryDiskCache cache, Supplier<ClusterState> clusterState) {
    thread =
        Executors.newSingleThreadScheduledExecutor(
            FatalErrors.createThreadFactory(nodeId + "-cache"));
    var unused =
        thread.scheduleWithFixedDelay(
            () -> cleanCache(nodeId, cache, clusterState.get()),
            INTERVAL_SECONDS,
            INTERVAL_SECONDS,
            TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void cleanCache(String nodeId, DirectoryDiskCache cache, ClusterState state) {
    if (state.getVersion() == ClusterState.EMPTY.getVersion()) {
      return;
    }
    recentPrefixes.add(listLocalPrefixes(nodeId, state));
    if (recentPrefixes.size() < RETAINED_INTERVAL_COUNT) {
      return;
    }
    try {
      cache.retainPrefixes(recentPrefixes.stream().flatMap(List::stream).toList());
    } catch (IOException failure) {
      LOG.warn("Cannot delete an unused file of the disk cache: {}", failure.toString());
    }
    recentPrefixes.remove();
  }

  /** Lists the prefixes of the tasks that the worker runs or preloads. */
  private static List<String> listLocalPrefixes(String nodeId, ClusterState state) {
    Set<Integer> sessionIds =
        state.getSessions().stream()
            .filter(session -> session.registration().node().id().equals(nodeId))
            .map(WorkerSession::id)
            .collect(Collectors.toSet());
    return state.listPlacements().stream()
        .filter(
            placement ->
                sessionIds.contains(placement.session())
                    || sessionIds.contains(placement.getSuccessorSession()))
        .map(
            placement ->
                Objects.requireNonNull(state.findJob(placement.jobId()))
                    .getTopology()
                    .getStoragePrefix(placement.task()))
        .toList();
  }
}
