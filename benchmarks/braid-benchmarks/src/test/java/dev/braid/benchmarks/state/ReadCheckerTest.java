package dev.braid.benchmarks.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.benchmarks.state.ReadChecker.Read;
import dev.braid.benchmarks.state.ReadChecker.Sample;
import dev.braid.cli.pollenfeed.Violations;
import org.junit.jupiter.api.Test;

class ReadCheckerTest {
  private final Violations violations = new Violations();
  private final ReadChecker checker = new ReadChecker(TestJob.JOB, violations);
  private final int rank = TestJob.findRank(true);

  @Test
  void aReadEndsWithTheFirstRowThatCoversItsEvent() {
    Read read = new Read(rank, 2, 0);
    checker.addRead(read);

    for (int eventCount = 1; eventCount <= 3; eventCount++) {
      checker.acceptRow(read, TestJob.computeRow(rank, eventCount), 10L * eventCount);
    }

    assertThat(checker.finishReads()).containsExactly(new Sample(read, 20));
    assertThat(violations.getCount()).isZero();
  }

  @Test
  void aColdAccountThatIsReportedAbsentIsAViolation() {
    Read read = new Read(rank, 0, 0);
    checker.addRead(read);

    checker.acceptRow(read, Totals.ABSENT, 10);

    assertThat(checker.finishReads()).isEmpty();
    assertThat(violations.getCount()).isOne();
  }

  @Test
  void aReadThatNeverEndsIsAViolation() {
    checker.addRead(new Read(rank, 1, 0));

    assertThat(checker.finishReads()).isEmpty();
    assertThat(violations.getCount()).isOne();
  }
}
