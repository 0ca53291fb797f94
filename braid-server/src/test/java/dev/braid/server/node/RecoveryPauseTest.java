package dev.braid.server.node;

import static dev.braid.server.node.RecoveryPause.MAX_PAUSE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Clock;
import dev.braid.core.host.HostAssignment;
import dev.braid.core.host.PreloadAssignment;
import dev.braid.core.host.TaskAssignment;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveryPauseTest {
  private static final int JOB_ID = 1;
  private static final int EPOCH = 2;

  private long nowNanos;
  private long pauseEndNanos = Long.MIN_VALUE;

  private final Clock clock =
      new Clock() {
        @Override
        public long getNanos() {
          return nowNanos;
        }

        @Override
        public long getWallMillis() {
          return 0;
        }
      };

  private final RecoveryPause pause = new RecoveryPause(clock, end -> pauseEndNanos = end);

  @Test
  void pauseLastsUntilTheNewEpochsOfAllLoopsPublish() {
    assignTasks(0, 0);
    assignTasks(1, 1);
    reportState(0, TaskState.LAGGING);
    reportState(1, TaskState.CATCHING_UP);
    assertThat(isPaused()).isTrue();

    reportState(1, TaskState.RUNNING);
    assertThat(isPaused()).isFalse();

    assignTasks(0, 0);
    assertThat(isPaused()).isFalse();
  }

  @Test
  void earlyLoadPausesUntilItIsWithdrawnAndAPlannedMoveDoesNot() {
    assignPreload(0);
    assertThat(isPaused()).isFalse();

    assignPreload(EPOCH);
    assertThat(isPaused()).isTrue();

    assignTasks(0);
    assertThat(isPaused()).isFalse();
  }

  @Test
  void epochsThatNeverPublishPauseForHalfOfTheTime() {
    int pausedCount = 0;

    for (int taskCount = 1; taskCount <= 100; taskCount++) {
      assignTasks(0, IntStream.range(0, taskCount).toArray());
      pausedCount += isPaused() ? 1 : 0;
      nowNanos += MAX_PAUSE_NANOS / 10;
    }

    assertThat(pausedCount).isEqualTo(50);
  }

  @Test
  void consecutiveRecoveriesPauseForHalfOfTheTime() {
    int pausedCount = 0;

    for (int partition = 0; partition < 100; partition++) {
      assignTasks(0, partition);
      pausedCount += isPaused() ? 1 : 0;
      nowNanos += MAX_PAUSE_NANOS / 10;
      reportState(partition, TaskState.RUNNING);
    }

    assertThat(pausedCount).as("one full pause, and half of the rest").isEqualTo(10 + 45);
  }

  @Test
  void recoveryAfterAShortOneIsAlsoProtected() {
    assignTasks(0, 0);
    nowNanos += MAX_PAUSE_NANOS / 10;
    reportState(0, TaskState.RUNNING);
    nowNanos += MAX_PAUSE_NANOS;

    assignTasks(0, 0, 1);
    nowNanos += MAX_PAUSE_NANOS - 1;

    assertThat(isPaused()).isTrue();
  }

  private boolean isPaused() {
    return nowNanos < pauseEndNanos;
  }

  private void assignTasks(int loopIndex, int... partitions) {
    List<TaskAssignment> tasks =
        IntStream.of(partitions)
            .mapToObj(
                index -> new TaskAssignment(JOB_ID, TaskId.ofSource(index), EPOCH, true, false))
            .toList();
    pause.handleAssignment(loopIndex, new HostAssignment(null, List.of(), tasks, List.of()));
  }

  private void assignPreload(int earlyEpoch) {
    PreloadAssignment preload =
        new PreloadAssignment(JOB_ID, TaskId.ofSource(0), false, earlyEpoch);
    pause.handleAssignment(0, new HostAssignment(null, List.of(), List.of(), List.of(preload)));
  }

  private void reportState(int partition, TaskState state) {
    pause.handleTaskReport(
        new TaskReport(JOB_ID, TaskId.ofSource(partition), EPOCH, state, 0, null));
  }
}
