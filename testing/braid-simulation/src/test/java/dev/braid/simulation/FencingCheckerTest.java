package dev.braid.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.host.StopProgress;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.task.FinalCheckpoint;
import dev.braid.simulation.checker.FencingChecker;
import dev.braid.simulation.cluster.WorkerLoop;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Stop progress in a report does not hide a second load of an epoch. */
class FencingCheckerTest {
  private final List<WorkerLoop> loops =
      new ScriptedJob()
          .simulation.getCluster().listWorkers().stream()
              .flatMap(worker -> worker.getLoops().stream())
              .toList();
  private final FencingChecker checker = new FencingChecker();

  @Test
  void onlyNewStopProgressContinuesALoad() {
    sendReport(0, TaskState.RESTORING, StopProgress.NONE);
    sendReport(0, TaskState.RESTORING, createProgress(1));
    sendReport(0, TaskState.RESTORING, createProgress(2));

    assertSecondLoad(0, createProgress(2));
    assertSecondLoad(0, StopProgress.NONE);
  }

  @Test
  void loadOnAnotherLoopIsReported() {
    sendReport(0, TaskState.RESTORING, StopProgress.NONE);

    assertSecondLoad(1, createProgress(1));
  }

  @Test
  void loadAfterTheEndOfTheEpochIsReported() {
    sendReport(0, TaskState.RESTORING, StopProgress.NONE);
    sendReport(0, TaskState.STOPPED, StopProgress.NONE);

    assertSecondLoad(0, createProgress(1));
  }

  private void assertSecondLoad(int loopIndex, StopProgress progress) {
    assertThatThrownBy(() -> sendReport(loopIndex, TaskState.RESTORING, progress))
        .hasMessageContaining("is loaded a second time");
  }

  private static StopProgress createProgress(long requestId) {
    return new StopProgress(requestId, FinalCheckpoint.DELIVERED, 0, 0, 0);
  }

  private void sendReport(int loopIndex, TaskState state, StopProgress progress) {
    checker.checkReport(
        "prefix/",
        loops.get(loopIndex),
        new TaskReport(
            1,
            ScriptedJob.SOURCE,
            1,
            state,
            0,
            null,
            Diagnosis.EXTERNAL,
            progress,
            0,
            false,
            /* preparedOwnerCount= */ 0,
            CheckpointRecord.NONE,
            List.of()));
  }
}
