package dev.braid.server.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionDetectorTest {
  @Test
  void reportsCongestionUntilTenSecondsAfterTheLastLongRoundTrip() {
    CongestionDetector detector = new CongestionDetector();

    assertThat(detector.recordRoundTrip(249, 0)).isFalse();
    assertThat(detector.recordRoundTrip(250, SECONDS.toNanos(1))).isTrue();
    assertThat(detector.recordRoundTrip(400, SECONDS.toNanos(5))).isTrue();
    assertThat(detector.recordRoundTrip(10, SECONDS.toNanos(14))).isTrue();
    assertThat(detector.recordRoundTrip(10, SECONDS.toNanos(15))).isFalse();
  }
}
