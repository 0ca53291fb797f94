package dev.braid.core.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CadenceTest {
  private static final long MILLISECOND = 1_000_000;

  @ParameterizedTest
  @CsvSource({
    "8, 10, 250, 2000",
    "256, 40, 250, 2000",
    "3000, 80, 500, 8000",
    "19000, 80, 1000, 32000"
  })
  void intervalsGrowWithTheNumberOfReceivers(
      int aggregateCount, long flushMillis, long noticeMillis, long statusMillis) {
    Cadence cadence = createCadence(aggregateCount, "a:1");

    assertThat(measurePeriodMillis(cadence::getNextFlushNanos)).isEqualTo(flushMillis);
    assertThat(measurePeriodMillis(cadence::getNextNoticeNanos)).isEqualTo(noticeMillis);
    assertThat(measurePeriodMillis(cadence::getNextStatusNanos)).isEqualTo(statusMillis);
  }

  @Test
  void tasksOfOneWorkerMeetAtATickThatOtherWorkersDoNotShare() {
    long tickNanos = createCadence(8, "a:1").getNextNoticeNanos(0);
    long nextTickNanos = tickNanos + 250 * MILLISECOND;

    assertThat(createCadence(8, "a:1").getNextNoticeNanos(tickNanos + 100 * MILLISECOND))
        .isEqualTo(nextTickNanos);
    assertThat(createCadence(8, "b:1").getNextNoticeNanos(tickNanos)).isNotEqualTo(nextTickNanos);
  }

  private static long measurePeriodMillis(LongUnaryOperator findNextNanos) {
    long tickNanos = findNextNanos.applyAsLong(-12_345);
    return (findNextNanos.applyAsLong(tickNanos) - tickNanos) / MILLISECOND;
  }

  private static Cadence createCadence(int aggregateCount, String address) {
    return new Cadence(
        TaskSettings.DEFAULT,
        SampleTopologies.createTopology(Parallelism.ofAggregateCount(aggregateCount), 4, 4),
        address);
  }
}
