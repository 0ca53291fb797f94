package dev.braid.state.store;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Tells from a worker's last small PUT whether the object store is slow. It is thread-safe. */
final class WriteLatency {
  private static final int MAX_SMALL_OBJECT_BYTES = 1 << 20;
  private static final long MAX_NORMAL_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After this time, the next write measures the latency again. */
  private static final long SAMPLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final AtomicLong slowUntilNanos = new AtomicLong(Long.MIN_VALUE);

  /** The time from {@code startNanos} includes the failed attempts. */
  void recordWrite(int sizeBytes, long startNanos, long nowNanos) {
    if (sizeBytes <= MAX_SMALL_OBJECT_BYTES) {
      boolean isSlow = nowNanos - startNanos > MAX_NORMAL_LATENCY_NANOS;
      slowUntilNanos.set(isSlow ? nowNanos + SAMPLE_LIFETIME_NANOS : Long.MIN_VALUE);
    }
  }

  /** Any request that fails slowly counts like a slow write. */
  void recordFailure(long startNanos, long nowNanos) {
    if (nowNanos - startNanos > MAX_NORMAL_LATENCY_NANOS) {
      slowUntilNanos.set(nowNanos + SAMPLE_LIFETIME_NANOS);
    }
  }

  boolean isSlow(long nowNanos) {
    return nowNanos < slowUntilNanos.get();
  }
}
