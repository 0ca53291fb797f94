package dev.braid.connectors.kafka.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MonotonicTimeTest {
  @Test
  void millisecondsCountTheMonotonicTimeSinceCreation() {
    long startNanos = System.nanoTime();
    MonotonicTime time = new MonotonicTime();

    time.sleep(20);

    assertThat(time.milliseconds())
        .isBetween(19L, NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }
}
