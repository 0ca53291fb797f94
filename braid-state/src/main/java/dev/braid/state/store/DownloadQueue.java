package dev.braid.state.store;

import dev.braid.base.runtime.Clock;
import dev.braid.state.store.FetchWindow.Lane;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;

/**
 * One store's segments that wait to be downloaded. A download starts when the window and the byte
 * budget have room, and no store of the worker waits with a segment of a lower rank. So all tasks
 * get their newest runs, which hold the active keys, before any gets its old ones.
 */
final class DownloadQueue {
  static final int RANK_COUNT = Long.SIZE + 1;

  /** A download counts in the window once for each this part of a full segment. */
  static final int UNITS_PER_SEGMENT = 8;

  /** Puts a download behind those of every restoring task. */
  static final long PRELOAD_POSITION = 1L << 50;

  private static final int NO_RANK = -1;

  /** How far the byte budget may be in debt when a download starts. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long RECENT_RUN_BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final StoreContext context;
  private final AtomicIntegerArray waitingStoreCounts;
  private final PriorityQueue<Download> queue =
      new PriorityQueue<>(1, Comparator.comparingLong(Download::position));
  private int announcedRank = NO_RANK;

  private record Download(
      long position,
      int dataBytes,
      boolean isInRecentRun,
      boolean isSmall,
      Consumer<Runnable> start) {}

  DownloadQueue(StoreContext context, AtomicIntegerArray waitingStoreCounts) {
    this.context = context;
    this.waitingStoreCounts = waitingStoreCounts;
  }

  /** {@code start} gets the action to run when the segment has arrived. */
  void addDownload(Segment segment, Consumer<Runnable> start) {
    queue.add(
        new Download(
            segment.downloadPosition,
            segment.descriptor.dataBytes(),
            segment.isInRecentRun,
            segment.isSmall,
            start));
  }

  /**
   * Adds a download that no lookup waits for, at {@link Segment#downloadPosition} {@code position}.
   */
  void addDownload(long position, int dataBytes, Consumer<Runnable> start) {
    queue.add(new Download(position, dataBytes, false, false, start));
  }

  /**
   * Starts the downloads whose turn it is, and returns the time of the next call.
   *
   * @param isReaderWaiting whether readers queue for indexes, which then go before the old runs
   */
  long startDownloads(long nowNanos, boolean isReaderWaiting) {
    while (!queue.isEmpty()) {
      Download download = queue.element();
      if (!download.isInRecentRun()
          && (isReaderWaiting || !context.resources.fetchWindow.isIdle(Lane.RECENT_DOWNLOAD))) {
        announceRank(NO_RANK);
        return nowNanos + FetchSlots.POLL_NANOS;
      }
      announceRank(Long.SIZE - Long.numberOfLeadingZeros(download.position()));
      int dataBytes = download.dataBytes();
      Lane lane = download.isInRecentRun() ? Lane.RECENT_DOWNLOAD : Lane.DOWNLOAD;
      if (isLowerRankWaiting()
          || !context.resources.fetchWindow.hasRoom(lane, nowNanos)
          || !context.resources.restoreBytes.tryAcquireUnits(
              nowNanos, dataBytes, getBurstNanos(download))) {
        return nowNanos + FetchSlots.POLL_NANOS;
      }
      long units = 1 + (dataBytes - 1L) * UNITS_PER_SEGMENT / context.settings.segmentBytes();
      queue
          .remove()
          .start()
          .accept(context.slots.acquireSlot(lane, (int) Math.min(UNITS_PER_SEGMENT, units)));
    }
    announceRank(NO_RANK);
    return Clock.NEVER;
  }

  void close() {
    announceRank(NO_RANK);
  }

  /** Even readers wait for a small recent segment, so it only counts against the budget. */
  private static long getBurstNanos(Download download) {
    if (!download.isInRecentRun()) {
      return BURST_NANOS;
    }
    return download.isSmall() ? Long.MAX_VALUE : RECENT_RUN_BURST_NANOS;
  }

  private boolean isLowerRankWaiting() {
    for (int rank = 0; rank < announcedRank; rank++) {
      if (waitingStoreCounts.get(rank) > 0) {
        return true;
      }
    }
    return false;
  }

  private void announceRank(int rank) {
    if (rank != announcedRank) {
      if (rank != NO_RANK) {
        waitingStoreCounts.incrementAndGet(rank);
      }
      if (announcedRank != NO_RANK) {
        waitingStoreCounts.decrementAndGet(announcedRank);
      }
      announcedRank = rank;
    }
  }
}
