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
  void onlyTheCoordinatorThatWasCutOffHasNoExactTimes() {
    job.simulation.runFor(2 * SECOND);
    job.faults.isolateNode("coordinator-0", 30 * SECOND);
    long startNanos = job.getNanos();
    job.faults.crashNode(job.getMachine(job.owner), /* isSilent= */ true);
    job.runUntilEpoch(job.owner, 2);
    job.simulation.runUntilAllTasksRun();
    assertThat(job.getNanos() - startNanos).isLessThan(10 * SECOND);
    job.simulation.runFor(40 * SECOND);

    assertThat(getRecovery(0).hasExactTimes()).isFalse();
    assertThat(getRecovery(1).hasExactTimes()).isTrue();
    assertThat(getRecovery(1).runningAfterMillis()).isLessThan(15_000);
    expectFailure(
        RECOVERY_TIME_ISSUE,
        "to be less than",
        () -> assertThat(getRecovery(0).runningAfterMillis()).isLessThan(15_000));
  }

  @Test
  void recoveryAfterAnOutageOfTheCoordinatorsHasNoExactTimes() {
    for (int index = 0; index < 3; index++) {
      job.faults.crashNode("coordinator-" + index, /* isSilent= */ false);
    }
    job.faults.crashNode(job.getMachine(job.owner), /* isSilent= */ true);
    job.simulation.runFor(30 * SECOND);
    job.assertConverges();

    assertThat(getRecovery(0).hasExactTimes()).isFalse();
    expectFailure(
        RECOVERY_TIME_ISSUE,
        "to be greater than",
        () -> assertThat(getRecovery(0).runningAfterMillis()).isGreaterThan(30_000));
  }

  @Test
  void rescaleIsNoFailure() {
    job.produceKeyEvents(3 * ScriptedJob.BLOCK_SIZE);
    RescaleScript script = new RescaleScript(job);
    script.beginRescale(4);
    script.runWithLoadUntilComplete();
    job.assertConverges();

    assertThat(listRecoveries())
        .extracting(Recovery::cause)
        .containsOnly(Recovery.Cause.PLANNED_MOVE);
  }

  private Recovery getRecovery(int coordinatorIndex) {
    List<Recovery> recoveries = listRecoveries(coordinatorIndex);
    assertThat(recoveries).singleElement().matches(recovery -> recovery.runningAfterMillis() > 0);
    return recoveries.get(0);
  }

  private List<Recovery> listRecoveries() {
    return listRecoveries(0);
  }

  private List<Recovery> listRecoveries(int coordinatorIndex) {
    List<Recovery> recoveries = new ArrayList<>();
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(coordinatorIndex)
        .callCoordinator(node -> recoveries.addAll(node.getQueries().listRecoveries("job")));
    job.simulation.runFor(SECOND / 10);
    return recoveries;
  }
}
