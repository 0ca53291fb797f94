package dev.braid.connectors.kafka.fetch;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.metrics.MetricConfig;
import org.apache.kafka.common.metrics.stats.Rate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads an endless backlog in simulated time, against the statistic that brokers enforce. */
class QuotaPacerTest {
  private static final MetricConfig WINDOW = new MetricConfig().samples(11).timeWindow(1, SECONDS);
  private static final int ROUND_TRIP_MILLIS = 10;

  private final QuotaPacer pacer = new QuotaPacer();
  private final Rate brokerRate = new Rate();
  private long nowMillis;

  private record Outcome(double bytesPerSecond, long longestPauseMillis) {}

  @Test
  void doesNotPaceWithoutAThrottle() {
    assertThat(readBacklog(10, Double.MAX_VALUE).bytesPerSecond())
        .isEqualTo(FetchBudget.MAX_REQUEST_BYTES * 1000.0 / ROUND_TRIP_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(doubles = {200e3, 1e6, 20e6})
  void usesMostOfAQuotaWithoutLongPauses(double quota) {
    readBacklog(60, quota);

    Outcome outcome = readBacklog(600, quota);

    assertThat(outcome.bytesPerSecond()).isGreaterThan(0.75 * quota);
    assertThat(outcome.longestPauseMillis()).isLessThan(4000);
  }

  @Test
  void regainsFullSpeedAfterTheQuotaIsLifted() {
    readBacklog(60, 1e6);
    readBacklog(90, Double.MAX_VALUE);

    assertThat(readBacklog(10, Double.MAX_VALUE).bytesPerSecond()).isGreaterThan(300e6);
  }

  private Outcome readBacklog(int durationSeconds, double quota) {
    long endMillis = nowMillis + SECONDS.toMillis(durationSeconds);
    long lastResponseMillis = nowMillis;
    long longestPauseMillis = 0;
    double totalBytes = 0;
    for (; nowMillis < endMillis; nowMillis += ROUND_TRIP_MILLIS) {
      longestPauseMillis = Math.max(longestPauseMillis, nowMillis - lastResponseMillis);
      if (pacer.computeDelayMillis(nowMillis) > 0) {
        continue;
      }
      int sizeBytes = pacer.limitRequestBytes(FetchBudget.MAX_REQUEST_BYTES);
      brokerRate.record(WINDOW, sizeBytes, nowMillis);
      if (brokerRate.measure(WINDOW, nowMillis) > quota) {
        brokerRate.record(WINDOW, -sizeBytes, nowMillis);
        pacer.recordThrottle(nowMillis);
      } else {
        pacer.recordResponse(sizeBytes, nowMillis, nowMillis);
        totalBytes += sizeBytes;
        lastResponseMillis = nowMillis;
      }
    }
    return new Outcome(totalBytes / durationSeconds, longestPauseMillis);
  }
}
