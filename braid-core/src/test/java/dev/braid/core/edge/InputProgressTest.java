package dev.braid.core.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.EventTime;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partition 0 has the event time {@code n} at second {@code n}, and partition 1 is idle. */
class InputProgressTest {
  private final InputProgress progress =
      new InputProgress(TimeUnit.SECONDS.toNanos(1), TimeUnit.SECONDS.toNanos(10));
  private final long[] completeThroughMillis = new long[2];
  private boolean isSentAtOnce;

  @BeforeEach
  void runUntilPartitionIsIdle() {
    runRounds(1, 20, 0);
    assertThat(progress.getMillis()).isEqualTo(19);
  }

  @ParameterizedTest
  @CsvSource({"OLD, true", "IDLE, false", "BEHIND, false", "ALL_SILENT, false"})
  void stallIsReportedOnlyWhileOneActivePartitionStandsStill(String input, boolean isStalled) {
    for (int second = 21; second <= 900; second++) {
      long nowMillis = 1000L * second;
      recordReport(0, input.equals("ALL_SILENT") ? 20 : nowMillis, nowMillis, second, 0);
      long eventMillis =
          switch (input) {
            case "OLD" -> 1 + second % 2;
            case "BEHIND" -> nowMillis / 10;
            default -> 0;
          };
      recordReport(1, eventMillis, nowMillis, second, 0);
    }

    assertThat(
            progress
                .findStall(TimeUnit.SECONDS.toNanos(900), partition -> "source-" + partition)
                .stream())
        .hasSize(isStalled ? 1 : 0)
        .allMatch(problem -> problem.message().contains("source-1"));
  }

  @Test
  void delayedReportOfAnIdlePartitionConfirmsNoLaterRound() {
    recordReport(0, 21, 21_000, 21, 0);
    recordReport(1, 0, 20_250, 21, 0);
    recordReport(0, 22, 22_000, 22, 0);
    // Partition 1 may have received an event with the time 20 after this measurement.
    recordReport(1, 0, 20_500, 22, 0);

    assertThat(progress.getMillis()).isEqualTo(20);

    runRounds(23, 24, 0);
    assertThat(progress.getMillis()).isEqualTo(23);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedReportConfirmsNoLaterRoundWhileTheClockOfTheBusySourceIsBehind(
      boolean isDelayedByNetwork) {
    isSentAtOnce = isDelayedByNetwork;
    long wallErrorMillis = -3000;
    for (int second = 21; second <= 30; second++) {
      recordReport(0, second, 1000L * second, second, wallErrorMillis);
      recordReport(1, 0, 1000L * second, second, 0);
    }
    assertThat(progress.getMillis()).isEqualTo(29);

    recordReport(0, 31, 31_000, 31, wallErrorMillis);
    recordReport(1, 0, 30_250, 31, 0);
    recordReport(0, 32, 32_000, 32, wallErrorMillis);
    // Partition 1 may have received an event with the time 30 after this measurement.
    recordReport(1, 0, 30_500, 32, 0);

    assertThat(progress.getMillis()).isEqualTo(30);
  }

  @Test
  void roundsContinueAfterTheWallClocksWereSetBack() {
    runRounds(21, 24, -15_000);

    assertThat(progress.getMillis()).isEqualTo(23);
  }

  private void runRounds(int firstSecond, int lastSecond, long wallErrorMillis) {
    for (int second = firstSecond; second <= lastSecond; second++) {
      recordReport(0, second, 1000L * second, second, wallErrorMillis);
      recordReport(1, 0, 1000L * second, second, wallErrorMillis);
    }
  }

  private void recordReport(
      int partition,
      long eventMillis,
      long measuredMillis,
      int arrivalSecond,
      long wallErrorMillis) {
    // Each source's monotonic clock has another origin.
    long originNanos = TimeUnit.HOURS.toNanos(1 + partition);
    EventTime time =
        new EventTime(
            eventMillis,
            /* lastOffset= */ eventMillis,
            originNanos + TimeUnit.MILLISECONDS.toNanos(measuredMillis),
            originNanos
                + TimeUnit.MILLISECONDS.toNanos(
                    isSentAtOnce ? measuredMillis : 1000L * arrivalSecond));
    completeThroughMillis[partition] = measuredMillis + wallErrorMillis;
    progress.recordReport(
        partition, time, completeThroughMillis, TimeUnit.SECONDS.toNanos(arrivalSecond));
  }
}
