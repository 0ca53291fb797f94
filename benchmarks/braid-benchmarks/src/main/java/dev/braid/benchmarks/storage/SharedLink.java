package dev.braid.benchmarks.storage;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * One direction of a link that all connections share. Each sends one chunk at a time, so they get
 * equal shares, and a small reply does not wait for a whole download.
 */
final class SharedLink {
  /** Unused time up to this much is kept, which makes up for threads that wake late. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private long bytesPerSecond = StoreProxy.UNLIMITED;
  private long busyUntilNanos = System.nanoTime();

  synchronized void setBandwidth(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns when the link has carried {@code byteCount} more bytes. */
  void waitForTransfer(int byteCount) {
    sleepUntil(reserveTime(byteCount));
  }

  static void sleepUntil(long deadlineNanos) {
    while (deadlineNanos - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }

  private synchronized long reserveTime(int byteCount) {
    busyUntilNanos =
        Math.max(busyUntilNanos, System.nanoTime() - MAX_CREDIT_NANOS)
            + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    return busyUntilNanos;
  }
}
