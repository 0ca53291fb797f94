package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import java.util.concurrent.TimeUnit;

/** Notices that the process was paused or its machine frozen, on either clock. */
final class PauseDetector {
  private final Clock clock;
  private final long thresholdNanos;
  private long lastNanos;
  private long lastWallMillis;

  PauseDetector(Clock clock, long thresholdNanos) {
    this.clock = clock;
    this.thresholdNanos = thresholdNanos;
    lastNanos = clock.getNanos();
    lastWallMillis = clock.getWallMillis();
  }

  /** Returns the time since the previous call if that exceeds the threshold, and otherwise 0. */
  long measurePauseNanos() {
    long nanos = clock.getNanos();
    long wallMillis = clock.getWallMillis();
    long gapNanos =
        Math.max(nanos - lastNanos, TimeUnit.MILLISECONDS.toNanos(wallMillis - lastWallMillis));
    lastNanos = nanos;
    lastWallMillis = wallMillis;
    return gapNanos > thresholdNanos ? gapNanos : 0;
  }
}
