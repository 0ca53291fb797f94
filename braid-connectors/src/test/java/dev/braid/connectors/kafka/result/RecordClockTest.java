package dev.braid.connectors.kafka.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.junit.jupiter.api.Test;

class RecordClockTest {
  private static final long WALL_MILLIS = Duration.ofHours(2).toMillis();

  @Test
  void wallClockThatIsFarBehindTheLatestMarkerIsNotUsed() {
    RecordClock clock = new RecordClock(() -> 0);
    clock.recordMarker(WALL_MILLIS);
    assertThat(clock.getMillis()).isGreaterThanOrEqualTo(WALL_MILLIS);

    clock.recordFailure(new InvalidTimestampException("refused"));
    assertThat(clock.getMillis()).isZero();
  }

  @Test
  void firstTransactionIsRepeatedIfItsTimestampIsFarBehindItsStart() {
    RecordClock clock = new RecordClock(() -> 0);

    assertThatThrownBy(() -> clock.checkTimestamp(clock.getMillis(), WALL_MILLIS))
        .hasMessageContaining("behind");

    assertThat(clock.getMillis()).isGreaterThanOrEqualTo(WALL_MILLIS);
  }

  @Test
  void onlyARefusedTimestampSwitchesTheClock() {
    RecordClock clock = new RecordClock(() -> WALL_MILLIS);
    clock.recordMarker(0);
    clock.recordFailure(new ProducerFencedException("fenced"));
    assertThat(clock.getMillis()).isEqualTo(WALL_MILLIS);

    clock.recordFailure(new InvalidTimestampException("refused"));
    assertThat(clock.getMillis()).isBetween(0L, WALL_MILLIS / 2);

    clock.recordFailure(new InvalidTimestampException("refused"));
    assertThat(clock.getMillis()).isEqualTo(WALL_MILLIS);
  }
}
