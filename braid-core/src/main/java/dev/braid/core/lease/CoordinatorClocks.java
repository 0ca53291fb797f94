package dev.braid.core.lease;

import dev.braid.base.runtime.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Checks a worker's wall clock against those of the coordinators, which their grants carry. Between
 * two grants it extrapolates them with the worker's monotonic clock.
 *
 * <p>For {@code complete_through}, a slot counts with at least its confirmed time, and a slot
 * without a reading with the highest confirmed time. For expiry, only recent readings of wall
 * clocks count. See journal/wall-clocks.md.
 *
 * <p>One thread records readings. Any thread may ask for the time.
 */
final class CoordinatorClocks {
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** Covers the truncation of both clocks to milliseconds. */
  private static final long ROUNDING_MILLIS = 2;

  /** A coordinator that has been silent for this long may have had its clock corrected. */
  private static final long READING_LIFETIME_NANOS = 5000 * NANOS_PER_MILLI;

  /** A time that a later reading can raise by more than this is not reported. */
  private static final long MAX_UNCERTAINTY_MILLIS = 1000;

  /** Bounds on a coordinator's wall clock minus the worker's monotonic clock. */
  private record OffsetRange(long minMillis, long maxMillis) {
    /** Returns the intersection, or {@code next} if a step or drift has left none. */
    OffsetRange narrowTo(OffsetRange next) {
      long min = Math.max(minMillis, next.minMillis);
      long max = Math.min(maxMillis, next.maxMillis);
      return min <= max ? new OffsetRange(min, max) : next;
    }
  }

  private final Clock clock;
  private final int coordinatorCount;
  private final int majorityCount;
  private final Map<Integer, OffsetRange> confirmedRangesBySlot = new TreeMap<>();
  private final Map<Integer, OffsetRange> rangesBySlot = new TreeMap<>();
  private final Map<Integer, Long> readingNanosBySlot = new TreeMap<>();
  private volatile List<OffsetRange> ranges = List.of();
  private volatile List<OffsetRange> recentWallRanges = List.of();

  /** An upper bound on the confirmed time minus the monotonic clock. It never rises. */
  private long maxConfirmedOffsetMillis = Long.MAX_VALUE;

  CoordinatorClocks(Clock clock, int coordinatorCount) {
    this.clock = clock;
    this.coordinatorCount = coordinatorCount;
    majorityCount = coordinatorCount / 2 + 1;
  }

  /** Takes the times that {@code slot} has read between {@code sendNanos} and now. */
  void recordReading(int slot, long wallMillis, long confirmedWallMillis, long sendNanos) {
    if (confirmedWallMillis != 0 && !rangesBySlot.containsKey(slot)) {
      // A session inherits the bound of the earlier sessions from each slot's first grant.
      limitConfirmedOffset(computeRange(confirmedWallMillis, sendNanos).maxMillis);
    }
    rangesBySlot.merge(slot, computeRange(wallMillis, sendNanos), OffsetRange::narrowTo);
    if (confirmedWallMillis != 0) {
      confirmedRangesBySlot.merge(
          slot, computeRange(confirmedWallMillis, sendNanos), OffsetRange::narrowTo);
    } else if (countUnheardSlots() == 0) {
      confirmedRangesBySlot.remove(slot);
    }
    readingNanosBySlot.merge(slot, sendNanos, Math::max);
    readingNanosBySlot
        .values()
        .removeIf(nanos -> clock.getNanos() - nanos > READING_LIFETIME_NANOS);
    List<OffsetRange> wallRanges = new ArrayList<>();
    List<OffsetRange> slotRanges = new ArrayList<>();
    rangesBySlot.forEach(
        (heardSlot, wallRange) -> {
          OffsetRange confirmedRange = confirmedRangesBySlot.getOrDefault(heardSlot, wallRange);
          slotRanges.add(
              new OffsetRange(
                  Math.max(wallRange.minMillis, confirmedRange.minMillis),
                  Math.max(wallRange.maxMillis, confirmedRange.maxMillis)));
          if (readingNanosBySlot.containsKey(heardSlot)) {
            wallRanges.add(wallRange);
          }
        });
    recentWallRanges = List.copyOf(wallRanges);
    if (rangesBySlot.size() >= majorityCount) {
      confirmedRangesBySlot.values().stream()
          .max(Comparator.comparingLong(OffsetRange::minMillis))
          .ifPresent(range -> slotRanges.addAll(Collections.nCopies(countUnheardSlots(), range)));
    }
    ranges = List.copyOf(slotRanges);
  }

  int countUnheardSlots() {
    return Math.max(0, coordinatorCount - rangesBySlot.size());
  }

  private OffsetRange computeRange(long wallMillis, long sendNanos) {
    return new OffsetRange(
        wallMillis - Math.floorDiv(clock.getNanos(), NANOS_PER_MILLI) - ROUNDING_MILLIS,
        wallMillis - Math.floorDiv(sendNanos, NANOS_PER_MILLI) + ROUNDING_MILLIS);
  }

  /** Implements {@link Lease#getConfirmedWallMillis}. */
  long getConfirmedWallMillis() {
    return limitWallMillis(ranges);
  }

  /** Implements {@link Lease#getExpiryLimitMillis}. */
  long getExpiryLimitMillis() {
    return limitWallMillis(recentWallRanges);
  }

  private long limitWallMillis(List<OffsetRange> slotRanges) {
    long wallMillis = clock.getWallMillis();
    long monotonicMillis = Math.floorDiv(clock.getNanos(), NANOS_PER_MILLI);
    return selectMajorityMillis(
        slotRanges,
        range ->
            wallMillis <= monotonicMillis + range.maxMillis
                ? wallMillis
                : monotonicMillis + range.minMillis);
  }

  /**
   * Returns the {@link LeaseStatus#confirmedWallMillis}, which no forward step of any wall clock
   * raises. Coordinators adopt it, so it makes no allowance for a round trip, which a clock that is
   * ahead would gain with every heartbeat.
   */
  long computeLowerBoundMillis() {
    if (ranges.size() < majorityCount) {
      return 0;
    }
    // In this order, a pause between the two readings cannot lower maxConfirmedOffsetMillis.
    long monotonicMillis = Math.floorDiv(clock.getNanos(), NANOS_PER_MILLI);
    limitConfirmedOffset(clock.getWallMillis() - monotonicMillis);
    // A slot without a range may have any time, so it counts as higher than all others.
    long[] maxOffsets = ranges.stream().mapToLong(OffsetRange::maxMillis).sorted().toArray();
    limitConfirmedOffset(maxOffsets[coordinatorCount - majorityCount]);

    long maxMillis = monotonicMillis + maxConfirmedOffsetMillis;
    long minMillis =
        selectMajorityMillis(
            ranges, range -> Math.min(maxMillis, monotonicMillis + range.minMillis));
    return maxMillis - minMillis > MAX_UNCERTAINTY_MILLIS ? 0 : minMillis;
  }

  void inheritTimeBound(CoordinatorClocks previous) {
    limitConfirmedOffset(previous.maxConfirmedOffsetMillis);
  }

  private void limitConfirmedOffset(long offsetMillis) {
    maxConfirmedOffsetMillis = Math.min(maxConfirmedOffsetMillis, offsetMillis);
  }

  /** Returns the highest time that a majority of all slots, with or without a reading, reaches. */
  private long selectMajorityMillis(
      List<OffsetRange> slotRanges, ToLongFunction<OffsetRange> getMillis) {
    long[] times = slotRanges.stream().mapToLong(getMillis).sorted().toArray();
    return times.length < majorityCount ? 0 : Math.max(0, times[times.length - majorityCount]);
  }
}
