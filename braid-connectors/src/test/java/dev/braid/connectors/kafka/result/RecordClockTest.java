package dev.braid.connectors.kafka.result;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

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
  void firstTransactionHasATimestampNearThatOfItsMarker() {
    RecordClock clock = new RecordClock(() -> 0);
    long timestampMillis = clock.getMillis();
    clock.recordMarker(WALL_MILLIS);

    expectFailure(
        "A worker clock that is far behind gives a sink's first rows old timestamps",
        "first timestamp",
        () -> assertThat(timestampMillis).as("first timestamp").isGreaterThan(WALL_MILLIS / 2));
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
