package dev.braid.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.task.TaskSettings;
import dev.braid.state.CheckpointId;
import dev.braid.state.RestoredCheckpoint;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class EmitLimitTest {
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final long BACKLOG_END = 1_000_000_000;

  private final EmitLimit limit = new EmitLimit(TaskSettings.DEFAULT, 0, 0);

  @Test
  void sourceNearTheEndNeedsNoLimit() {
    assertThat(limit.needsCheckpoint(0, 0, 1000)).isFalse();
    assertThat(limit.captureLimit(0, 0, 1000, SECOND)).isEqualTo(EmitLimit.NONE);
  }

  @Test
  void lowerLimitBindsAtOnceAndUntilItIsReplacedAndReleased() {
    long first = limit.captureLimit(0, 500, BACKLOG_END, SECOND);
    assertThat(limit.getLimit()).isEqualTo(first).isGreaterThan(500);
    limit.confirmLimit(0);

    assertThat(limit.needsCheckpoint(first - 1, first - 1, BACKLOG_END)).isTrue();
    long second = limit.captureLimit(first - 1, first - 1, BACKLOG_END, 2 * SECOND);
    assertThat(limit.getLimit()).isEqualTo(first);
    assertThat(limit.getReleasableLimit()).isZero();
    limit.confirmLimit(0);
    limit.releaseLimits(first - 1, 0);
    assertThat(limit.getLimit()).isEqualTo(first);
    assertThat(limit.getReleasableLimit()).isEqualTo(first);
    limit.releaseLimits(first, 0);

    assertThat(limit.getLimit()).isEqualTo(second).isGreaterThan(first);
  }

  @Test
  void limitStaysAboveTheReleasedOneAfterTheStrideHasShrunk() {
    long position = 0;
    for (int second = 1; second <= 3; second++) {
      position = limit.captureLimit(position, position, BACKLOG_END, second * SECOND);
      limit.confirmLimit(position);
      limit.releaseLimits(limit.getReleasableLimit(), position);
    }
    long releasedLimit = limit.captureLimit(position, position, BACKLOG_END, 4 * SECOND);
    limit.confirmLimit(position);
    limit.releaseLimits(position, position);
    position = (position + releasedLimit) / 2 + 1;
    limit.captureLimit(position, position, BACKLOG_END, 5 * SECOND);
    limit.confirmLimit(position);
    assertThat(limit.getReleasableLimit()).isEqualTo(releasedLimit);
    limit.releaseLimits(releasedLimit, position);

    assertThat(limit.captureLimit(position, position, BACKLOG_END, 60 * SECOND))
        .isGreaterThan(releasedLimit);
  }

  @Test
  void onlyTheNewestCheckpointOfThePrecedingEpochIsTrusted() {
    assertThat(EmitLimit.selectTrustedLimit(9, createCheckpoint(2, true), 3)).isEqualTo(9);
    assertThat(EmitLimit.selectTrustedLimit(9, createCheckpoint(1, true), 3))
        .isEqualTo(EmitLimit.NONE);
    assertThat(EmitLimit.selectTrustedLimit(9, createCheckpoint(2, false), 3))
        .isEqualTo(EmitLimit.NONE);
  }

  private static RestoredCheckpoint createCheckpoint(int epoch, boolean isNewest) {
    return new RestoredCheckpoint(new CheckpointId(epoch, 1), new byte[0], isNewest);
  }

  @Test
  void strideDoublesWhileSlowCheckpointsKeepTheSourceWaiting() {
    EmitLimit slowLimit = new EmitLimit(TaskSettings.DEFAULT, 0, 0);
    long position = 0;
    long strideOffsets = 0;
    for (int minute = 1; minute <= 5; minute++) {
      long captured =
          slowLimit.captureLimit(position, position, 1L << 40, minute * 60_000_000_000L);
      strideOffsets = captured - position;
      slowLimit.confirmLimit(position);
      slowLimit.releaseLimits(slowLimit.getReleasableLimit(), position);
      position = captured;
    }
    assertThat(strideOffsets).isEqualTo(4 * TaskSettings.DEFAULT.backlogThresholdOffsets());
  }
}
