package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.fault.ResultPartitionFaults;
import dev.braid.simulation.kafka.ResultLogs;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A result partition loses committed records, and gets exactly the missing rows again (R10). Both
 * owners of these jobs write to one partition.
 */
class ResultTruncationTest {
  private static final int COLD_KEY_COUNT = 60;
  private static final int LOST_OFFSET_COUNT = 20;
  private static final String LOST_RECORDS = "committed result records lost";

  private final ScriptedJob job =
      new ScriptedJob(
          options -> {
            options.sinkTaskCount = 1;
            options.resultPartitionCount = 1;
            options.spillRowCount = 16;
          });

  private final TaskId otherOwner = new TaskId(TaskKind.AGGREGATE, 0, 1 - job.owner.index());
  private final ResultLogs logs =
      job.simulation.getKafka().getResultLogs(job.simulation.getTopology(), job.sink);

  @Test
  void idleJobWritesOnlyTheLostRowsAgainAndRestartsNoTask() {
    writeAndCheckpointRows();
    long writtenCount = job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN);

    truncatePartition(LOST_OFFSET_COUNT);

    job.assertConverges();
    job.simulation.runFor(10 * SECOND);
    assertThat(job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN) - writtenCount)
        .isPositive()
        .isEqualTo(job.countPath(LOST_RECORDS));
    assertThat(job.getMetric(job.sink, TaskMetric.RESULT_LOSSES)).isEqualTo(2);
    assertThat(List.of(job.sink, job.owner, otherOwner)).map(job::getEpoch).containsOnly(1);
  }

  @Test
  void lostRowOfASplitKeyIsWrittenAgain() {
    job.produceKeyEvents(4 * ScriptedJob.BLOCK_SIZE);
    job.assertConverges();

    truncatePartition(Long.MAX_VALUE);

    job.assertConverges();
  }

  @Test
  void lossIsFoundAfterTheWholeClusterWasDown() {
    writeAndCheckpointRows();
    job.faults.crashCluster();

    truncatePartition(LOST_OFFSET_COUNT);

    job.assertConverges();
  }

  @Test
  void lossIsFoundAfterThePartitionHasRegrownWhileItsOwnerWasDown() {
    writeAndCheckpointRows();
    job.faults.restartTask(job.owner, 30 * SECOND);

    truncateAndRegrowPartition();

    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreWithTheSameLeaderEpochIsFoundByALaterEpochOfTheSink(boolean isCompacted) {
    logs.enableMarkerChecksums();
    writeAndCheckpointRows();
    job.faults.restartTask(job.owner, 30 * SECOND);
    long oldEndOffset = logs.getEndOffset(0);

    ResultPartitionFaults.restorePartition(job.simulation, job.sink, 0, oldEndOffset);
    regrowPartition(oldEndOffset);
    if (isCompacted) {
      logs.compactMarkers(0);
    }
    job.restartTasks(job.sink);

    job.assertConverges();
  }

  /**
   * Only the partition's broker resumes from a memory snapshot, so no request of the sink fails.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 4, LOST_OFFSET_COUNT})
  void restoreJustBeforeACommitIsFoundByTheRunningSink(int lostOffsetCount) {
    logs.enableMarkerChecksums();
    writeAndCheckpointRows();
    job.produceColdEvents(1, 8);
    job.simulation.runFor(5 * SECOND);
    var frames = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    job.produceKeyEvents(1);
    job.runUntilHeld(frames);

    ResultPartitionFaults.restoreLeaderSnapshot(job.simulation, job.sink, 0, lostOffsetCount);
    frames.releaseItems();

    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierPositionInAnIntactPartitionIsNoLoss(boolean isCompacted) {
    logs.enableMarkerChecksums();
    writeAndCheckpointRows();
    job.faults.restartTask(job.owner, 30 * SECOND);

    regrowPartition(logs.getEndOffset(0));
    if (isCompacted) {
      logs.compactMarkers(0);
    }

    job.assertConverges();
    assertThat(job.getMetric(job.sink, TaskMetric.RESULT_LOSSES)).isZero();
  }

  @Test
  void ownerKeepsItsPositionUntilTheSinkHasCheckedIt() {
    writeAndCheckpointRows();
    var frames = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    truncateAndRegrowPartition();

    job.restartTasks(job.sink);
    job.simulation.runFor(SECOND);
    frames.dropItems();

    job.assertConverges();
  }

  /** Another producer's markers fill the lost offsets, so only the leader epoch shows the loss. */
  @Test
  void commitFindsANewLeaderWhosePartitionHasRegrown() {
    writeAndCheckpointRows();
    var frames = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    job.produceKeyEvents(1);
    job.runUntilHeld(frames);
    long oldEndOffset = logs.getEndOffset(0);

    truncatePartition(LOST_OFFSET_COUNT);
    while (logs.getEndOffset(0) < oldEndOffset) {
      logs.appendMarker(0);
    }
    frames.releaseItems();

    job.assertConverges();
  }

  @Test
  void transactionWhoseRecordsAreLostBeforeItsCommitIsNotConfirmed() {
    writeAndCheckpointRows();
    var commit = job.holdKafkaRequests(job.sink, "commit");
    job.produceKeyEvents(1);
    job.runUntilHeld(commit);

    truncatePartition(1);
    commit.releaseItems();

    job.assertConverges();
  }

  @Test
  void ownerThatRestartsWhileItSendsAllRowsContinues() {
    // The first rounds of the scan must not queue all rows.
    job.produceEvents(400, 1);
    writeAndCheckpointRows();
    var records = job.holdKafkaRequests(job.sink, "produce");
    truncatePartition(Long.MAX_VALUE);
    job.runUntilHeld(records);
    job.produceKeyEvents(1);
    job.runUntilCheckpoint(job.owner);
    job.runUntilCheckpoint(job.owner);

    job.restartTasks(job.owner, otherOwner);
    records.releaseItems();

    job.assertConverges();
  }

  @Test
  void secondLossDuringTheRepairIsFoundToo() {
    writeAndCheckpointRows();
    truncatePartition(Long.MAX_VALUE);
    job.simulation.runUntil(
        "some rows are written again", () -> logs.getEndOffset(0) > LOST_OFFSET_COUNT);

    truncatePartition(LOST_OFFSET_COUNT);

    job.assertConverges();
  }

  @Test
  void rowsThatWereWrittenAgainCanBeLostAgainAfterARestart() {
    writeAndCheckpointRows();
    truncatePartition(Long.MAX_VALUE);
    job.assertConverges();
    job.produceKeyEvents(1);
    job.simulation.runFor(5 * SECOND);
    job.restartTasks(job.owner, otherOwner);

    truncatePartition(Long.MAX_VALUE);

    job.assertConverges();
  }

  @Test
  void cleanElectionsMakeNoOwnerSendItsRowsAgain() {
    writeAndCheckpointRows();

    for (int election = 0; election < 4; election++) {
      truncatePartition(0);
      job.produceKeyEvents(election / 3);
      job.simulation.runFor(6 * SECOND);
    }

    job.assertConverges();
    assertThat(job.getMetric(job.sink, TaskMetric.RESULT_LOSSES)).isZero();
  }

  /** Afterwards no checkpoint lists one of the cold keys as unconfirmed. */
  private void writeAndCheckpointRows() {
    job.produceColdEvents(1, COLD_KEY_COUNT);
    job.simulation.runFor(5 * SECOND);
    job.produceKeyEvents(1);
    job.simulation.runFor(5 * SECOND);
  }

  /** The new rows have new keys, so they replace no lost row. */
  private void truncateAndRegrowPartition() {
    long oldEndOffset = logs.getEndOffset(0);
    truncatePartition(LOST_OFFSET_COUNT);
    regrowPartition(oldEndOffset);
  }

  private void regrowPartition(long oldEndOffset) {
    for (int round = 0; round < COLD_KEY_COUNT; round++) {
      job.produceColdEvents(1, 2);
      job.simulation.runFor(200 * MILLISECOND);
    }
    assertThat(logs.getEndOffset(0)).isGreaterThan(oldEndOffset);
  }

  private void truncatePartition(long offsetCount) {
    ResultPartitionFaults.truncatePartition(job.simulation, job.sink, 0, offsetCount);
  }
}
