package dev.braid.core.rank;

import dev.braid.base.runtime.Clock;
import dev.braid.core.plan.RankingPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.read.ReadResult;
import dev.braid.core.record.RowScorer;
import dev.braid.core.record.WindowKey;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One owner's candidates for one ranking, in a set for each tracked window. A view without windows
 * has only {@link TopRequest#NO_WINDOW}. The caller offers every changed row, and all rows in each
 * scan.
 */
final class RankingIndex {
  /** Beyond the windows of the present, this leaves room for all that one ranker polls. */
  static final int SPARE_WINDOW_COUNT = Ranker.MAX_POLL_COUNT + 8;

  private static final long QUERY_RETENTION_NANOS = TimeUnit.MINUTES.toNanos(1);

  private enum State {
    AWAITING_SCAN,
    SCANNING,
    COMPLETE
  }

  private static final class TrackedWindow {
    CandidateSet candidates;
    State state;
    long protectedUntilNanos = Long.MIN_VALUE;

    TrackedWindow(CandidateSet candidates, State state) {
      this.candidates = candidates;
      this.state = state;
    }
  }

  private final Clock clock;
  private final RowScorer scorer;
  private final boolean hasWindows;
  private final int capacity;
  private final int maxWindowCount;
  private final Map<Long, TrackedWindow> windowsByStart = new HashMap<>();

  /** Once {@link #state} is complete, a window that is neither here nor tracked has no rows. */
  private final WindowRanges evictedWindows = new WindowRanges();

  private State state = State.AWAITING_SCAN;
  private boolean needsScan = true;

  RankingIndex(ViewPlan view, RankingPlan ranking, Clock clock) {
    this.clock = clock;
    WindowPlan window = view.window();
    scorer = new RowScorer(view, ranking.order());
    hasWindows = window != null;
    capacity = 2 * ranking.limit() + 8;
    maxWindowCount = window == null ? 1 : window.countWindowsPerEvent() + SPARE_WINDOW_COUNT;
  }

  void offerRow(byte[] key, ReadResult row) {
    if (state == State.AWAITING_SCAN) {
      return;
    }
    long startMillis = hasWindows ? WindowKey.parseStart(key, 0, key.length) : TopRequest.NO_WINDOW;
    TrackedWindow window = windowsByStart.get(startMillis);
    if (window == null && !evictedWindows.containsWindow(startMillis)) {
      window = trackWindow(startMillis, State.COMPLETE);
    }
    if (window != null) {
      window.candidates.offerKey(scorer.scoreRow(key, row.row(), row.blobs()));
    }
  }

  void removeKey(byte[] key) {
    windowsByStart.values().forEach(window -> window.candidates.removeKey(key));
  }

  /** Returns a set with the window's first {@code keyCount} keys, or null until after a scan. */
  @Nullable CandidateSet findCandidates(long startMillis, int keyCount) {
    if (state != State.COMPLETE) {
      return null;
    }
    TrackedWindow window = windowsByStart.get(startMillis);
    if (window == null && !evictedWindows.containsWindow(startMillis)) {
      return new CandidateSet(capacity);
    }
    if (window == null) {
      window = trackWindow(startMillis, State.AWAITING_SCAN);
    }
    window.protectedUntilNanos = clock.getNanos() + QUERY_RETENTION_NANOS;
    if (window.state == State.COMPLETE && !window.candidates.coversKeys(keyCount)) {
      window.state = State.AWAITING_SCAN;
    }
    needsScan |= window.state == State.AWAITING_SCAN;
    return window.state == State.COMPLETE ? window.candidates : null;
  }

  boolean needsScan() {
    return needsScan;
  }

  void startScan() {
    needsScan = false;
    state = state == State.AWAITING_SCAN ? State.SCANNING : state;
    for (TrackedWindow window : windowsByStart.values()) {
      if (window.state == State.AWAITING_SCAN) {
        window.candidates = new CandidateSet(capacity);
        window.state = State.SCANNING;
      }
    }
  }

  void finishScan() {
    state = state == State.SCANNING ? State.COMPLETE : state;
    for (TrackedWindow window : windowsByStart.values()) {
      window.state = window.state == State.SCANNING ? State.COMPLETE : window.state;
    }
  }

  long computeMemoryBytes() {
    return windowsByStart.values().stream()
        .mapToLong(window -> window.candidates.getMemoryBytes())
        .sum();
  }

  private TrackedWindow trackWindow(long startMillis, State initialState) {
    if (windowsByStart.size() == maxWindowCount) {
      evictWindow();
    }
    TrackedWindow window = new TrackedWindow(new CandidateSet(capacity), initialState);
    windowsByStart.put(startMillis, window);
    return window;
  }

  /** Evicts the window furthest from the present, preferring those without a recent query. */
  private void evictWindow() {
    long nowNanos = clock.getNanos();
    long nowMillis = clock.getWallMillis();
    Comparator<Map.Entry<Long, TrackedWindow>> byProtection =
        Comparator.comparing(entry -> entry.getValue().protectedUntilNanos <= nowNanos);
    long startMillis =
        Collections.max(
                windowsByStart.entrySet(),
                byProtection.thenComparingLong(entry -> Math.abs(entry.getKey() - nowMillis)))
            .getKey();
    windowsByStart.remove(startMillis);
    evictedWindows.addWindow(startMillis);
  }
}
