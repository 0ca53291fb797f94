package dev.braid.core.coordinator.grant;

import dev.braid.base.runtime.Clock;
import dev.braid.core.lease.SendTime;
import java.util.concurrent.TimeUnit;

/** Notices that the process was paused or its machine frozen, on either clock. */
public final class PauseDetector {
  private final Clock clock;
  private final long thresholdNanos;
  private SendTime lastCheckTime;

  public PauseDetector(Clock clock, long thresholdNanos) {
    this.clock = clock;
    this.thresholdNanos = thresholdNanos;
    lastCheckTime = SendTime.readClock(clock);
  }

  static long measureGapNanos(SendTime start, SendTime end) {
    return Math.max(
        end.nanos() - start.nanos(),
        TimeUnit.MILLISECONDS.toNanos(end.wallMillis() - start.wallMillis()));
  }

  public SendTime getLastCheckTime() {
    return lastCheckTime;
  }

  /** Returns the time since the previous call if that exceeds the threshold, and otherwise 0. */
  public long measurePauseNanos() {
    SendTime previous = lastCheckTime;
    lastCheckTime = SendTime.readClock(clock);
    long gapNanos = measureGapNanos(previous, lastCheckTime);
    return gapNanos > thresholdNanos ? gapNanos : 0;
  }
}
