package dev.braid.cli.pollenfeed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitTimesTest {
  @Test
  void aRowHasTheTimeOfTheFirstStableOffsetAboveIt() {
    CommitTimes times = new CommitTimes();
    times.recordStableOffset(100, 1);
    times.recordStableOffset(100, 2);
    times.recordStableOffset(200, 3);
    times.recordStableOffset(300, 4);
    times.recordStableOffset(400, 5);

    assertThat(times.getCommitNanos(99)).isEqualTo(1);
    assertThat(times.getCommitNanos(100)).isEqualTo(3);
    assertThat(times.getCommitNanos(399)).isEqualTo(5);
  }
}
