package dev.braid.state.store;

import dev.braid.state.format.EntryCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Downloads the restored runs to the disk cache, newest first. If all of them fit the store's share
 * of memory, it also preloads their entries, and no later key needs a lookup.
 */
final class RunDownloader {
  private static final int MAX_WINDOW_SEGMENTS = 12;
  private static final int PRELOADED_ENTRIES_PER_STEP = 4096;

  /** A row in memory takes about this many times the bytes of its entry. */
  private static final int MEMORY_BYTES_PER_STORED_BYTE = 4;

  /** The newest runs are recent up to this fraction of the state, and this many full segments. */
  private static final int RECENT_STATE_DIVISOR = 16;

  private static final int MAX_RECENT_SEGMENTS = 8;

  /** Recent runs stay in memory this long, so that the replay's lookups need not read the disk. */
  private static final long RECENT_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final StoreContext context;
  private final MemoryTable table;
  private final SegmentReader segments;
  private final BlockReader blocks;
  private final ArrayDeque<Download> queue = new ArrayDeque<>(0);

  /** The started downloads, in order. All but one hold a permit of the worker. */
  private final ArrayDeque<Download> window = new ArrayDeque<>(0);

  /** The runs that are complete, but not yet compactable. */
  private final List<Run> downloadedRuns = new ArrayList<>(0);

  private boolean isPreloading;

  private static final class Download {
    final Run run;
    final Segment segment;
    @Nullable EntryCursor entries;

    Download(Run run, Segment segment) {
      this.run = run;
      this.segment = segment;
    }
  }

  RunDownloader(
      StoreContext context,
      MemoryTable table,
      SegmentReader segments,
      BlockReader blocks,
      List<Run> restoredRuns) {
    this.context = context;
    this.table = table;
    this.segments = segments;
    this.blocks = blocks;
    long stateBytes = Run.sumBytes(restoredRuns);
    // A part of the rows would save few lookups, and loading it would delay the replay.
    this.isPreloading =
        context.resources.isPreloadEnabled()
            && stateBytes * MEMORY_BYTES_PER_STORED_BYTE <= context.memory.getShareBytes();
    long maxRecentBytes =
        Math.min(
            stateBytes / RECENT_STATE_DIVISOR,
            (long) MAX_RECENT_SEGMENTS * context.settings.segmentBytes());
    for (Run run : restoredRuns) {
      boolean isRecent = context.getPendingBytes() + run.sizeBytes <= maxRecentBytes;
      for (Segment segment : run.segments) {
        context.addPendingBytes(segment.descriptor.getSizeBytes());
        segment.isDownloadPending = true;
        segment.downloadPosition = context.getPendingBytes();
        segment.isInRecentRun = isRecent;
        queue.add(new Download(run, segment));
      }
    }
  }

  /** Returns whether every restored segment has been verified. */
  boolean isFinished() {
    return queue.isEmpty() && window.isEmpty();
  }

  /** Returns whether the download will complete every row, at less cost than lookups. */
  boolean isPreloading() {
    return isPreloading && !isFinished();
  }

  /** Does a bounded amount of work and returns whether more is ready. */
  boolean advanceDownload() {
    context.downloads.setRestoreAwaited(isPreloading);
    Download first = window.peek();
    if (first != null && first.entries != null && preloadEntries(first.entries)) {
      finishDownload(first);
    }
    while (!queue.isEmpty()
        && window.size() < MAX_WINDOW_SEGMENTS
        && (window.isEmpty() || context.resources.extraDownloads.tryAcquirePermit())) {
      Download download = queue.remove();
      window.add(download);
      segments.readData(download.segment, data -> handleData(download, data));
    }
    return !window.isEmpty() && window.element().entries != null;
  }

  void close() {
    context.resources.extraDownloads.releasePermits(Math.max(0, window.size() - 1));
  }

  private void handleData(Download download, byte[] data) {
    Segment segment = download.segment;
    segment.isDownloadPending = false;
    context.addPendingBytes(-segment.descriptor.getSizeBytes());
    segment.setData(data);
    download.entries = new EntryCursor(data, 0, segment.descriptor.dataBytes());
    segments.handleDownload(segment);
    blocks.handleDownload(segment, data);
  }

  /** Returns whether the segment needs no further call. */
  private boolean preloadEntries(EntryCursor entries) {
    isPreloading &= table.canPreload() && !context.memory.isUnderPressure();
    if (!isPreloading) {
      return true;
    }
    long[] scratch = new long[context.specification.merger().getWidth()];
    for (int count = 0; count < PRELOADED_ENTRIES_PER_STEP; count++) {
      if (!entries.advanceEntry()) {
        return true;
      }
      if (entries.hasKeyIn(context.specification.getKeyFilter())) {
        table.preloadEntry(entries, scratch);
      }
    }
    return false;
  }

  private void finishDownload(Download download) {
    window.remove();
    context.resources.extraDownloads.releasePermits(window.isEmpty() ? 0 : 1);
    Segment segment = download.segment;
    if (segment.isInRecentRun && !isPreloading && !context.memory.isUnderPressure()) {
      context.scheduleAction(
          context.getNanos() + RECENT_RETENTION_NANOS, () -> segment.setData(null));
    } else {
      segment.setData(null);
    }
    List<Segment> runSegments = download.run.segments;
    if (runSegments.get(runSegments.size() - 1).equals(segment)) {
      downloadedRuns.add(download.run);
    }
    // Merging old runs would take CPU time and background threads from the download and lookups.
    if (segment.isInRecentRun || isFinished()) {
      downloadedRuns.forEach(run -> run.isCompactable = true);
      downloadedRuns.clear();
    }
    if (isFinished() && isPreloading) {
      table.finishPreload();
    }
  }
}
