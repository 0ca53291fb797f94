package dev.braid.state.store;

import dev.braid.state.format.EntryCursor;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Downloads the restored runs to the disk cache, newest first, and preloads the entries of those
 * that fit the store's share of memory. If all of them fit, no later key needs a lookup.
 */
final class RunDownloader {
  private static final int MAX_WINDOW_SEGMENTS = 6;
  private static final int PRELOADED_ENTRIES_PER_STEP = 4096;

  /** A row in memory takes about this many times the bytes of its entry. */
  private static final int MEMORY_BYTES_PER_STORED_BYTE = 4;

  private final StoreContext context;
  private final MemoryTable table;
  private final SegmentReader segments;
  private final BlockReader blocks;
  private final ArrayDeque<Download> queue = new ArrayDeque<>(0);

  /** The started downloads, in order. All but one hold a permit of the worker. */
  private final ArrayDeque<Download> window = new ArrayDeque<>(0);

  private boolean isPreloading = true;
  private @Nullable Run preloadedRun;
  private long preloadedBytes;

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
    for (Run run : restoredRuns) {
      for (Segment segment : run.segments) {
        segment.isDownloadPending = true;
        context.addPendingBytes(segment.descriptor.getSizeBytes());
        queue.add(new Download(run, segment));
      }
    }
  }

  /** Returns whether every restored segment has been verified. */
  boolean isFinished() {
    return queue.isEmpty() && window.isEmpty();
  }

  /** Does a bounded amount of work and returns whether more is ready. */
  boolean advanceDownload() {
    Download first = window.peek();
    if (first != null && first.entries != null && preloadEntries(first.run, first.entries)) {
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
    blocks.handleDownload(segment, data);
  }

  /** Returns whether the segment needs no further call. */
  private boolean preloadEntries(Run run, EntryCursor entries) {
    if (!run.equals(preloadedRun)) {
      // Cold rows would only be evicted again, and the download would wait for them meanwhile.
      preloadedRun = run;
      preloadedBytes += run.sizeBytes;
      isPreloading &=
          preloadedBytes * MEMORY_BYTES_PER_STORED_BYTE <= context.memory.getShareBytes();
    }
    isPreloading &= table.canPreload() && !context.memory.isUnderPressure();
    if (!isPreloading) {
      return true;
    }
    long[] scratch = new long[context.specification.merger().getWidth()];
    for (int count = 0; count < PRELOADED_ENTRIES_PER_STEP; count++) {
      if (!entries.advanceEntry()) {
        return true;
      }
      table.preloadEntry(entries, scratch);
    }
    return false;
  }

  private void finishDownload(Download download) {
    window.remove();
    context.resources.extraDownloads.releasePermits(window.isEmpty() ? 0 : 1);
    download.segment.setData(null);
    List<Segment> runSegments = download.run.segments;
    download.run.isCompactable = runSegments.get(runSegments.size() - 1).equals(download.segment);
    if (isFinished() && isPreloading) {
      table.finishPreload();
    }
  }
}
