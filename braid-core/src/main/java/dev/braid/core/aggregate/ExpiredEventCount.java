package dev.braid.core.aggregate;

import dev.braid.core.channel.ExpiryBackup;
import dev.braid.core.metadata.StoredExpiredCounts;
import dev.braid.core.plan.WindowPlan;
import dev.braid.state.Horizon;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalLong;

/**
 * Counts the events that an owner's sealed windows have left out, each exactly once (R13).
 *
 * <p>A partial task cannot know which of its events reached the owner in time. So it reports the
 * total of its expired windows, which a replay does not change, and the owner subtracts the
 * versions of the slots that it had for them.
 *
 * <p>An owner that is rebuilt with an earlier release's horizon counts its own events in the same
 * way: it subtracts those that the windows' last rows included from those that it replays.
 */
final class ExpiredEventCount {
  private static final long UNKNOWN = StoredExpiredCounts.UNKNOWN;

  /** Bounds the heap and the checkpoint metadata that {@link #ownWindowCounts} takes. */
  private static final int MAX_WINDOW_COUNT = 4096;

  private final Slots slots;
  private final WindowPlan window;

  /**
   * The events that the owner's own deltas have added to unexpired windows, by the expiry boundary
   * that follows each window.
   */
  private final WindowCounts ownWindowCounts;

  /** The same for all expired windows together, or {@link #UNKNOWN}. */
  private long ownIncludedCount;

  /** {@link #ownWindowCounts} has only a total for the windows that end by this time. */
  private long mergedEndMillis;

  /** For each candidate, the sum of the versions of its removed slots. */
  private final long[] includedCounts;

  private final long[] partialCounts;

  /** It is negative while a rebuilt owner has yet to replay events that its rows included. */
  private long ownCount;

  /** After {@link #restartCount}: the candidates whose next total counts as zero. */
  private final BitSet restartedCandidates = new BitSet();

  private boolean ignoresReplay;

  /**
   * The own events that sealed windows have left out. They count once their window has expired,
   * since until then a successor may add them to its rows.
   */
  private final WindowCounts provisionalCounts;

  ExpiredEventCount(Slots slots, WindowPlan window, int fanOut, StoredExpiredCounts stored) {
    this.slots = slots;
    this.window = window;
    ownCount = stored.ownCount();
    includedCounts = stored.includedCounts().clone();
    ownIncludedCount = stored.ownIncludedCount();
    ownWindowCounts = new WindowCounts(window, 1);
    ownWindowCounts.restoreFrom(stored.ownWindowCounts());
    provisionalCounts = new WindowCounts(window, 1);
    provisionalCounts.restoreFrom(stored.provisionalCounts());
    mergedEndMillis = stored.mergedEndMillis();
    partialCounts = new long[fanOut];
    Arrays.fill(partialCounts, UNKNOWN);
  }

  StoredExpiredCounts captureState() {
    return new StoredExpiredCounts(
        ownCount,
        includedCounts.clone(),
        ownIncludedCount,
        ownWindowCounts.captureState(),
        provisionalCounts.captureState(),
        mergedEndMillis);
  }

  /** Starts from zero, without the events that are replayed until {@link #finishReplay}. */
  void restartCount() {
    ownCount = 0;
    ignoresReplay = true;
    discardIncludedCounts();
    restartedCandidates.set(0, partialCounts.length);
  }

  void finishReplay() {
    ignoresReplay = false;
    // A replay with an accepted gap may lack events that the rows included.
    ownCount = Math.max(ownCount, 0);
  }

  void addEvents(long eventCount) {
    if (!ignoresReplay) {
      ownCount += eventCount;
    }
  }

  void addProvisionalEvents(long endMillis, long eventCount) {
    provisionalCounts.getCounts(endMillis)[0] += eventCount;
  }

  boolean hasProvisionalEventsAfter(long endMillis) {
    return provisionalCounts.hasWindowAfter(endMillis);
  }

  /** Counts own events that the rows of the window with {@code endMillis} have taken. */
  void addIncludedEvents(long endMillis, long eventCount) {
    if (ownIncludedCount != UNKNOWN) {
      ownWindowCounts.getCounts(window.findNextExpiryBoundary(endMillis))[0] += eventCount;
      if (ownWindowCounts.countWindows() > MAX_WINDOW_COUNT) {
        mergedEndMillis = Math.max(mergedEndMillis, ownWindowCounts.mergeOlderHalf());
      }
    }
  }

  /** Adds the counts of the windows up to {@code horizon} to those of the expired windows. */
  void expireWindows(Horizon horizon) {
    long[] slotCounts = slots.removeExpiredSlots(horizon);
    Arrays.setAll(includedCounts, candidate -> includedCounts[candidate] + slotCounts[candidate]);
    ownCount += provisionalCounts.takeCount(0, horizon.time());
    ownIncludedCount += ownWindowCounts.takeCount(0, horizon.time());
  }

  /** Returns whether {@link #computeIncludedCounts} is exact for {@code horizonMillis}. */
  boolean hasIncludedCounts(long horizonMillis) {
    // An earlier release may have chosen a horizon between two boundaries.
    return ownIncludedCount != UNKNOWN
        && horizonMillis >= mergedEndMillis
        && !ownWindowCounts.hasWindowBetween(
            horizonMillis, window.findNextExpiryBoundary(horizonMillis));
  }

  /** Returns {@link ExpiryBackup#includedCounts} for a time at or after the owner's horizon. */
  private long[] computeIncludedCounts(long horizonMillis) {
    int fanOut = includedCounts.length;
    long[] counts = new long[fanOut + 1];
    for (int candidate = 0; candidate < fanOut; candidate++) {
      counts[candidate] = includedCounts[candidate] + slots.sumVersions(candidate, horizonMillis);
    }
    counts[fanOut] = ownIncludedCount + ownWindowCounts.sumCounts(0, horizonMillis);
    return counts;
  }

  /**
   * Takes the counts of a backup. All other events of the windows that end by {@code horizonMillis}
   * count as expired, whether they are replayed already or not.
   */
  void restoreIncludedCounts(long horizonMillis, long[] backupCounts) {
    int fanOut = includedCounts.length;
    long[] replayedCounts = computeIncludedCounts(horizonMillis);
    for (int candidate = 0; candidate < fanOut; candidate++) {
      includedCounts[candidate] += backupCounts[candidate] - replayedCounts[candidate];
    }
    ownCount += replayedCounts[fanOut] - backupCounts[fanOut];
    ownWindowCounts.takeCount(0, horizonMillis);
    ownIncludedCount = backupCounts[fanOut];
    Arrays.fill(partialCounts, UNKNOWN);
  }

  /** Takes the total of a partial task whose horizon equals the owner's. */
  void recordPartialCount(int candidate, long discardedEventCount) {
    if (restartedCandidates.get(candidate)) {
      restartedCandidates.clear(candidate);
      includedCounts[candidate] = discardedEventCount;
    }
    // The total is too low after a repair that lost events, and a notice may overtake another.
    long count = Math.max(0, discardedEventCount - includedCounts[candidate]);
    partialCounts[candidate] = Math.max(partialCounts[candidate], count);
  }

  /** Returns the count once every partial task has reported. */
  OptionalLong computeTotal() {
    return Arrays.stream(partialCounts).anyMatch(count -> count == UNKNOWN)
        ? OptionalLong.empty()
        : OptionalLong.of(ownCount + Arrays.stream(partialCounts).sum());
  }

  /** Returns a bound on the end of the last unexpired window with own events, if that is known. */
  OptionalLong findLastWindowEnd() {
    return ownWindowCounts.findLastWindowEnd();
  }

  /** Stops counting by window, which only {@link #restoreIncludedCounts} needs. */
  void discardIncludedCounts() {
    ownWindowCounts.takeCount(0, Long.MAX_VALUE);
    ownIncludedCount = UNKNOWN;
  }
}
