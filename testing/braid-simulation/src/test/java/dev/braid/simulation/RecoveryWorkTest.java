package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.routing.KeyRouter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How much a recovery reads from Kafka. */
class RecoveryWorkTest {
  private static final int BUFFER_BUDGET_BYTES = 256 << 10;

  @Test
  void ownersThatFailWithTheirSinkShareOneScan() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.sinkTaskCount = 1;
              options.checkpointIntervalNanos = 60 * SECOND;
            });
    job.runWithLoad(3 * SECOND);
    job.simulation.runFor(SECOND);
    long writtenRowCount = job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN);
    // Alone, a sink reads only the last four offsets of its two partitions, for their positions.
    job.restartTasks(job.sink);
    job.simulation.runFor(SECOND);
    long lastRecordCount = job.countPath("result records scanned by a sink");
    assertThat(lastRecordCount).isLessThan(2 * 4);

    job.faults.restartTask(job.sink, 0);
    job.faults.restartTask(job.owner, 0);
    job.faults.restartTask(getOtherOwner(job), 50 * MILLISECOND);
    job.simulation.runFor(2 * SECOND);

    assertThat(job.countPath("result records scanned by a sink"))
        .isPositive()
        .isEqualTo(writtenRowCount + 2 * lastRecordCount);
    job.assertConverges();
  }

  @Test
  void healthyOwnerDoesNotWaitForTheScanOfAnOwnerThatFailedWithTheSink() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.sinkTaskCount = 1;
              options.resultPartitionCount = 1;
              options.checkpointIntervalNanos = 60 * SECOND;
              options.maxFrameBytes = 4096;
              options.maxFetchOffsetCount = 1000;
            });
    job.produceEvents(10_000, 1);
    job.simulation.runFor(10 * SECOND);
    assertThat(job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN)).isEqualTo(10_000);
    // A row in flight may be in the topic, so the healthy owner's snapshot needs a scan too.
    var commits = job.holdKafkaRequests(job.sink, "commit");
    job.produceKeyEvents(1);
    job.runUntilHeld(commits);
    job.faults.restartTask(job.sink, 2 * SECOND);
    job.faults.restartTask(getOtherOwner(job), SECOND);
    job.simulation.runFor(100 * MILLISECOND);
    commits.dropItems();

    // The failed owner's scan takes ten requests.
    for (int round = 0; round < 7; round++) {
      var scans = job.holdKafkaRequests(job.sink, "scan");
      job.runUntilHeld(scans);
      job.simulation.runFor(300 * MILLISECOND);
      scans.releaseItems();
    }

    assertThat(job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN)).isEqualTo(1);
    assertThat(job.countPath("result records scanned by a sink")).isLessThan(10_000);
    job.assertConverges();
    assertThat(job.countPath("result records scanned by a sink")).isGreaterThanOrEqualTo(10_000);
  }

  @Test
  void heldTaskReplaysFromBuffersThatOtherTasksDeltasHaveFilled() {
    ScriptedJob job = new ScriptedJob(options -> options.bufferBudgetBytes = BUFFER_BUDGET_BYTES);
    KeyRouter router = new KeyRouter(job.simulation.getTopology());
    var producer = job.simulation.getProducer();
    job.faults.restartTask(job.owner, 21 * SECOND);

    // About 200 keys of 4,000 bytes, which is three times the budget.
    for (int index = 0; index < 400; index++) {
      var key = producer.getEventKey(0, index + "x".repeat(4000));
      if (!router.getOwner(0, key.encodeKey()).equals(job.owner)) {
        producer.produceEvent(0, List.of(key), false);
      }
      job.produceColdEvents(0, 1);
      job.simulation.runFor(50 * MILLISECOND);
    }

    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.BUFFER_BYTES))
        .isBetween(BUFFER_BUDGET_BYTES * 3L / 4, (long) BUFFER_BUDGET_BYTES);
    job.runUntilEpoch(job.owner, 2);
    job.runUntilRunning(job.owner);
    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.BACKFILLED_RECORDS)).isZero();
    job.assertConverges();
  }

  /** The source has no checkpoint before its handover, so its preload can refill nothing. */
  @Test
  void ownerThatFailsJustAfterAMoveOfItsSourceReplaysFromTheBuffer() {
    long count = countBackfilledRecordsAfterMove(0);

    expectFailure(
        "A recovery soon after a source's move is slow",
        "backfilled records",
        () -> assertThat(count).as("backfilled records").isZero());
  }

  @Test
  void movedSourceRefillsItsBufferWithoutDelay() {
    assertThat(countBackfilledRecordsAfterMove(200 * MILLISECOND)).isZero();
  }

  @Test
  void targetOfAMoveFillsTheOutputBufferBeforeTheHandover() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.aggregateCount = 160;
              options.replayBudget = 2000;
              options.checkpointIntervalNanos = 600 * SECOND;
            });
    TaskId owner =
        job.simulation.getTopology().listTasks().stream()
            .filter(task -> task.kind() == TaskKind.AGGREGATE)
            .filter(task -> !job.getMachine(task).equals(job.getMachine(ScriptedJob.SOURCE)))
            .findFirst()
            .orElseThrow();
    job.produceColdEvents(0, 2500);
    job.runUntilCheckpoint(ScriptedJob.SOURCE);
    assertThat(job.getMetric(owner, TaskMetric.CHECKPOINTS)).isZero();

    moveTask(job, ScriptedJob.SOURCE);
    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
    job.faults.restartTask(owner, 0);
    job.simulation.runFor(SECOND);
    fetches.releaseItems();
    job.runUntilRunning(owner);

    // Only the offsets after the source's checkpoint were left.
    assertThat(job.getEpoch(owner)).isEqualTo(2);
    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.BACKFILLED_RECORDS))
        .isBetween(0L, 500L);
    job.assertConverges();
  }

  @Test
  void refillReachesTheNewestCheckpointsBeforeTheTrimOffset() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.checkpointIntervalNanos = 600 * SECOND;
              options.backfillRecords = 32;
            });
    job.produceColdEvents(0, 2000);
    job.simulation.runFor(SECOND);
    moveTask(job, job.owner);
    job.produceColdEvents(0, 100);
    job.simulation.runFor(SECOND);
    long fullBufferBytes = job.getMetric(ScriptedJob.SOURCE, TaskMetric.BUFFER_BYTES);

    moveTask(job, ScriptedJob.SOURCE);
    job.simulation.runUntil(
        "a quarter of the buffer is refilled",
        () -> job.getMetric(ScriptedJob.SOURCE, TaskMetric.BUFFER_BYTES) >= fullBufferBytes / 4);
    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
    job.faults.restartTask(job.owner, 0);
    job.simulation.runFor(2 * SECOND);

    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.BUFFER_BYTES))
        .isLessThan(fullBufferBytes * 3 / 4);
    assertThat(job.getEpoch(job.owner)).isEqualTo(3);
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RUNNING);
    fetches.releaseItems();
    job.assertConverges();
  }

  @Test
  void onlyOwnersInTheRackOfAHotSourceCheckpointToShortenItsBackfill() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.rackCount = 8;
              options.aggregateCount = 160;
              options.replayBudget = 50;
              options.checkpointIntervalNanos = 24 * SECOND;
            });
    String sourceMachine = job.getMachine(ScriptedJob.SOURCE);
    // That exceeds the backfill's budget of 500, and stays below the 800 of a round of all owners.
    job.produceColdEvents(0, 600);
    job.simulation.runFor(12 * SECOND);

    for (int index = 0; index < 160; index++) {
      TaskId owner = new TaskId(TaskKind.AGGREGATE, 0, index);
      assertThat(job.getMetric(owner, TaskMetric.CHECKPOINTS))
          .isEqualTo(job.getMachine(owner).equals(sourceMachine) ? 1 : 0);
    }
    job.assertConverges();
  }

  @Test
  void sourceDerivesEachRecordOnceForOwnersThatRestoreAfterIt() {
    int ownerCount = 32;
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.aggregateCount = ownerCount;
              options.checkpointIntervalNanos = 4 * SECOND;
              options.maxFetchOffsetCount = 1000;
            });
    for (int round = 0; round < 60; round++) {
      job.produceColdEvents(0, 20);
      job.simulation.runFor(50 * MILLISECOND);
    }

    // The owners' checkpoints have different cursors, which the source learns one at a time.
    job.faults.restartTask(ScriptedJob.SOURCE, 0);
    for (int index = 0; index < ownerCount; index++) {
      job.faults.restartTask(
          new TaskId(TaskKind.AGGREGATE, 0, index), (300 + 20 * index) * MILLISECOND);
    }
    job.simulation.runFor(2 * SECOND);

    assertThat(
            job.getMetric(ScriptedJob.SOURCE, TaskMetric.RECORDS_READ)
                + job.getMetric(ScriptedJob.SOURCE, TaskMetric.BACKFILLED_RECORDS))
        .isBetween(1L, job.getInputLog().getEndOffset());
    job.assertConverges();
  }

  @Test
  void runningPartialTasksDoNotWaitForTheBackfillOfALostOwner() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.aggregateCount = 160;
              options.replayBudget = 2000;
              options.checkpointIntervalNanos = 600 * SECOND;
              options.backfillRecords = 8;
            });
    TaskId lostOwner = new TaskId(TaskKind.AGGREGATE, 0, (job.owner.index() + 1) % 160);
    job.produceColdEvents(0, 2500);
    job.runUntilCheckpoint(ScriptedJob.SOURCE);
    job.produceKeyEvents(3 * ScriptedJob.BLOCK_SIZE);
    job.simulation.runFor(SECOND);

    // The source reads past the receivers' cursors before it learns of them.
    var statuses =
        job.holdPackets(MessageType.DELTA_STATUS, job.simulation.getTopology().listTasks());
    job.faults.restartTask(ScriptedJob.SOURCE, 100 * MILLISECOND);
    job.faults.restartTask(lostOwner, 100 * MILLISECOND);
    job.simulation.runFor(50 * MILLISECOND);
    job.produceKeyEvents(3 * ScriptedJob.BLOCK_SIZE);
    job.simulation.runUntil(
        "the source has read all records",
        () ->
            job.getMetric(ScriptedJob.SOURCE, TaskMetric.POSITION)
                == job.getInputLog().getEndOffset());
    job.simulation.runFor(20 * MILLISECOND);
    statuses.releaseItems();
    job.readUntilKeyIsCurrent();

    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.BACKFILLED_RECORDS))
        .isBetween(0L, 500L);
    job.assertConverges();
  }

  /** Restarts an owner {@code delayNanos} after its moved source has begun to run. */
  private static long countBackfilledRecordsAfterMove(long delayNanos) {
    ScriptedJob job = new ScriptedJob(options -> options.checkpointIntervalNanos = 60 * SECOND);
    assertThat(job.getMachine(job.owner)).isNotEqualTo(job.getMachine(ScriptedJob.SOURCE));
    job.runWithLoad(3 * SECOND);
    moveTask(job, ScriptedJob.SOURCE);
    job.simulation.runFor(delayNanos);

    job.restartTasks(job.owner);
    job.simulation.runFor(2 * SECOND);

    long count = job.getMetric(ScriptedJob.SOURCE, TaskMetric.BACKFILLED_RECORDS);
    job.assertConverges();
    return count;
  }

  private static void moveTask(ScriptedJob job, TaskId task) {
    int epoch = job.getEpoch(task);
    job.faults.drainWorker(
        job.getMachine(task), job.simulation.getCluster().listCoordinators().get(0));
    job.runUntilEpoch(task, epoch + 1);
    job.runUntilRunning(task);
  }

  private static TaskId getOtherOwner(ScriptedJob job) {
    return new TaskId(TaskKind.AGGREGATE, 0, 1 - job.owner.index());
  }
}
