package dev.braid.state.store;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A thread-safe rate limit. Units are reserved in order and paid off at the current rate, so a new
 * rate also applies to those who already wait.
 */
final class RateLimiter {
  private static final double NANOS_PER_SECOND = 1e9;

  private final AtomicLong unitsPerSecond;
  private final AtomicReference<Balance> balance = new AtomicReference<>(new Balance(0, 0, 0));

  /** At time {@code nanos}, {@code unpaidUnits} of all units ever reserved were not paid yet. */
  private record Balance(long nanos, long reservedUnits, double unpaidUnits) {
    Balance payUntil(long nowNanos, double unitsPerNano) {
      double paidUnits = (double) Math.max(0, nowNanos - nanos) * unitsPerNano;
      return new Balance(
          Math.max(nanos, nowNanos), reservedUnits, Math.max(0, unpaidUnits - paidUnits));
    }

    Balance addUnits(long units) {
      return new Balance(nanos, reservedUnits + units, unpaidUnits + (double) units);
    }
  }

  RateLimiter(long unitsPerSecond) {
    this.unitsPerSecond = new AtomicLong(unitsPerSecond);
  }

  void setRate(long newUnitsPerSecond) {
    unitsPerSecond.set(newUnitsPerSecond);
  }

  /** Reserves {@code units} and returns a ticket for {@link #computeWaitNanos}. */
  long reserveUnits(long nowNanos, long units) {
    return updateBalance(nowNanos, units).reservedUnits() - units;
  }

  /** Charges {@code units} ahead of all reservations, which wait that much longer. */
  void chargeUnits(long nowNanos, long units) {
    double unitsPerNano = getUnitsPerNano();
    balance.updateAndGet(
        previous -> {
          Balance paid = previous.payUntil(nowNanos, unitsPerNano);
          return new Balance(
              paid.nanos(), paid.reservedUnits(), paid.unpaidUnits() + (double) units);
        });
  }

  /** Returns how long it takes to pay the reservations before {@code ticket}, or 0. */
  long computeWaitNanos(long nowNanos, long ticket) {
    Balance current = updateBalance(nowNanos, 0);
    double unitsAhead = current.unpaidUnits() - (double) (current.reservedUnits() - ticket);
    return (long) Math.ceil(Math.max(0, unitsAhead) / getUnitsPerNano());
  }

  /**
   * Reserves one unit unless paying the earlier ones takes longer than {@code burstNanos}. Threads
   * that race can exceed the burst by one unit each, which later callers pay for.
   */
  boolean tryAcquireUnit(long nowNanos, long burstNanos) {
    if (updateBalance(nowNanos, 0).unpaidUnits() > (double) burstNanos * getUnitsPerNano()) {
      return false;
    }
    updateBalance(nowNanos, 1);
    return true;
  }

  private Balance updateBalance(long nowNanos, long addedUnits) {
    double unitsPerNano = getUnitsPerNano();
    return balance.updateAndGet(
        previous -> previous.payUntil(nowNanos, unitsPerNano).addUnits(addedUnits));
  }

  private double getUnitsPerNano() {
    return (double) unitsPerSecond.get() / NANOS_PER_SECOND;
  }
}
