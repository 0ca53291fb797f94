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
 * <p>A slot without a reading counts with the latest time that was confirmed earlier. Such slots
 * are a minority, so that time decides between differing clocks, and never overrides a majority.
 *
 * <p>One thread records readings. Any thread may ask for the time.
 */
final class CoordinatorClocks {
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** Covers the truncation of both clocks to milliseconds. */
  private static final long ROUNDING_MILLIS = 2;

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
  private volatile List<OffsetRange> ranges = List.of();

  CoordinatorClocks(Clock clock, int coordinatorCount) {
    this.clock = clock;
    this.coordinatorCount = coordinatorCount;
    majorityCount = coordinatorCount / 2 + 1;
  }

  /** Takes the times that {@code slot} has read between {@code sendNanos} and now. */
  void recordReading(int slot, long wallMillis, long confirmedWallMillis, long sendNanos) {
    rangesBySlot.merge(slot, computeRange(wallMillis, sendNanos), OffsetRange::narrowTo);
    if (confirmedWallMillis != 0) {
      confirmedRangesBySlot.merge(
          slot, computeRange(confirmedWallMillis, sendNanos), OffsetRange::narrowTo);
    }

    List<OffsetRange> slotRanges = new ArrayList<>(rangesBySlot.values());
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
    long wallMillis = clock.getWallMillis();
    long monotonicMillis = Math.floorDiv(clock.getNanos(), NANOS_PER_MILLI);
    return selectMajorityMillis(
        range ->
            wallMillis <= monotonicMillis + range.maxMillis
                ? wallMillis
                : monotonicMillis + range.minMillis);
  }

  /**
   * Returns the {@link LeaseStatus#confirmedWallMillis}. Coordinators adopt it, so it makes no
   * allowance for a round trip, which a clock that is ahead would gain with every heartbeat.
   */
  long computeLowerBoundMillis() {
    long wallMillis = clock.getWallMillis();
    long monotonicMillis = Math.floorDiv(clock.getNanos(), NANOS_PER_MILLI);
    return selectMajorityMillis(range -> Math.min(wallMillis, monotonicMillis + range.minMillis));
  }

  /** Returns the highest time that a majority of all slots, with or without a reading, reaches. */
  private long selectMajorityMillis(ToLongFunction<OffsetRange> getMillis) {
    long[] times = ranges.stream().mapToLong(getMillis).sorted().toArray();
    return times.length < majorityCount ? 0 : Math.max(0, times[times.length - majorityCount]);
  }
}
