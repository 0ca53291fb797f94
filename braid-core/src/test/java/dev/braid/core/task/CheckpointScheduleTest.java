package dev.braid.core.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Clock;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.task.Checkpointer.Urgency;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointScheduleTest {
  private static final long SECOND = 1_000_000_000;
  private static final int DURATION_SECONDS = 600;

  @ParameterizedTest
  @CsvSource({"1, 25000", "4, 25000", "256, 100000", "19000, 100000"})
  void onlySmallJobsCheckpointSooner(int aggregateCount, long expectedBudget) {
    assertThat(createBudget(aggregateCount).getReplayBudget()).isEqualTo(expectedBudget);
  }

  @Test
  void offsetsCauseARoundOnlyAfterEnoughEventsAndTime() {
    CheckpointBudget budget = createBudget(2000);

    assertThat(budget.permitsRound(2000 * 10_000L, 21 * SECOND)).isTrue();
    assertThat(budget.permitsRound(2000 * 10_000L - 1, 21 * SECOND)).isFalse();
    assertThat(budget.permitsRound(2000 * 10_000L, 20 * SECOND)).isFalse();
  }

  @Test
  void rackOfAHotSourceGetsThePartitionsShareOfTheBudget() {
    CheckpointBudget budget = createBudget(19_500);

    assertThat(budget.permitsRackRound(15.0 / 2000, 0.25, 4 * SECOND)).isTrue();
    assertThat(budget.permitsRackRound(15.0 / 2000, 0.25, 3 * SECOND)).isFalse();
    assertThat(budget.permitsRackRound(15.0 / 2000, 0.005, 60 * SECOND)).isFalse();
    assertThat(budget.permitsRackRound(1.0 / 3, 0.25, 60 * SECOND)).isFalse();
  }

  @Test
  void largestJobStaysWithinItsBudgetInEverySecond() {
    IntSummaryStatistics rates =
        countCheckpoints(19_500, Urgency.BY_AGE, capturedNanos -> capturedNanos);

    assertThat(rates.getAverage()).isBetween(520.0, 600.0);
    assertThat(rates.getMax()).isLessThan(700);
  }

  @Test
  void inputAfterAnIdlePeriodCausesNoBurst() {
    IntSummaryStatistics rates =
        countCheckpoints(
            19_500, Urgency.BY_AGE, capturedNanos -> Math.max(capturedNanos, 120 * SECOND));

    assertThat(rates.getMax()).isLessThan(700);
  }

  @ParameterizedTest
  @CsvSource({"200, 2", "200, 5", "200, 9", "200, 20", "2000, 7"})
  void tasksThatExceedTheirReplayBudgetsTogetherCheckpointApart(int aggregateCount, int seconds) {
    IntSummaryStatistics rates =
        countCheckpoints(
            aggregateCount, Urgency.BY_REPLAY, capturedNanos -> capturedNanos + seconds * SECOND);

    assertThat(rates.getAverage() / (2 * aggregateCount)).isBetween(0.5 / seconds, 1.0 / seconds);
    assertThat((double) rates.getMax()).isLessThan(3 * rates.getAverage());
  }

  @Test
  void taskOfALargeJobSkipsOneOptionalCheckpointInARow() {
    CheckpointBudget budget = createBudget(19_500);
    CheckpointSchedule schedule = new CheckpointSchedule(TaskSettings.DEFAULT, 1);
    schedule.recordCapture(0, 0);
    long dueNanos = schedule.computeDueNanos(Urgency.BY_AGE, budget, 0);

    assertThat(schedule.trySkipTick(Urgency.BY_AGE, createBudget(8), dueNanos)).isFalse();
    assertThat(schedule.trySkipTick(Urgency.IMMEDIATE, budget, dueNanos)).isFalse();
    assertThat(schedule.trySkipTick(Urgency.BY_VOLUME, budget, dueNanos)).isFalse();
    assertThat(schedule.trySkipTick(Urgency.BY_AGE, budget, dueNanos)).isTrue();
    long nextNanos = schedule.computeDueNanos(Urgency.BY_AGE, budget, dueNanos);
    assertThat(nextNanos).isEqualTo(dueNanos + budget.getIntervalNanos());
    assertThat(schedule.trySkipTick(Urgency.BY_AGE, budget, nextNanos)).isFalse();
    schedule.recordCapture(nextNanos, 0);
    assertThat(schedule.trySkipTick(Urgency.BY_AGE, budget, nextNanos)).isTrue();
  }

  @Test
  void busyTaskWaitsOnlyForTheMinimumInterval() {
    CheckpointSchedule schedule = new CheckpointSchedule(TaskSettings.DEFAULT, 1);
    schedule.recordCapture(0, 0);

    assertThat(schedule.computeDueNanos(Urgency.BY_REPLAY, createBudget(19_500), SECOND / 2))
        .isEqualTo(SECOND);
  }

  /**
   * Returns the statistics of the checkpoints in each second, for the owners of two views that
   * start together. {@code getUrgentNanos} maps the time of a capture to that of the next {@code
   * urgency}.
   */
  private static IntSummaryStatistics countCheckpoints(
      int aggregateCount, Urgency urgency, LongUnaryOperator getUrgentNanos) {
    CheckpointBudget budget = createBudget(aggregateCount);
    int[] countsBySecond = new int[DURATION_SECONDS];
    for (int task = 0; task < 2 * aggregateCount; task++) {
      CheckpointSchedule schedule = new CheckpointSchedule(TaskSettings.DEFAULT, task);
      long nowNanos = 0;
      while (true) {
        schedule.recordCapture(nowNanos, 0);
        assertThat(schedule.computeDueNanos(Urgency.NONE, budget, nowNanos)).isEqualTo(Clock.NEVER);
        long dueNanos =
            schedule.computeDueNanos(urgency, budget, getUrgentNanos.applyAsLong(nowNanos));
        nowNanos = dueNanos + SECOND / 100;
        if (nowNanos >= DURATION_SECONDS * SECOND) {
          break;
        }
        countsBySecond[(int) (nowNanos / SECOND)]++;
      }
    }
    return Arrays.stream(countsBySecond).summaryStatistics();
  }

  private static CheckpointBudget createBudget(int aggregateCount) {
    return new CheckpointBudget(
        TaskSettings.DEFAULT,
        SampleTopologies.createTopology(Parallelism.ofAggregateCount(aggregateCount), 4, 4));
  }
}
