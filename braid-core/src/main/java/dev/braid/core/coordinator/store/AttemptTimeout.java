package dev.braid.core.coordinator.store;

import java.util.concurrent.TimeUnit;

/**
 * For how long a read or write of the state may be pending before a further attempt, by this or
 * another coordinator, can be faster. If the store itself is slow, such attempts only queue behind
 * it. See journal/slow-state-writes.md.
 */
final class AttemptTimeout {
  private static final long HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The next request may take this many times as long as the recent ones. */
  private static final int DURATION_FACTOR = 2;

  private long peakNanos;
  private long peakTimeNanos;

  void recordDuration(long durationNanos, long nowNanos) {
    peakNanos = Math.max(durationNanos, computePeakNanos(nowNanos) / 2);
    peakTimeNanos = nowNanos;
  }

  long computeNanos(long nowNanos) {
    return Math.min(MAX_TIMEOUT_NANOS, DURATION_FACTOR * computePeakNanos(nowNanos));
  }

  private long computePeakNanos(long nowNanos) {
    double halfLifeCount = (double) (nowNanos - peakTimeNanos) / HALF_LIFE_NANOS;
    return (long) (peakNanos * StrictMath.pow(0.5, halfLifeCount));
  }
}
