package dev.braid.systemtests.process;

import dev.braid.cli.Deadline;
import java.time.Duration;

/** Waits for what other processes do. The timeout only ends a test that has failed. */
final class Polling {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private Polling() {}

  static void waitUntilAsserted(Runnable assertion) {
    Deadline deadline = new Deadline(TIMEOUT);
    while (true) {
      try {
        assertion.run();
        return;
      } catch (AssertionError failure) {
        if (!deadline.waitForRetry()) {
          throw failure;
        }
      }
    }
  }
}
