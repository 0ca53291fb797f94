package dev.braid.state.store;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** A thread-safe rate limit. Units are a debt that is paid off at the current rate. */
final class RateLimiter {
  private static final double NANOS_PER_SECOND = 1e9;

  private final AtomicLong unitsPerSecond;
  private final AtomicReference<Balance> balance = new AtomicReference<>(new Balance(0, 0));

  /** At time {@code nanos}, {@code unpaidUnits} were not paid yet. */
  private record Balance(long nanos, double unpaidUnits) {}

  RateLimiter(long unitsPerSecond) {
    this.unitsPerSecond = new AtomicLong(unitsPerSecond);
  }

  void setRate(long newUnitsPerSecond) {
    unitsPerSecond.set(newUnitsPerSecond);
  }

  /** Adds {@code units} to the debt, whatever it is. */
  void chargeUnits(long nowNanos, long units) {
    updateBalance(nowNanos, units);
  }

  /**
   * Adds {@code units} unless paying the earlier ones takes longer than {@code burstNanos}. Threads
   * that race can exceed the burst by one call each, which later callers pay for.
   */
  boolean tryAcquireUnits(long nowNanos, long units, long burstNanos) {
    if (updateBalance(nowNanos, 0).unpaidUnits() > (double) burstNanos * getUnitsPerNano()) {
      return false;
    }
    updateBalance(nowNanos, units);
    return true;
  }

  private Balance updateBalance(long nowNanos, long addedUnits) {
    double unitsPerNano = getUnitsPerNano();
    return balance.updateAndGet(
        previous -> {
          double paidUnits = (double) Math.max(0, nowNanos - previous.nanos()) * unitsPerNano;
          return new Balance(
              Math.max(previous.nanos(), nowNanos),
              Math.max(0, previous.unpaidUnits() - paidUnits) + (double) addedUnits);
        });
  }

  private double getUnitsPerNano() {
    return (double) unitsPerSecond.get() / NANOS_PER_SECOND;
  }
}
