package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The version check after an election that has lost no input. See {@link TruncationScheduleTest}.
 */
class VersionCheckScheduleTest {
  private static final String SCANNED_RECORDS = "result records scanned by a sink";

  private final ScriptedJob job =
      new ScriptedJob(
          options -> {
            options.sinkTaskCount = 1;
            options.maxFrameBytes = 1024;
            options.checkpointIntervalNanos = 600 * SECOND;
          });

  /** The sink keeps running and remembers its rows, so only the version check scans. */
  @Test
  void ownersThatRecoverTogetherShareTheScans() {
    job.produceColdEvents(0, 200);
    job.simulation.runFor(3 * SECOND);
    long writtenRowCount = job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN);

    restartAfterElection(
        SOURCE, job.owner, new TaskId(TaskKind.AGGREGATE, 0, 1 - job.owner.index()));
    job.simulation.runFor(5 * SECOND);

    assertThat(job.countPath(SCANNED_RECORDS)).isBetween(writtenRowCount, writtenRowCount * 5 / 4);
    job.assertConverges();
  }

  @Test
  void checkedElectionCausesNoFurtherCheck() {
    job.produceColdEvents(0, 200);
    job.simulation.runFor(3 * SECOND);
    restartAfterElection(SOURCE, job.owner);
    job.simulation.runFor(10 * SECOND);
    job.produceColdEvents(0, 200);
    job.simulation.runFor(3 * SECOND);
    long scannedCount = job.countPath(SCANNED_RECORDS);

    job.restartTasks(SOURCE, job.owner);
    job.simulation.runFor(3 * SECOND);

    assertThat(job.countPath(SCANNED_RECORDS)).isPositive().isEqualTo(scannedCount);
    job.assertConverges();
  }

  @Test
  void failoverWithoutAnElectionStartsNoCheck() {
    job.produceColdEvents(0, 200);
    job.simulation.runFor(3 * SECOND);

    job.restartTasks(SOURCE, job.owner);
    job.simulation.runFor(3 * SECOND);

    assertThat(job.countPath(SCANNED_RECORDS)).isZero();
    job.assertConverges();
  }

  @Test
  void electionBesideARunningSourceStartsNoCheck() {
    job.produceColdEvents(0, 200);
    job.simulation.runFor(3 * SECOND);

    restartAfterElection(job.owner);
    job.simulation.runFor(3 * SECOND);

    assertThat(job.countPath(SCANNED_RECORDS)).isZero();
    job.assertConverges();
  }

  @Test
  void sinkThatIsDownDelaysReadsByLessThanTwoSeconds() {
    job.produceKeyEvents(5);
    job.simulation.runFor(3 * SECOND);
    job.faults.restartTask(job.sink, 20 * SECOND);
    restartAfterElection(SOURCE, job.owner);
    job.runUntilEpoch(job.owner, 2);
    job.runUntilRunning(job.owner);

    job.simulation.runFor(1500 * MILLISECOND);

    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isEqualTo(5);
    assertThat(job.getState(job.sink)).isNotEqualTo(TaskState.RUNNING);
  }

  @Test
  void laterRecoveryDoesNotWaitAgainForASinkThatIsDown() {
    job.produceKeyEvents(5);
    job.simulation.runFor(3 * SECOND);
    job.faults.restartTask(job.sink, 60 * SECOND);
    restartAfterElection(SOURCE, job.owner);
    job.simulation.runFor(15 * SECOND);

    job.restartTasks(job.owner);
    long startNanos = job.getNanos();
    job.readUntilKeyIsCurrent();

    long waitNanos = job.getNanos() - startNanos;
    expectFailure(
        "Recoveries repeat a version check while a sink or owner is down",
        "time until the first read",
        () -> assertThat(waitNanos).as("time until the first read").isLessThan(SECOND));
  }

  /** Each scan takes 250 ms, so the whole check outlasts the timeout of 1 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsWaitWhileTheCheckMakesProgress(boolean losesStatuses) {
    job.produceColdEvents(0, 200);
    job.simulation.runFor(3 * SECOND);
    var scans = job.holdKafkaRequests(job.sink, "scan");
    restartAfterElection(SOURCE, job.owner);
    job.runUntilHeld(scans);
    // Without the owner's statuses, its source does not report that progress back.
    var statuses =
        job.holdPackets(MessageType.DELTA_STATUS, losesStatuses ? List.of(job.owner) : List.of());

    for (int round = 0; round < 16; round++) {
      job.assertKeyStaysUnavailable(250 * MILLISECOND);
      var nextScans = job.holdKafkaRequests(job.sink, "scan");
      scans.releaseItems();
      scans = nextScans;
    }

    scans.releaseItems();
    statuses.dropItems();
    job.assertConverges();
  }

  @Test
  void sinkRepeatsAQueryWhoseReplyIsLost() {
    job.produceKeyEvents(5);
    job.simulation.runFor(3 * SECOND);
    var replies = job.holdPackets(MessageType.VERSION_REPLY, List.of(job.owner));
    restartAfterElection(SOURCE, job.owner);
    job.runUntilHeld(replies);
    job.assertKeyStaysUnavailable(500 * MILLISECOND);

    replies.dropItems();
    job.produceKeyEvents(1);

    job.assertConverges();
  }

  @Test
  void hotKeyThatAwaitsItsPartialTasksIsNoLossAndDelaysNoOtherRow() {
    job.produceKeyEvents(10 * ScriptedJob.BLOCK_SIZE);
    job.simulation.runFor(3 * SECOND);
    var snapshots = job.holdPackets(MessageType.ROW_FRAME, job.partials);
    restartAfterElection(SOURCE, job.owner);
    job.assertKeyStaysUnavailable(3 * SECOND);
    long writtenRowCount = job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN);
    job.produceColdEvents(1, 50);
    job.simulation.runFor(3 * SECOND);
    assertThat(job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN)).isEqualTo(writtenRowCount + 50);

    snapshots.dropItems();
    job.produceKeyEvents(1);

    job.assertConverges();
    assertThat(job.getState(job.sink)).isEqualTo(TaskState.RUNNING);
  }

  private void restartAfterElection(TaskId... tasks) {
    List.of(tasks).forEach(task -> job.faults.restartTask(task, SECOND));
    job.simulation.runFor(500 * MILLISECOND);
    job.getInputLog().electLeader();
  }
}
