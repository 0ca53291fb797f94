package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.coordinator.Recovery;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The recoveries that a coordinator lists for a job. */
class RecoveryListTest {
  private static final String RECOVERY_TIME_ISSUE =
      "A coordinator that missed a part of a recovery reports a wrong duration";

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
  void recoveryOfASinkEndsOnlyWithItsCommits() {
    var commits = job.holdKafkaRequests(job.sink, "commit");
    job.restartTasks(job.sink);
    job.runWithLoad(5 * SECOND);

    assertThat(listRecoveries())
        .singleElement()
        .matches(recovery -> recovery.runningAfterMillis() != Recovery.INCOMPLETE)
        .matches(recovery -> recovery.committedAfterMillis() == Recovery.INCOMPLETE);

    commits.releaseItems();
    job.runWithLoad(3 * SECOND);

    assertThat(listRecoveries())
        .singleElement()
        .matches(recovery -> recovery.committedAfterMillis() > 5000);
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

  @Test
  void recoveryTimeExcludesTheCutOfTheCoordinator() {
    job.faults.isolateNode("coordinator-0", 30 * SECOND);
    long startNanos = job.getNanos();
    job.faults.crashNode(job.getMachine(job.owner), /* isSilent= */ true);
    job.runUntilEpoch(job.owner, 2);
    job.simulation.runUntilAllTasksRun();
    assertThat(job.getNanos() - startNanos).isLessThan(10 * SECOND);
    job.simulation.runFor(40 * SECOND);

    long recoveryMillis = getRecoveryMillis();

    expectFailure(
        RECOVERY_TIME_ISSUE,
        "to be less than",
        () -> assertThat(recoveryMillis).isLessThan(15_000));
  }

  @Test
  void recoveryTimeIncludesTheOutageOfTheCoordinators() {
    for (int index = 0; index < 3; index++) {
      job.faults.crashNode("coordinator-" + index, /* isSilent= */ false);
    }
    job.faults.crashNode(job.getMachine(job.owner), /* isSilent= */ true);
    job.simulation.runFor(30 * SECOND);
    job.assertConverges();

    long recoveryMillis = getRecoveryMillis();

    expectFailure(
        RECOVERY_TIME_ISSUE,
        "to be greater than",
        () -> assertThat(recoveryMillis).isGreaterThan(30_000));
  }

  private long getRecoveryMillis() {
    List<Recovery> recoveries = listRecoveries();
    assertThat(recoveries).singleElement().matches(recovery -> recovery.runningAfterMillis() > 0);
    return recoveries.get(0).runningAfterMillis();
  }

  private List<Recovery> listRecoveries() {
    List<Recovery> recoveries = new ArrayList<>();
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(node -> recoveries.addAll(node.getQueries().listRecoveries("job")));
    job.simulation.runFor(SECOND / 10);
    return recoveries;
  }
}
