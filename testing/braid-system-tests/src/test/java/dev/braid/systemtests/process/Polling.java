package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.Deadline;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;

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

  /** For work that is bound by the CPU. The timeout starts again whenever the count has risen. */
  static void waitUntilCount(String description, int expectedCount, IntSupplier counter) {
    AtomicInteger count = new AtomicInteger();
    while (count.get() < expectedCount) {
      int previousCount = count.get();
      waitUntilAsserted(
          () -> {
            count.set(counter.getAsInt());
            assertThat(count.get())
                .as("%s, of %d", description, expectedCount)
                .isGreaterThan(previousCount);
          });
    }
    assertThat(count.get()).as(description).isEqualTo(expectedCount);
  }
}
