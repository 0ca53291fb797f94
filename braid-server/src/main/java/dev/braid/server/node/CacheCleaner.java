package dev.braid.server.node;

import dev.braid.connectors.cache.DirectoryDiskCache;
import dev.braid.core.placement.ClusterState;
import dev.braid.server.runtime.PeriodicThread;
import dev.braid.server.runtime.SystemClock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;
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

  private final PeriodicThread thread;

  CacheCleaner(String nodeId, DirectoryDiskCache cache, Supplier<ClusterState> clusterState) {
    CacheRetention retention = new CacheRetention(nodeId, SystemClock.INSTANCE.getNanos());
    thread = new PeriodicThread(nodeId + "-cache");
    thread.repeatAction(
        Duration.ofSeconds(INTERVAL_SECONDS),
        () -> cleanCache(retention, cache, clusterState.get()));
  }

  @Override
  public void close() {
    thread.close();
  }

  private void cleanCache(CacheRetention retention, DirectoryDiskCache cache, ClusterState state) {
    if (state.getVersion() == ClusterState.EMPTY.getVersion()) {
      return;
    }
    recentPrefixes.add(retention.listPrefixes(state, SystemClock.INSTANCE.getNanos()));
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
}
