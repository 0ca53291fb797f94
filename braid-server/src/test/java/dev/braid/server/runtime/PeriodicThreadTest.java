package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeriodicThreadTest {
  @Test
  void actionThatThrowsRunsAgain() throws InterruptedException {
    CountDownLatch runs = new CountDownLatch(2);
    try (PeriodicThread thread = new PeriodicThread("test")) {
      thread.repeatAction(
          Duration.ofMillis(10),
          () -> {
            runs.countDown();
            throw new IllegalStateException("expected failure");
          });

      assertThat(runs.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }
}
