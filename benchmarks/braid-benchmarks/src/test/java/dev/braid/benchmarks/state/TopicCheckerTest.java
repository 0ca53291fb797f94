package dev.braid.benchmarks.state;

import static dev.braid.benchmarks.state.TestJob.ACCOUNTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.pollenfeed.Violations;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TopicCheckerTest {
  private static final int EVENT_COUNT = 10_000;

  private final EventSchedule schedule = new EventSchedule(ACCOUNTS, 3, 100, 0, EVENT_COUNT, 8_000);
  private final Violations violations = new Violations();
  private final TopicChecker checker = new TopicChecker(TestJob.JOB, schedule, violations);
  private final Int2IntOpenHashMap unpublishedEvents = new Int2IntOpenHashMap();
  private final int rank =
      IntStream.range(0, 1000)
          .filter(account -> TestJob.JOB.isSeeded(account))
          .filter(account -> schedule.countEvents(account, EVENT_COUNT) >= 3)
          .findFirst()
          .orElseThrow();

  @Test
  void aRowForEachEventIsExact() {
    publishEvents(EVENT_COUNT);

    checker.checkEventCount(EVENT_COUNT);

    assertThat(violations.getCount()).isZero();
  }

  @Test
  void aMissingEventIsAViolation() {
    publishEvents(EVENT_COUNT - 1);

    checker.checkEventCount(EVENT_COUNT);

    assertThat(violations.getCount()).isOne();
  }

  @Test
  void anEventIsTimedByTheFirstRowThatCoversIt() {
    publishRow(rank, TestJob.computeRow(rank, 2), 50);
    publishRow(rank, TestJob.computeRow(rank, 3), 70);

    assertThat(
            IntStream.iterate(schedule.findFirstEvent(rank), schedule::findNextEvent)
                .limit(3)
                .mapToLong(checker::getPublishedNanos))
        .containsExactly(50L, 50L, 70L);
  }

  @Test
  void aRepeatedRowAndAnOlderRowAreViolations() {
    publishRow(rank, TestJob.computeRow(rank, 2), 1);
    publishRow(rank, TestJob.computeRow(rank, 2), 2);
    publishRow(rank, TestJob.computeRow(rank, 1), 3);

    assertThat(violations.getCount()).isEqualTo(2);
  }

  @Test
  void aRowWithoutTheOldTotalsAndARowBeyondAllEventsAreViolations() {
    publishRow(rank, Totals.ABSENT.addEvents(rank, 1), 1);
    publishRow(rank, TestJob.computeRow(rank, schedule.countEvents(rank, EVENT_COUNT) + 1), 2);

    assertThat(violations.getCount()).isEqualTo(2);
  }

  @Test
  void anEventIsActiveOnlyAfterAnEarlierOneOfAnAccountSeenInTheMinuteBeforeTheFault() {
    for (int index = 8_000; index < EVENT_COUNT; index += 7) {
      int account = schedule.getRank(index);
      assertThat(schedule.isActiveEvent(index))
          .isEqualTo(IntStream.range(2_000, 8_000).anyMatch(at -> schedule.getRank(at) == account));
    }
  }

  private void publishEvents(int eventCount) {
    for (int index = 0; index < eventCount; index++) {
      int account = schedule.getRank(index);
      publishRow(account, TestJob.computeRow(account, schedule.getOrdinal(index)), index);
    }
  }

  private void publishRow(int account, Totals row, long arrivalNanos) {
    checker.acceptRow(ACCOUNTS.encodeKey(account), row, arrivalNanos, unpublishedEvents);
  }
}
