package dev.braid.blackbox.record;

import dev.braid.blackbox.history.Stall;
import java.lang.management.ManagementFactory;
import java.lang.management.OperatingSystemMXBean;

/** Measures the overload of the recorder's machine. */
final class StallMonitor {
  private static final long TIMER_MILLIS = 10;
  private static final long SAMPLE_MICROS = 1_000_000;

  private StallMonitor() {}

  /** Blocks for about one second. */
  static Stall measureStall() throws InterruptedException {
    long nowMicros = RecorderClock.getMicros();
    long endMicros = nowMicros + SAMPLE_MICROS;
    long maxDelayMicros = 0;
    while (nowMicros < endMicros) {
      long expectedMicros = nowMicros + TIMER_MILLIS * 1000;
      Thread.sleep(TIMER_MILLIS);
      nowMicros = RecorderClock.getMicros();
      maxDelayMicros = Math.max(maxDelayMicros, nowMicros - expectedMicros);
    }
    OperatingSystemMXBean system = ManagementFactory.getOperatingSystemMXBean();
    return new Stall(
        nowMicros, maxDelayMicros, system.getSystemLoadAverage() / system.getAvailableProcessors());
  }
}
