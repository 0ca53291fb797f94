package dev.braid.connectors.storage;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Spaces a node's writes while the store throttles them. Each task has its own back-off, but the
 * retries of 40,000 tasks alone are several times what one S3 prefix takes. It is thread-safe.
 */
final class WritePacer {
  /** At this interval, 2,000 nodes send less than the 3,500 writes a second of one S3 prefix. */
  static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /** A write that would wait longer fails at once, so that none spends its timeout waiting. */
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final double SUCCESS_FACTOR = 0.9;

  /** 0 while writes are not paced. */
  private long intervalNanos;

  private long nextWriteNanos;

  /** Returns how long one write must wait, or nothing if too many are waiting. */
  synchronized OptionalLong reserveWrite(long nowNanos) {
    long delayNanos = intervalNanos == 0 ? 0 : Math.max(0, nextWriteNanos - nowNanos);
    if (delayNanos > MAX_DELAY_NANOS) {
      return OptionalLong.empty();
    }
    nextWriteNanos = nowNanos + delayNanos + intervalNanos;
    return OptionalLong.of(delayNanos);
  }

  synchronized void recordReply(boolean isThrottled) {
    if (isThrottled) {
      intervalNanos = Math.min(MAX_INTERVAL_NANOS, Math.max(MIN_INTERVAL_NANOS, 2 * intervalNanos));
    } else {
      intervalNanos =
          intervalNanos < MIN_INTERVAL_NANOS ? 0 : (long) (intervalNanos * SUCCESS_FACTOR);
    }
  }
}
