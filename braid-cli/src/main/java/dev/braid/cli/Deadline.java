package dev.braid.cli;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** A point in time on the monotonic clock, until which a command polls. */
public final class Deadline {
  private static final long POLL_INTERVAL_MILLIS = 25;

  private final long expiryNanos;

  public Deadline(Duration timeout) {
    expiryNanos = System.nanoTime() + timeout.toNanos();
  }

  /** Returns the time until the deadline, which is negative after it. */
  public Duration getRemainingTime() {
    return Duration.ofNanos(expiryNanos - System.nanoTime());
  }

  /** Polls {@code condition} at least once, and returns whether it held before the deadline. */
  public boolean waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      if (!waitForRetry()) {
        return false;
      }
    }
    return true;
  }

  /** Sleeps for one poll interval and returns true, or returns false if the deadline has passed. */
  public boolean waitForRetry() {
    return waitForRetry(Duration.ofMillis(POLL_INTERVAL_MILLIS));
  }

  /** Like {@link #waitForRetry()}, with another poll interval. */
  public boolean waitForRetry(Duration interval) {
    if (System.nanoTime() - expiryNanos >= 0) {
      return false;
    }
    try {
      Thread.sleep(interval.toMillis());
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("interrupted while waiting", e);
    }
  }
}
