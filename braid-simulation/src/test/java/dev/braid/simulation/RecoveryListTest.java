package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.coordinator.Recovery;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The recoveries that a coordinator lists for a job. */
class RecoveryListTest {
  private final ScriptedJob job = new ScriptedJob();

  @Test
  void heldTaskHasOneRecoveryDuringAndAfterTheHold() {
    job.faults.restartTask(job.owner, 3 * SECOND);
    job.runWithLoad(SECOND);

    assertThat(listRecoveries())
        .extracting(Recovery::placedAfterMillis)
        .containsExactly(Recovery.INCOMPLETE);

    job.runWithLoad(4 * SECOND);

    assertThat(listRecoveries())
        .singleElement()
        .matches(recovery -> recovery.runningAfterMillis() > 2500);
    job.assertConverges();
  }

  @Test
  void plannedMovesDoNotEvictAFailure() {
    job.restartTasks(job.owner);
    for (int moveIndex = 0; moveIndex < 105; moveIndex++) {
      job.runUntilRunning(job.owner);
      int epoch = job.getEpoch(job.owner);
      String machine = job.getMachine(job.owner);
      job.faults.drainWorker(machine, job.simulation.getCluster().listCoordinators().get(0));
      job.runUntilEpoch(job.owner, epoch + 1);
      job.simulation.runFor(SECOND);
      job.faults.crashNode(machine, false);
      job.faults.healCluster();
      job.simulation.runFor(SECOND);
    }

    assertThat(listRecoveries())
        .hasSize(101)
        .last()
        .extracting(Recovery::cause)
        .isEqualTo(Recovery.Cause.TASK_RESTART);
    job.assertConverges();
  }

  private List<Recovery> listRecoveries() {
    List<Recovery> recoveries = new ArrayList<>();
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(node -> recoveries.addAll(node.listRecoveries("job")));
    job.simulation.runFor(SECOND / 10);
    return recoveries;
  }
}
