package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.channel.MessageType;
import dev.braid.core.control.ControlMessage.SentPositionReport;
import dev.braid.core.control.ControlMessage.SentPositionRequest;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.simulation.fault.Damage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka loses published input that no checkpoint covers, while all tasks are down. */
class SentPositionScheduleTest {
  private static final int SAVED_EVENT_COUNT = 2;
  private static final int LOST_EVENT_COUNT = 3;

  private ScriptedJob job = new ScriptedJob(options -> options.startsWithoutSink = true);

  /** Without an election, Kafka has resumed from a memory snapshot. */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 1", "true, 6", "false, 0", "false, 1", "false, 6"})
  void sourceStopsAlthoughNoTaskOrTopicCoversTheLoss(boolean hasElection, int newEventCount) {
    publishEventsAndKillWorkers();

    loseEvents(hasElection, newEventCount);

    assertSourceStopsBeforeAnyRead();
    RepairOutcomes.assertRefused(job, SOURCE, Diagnosis.Kind.DIVERGED);
    assertThat(JobSuccession.listLosses(JobSuccession.startWithLoss(job))).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartOfAllNodesClearsNoLossWithinALeaderEpoch(boolean hasLaterElection) {
    publishEventsAndKillWorkers();
    loseEvents(/* hasElection= */ false, 0);
    assertSourceStopsBeforeAnyRead();

    job.produceKeyEvents(2 * LOST_EVENT_COUNT);
    if (hasLaterElection) {
      job.getInputLog().electLeader();
    }
    job.faults.crashCluster();
    job.simulation.getCluster().startMissingNodes();
    job.runUntilEpoch(job.owner, 3);

    assertSourceStopsBeforeAnyRead();
  }

  /** The checkers also assert each of the sink's transactions. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, true"})
  void noRowPrecedesTheReportThatOnlyASinkCouldGive(boolean hasElection, boolean isSinkSilent) {
    job = new ScriptedJob();
    publishEventsAndKillWorkers();
    job.holdPackets(MessageType.ROW_STATUS, isSinkSilent ? List.of(job.sink) : List.of());

    loseEvents(hasElection, 2 * LOST_EVENT_COUNT);

    assertSourceStopsBeforeAnyRead();
  }

  /** The source cannot restore its checkpoint, so a replay task would serve the owner. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayTaskSendsNoHeadAfterTheLoss(boolean hasElection) {
    job.produceColdEvents(0, 20);
    publishEventsAndKillWorkers();
    var sourceRequests = job.holdStoreRequests(SOURCE, "list", "");

    loseEvents(hasElection, 2 * LOST_EVENT_COUNT);

    job.assertKeyStaysUnavailable(20 * SECOND);
    sourceRequests.releaseItems();
    assertSourceStopsBeforeAnyRead();
  }

  @Test
  void replyOfACoordinatorWithoutThePositionIsNoMajority() {
    List<String> machines = job.simulation.getCluster().listCoordinatorMachines();
    job.holdControlMessages(SentPositionReport.class, machines.get(0));
    var requests =
        machines.stream()
            .skip(1)
            .map(machine -> job.holdControlMessages(SentPositionRequest.class, machine))
            .toList();
    publishEventsAndKillWorkers();

    loseEvents(/* hasElection= */ true, 2 * LOST_EVENT_COUNT);

    job.assertKeyStaysUnavailable(10 * SECOND);
    requests.get(0).dropItems();
    assertSourceStopsBeforeAnyRead();
  }

  @Test
  void idleSourceRepeatsItsPositionForRestartedCoordinators() {
    publishEventsAndKillWorkers(
        () -> {
          for (String machine : job.simulation.getCluster().listCoordinatorMachines()) {
            job.faults.crashNode(machine, /* isSilent= */ false);
            job.simulation.getCluster().startNode(machine);
            job.simulation.runFor(6 * SECOND);
          }
        });

    loseEvents(/* hasElection= */ true, 2 * LOST_EVENT_COUNT);

    assertSourceStopsBeforeAnyRead();
  }

  @Test
  void cleanElectionStopsNothing() {
    job = new ScriptedJob();
    publishEventsAndKillWorkers();

    job.getInputLog().electLeader();
    job.produceKeyEvents(1);

    job.assertConverges();
  }

  @Test
  void sourceContinuesExactlyOnceTheLostRecordsAreBack() {
    publishEventsAndKillWorkers();
    Runnable electFirstLeader = job.getInputLog().detachReplica();
    loseEvents(/* hasElection= */ true, 0);
    assertSourceStopsBeforeAnyRead();

    electFirstLeader.run();
    job.restartTasks(SOURCE);

    job.runUntilRunning(job.owner);
    assertThat(job.readKey(job.getLoop(job.owner)).row().version())
        .isEqualTo(SAVED_EVENT_COUNT + LOST_EVENT_COUNT);
  }

  @Test
  void positionOfASkippedLossStopsNoLaterEpoch() {
    job = new ScriptedJob();
    job.produceKeyEvents(SAVED_EVENT_COUNT + LOST_EVENT_COUNT);
    job.assertConverges();
    Damage.truncatePartition(job.simulation, 0, SAVED_EVENT_COUNT);
    RepairOutcomes.assertRepaired(job);

    job.restartTasks(SOURCE);

    job.assertConverges();
    assertThat(job.simulation.getTopology().repairs().gaps()).hasSize(1);
  }

  private void publishEventsAndKillWorkers() {
    publishEventsAndKillWorkers(() -> {});
  }

  /** No checkpoint covers the last {@link #LOST_EVENT_COUNT}. */
  private void publishEventsAndKillWorkers(Runnable beforeKill) {
    job.produceKeyEvents(SAVED_EVENT_COUNT);
    job.simulation.runFor(5 * SECOND);
    List<TaskId> tasks = job.simulation.getTopology().listTasks();
    var puts = tasks.stream().map(task -> job.holdStoreRequests(task, "put", "")).toList();
    job.produceKeyEvents(LOST_EVENT_COUNT);
    job.readUntilKeyIsCurrent();
    // This is less than a heartbeat interval.
    job.simulation.runFor(30 * MILLISECOND);
    beforeKill.run();
    job.simulation
        .getCluster()
        .listWorkerMachines()
        .forEach(machine -> job.faults.crashNode(machine, /* isSilent= */ false));
    job.simulation.runFor(SECOND);
    puts.forEach(held -> held.dropItems());
  }

  private void loseEvents(boolean hasElection, int newEventCount) {
    int offset = Math.toIntExact(job.getInputLog().getEndOffset()) - LOST_EVENT_COUNT;
    if (hasElection) {
      Damage.truncatePartition(job.simulation, 0, offset);
    } else {
      Damage.restorePartition(job.simulation, 0, offset);
    }
    job.produceKeyEvents(newEventCount);
    job.simulation.getCluster().startMissingNodes();
    job.runUntilEpoch(job.owner, 2);
  }

  private void assertSourceStopsBeforeAnyRead() {
    job.assertKeyStaysUnavailable(20 * SECOND);
    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.FAILED);
  }
}
