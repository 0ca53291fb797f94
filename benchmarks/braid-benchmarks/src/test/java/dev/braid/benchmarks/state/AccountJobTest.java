package dev.braid.benchmarks.state;

import static dev.braid.benchmarks.state.TestJob.ACCOUNTS;
import static dev.braid.benchmarks.state.TestJob.JOB;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AccountJobTest {
  private final int rank = TestJob.findRank(true);

  @Test
  void theOldTotalsPlusAPrefixOfTheEventsAreRight() {
    for (int eventCount : new int[] {0, 1, 17}) {
      for (int account : new int[] {rank, TestJob.findRank(false)}) {
        assertThat(JOB.countCoveredEvents(account, TestJob.computeRow(account, eventCount)))
            .isEqualTo(eventCount);
      }
    }
  }

  @Test
  void aRowThatStartedFromZeroIsWrong() {
    assertThat(JOB.countCoveredEvents(rank, Totals.ABSENT)).isNegative();
    assertThat(JOB.countCoveredEvents(rank, Totals.ABSENT.addEvents(rank, 3))).isNegative();
  }

  @Test
  void aRowWithARepeatedOrASkippedEventIsWrong() {
    Totals row = TestJob.computeRow(rank, 2);
    for (int ordinal : new int[] {2, 4}) {
      Totals wrong =
          new Totals(row.version() + 1, row.amount() + Totals.getEventAmount(rank, ordinal));
      assertThat(JOB.countCoveredEvents(rank, wrong)).isNegative();
    }
  }

  @Test
  void theTotalsOfAnOverwrittenRunAreWrong() {
    int oldestRun = ACCOUNTS.getRunCount() - 1;
    assertThat(
            IntStream.range(0, TestJob.ACCOUNT_COUNT)
                .filter(account -> JOB.isSeeded(account) && ACCOUNTS.isInRun(account, 0)))
        .isNotEmpty()
        .allMatch(
            account ->
                JOB.countCoveredEvents(account, ACCOUNTS.getTotalsInRun(account, oldestRun)) < 0);
  }
}
