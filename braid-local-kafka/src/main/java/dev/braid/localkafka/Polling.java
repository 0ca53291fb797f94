package dev.braid.localkafka;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for a state of another process. */
final class Polling {
  private static final long INTERVAL_MILLIS = 20;

  interface Condition {
    boolean isMet() throws IOException;
  }

  private Polling() {}

  /** Returns false if {@code condition} was not met within {@code timeout}. */
  static boolean waitUntil(Condition condition, Duration timeout) throws IOException {
    long startNanos = System.nanoTime();
    while (!condition.isMet()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      try {
        Thread.sleep(INTERVAL_MILLIS);
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while waiting for Kafka");
      }
    }
    return true;
  }
}
