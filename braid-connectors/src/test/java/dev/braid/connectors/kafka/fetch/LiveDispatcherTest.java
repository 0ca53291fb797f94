package dev.braid.connectors.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LiveDispatcherTest {
  @ParameterizedTest
  @CsvSource({
    "100, 1, 20",
    "100, 4, 5",
    "100000, 4, 40",
    "79000000, 4, 40",
    "81000000, 4, 20",
    "81000000, 8, 40"
  })
  void selectsTheIntervalByTheRateOfEachReader(
      double bytesPerSecond, int readerCount, long expectedMillis) {
    assertThat(LiveDispatcher.selectIntervalNanos(bytesPerSecond, readerCount))
        .isEqualTo(Duration.ofMillis(expectedMillis).toNanos());
  }
}
