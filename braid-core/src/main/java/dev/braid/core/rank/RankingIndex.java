package dev.braid.core.rank;

import dev.braid.base.runtime.Clock;
import dev.braid.core.plan.RankingPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.rank.WindowUsage.Demand;
import dev.braid.core.read.ReadResult;
import dev.braid.core.record.RowScorer;
import dev.braid.core.record.WindowKey;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One owner's candidates for one ranking, in a set for each tracked window. A view without windows
 * has only {@link TopRequest#NO_WINDOW}. The caller offers every changed row, and all rows in each
 * scan.
 */
final class RankingIndex {
  /** Beyond the windows of the present, this leaves room for all that one ranker polls. */
  static final int SPARE_WINDOW_COUNT = Ranker.MAX_POLL_COUNT + 8;

  static final long QUERY_RETENTION_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A tracked window, its map entry, and the collections of an empty set. */
  private static final int WINDOW_OVERHEAD_BYTES = 400;

  private enum State {
    AWAITING_SCAN,
    SCANNING,
    COMPLETE
  }

  private static final class TrackedWindow {
    final CandidateSet candidates;
    final long createdNanos;
    State state;
    long protectedUntilNanos = Long.MIN_VALUE;

    TrackedWindow(CandidateSet candidates, State state, long createdNanos) {
      this.candidates = candidates;
      this.state = state;
      this.createdNanos = createdNanos;
    }
  }

  private final Clock clock;
  private final RowScorer scorer;
  private final @Nullable WindowPlan windowPlan;
  private final int capacity;
  private final int maxWindowCount;
  private final Map<Long, TrackedWindow> windowsByStart = new HashMap<>();

  /** Once {@link #state} is complete, a window that is neither here nor tracked has no rows. */
  private final WindowRanges evictedWindows = new WindowRanges();

  private State state = State.AWAITING_SCAN;
  private boolean needsScan = true;

  /** The most keys that a ranker has asked for, or will ask for in its first query. */
  private int maxKeyCount;

  private long memoryBytes;

  RankingIndex(ViewPlan view, RankingPlan ranking, int ownerCount, Clock clock) {
    this.clock = clock;
    windowPlan = view.window();
    scorer = new RowScorer(view, ranking.order());
    capacity = computeCapacity(ranking.limit());
    maxKeyCount = RankingMerger.computeInitialKeyCount(ranking.limit(), ownerCount);
    maxWindowCount =
        windowPlan == null ? 1 : windowPlan.countWindowsPerEvent() + SPARE_WINDOW_COUNT;
  }

  /** {@code row} has any status. */
  void offerRow(byte[] key, ReadResult row) {
    boolean isErased = row.status() == ReadResult.Status.ERASED;
    if (state == State.AWAITING_SCAN || (row.status() != ReadResult.Status.OK && !isErased)) {
      return;
    }
    long startMillis =
        windowPlan == null ? TopRequest.NO_WINDOW : WindowKey.parseStart(key, 0, key.length);
    TrackedWindow window = windowsByStart.get(startMillis);
    if (window == null && !isErased && !evictedWindows.containsWindow(startMillis)) {
      window = trackWindow(startMillis, State.COMPLETE);
    }
    if (window == null || window.state == State.AWAITING_SCAN) {
      return;
    }
    memoryBytes -= window.candidates.getMemoryBytes();
    if (isErased) {
      window.candidates.removeKey(key);
    } else {
      window.candidates.offerKey(scorer.scoreRow(key, row.row(), row.blobs()));
    }
    memoryBytes += window.candidates.getMemoryBytes();
    limitWindowCount();
  }

  /** Returns a set with the window's first {@code keyCount} keys, or null until after a scan. */
  @Nullable CandidateSet findCandidates(long startMillis, int keyCount) {
    maxKeyCount = Math.max(maxKeyCount, keyCount);
    TrackedWindow window = windowsByStart.get(startMillis);
    if (window == null) {
      window =
          trackWindow(
              startMillis,
              evictedWindows.containsWindow(startMillis) ? State.AWAITING_SCAN : State.COMPLETE);
    } else if (isComplete(window)
        && !window.candidates.coversKeys(keyCount)
        && !window.candidates.isOversized()) {
      evictWindow(startMillis);
      window = trackWindow(startMillis, State.AWAITING_SCAN);
    }
    window.protectedUntilNanos = clock.getNanos() + QUERY_RETENTION_NANOS;
    limitWindowCount();
    needsScan |= window.state == State.AWAITING_SCAN;
    return isComplete(window) ? window.candidates : null;
  }

  boolean needsScan() {
    return needsScan;
  }

  boolean isScanning() {
    return state == State.SCANNING
        || windowsByStart.values().stream().anyMatch(window -> window.state == State.SCANNING);
  }

  void startScan() {
    needsScan = false;
    state = state == State.AWAITING_SCAN ? State.SCANNING : state;
    for (TrackedWindow window : windowsByStart.values()) {
      window.state = window.state == State.AWAITING_SCAN ? State.SCANNING : window.state;
    }
  }

  void finishScan() {
    state = state == State.SCANNING ? State.COMPLETE : state;
    for (TrackedWindow window : windowsByStart.values()) {
      window.state = window.state == State.SCANNING ? State.COMPLETE : window.state;
    }
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  /** Reduces each set to the capacity that the rankers' queries need. That takes no scan. */
  void shrinkCandidates() {
    for (TrackedWindow window : windowsByStart.values()) {
      memoryBytes -= window.candidates.getMemoryBytes();
      window.candidates.setCapacity(Math.min(capacity, computeCapacity(maxKeyCount)));
      memoryBytes += window.candidates.getMemoryBytes();
    }
  }

  Stream<WindowUsage> describeWindows() {
    long nowNanos = clock.getNanos();
    long presentMillis = getPresentMillis();
    return windowsByStart.entrySet().stream()
        .map(entry -> describeWindow(entry.getKey(), entry.getValue(), nowNanos, presentMillis));
  }

  /** A later query for the window waits for a scan, unless the window is known to be empty. */
  void evictWindow(long startMillis) {
    TrackedWindow window = Objects.requireNonNull(windowsByStart.remove(startMillis));
    memoryBytes -= WINDOW_OVERHEAD_BYTES + window.candidates.getMemoryBytes();
    if (window.state != State.COMPLETE || window.candidates.hasMoreKeys(0)) {
      evictedWindows.addWindow(startMillis);
    }
  }

  /** The slack spares a scan when some of the first {@code keyCount} keys fall. */
  private static int computeCapacity(int keyCount) {
    return 2 * keyCount + 8;
  }

  private boolean isComplete(TrackedWindow window) {
    return state == State.COMPLETE && window.state == State.COMPLETE;
  }

  private WindowUsage describeWindow(
      long startMillis, TrackedWindow window, long nowNanos, long presentMillis) {
    if (window.protectedUntilNanos <= nowNanos) {
      return new WindowUsage(
          this,
          startMillis,
          isOpen(startMillis, presentMillis) ? Demand.OPEN : Demand.SPARE,
          -measureDistance(startMillis, presentMillis));
    }
    return isComplete(window)
        ? new WindowUsage(this, startMillis, Demand.QUERIED, window.protectedUntilNanos)
        : new WindowUsage(this, startMillis, Demand.AWAITED, -window.createdNanos);
  }

  private TrackedWindow trackWindow(long startMillis, State initialState) {
    TrackedWindow window =
        new TrackedWindow(
            new CandidateSet(capacity, 2L * TopResult.MAX_KEY_BYTES),
            initialState,
            clock.getNanos());
    windowsByStart.put(startMillis, window);
    memoryBytes += WINDOW_OVERHEAD_BYTES;
    return window;
  }

  /**
   * Evicts the window with the oldest query, or the furthest one without a recent query. Windows
   * that are being polled have the latest queries, so they never evict each other.
   */
  private void limitWindowCount() {
    if (windowsByStart.size() <= maxWindowCount) {
      return;
    }
    long nowNanos = clock.getNanos();
    long presentMillis = getPresentMillis();
    Comparator<Map.Entry<Long, TrackedWindow>> byOpenness =
        Comparator.comparing(entry -> isOpen(entry.getKey(), presentMillis));
    evictWindow(
        windowsByStart.entrySet().stream()
            .min(
                byOpenness
                    .thenComparingLong(
                        entry -> Math.max(nowNanos, entry.getValue().protectedUntilNanos))
                    .thenComparingLong(entry -> -measureDistance(entry.getKey(), presentMillis)))
            .orElseThrow()
            .getKey());
  }

  /** Returns whether the window contains the present, or is the one before or after those. */
  private boolean isOpen(long startMillis, long presentMillis) {
    return windowPlan == null
        || (startMillis > presentMillis - windowPlan.sizeMillis() - windowPlan.slideMillis()
            && startMillis <= presentMillis + windowPlan.slideMillis());
  }

  /** Returns about how far the window is from the default one of reads, which ends next. */
  private long measureDistance(long startMillis, long presentMillis) {
    return windowPlan == null ? 0 : Math.abs(startMillis + windowPlan.sizeMillis() - presentMillis);
  }

  /** Returns the present in the time zone of the windows. */
  private long getPresentMillis() {
    long wallMillis = clock.getWallMillis();
    return windowPlan == null
        ? wallMillis
        : windowPlan.convertWallTime(wallMillis).orElse(wallMillis);
  }
}
