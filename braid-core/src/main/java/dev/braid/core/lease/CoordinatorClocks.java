package dev.braid.core.lease;

import dev.braid.base.runtime.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks a worker's wall clock against those of the coordinators, which their grants carry. Between
 * two grants it extrapolates them with the worker's monotonic clock.
 *
 * <p>Only recent readings count, and no earlier time is remembered. See journal/wall-clocks.md.
 *
 * <p>One thread records readings. Any thread may ask for the time.
 */
final class CoordinatorClocks {
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** Covers the truncation of both clocks to milliseconds. */
  private static final long ROUNDING_MILLIS = 2;

  /** A coordinator that has been silent for this long may have had its clock corrected. */
  private static final long MIN_READING_LIFETIME_NANOS = 5000 * NANOS_PER_MILLI;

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
  private final int majorityCount;
  private final long readingLifetimeNanos;
  private final Map<Integer, OffsetRange> rangesBySlot = new TreeMap<>();
  private final Map<Integer, Long> readingNanosBySlot = new TreeMap<>();
  private volatile List<OffsetRange> ranges = List.of();

  CoordinatorClocks(Clock clock, int coordinatorCount, long leaseNanos) {
    this.clock = clock;
    majorityCount = coordinatorCount / 2 + 1;
    // A valid lease then implies the readings of a majority.
    readingLifetimeNanos = Math.max(MIN_READING_LIFETIME_NANOS, leaseNanos);
  }

  /** Takes the time that {@code slot} has read between {@code sendNanos} and now. */
  void recordReading(int slot, long wallMillis, long sendNanos) {
    rangesBySlot.merge(slot, computeRange(wallMillis, sendNanos), OffsetRange::narrowTo);
    readingNanosBySlot.merge(slot, sendNanos, Math::max);
    readingNanosBySlot.values().removeIf(nanos -> clock.getNanos() - nanos > readingLifetimeNanos);
    rangesBySlot.keySet().retainAll(readingNanosBySlot.keySet());
    ranges = List.copyOf(rangesBySlot.values());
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
    long[] times =
        ranges.stream()
            .mapToLong(
                range ->
                    wallMillis <= monotonicMillis + range.maxMillis
                        ? wallMillis
                        : monotonicMillis + range.minMillis)
            .sorted()
            .toArray();
    return times.length < majorityCount ? 0 : Math.max(0, times[times.length - majorityCount]);
  }

  /** Implements {@link Lease#getLatestWallMillis}. */
  long getLatestWallMillis() {
    long maxOffsetMillis =
        ranges.stream()
            .mapToLong(OffsetRange::maxMillis)
            .sorted()
            .limit(majorityCount)
            .max()
            .orElse(Long.MIN_VALUE / 2);
    return Math.max(
        clock.getWallMillis(), Math.floorDiv(clock.getNanos(), NANOS_PER_MILLI) + maxOffsetMillis);
  }
}
