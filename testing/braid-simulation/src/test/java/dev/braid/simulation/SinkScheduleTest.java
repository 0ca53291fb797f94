package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.coordinator.Recovery;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.cluster.CoordinatorProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row reaches the result topic once, although its owner or sink fails on the way (R10). */
class SinkScheduleTest {
  @Test
  void sinkThatOutlivesItsOwnerReadsNothingBack() {
    ScriptedJob job = new ScriptedJob();
    job.runWithLoad(5 * SECOND);
    var checkpoints = job.holdStoreRequests(job.owner, "put", ".checkpoint");
    job.produceEvents(600, 1);
    job.runWithLoad(5 * SECOND);

    job.restartTasks(job.owner);
    checkpoints.dropItems();

    job.assertConverges();
    assertThat(job.countPath("result records scanned by a sink")).isZero();
  }

  @Test
  void lastRowOfAKeySurvivesAnAbortedTransaction() {
    ScriptedJob job = createIdleJob(2);
    var commit = job.holdKafkaRequests(job.sink, "commit");
    job.produceKeyEvents(1);
    job.runUntilHeld(commit);
    job.simulation.runFor(100 * MILLISECOND);

    job.restartTasks(job.sink);
    commit.dropItems();

    job.assertConverges();
  }

  @Test
  void rowOfAFailedCommitIsWrittenWithoutARestart() {
    ScriptedJob job = createIdleJob(2);
    var commit = job.holdKafkaRequests(job.sink, "commit");
    job.produceKeyEvents(1);
    job.runUntilHeld(commit);

    commit.dropItems();

    job.assertConverges();
    assertThat(job.getEpoch(job.sink)).isOne();
    assertThat(job.getEpoch(job.owner)).isOne();
  }

  @Test
  void lateTransactionOfAPredecessorIsFenced() {
    ScriptedJob job = createIdleJob(2);
    var lateRecords = job.holdKafkaRequests(job.sink, "produce");
    job.produceKeyEvents(1);
    job.runUntilHeld(lateRecords);
    lateRecords.stopMatching();
    job.restartTasks(job.sink);
    job.produceKeyEvents(1);
    job.simulation.runFor(SECOND);

    lateRecords.releaseItems();
    job.simulation.runFor(SECOND);

    job.assertConverges();
  }

  /** The request arrives before the successor's scan, before its first row, or after that. */
  @ParameterizedTest
  @ValueSource(strings = {"scan", "produce", "append"})
  void lateAppendOfAPredecessorIsFenced(String successorOperation) {
    ScriptedJob job = createIdleJob(2);
    job.simulation.getKafka().permitAppends();
    job.produceKeyEvents(1);
    job.simulation.runFor(SECOND);
    var lateRecords = job.holdKafkaRequests(job.sink, "append");
    job.produceKeyEvents(1);
    job.runUntilHeld(lateRecords);
    lateRecords.stopMatching();
    var successorRequest = job.holdKafkaRequests(job.sink, successorOperation);
    job.restartTasks(job.sink);
    job.simulation.runFor(SECOND);
    job.produceKeyEvents(1);
    job.runUntilHeld(successorRequest);

    lateRecords.releaseItems();
    job.simulation.runFor(100 * MILLISECOND);
    successorRequest.releaseItems();

    job.assertConverges();
    assertThat(job.countPath("result producer fenced")).isPositive();
  }

  @Test
  void writtenButUnconfirmedRowKeepsItsScanOffsetInACheckpoint() {
    ScriptedJob job = createIdleJob(2);
    var confirmation = job.holdPackets(MessageType.ROW_STATUS, List.of(job.sink));
    job.produceKeyEvents(1);
    job.simulation.runFor(500 * MILLISECOND);
    var scan = job.holdKafkaRequests(job.sink, "scan");
    job.restartTasks(job.sink);
    confirmation.dropItems();
    job.runUntilHeld(scan);
    job.produceColdEvents(0, 1);
    job.runUntilCheckpoint(job.owner);
    job.runUntilCheckpoint(job.owner);

    job.restartTasks(job.owner);
    scan.releaseItems();
    job.simulation.runFor(3 * SECOND);

    job.assertConverges();
  }

  @Test
  void replayedRowsKeepTheirScanOffsetAfterTheFirstFrameIsConfirmed() {
    ScriptedJob job = new ScriptedJob(options -> options.maxFrameBytes = 1);
    var checkpoints = job.holdStoreRequests(job.owner, "put", ".checkpoint");
    job.produceColdEvents(0, 100);
    job.simulation.runFor(3 * SECOND);
    var scan = job.holdKafkaRequests(job.sink, "scan");
    job.restartTasks(job.owner);
    checkpoints.dropItems();
    job.runUntilRunning(job.owner);
    job.simulation.runFor(100 * MILLISECOND);
    var frames = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    scan.releaseItems();
    job.simulation.runFor(SECOND);

    job.restartTasks(job.sink);
    assertThat(job.getMetric(job.owner, TaskMetric.UNCONFIRMED_ROWS)).isGreaterThan(1);
    frames.releaseItems();
    job.simulation.runFor(3 * SECOND);

    job.assertConverges();
  }

  @Test
  void pendingFrameIsDiscardedWhenItsOwnerRestarts() {
    ScriptedJob job = createIdleJob(1);
    TaskId otherOwner = new TaskId(TaskKind.AGGREGATE, 0, 1 - job.owner.index());
    var commit = job.holdKafkaRequests(job.sink, "commit");
    job.produceKeyEvents(1);
    job.runUntilHeld(commit);
    job.produceColdEvents(0, 20);
    job.simulation.runFor(100 * MILLISECOND);

    job.restartTasks(otherOwner);
    job.runUntilRunning(otherOwner);
    job.simulation.runFor(300 * MILLISECOND);
    commit.releaseItems();
    job.simulation.runFor(SECOND);

    job.assertConverges();
  }

  /** Returns a job whose sinks have confirmed their first, empty snapshots. */
  private static ScriptedJob createIdleJob(int sinkTaskCount) {
    ScriptedJob job = new ScriptedJob(options -> options.sinkTaskCount = sinkTaskCount);
    job.simulation.runFor(SECOND);
    return job;
  }

  @Test
  void addedSinkRestartsOwnersOnlyOnceTheyCanPassTheirBarrier() {
    ScriptedJob grown = new ScriptedJob(options -> options.startsWithoutSink = true);
    Simulation simulation = grown.simulation;

    CoordinatorProcess coordinator = simulation.getCluster().listCoordinators().get(0);
    grown.faults.restartTask(grown.partials.get(0), 6 * SECOND);
    grown.runWithLoad(SECOND);

    grown.addSink();
    grown.runWithLoad(4 * SECOND);
    assertThat(simulation.getTopology().results()).hasSize(1);
    assertThat(grown.getEpoch(grown.owner)).isEqualTo(1);
    grown.assertConverges();

    List<Recovery> recoveries = new ArrayList<>();
    coordinator.callCoordinator(node -> recoveries.addAll(node.getQueries().listRecoveries("job")));
    simulation.runFor(SECOND);
    assertThat(grown.getEpoch(grown.owner)).isEqualTo(2);
    assertThat(recoveries)
        .filteredOn(recovery -> recovery.tasks().contains(grown.owner))
        .extracting(Recovery::cause)
        .containsExactly(Recovery.Cause.PLANNED_MOVE);
  }

  @Test
  void ownerThatCrashesBeforeItsFillIsStoredRepeatsNoRow() {
    ScriptedJob grown = new ScriptedJob(options -> options.startsWithoutSink = true);
    grown.runWithLoad(2 * SECOND);
    grown.addSink();
    grown.runUntilEpoch(grown.owner, 2);
    var checkpoints = grown.holdStoreRequests(grown.owner, "put", ".checkpoint");
    grown.runUntilHeld(checkpoints);
    grown.simulation.runFor(2 * SECOND);

    grown.restartTasks(grown.owner);
    grown.runUntilRunning(grown.owner);
    checkpoints.releaseItems();

    grown.assertConverges();
  }
}
