package dev.braid.core.coordinator;

import org.jspecify.annotations.Nullable;

/** The arrival times of the first and the last of a series of equal reports. */
record ReportPeriod(long firstNanos, long lastNanos) {
  /**
   * Extends {@code period}, or starts a new one if its last report is older than {@code
   * timeoutNanos}.
   */
  static ReportPeriod addReport(@Nullable ReportPeriod period, long nowNanos, long timeoutNanos) {
    return period == null || nowNanos - period.lastNanos > timeoutNanos
        ? new ReportPeriod(nowNanos, nowNanos)
        : new ReportPeriod(period.firstNanos, nowNanos);
  }

  long getDurationNanos() {
    return lastNanos - firstNanos;
  }
}
