package dev.braid.core.task;

/** Limits the scans of all rankings on one event loop to half of its time. */
public final class ScanPacer {
  private long reservedUntilNanos = Long.MIN_VALUE;

  /**
   * Records the work of one scan from {@code startNanos} to {@code endNanos}, and returns when that
   * scan may continue. The scans thus take turns.
   */
  public long recordWork(long startNanos, long endNanos) {
    reservedUntilNanos = Math.max(reservedUntilNanos, startNanos) + 2 * (endNanos - startNanos);
    return reservedUntilNanos;
  }
}
