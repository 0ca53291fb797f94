package dev.braid.core.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SendIntervalsTest {
  private static final long MILLISECOND = 1_000_000;

  @ParameterizedTest
  @CsvSource({
    "8, 4, 10, 250, 2000",
    "8, 12, 10, 250, 2000",
    "256, 4, 31, 250, 2000",
    "32, 16, 15, 250, 2000",
    "128, 64, 62, 500, 8000",
    "128, 60, 62, 500, 8000",
    "2400, 272, 250, 500, 8000",
    "19000, 2000, 250, 750, 18000"
  })
  void intervalsGrowWithTheNumbersOfReceiversAndWorkers(
      int aggregateCount, int workerCount, long flushMillis, long noticeMillis, long statusMillis) {
    SendIntervals intervals = createSendIntervals(aggregateCount, workerCount, "a:1");

    assertThat(measurePeriodMillis(intervals::getNextFlushNanos)).isEqualTo(flushMillis);
    assertThat(measurePeriodMillis(intervals::getNextNoticeNanos)).isEqualTo(noticeMillis);
    assertThat(measurePeriodMillis(intervals::getNextStatusNanos)).isEqualTo(statusMillis);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "4, 0", "37, 0", "64, 6250", "272, 25000", "10000, 25000"})
  void onlyLargeClustersHaveRounds(int workerCount, long expectedMicros) {
    assertThat(SendIntervals.computeRoundNanos(workerCount) / 1000).isEqualTo(expectedMicros);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 16, 30, 64, 100, 272, 2000})
  void everyNoticeLeavesWithABatch(int workerCount) {
    SendIntervals intervals = createSendIntervals(10 * workerCount, workerCount, "a:1");
    long noticeNanos = intervals.getNextNoticeNanos(12_345);

    assertThat(intervals.getNextFlushNanos(noticeNanos - intervals.getFlushIntervalNanos()))
        .isEqualTo(noticeNanos);
  }

  @Test
  void partialTasksShareTicksOnlyInALargeCluster() {
    assertThat(measurePeriodMillis(createSendIntervals(2400, 272, "a:1")::getNextPartialFlushNanos))
        .isEqualTo(62);
    assertThat(createSendIntervals(8, 4, "a:1").getNextPartialFlushNanos(7))
        .isEqualTo(7 + 10 * MILLISECOND);
  }

  @Test
  void completeThroughOfTheLargestJobAgesByLessThanTwoSeconds() {
    long noticeMillis =
        measurePeriodMillis(createSendIntervals(90_000, 10_000, "a:1")::getNextNoticeNanos);

    assertThat(TaskSettings.DEFAULT.progressIntervalNanos() / MILLISECOND + 2 * noticeMillis)
        .isLessThan(2000);
  }

  @Test
  void retriesShareTicksOnlyInALargeCluster() {
    long intervalNanos = 640 * MILLISECOND;
    SendIntervals large = createSendIntervals(3000, 300, "a:1");
    long tickNanos = large.getNextRetryNanos(0, intervalNanos);

    assertThat(large.getNextRetryNanos(tickNanos + 100 * MILLISECOND, intervalNanos))
        .isEqualTo(tickNanos + intervalNanos);
    assertThat(createSendIntervals(8, 4, "a:1").getNextRetryNanos(7, intervalNanos))
        .isEqualTo(7 + intervalNanos);
  }

  @Test
  void tasksOfOneWorkerMeetAtATickThatOtherWorkersDoNotShare() {
    long tickNanos = createSendIntervals(8, 4, "a:1").getNextNoticeNanos(0);
    long nextTickNanos = tickNanos + 250 * MILLISECOND;

    assertThat(createSendIntervals(8, 4, "a:1").getNextNoticeNanos(tickNanos + 100 * MILLISECOND))
        .isEqualTo(nextTickNanos);
    assertThat(createSendIntervals(8, 4, "b:1").getNextNoticeNanos(tickNanos))
        .isNotEqualTo(nextTickNanos);
  }

  private static long measurePeriodMillis(LongUnaryOperator findNextNanos) {
    long tickNanos = findNextNanos.applyAsLong(-12_345);
    return (findNextNanos.applyAsLong(tickNanos) - tickNanos) / MILLISECOND;
  }

  private static SendIntervals createSendIntervals(
      int aggregateCount, int workerCount, String address) {
    return new SendIntervals(
        TaskSettings.DEFAULT,
        SampleTopologies.createTopology(Parallelism.ofAggregateCount(aggregateCount), 4, 4),
        workerCount,
        address);
  }
}
