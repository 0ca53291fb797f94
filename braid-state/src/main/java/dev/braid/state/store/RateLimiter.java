package dev.braid.state.store;

import java.util.concurrent.atomic.AtomicLong;

/** A thread-safe rate limit, kept as the time at which all granted units will have been paid. */
final class RateLimiter {
  private static final double NANOS_PER_SECOND = 1e9;

  private final AtomicLong unitsPerSecond;
  private final AtomicLong paidUntilNanos = new AtomicLong();

  RateLimiter(long unitsPerSecond) {
    this.unitsPerSecond = new AtomicLong(unitsPerSecond);
  }

  /** Changes the rate. A change cancels the debt, which was priced at the old rate. */
  void setRate(long newUnitsPerSecond) {
    if (unitsPerSecond.getAndSet(newUnitsPerSecond) != newUnitsPerSecond) {
      paidUntilNanos.set(0);
    }
  }

  /** Grants {@code units} and returns the time from which the caller may use them. */
  long reserveUnits(long nowNanos, long units) {
    long costNanos = computeCostNanos(units);
    return paidUntilNanos.updateAndGet(paid -> Math.max(paid, nowNanos) + costNanos) - costNanos;
  }

  /** Grants one unit unless the debt exceeds {@code burstNanos}. */
  boolean tryAcquireUnit(long nowNanos, long burstNanos) {
    long costNanos = computeCostNanos(1);
    long limitNanos = nowNanos + burstNanos;
    return paidUntilNanos.getAndUpdate(
            paid -> paid > limitNanos ? paid : Math.max(paid, nowNanos) + costNanos)
        <= limitNanos;
  }

  private long computeCostNanos(long units) {
    return (long) (NANOS_PER_SECOND * (double) units / (double) unitsPerSecond.get());
  }
}
