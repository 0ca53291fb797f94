package dev.braid.state.store;

import dev.braid.base.runtime.Clock;
import dev.braid.state.store.FetchWindow.Lane;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;

/**
 * One store's segments that wait to be downloaded. A download starts when the window and the byte
 * budget have room, and no store of the worker waits with a segment of a lower rank. So all tasks
 * get their newest runs, which hold the active keys, before any gets its old ones. A <i>bulk</i>
 * download, which no active key and no task's start waits for, also waits for the {@link
 * DownloadPacer}.
 */
final class DownloadQueue {
  /** Paced downloads rank behind all others, which would otherwise wait for the pacer too. */
  private static final int FIRST_PACED_RANK = Long.SIZE + 1;

  static final int RANK_COUNT = 2 * FIRST_PACED_RANK;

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
  private final Queue<Download> urgentCopies = new ArrayDeque<>(0);
  private int announcedRank = NO_RANK;
  private boolean isRestoreAwaited;

  private record Download(
      long position,
      int dataBytes,
      boolean isInRecentRun,
      boolean isSmall,
      boolean isBudgeted,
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
            /* isBudgeted= */ true,
            start));
  }

  /**
   * Adds a download that no lookup waits for, at {@link Segment#downloadPosition} {@code position}.
   * One that {@code isUrgent} waits for no other download.
   */
  void addDownload(
      long position,
      int dataBytes,
      boolean isUrgent,
      boolean isBudgeted,
      Consumer<Runnable> start) {
    (isUrgent ? urgentCopies : queue)
        .add(new Download(position, dataBytes, false, false, isBudgeted, start));
  }

  /** Sets whether the task's start, or all of its keys, wait for the download of its state. */
  void setRestoreAwaited(boolean isAwaited) {
    isRestoreAwaited = isAwaited;
  }

  /**
   * Starts the downloads whose turn it is, and returns the time of the next call.
   *
   * @param isReaderWaiting whether readers queue for indexes, which then go before the old runs
   */
  long startDownloads(long nowNanos, boolean isReaderWaiting) {
    while (!urgentCopies.isEmpty()
        && tryAcquireBudget(urgentCopies.element(), Lane.URGENT_COPY, nowNanos)) {
      startDownload(urgentCopies.remove(), Lane.URGENT_COPY);
    }
    while (!queue.isEmpty()) {
      Download download = queue.element();
      if (!download.isInRecentRun()
          && (isReaderWaiting || !context.resources.fetchWindow.isIdle(Lane.RECENT_DOWNLOAD))) {
        announceRank(NO_RANK);
        return nowNanos + FetchSlots.POLL_NANOS;
      }
      DownloadPacer pacer = isBulk(download) ? context.resources.getDownloadPacer() : null;
      int rank = Long.SIZE - Long.numberOfLeadingZeros(download.position());
      announceRank(pacer == null ? rank : FIRST_PACED_RANK + rank);

      Lane lane = download.isInRecentRun() ? Lane.RECENT_DOWNLOAD : Lane.DOWNLOAD;
      if (isLowerRankWaiting()
          || (pacer != null && !pacer.canStartDownload(nowNanos))
          || !tryAcquireBudget(download, lane, nowNanos)) {
        return nowNanos + FetchSlots.POLL_NANOS;
      }
      if (pacer != null) {
        pacer.recordStart(nowNanos, download.dataBytes());
      }
      startDownload(queue.remove(), lane);
    }
    announceRank(NO_RANK);
    return urgentCopies.isEmpty() ? Clock.NEVER : nowNanos + FetchSlots.POLL_NANOS;
  }

  void close() {
    announceRank(NO_RANK);
  }

  /** Lookups wait for a short download, and a backup must keep up with its task's uploads. */
  private boolean isBulk(Download download) {
    if (download.position() >= PRELOAD_POSITION) {
      return download.isBudgeted();
    }
    return !download.isInRecentRun() && !isRestoreAwaited && !context.resources.isDownloadShort();
  }

  private boolean tryAcquireBudget(Download download, Lane lane, long nowNanos) {
    return context.resources.fetchWindow.hasRoom(lane, nowNanos)
        && (!download.isBudgeted()
            || context.resources.restoreBytes.tryAcquireUnits(
                nowNanos, download.dataBytes(), getBurstNanos(download)));
  }

  private void startDownload(Download download, Lane lane) {
    long units =
        1 + (download.dataBytes() - 1L) * UNITS_PER_SEGMENT / context.settings.segmentBytes();
    download
        .start()
        .accept(context.slots.acquireSlot(lane, (int) Math.min(UNITS_PER_SEGMENT, units)));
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
