package dev.braid.blackbox.record;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;

/**
 * Epoch time that follows the monotonic clock, so that a step of the wall clock reorders nothing.
 */
public final class RecorderClock {
  // Reading the wall clock last makes times late rather than early, which is the safe error when
  // an acknowledgement is compared with complete_through.
  private static final long ORIGIN_NANOS = System.nanoTime();

  @SuppressWarnings("TimeInStaticInitializer") // All times of a process share this origin.
  private static final long ORIGIN_MICROS = convertToMicros(Instant.now());

  private static final long POLL_INTERVAL_MILLIS = 50;

  private RecorderClock() {}

  public static long getMicros() {
    return ORIGIN_MICROS + (System.nanoTime() - ORIGIN_NANOS) / 1000;
  }

  public static long getMillis() {
    return getMicros() / 1000;
  }

  static long convertToMicros(Instant time) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, time);
  }

  /** Returns false if {@code condition} is not met within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, Callable<Boolean> condition) throws Exception {
    long deadlineMillis = getMillis() + timeout.toMillis();
    while (!condition.call()) {
      if (getMillis() > deadlineMillis) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    return true;
  }
}
