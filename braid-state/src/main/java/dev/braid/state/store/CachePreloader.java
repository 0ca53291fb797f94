package dev.braid.state.store;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.state.StatePreloader;
import dev.braid.state.StoreSpecification;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.SegmentDescriptor;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Downloads each segment of a task's newest checkpoint once, within the restore budget. */
final class CachePreloader implements StatePreloader {
  private static final int MAX_RUNNING_DOWNLOADS = 4;

  /**
   * The restore budget is divided by the workers' pending bytes. A preload counts only this part of
   * its bytes, so that it also yields to the restoring tasks of other workers.
   */
  private static final int PENDING_BYTES_DIVISOR = 16;

  private final StoreEnvironment environment;
  private final StoreSpecification specification;
  private final Runnable requestStep;
  private final Map<ObjectName, SegmentDescriptor> cachedSegments = new TreeMap<>();
  private Optional<ObjectName> cachedCheckpoint = Optional.empty();
  private @Nullable Refresh refresh;

  CachePreloader(
      StoreEnvironment environment, StoreSpecification specification, Runnable requestStep) {
    this.environment = environment;
    this.specification = specification;
    this.requestStep = requestStep;
  }

  @Override
  public void startRefresh(Callback<Long> callback) {
    if (refresh != null) {
      throw new IllegalStateException(specification.prefix() + " is already being refreshed");
    }
    Refresh started = new Refresh(callback);
    refresh = started;
    started.context.listObjects(started::handleListing);
  }

  @Override
  public long step(long nowNanos) {
    Refresh current = refresh;
    if (current == null) {
      return Clock.NEVER;
    }
    long deadline;
    try {
      deadline = current.advanceDownloads(nowNanos);
    } catch (RuntimeException failure) {
      close();
      current.callback.handleFailure(failure);
      return Clock.NEVER;
    }
    if (!current.isFinished()) {
      return Math.min(deadline, current.context.getNextDeadline());
    }
    close();
    cachedCheckpoint = current.newestCheckpoint;
    current.callback.handleSuccess(current.context.getRestoredBytes());
    return Clock.NEVER;
  }

  @Override
  public void close() {
    if (refresh != null) {
      refresh.context.close();
      refresh = null;
    }
  }

  private static long computePendingBytes(SegmentDescriptor descriptor) {
    return 1L + descriptor.getSizeBytes() / PENDING_BYTES_DIVISOR;
  }

  /** Has a context of its own, because a context stays failed. */
  private final class Refresh {
    final StoreContext context = new StoreContext(environment, specification, requestStep);
    final SegmentCache cache = new SegmentCache(context);
    final SegmentReader segments = new SegmentReader(context, cache);
    final ArrayDeque<Segment> queue = new ArrayDeque<>();
    final Callback<Long> callback;
    Optional<ObjectName> newestCheckpoint = Optional.empty();
    boolean isQueueComplete;
    int runningDownloadCount;

    Refresh(Callback<Long> callback) {
      this.callback = callback;
    }

    boolean isFinished() {
      return isQueueComplete && queue.isEmpty() && runningDownloadCount == 0;
    }

    void handleListing(ObjectListing listing) {
      newestCheckpoint = listing.findNewestCheckpoint();
      if (newestCheckpoint.equals(cachedCheckpoint)) {
        isQueueComplete = true;
      } else {
        CheckpointLoader.loadCheckpoint(context, listing, this::queueSegments);
      }
    }

    /** Returns the time of the next call. */
    long advanceDownloads(long nowNanos) {
      context.runDueActions(nowNanos);
      while (!queue.isEmpty() && runningDownloadCount < MAX_RUNNING_DOWNLOADS) {
        Segment segment = queue.remove();
        runningDownloadCount++;
        segments.readData(segment, data -> finishDownload(segment));
      }
      cache.submitReads();
      return segments.startFetches(nowNanos);
    }

    private void queueSegments(CheckpointLoader.Result loaded) {
      CheckpointLoader.Checkpoint checkpoint = loaded.checkpoint();
      List<Run> runs =
          checkpoint == null ? List.of() : RestoredStore.restoreRuns(context, checkpoint);
      Map<ObjectName, SegmentDescriptor> obsolete = new TreeMap<>(cachedSegments);
      for (Run run : runs) {
        for (Segment segment : run.segments) {
          if (obsolete.remove(segment.descriptor.getObject()) == null) {
            segment.isDownloadPending = true;
            context.addPendingBytes(computePendingBytes(segment.descriptor));
            segment.downloadPosition = DownloadQueue.PRELOAD_POSITION + context.getPendingBytes();
            queue.add(segment);
          }
        }
      }
      cachedSegments.keySet().removeAll(obsolete.keySet());
      obsolete.values().forEach(each -> cache.deleteSegment(new Segment(each, context)));
      context.memory.reportTableBytes(0);
      isQueueComplete = true;
    }

    private void finishDownload(Segment segment) {
      SegmentDescriptor descriptor = segment.descriptor;
      segment.setData(null);
      segment.setIndex(null);
      context.memory.reportTableBytes(0);
      runningDownloadCount--;
      context.addPendingBytes(-computePendingBytes(descriptor));
      cachedSegments.put(descriptor.getObject(), descriptor);
    }
  }
}
