package dev.braid.core.schema;

import java.util.concurrent.TimeUnit;

/** A token bucket for requests to a registry, whose rate falls while the registry denies them. */
final class RegistryRateLimiter {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(125);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Lets a source that starts or recovers check 20 ids without a delay. */
  private static final long BURST_NANOS = 19 * MIN_INTERVAL_NANOS;

  private long intervalNanos = MIN_INTERVAL_NANOS;
  private long nextRequestNanos = Long.MIN_VALUE;
  private long lastBackoffNanos = Long.MIN_VALUE;

  /** Takes a token and returns 0, or returns the time until one is available. */
  long tryAcquireToken(long nowNanos) {
    if (nextRequestNanos > nowNanos) {
      return nextRequestNanos - nowNanos;
    }
    nextRequestNanos = Math.max(nextRequestNanos, nowNanos - BURST_NANOS) + intervalNanos;
    return 0;
  }

  /** Concurrent requests double the interval only once. */
  void recordDenial(long requestNanos, long nowNanos) {
    if (requestNanos > lastBackoffNanos) {
      lastBackoffNanos = nowNanos;
      intervalNanos = Math.min(MAX_INTERVAL_NANOS, 2 * intervalNanos);
      nextRequestNanos = nowNanos + intervalNanos;
    }
  }

  void reduceBackoff() {
    intervalNanos = Math.max(MIN_INTERVAL_NANOS, intervalNanos - intervalNanos / 8);
  }
}
