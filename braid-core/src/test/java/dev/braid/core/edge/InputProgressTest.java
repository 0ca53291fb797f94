package dev.braid.core.edge;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.EventTime;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Partition 0 has the event time {@code n} at second {@code n}, and partition 1 is idle. */
class InputProgressTest {
  private final InputProgress progress =
      new InputProgress(TimeUnit.SECONDS.toNanos(1), TimeUnit.SECONDS.toNanos(10));
  private final long[] completeThroughMillis = new long[2];

  @BeforeEach
  void runUntilPartitionIsIdle() {
    runRounds(1, 20, 0);
    assertThat(progress.getMillis()).isEqualTo(19);
  }

  @Test
  void delayedReportOfAnIdlePartitionConfirmsNoLaterRound() {
    recordReport(0, new EventTime(21, 21), 21_000, 21);
    recordReport(1, new EventTime(0, 0), 20_250, 21);
    recordReport(0, new EventTime(22, 22), 22_000, 22);
    // Partition 1 may have received an event with the time 20 after this measurement.
    recordReport(1, new EventTime(0, 0), 20_500, 22);

    assertThat(progress.getMillis()).isEqualTo(20);

    runRounds(23, 24, 0);
    assertThat(progress.getMillis()).isEqualTo(23);
  }

  @Test
  void delayedReportConfirmsNoLaterRoundWhileTheClockOfTheBusySourceIsBehind() {
    long wallErrorMillis = -3000;
    for (int second = 21; second <= 30; second++) {
      recordReport(0, new EventTime(second, second), 1000L * second + wallErrorMillis, second);
      recordReport(1, new EventTime(0, 0), 1000L * second, second);
    }
    assertThat(progress.getMillis()).isEqualTo(29);

    recordReport(0, new EventTime(31, 31), 31_000 + wallErrorMillis, 31);
    recordReport(1, new EventTime(0, 0), 30_250, 31);
    recordReport(0, new EventTime(32, 32), 32_000 + wallErrorMillis, 32);
    // Partition 1 may have received an event with the time 30 after this measurement.
    recordReport(1, new EventTime(0, 0), 30_500, 32);

    expectFailure(
        "An idle partition's events can expire if the busy sources' clocks are behind",
        "but was: 31L",
        () -> assertThat(progress.getMillis()).isEqualTo(30));
  }

  @Test
  void roundsContinueAfterTheWallClocksWereSetBack() {
    runRounds(21, 24, -15_000);

    assertThat(progress.getMillis()).isEqualTo(23);
  }

  private void runRounds(int firstSecond, int lastSecond, long wallErrorMillis) {
    for (int second = firstSecond; second <= lastSecond; second++) {
      recordReport(0, new EventTime(second, second), 1000L * second + wallErrorMillis, second);
      recordReport(1, new EventTime(0, 0), 1000L * second + wallErrorMillis, second);
    }
  }

  private void recordReport(int partition, EventTime time, long measuredMillis, int arrivalSecond) {
    completeThroughMillis[partition] = measuredMillis;
    progress.recordReport(
        partition, time, completeThroughMillis, TimeUnit.SECONDS.toNanos(arrivalSecond));
  }
}
