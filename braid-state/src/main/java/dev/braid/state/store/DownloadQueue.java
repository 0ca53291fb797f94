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
import org.jspecify.annotations.Nullable;

/**
 * One store's segments that wait to be downloaded. A download starts when the window and the byte
 * budget have room, and no store of the worker waits with a segment of a lower rank. So all tasks
 * get their newest runs, which hold the active keys, before any gets its old ones. A <i>bulk</i>
 * download, which no active key and no task's start waits for, also waits for the {@link
 * DownloadPacer}.
 */
final class DownloadQueue {
  /**
   * Paced downloads rank behind those that active keys wait for, which would otherwise wait for the
   * pacer too. Backups rank behind paced restores, even if they are not paced.
   */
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

  /**
   * The budget has no queue. A store's burst grows by this fraction of the time that it has waited,
   * so it goes before a store that polls more often or at a better moment.
   */
  private static final int WAIT_BURST_DIVISOR = 8;

  private final StoreContext context;
  private final AtomicIntegerArray waitingStoreCounts;
  private final PriorityQueue<Download> queue =
      new PriorityQueue<>(1, Comparator.comparingLong(Download::position));
  private final Queue<Download> urgentCopies = new ArrayDeque<>(0);
  private int announcedRank = NO_RANK;
  private boolean isRestoreAwaited;
  private long budgetWaitStartNanos = Clock.NEVER;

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
      DownloadPacer pacer = findPacer(download, nowNanos);
      int rank = Long.SIZE - Long.numberOfLeadingZeros(download.position());
      boolean ranksLast = pacer != null || download.position() >= PRELOAD_POSITION;
      announceRank(ranksLast ? FIRST_PACED_RANK + rank : rank);

      Lane lane = download.isInRecentRun() ? Lane.RECENT_DOWNLOAD : Lane.DOWNLOAD;
      if (isLowerRankWaiting(pacer != null, nowNanos)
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

  /** A download that a backlog of changed rows waits for observes only the pacer's pause. */
  private @Nullable DownloadPacer findPacer(Download download, long nowNanos) {
    DownloadPacer pacer = isBulk(download) ? context.resources.getDownloadPacer() : null;
    boolean isAwaited =
        download.position() < PRELOAD_POSITION && context.slots.hasUnpublishedBacklog(nowNanos);
    return pacer != null && isAwaited && !pacer.isPaused(nowNanos) ? null : pacer;
  }

  /** Lookups wait for a short download, and a backup must keep up with its task's uploads. */
  private boolean isBulk(Download download) {
    if (download.position() >= PRELOAD_POSITION) {
      return download.isBudgeted();
    }
    return !download.isInRecentRun() && !isRestoreAwaited && !context.resources.isDownloadShort();
  }

  private boolean tryAcquireBudget(Download download, Lane lane, long nowNanos) {
    if (!context.resources.fetchWindow.hasRoom(lane, nowNanos)) {
      return false;
    }
    if (!download.isBudgeted()) {
      return true;
    }
    budgetWaitStartNanos = Math.min(budgetWaitStartNanos, nowNanos);
    long burstNanos =
        Math.max(
            getBurstNanos(download),
            BURST_NANOS + (nowNanos - budgetWaitStartNanos) / WAIT_BURST_DIVISOR);
    boolean isAcquired =
        context.resources.restoreBytes.tryAcquireUnits(nowNanos, download.dataBytes(), burstNanos);
    budgetWaitStartNanos = isAcquired ? Clock.NEVER : budgetWaitStartNanos;
    return isAcquired;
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

  /** A download that is not paced may use the store while the paced ones wait for the pacer. */
  private boolean isLowerRankWaiting(boolean isPaced, long nowNanos) {
    DownloadPacer pacer = context.resources.getDownloadPacer();
    boolean passesPacedRanks =
        !isPaced
            && announcedRank > FIRST_PACED_RANK
            && pacer != null
            && !pacer.canStartDownload(nowNanos);
    for (int rank = 0; rank < (passesPacedRanks ? FIRST_PACED_RANK : announcedRank); rank++) {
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
