package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.channel.MessageType;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.read.ReadResult;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka returns to an older copy, and writes new records with the lost ones' leader epoch. */
class RestoredKafkaScheduleTest {
  private static final int COPIED_EVENT_COUNT = 2;
  private static final int LOST_EVENT_COUNT = 3;

  private final ScriptedJob job = ScriptedJob.createWithoutSentPositions();

  /** Without an election, the copy is a memory snapshot. */
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void cursorRevealsALossThatTheSourcesCheckpointPrecedes(
      boolean hasElection, boolean restartsReceivers) {
    checkpointCopiedEvents(hasElection);
    var puts = job.holdStoreRequests(SOURCE, "put", "");
    publishLostEvents();
    job.faults.restartTask(SOURCE, 2 * SECOND);
    if (restartsReceivers) {
      listReceivers().forEach(receiver -> job.faults.restartTask(receiver, 2 * SECOND));
    }
    job.simulation.runFor(SECOND);
    puts.dropItems();

    restoreAndRegrow();

    assertSourceFindsReplacement();
  }

  @Test
  void restoreBetweenALookupAndTheSourcesReadIsFound() {
    checkpointCopiedEvents(/* hasElection= */ true);
    var puts = job.holdStoreRequests(SOURCE, "put", "");
    publishLostEvents();
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    job.restartTasks(SOURCE);
    job.simulation.runFor(2 * SECOND);
    puts.dropItems();
    job.holdPackets(MessageType.DELTA_FRAME, List.of(SOURCE));

    restoreAndRegrow();
    fetches.releaseItems();

    assertSourceFindsReplacement();
  }

  /** The source has stored the leader as checked before that leader's first record. */
  @Test
  void resultPositionsRevealALossThatNoCheckpointCovers() {
    checkpointCopiedEvents(/* hasElection= */ true);
    restartAllTasksWithoutCheckpoints();

    restoreAndRegrow();

    job.assertKeyStaysUnavailable(15 * SECOND);
    RepairOutcomes.assertRefused(job, job.sink, Diagnosis.Kind.DIVERGED);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DIVERGED);
  }

  @Test
  void resultPositionsRevealACopyWithAnEarlierLeaderEpoch() {
    checkpointCopiedEvents(/* hasElection= */ true);
    job.getInputLog().electLeader();
    restartAllTasksWithoutCheckpoints();

    Damage.restorePartition(job.simulation, 0, COPIED_EVENT_COUNT);
    job.getInputLog().restoreCopy(COPIED_EVENT_COUNT, /* copiedEpoch= */ 1);
    job.produceKeyEvents(2 * LOST_EVENT_COUNT);

    job.assertKeyStaysUnavailable(15 * SECOND);
    RepairOutcomes.assertRefused(job, job.sink, Diagnosis.Kind.DIVERGED);
  }

  /**
   * No task waits for the sinks after a restart without an election, so a row precedes the stop.
   */
  @Test
  void resultPositionsRevealAMemorySnapshot() {
    checkpointCopiedEvents(/* hasElection= */ false);
    restartAllTasksWithoutCheckpoints();
    job.holdKafkaRequests(job.sink, "commit");
    job.holdPackets(MessageType.READ_REPLY, List.of(job.owner));

    restoreAndRegrow();

    job.simulation.runUntil("the sink fails", () -> job.getState(job.sink) == TaskState.FAILED);
    job.simulation.runFor(SECOND);
    assertThat(RepairOutcomes.getDiagnosis(job, job.sink).kind())
        .isEqualTo(Diagnosis.Kind.DIVERGED);
  }

  /** The source and the owner get the same responses as in any restart without an election. */
  @Test
  void noReadPrecedesTheSinksReportOfAMemorySnapshot() {
    checkpointCopiedEvents(/* hasElection= */ false);
    restartAllTasksWithoutCheckpoints();

    restoreAndRegrow();

    expectFailure(
        "Rows can cover less after Kafka loses input while the tasks fail too",
        "OK with version 8 lacks 3 events",
        () -> job.simulation.runFor(8 * SECOND));
  }

  /** Kafka reports a truncation at offset 4, but the records from offset 2 on are replaced. */
  @Test
  void furtherElectionHidesNoEarlierPartOfTheLoss() {
    checkpointCopiedEvents(/* hasElection= */ true);
    publishLostEvents();
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    var lookups = job.holdKafkaRequests(SOURCE, "listOffsets");
    job.simulation.runFor(SECOND);
    Damage.restorePartition(job.simulation, 0, COPIED_EVENT_COUNT);
    job.produceKeyEvents(2);
    job.getInputLog().electLeader();
    job.produceKeyEvents(4);
    fetches.releaseItems();
    lookups.releaseItems();

    assertSourceFindsReplacement();
  }

  /** The restarted source has read no batch before the truncation, so it needs the stored one. */
  @Test
  void furtherElectionHidesNoEarlierPartOfTheLossFromARestartedSource() {
    checkpointCopiedEvents(/* hasElection= */ true);
    job.produceKeyEvents(4 * ScriptedJob.BLOCK_SIZE);
    job.simulation.runFor(10 * SECOND);
    job.restartTasks(SOURCE);
    job.runUntilEpoch(SOURCE, 2);
    job.simulation.runFor(2 * SECOND);
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    var lookups = job.holdKafkaRequests(SOURCE, "listOffsets");
    job.simulation.runFor(SECOND);
    Damage.restorePartition(job.simulation, 0, COPIED_EVENT_COUNT);
    job.produceKeyEvents(2);
    job.getInputLog().electLeader();
    job.produceKeyEvents(4);
    fetches.releaseItems();
    lookups.releaseItems();

    assertSourceFindsReplacement();
  }

  /** The partition regrows just after a lookup has found the batch of the cursors missing. */
  @Test
  void completeThroughPassesNoEventThatReplacesALostOne() {
    checkpointCopiedEvents(/* hasElection= */ true);
    var puts = job.holdStoreRequests(SOURCE, "put", "");
    publishLostEvents();
    job.faults.restartTask(SOURCE, SECOND / 4);
    job.simulation.runFor(SECOND / 8);
    puts.dropItems();
    Damage.restorePartition(job.simulation, 0, COPIED_EVENT_COUNT);
    job.produceKeyEvents(1);
    var statuses = job.holdPackets(MessageType.DELTA_STATUS, listReceivers());
    job.simulation.runFor(SECOND);

    var firstLookups = job.holdKafkaRequests(SOURCE, "compareBatch");
    statuses.releaseItems();
    job.runUntilHeld(firstLookups);
    firstLookups.releaseItems();
    job.simulation.runFor(10 * MILLISECOND);

    var laterLookups = job.holdKafkaRequests(SOURCE, "compareBatch");
    job.produceKeyEvents(LOST_EVENT_COUNT - 1);
    job.simulation.runFor(2 * SECOND);

    // The checker of P5 compares this read's complete_through with the new events.
    assertThat(job.readKey(job.getLoop(job.owner)).row().version())
        .isEqualTo(COPIED_EVENT_COUNT + LOST_EVENT_COUNT);
    laterLookups.releaseItems();
    assertSourceFindsReplacement();
  }

  /** The source keeps running, and its request for offsets succeeds before its next fetch. */
  @Test
  void completeThroughWaitsIfARestoredPartitionRegrowsToTheSameEnd() {
    checkpointCopiedEvents(/* hasElection= */ true);
    publishLostEvents();
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    var offsetRequests = job.holdKafkaRequests(SOURCE, "listOffsets");
    job.simulation.runFor(3 * SECOND);
    Damage.restorePartition(job.simulation, 0, COPIED_EVENT_COUNT);
    job.produceKeyEvents(LOST_EVENT_COUNT);

    offsetRequests.releaseItems();
    job.simulation.runFor(2 * SECOND);

    // The checker of P5 compares this read's complete_through with the new events.
    assertThat(job.readKey(job.getLoop(job.owner)).row().version())
        .isEqualTo(COPIED_EVENT_COUNT + LOST_EVENT_COUNT);
    fetches.releaseItems();
    assertSourceFindsReplacement();
  }

  /**
   * Kafka reports its log's end as the truncation. The record before that is new, but no lookup
   * shows it: it is in an open transaction, or it is not the first of its leader epoch.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void truncationWithinALeaderEpochHasNoKnownOffset(boolean hasElection) {
    checkpointCopiedEvents(hasElection);
    publishLostEvents();
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    var lookups = job.holdKafkaRequests(SOURCE, "listOffsets");
    job.simulation.runFor(SECOND);
    Damage.restorePartition(job.simulation, 0, COPIED_EVENT_COUNT);
    job.simulation.getProducer().produceEvent(0, List.of(job.key), hasElection);
    fetches.releaseItems();
    job.simulation.runUntil("the source fails", () -> job.getState(SOURCE) == TaskState.FAILED);
    lookups.releaseItems();

    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();
    job.simulation.runFor(5 * SECOND);
    job.simulation.getProducer().endTransaction(0, true);

    job.assertConverges();
    assertThat(job.countPath("SKIP_GAP of SOURCE after DIVERGED")).isOne();
  }

  @Test
  void memorySnapshotThatAnElectionFollowsHasNoKnownOffset() {
    checkpointCopiedEvents(/* hasElection= */ false);
    for (int index = 0; index < 4; index++) {
      publishLostEvents();
    }

    restoreAndElect(COPIED_EVENT_COUNT, LOST_EVENT_COUNT + 1);

    job.assertConverges();
  }

  /** The source keeps checksums only of the first and the last batch of a fetch. */
  @Test
  void memorySnapshotWithinOneFetchHasNoKnownOffset() {
    checkpointCopiedEvents(/* hasElection= */ false);
    publishLostEvents();

    ExpectedFailure.expectFailure(
        "A skip after Kafka's memory snapshot can miss a few new records",
        "lacks 1 events",
        () -> restoreAndElect(COPIED_EVENT_COUNT + 1, 1));
  }

  private void restoreAndElect(int retainedEventCount, int newEventCount) {
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    var lookups = job.holdKafkaRequests(SOURCE, "listOffsets");
    job.simulation.runFor(SECOND);
    Damage.restorePartition(job.simulation, 0, retainedEventCount);
    job.produceKeyEvents(newEventCount);
    job.getInputLog().electLeader();
    fetches.releaseItems();
    job.simulation.runUntil("the source fails", () -> job.getState(SOURCE) == TaskState.FAILED);
    lookups.releaseItems();
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();
    job.simulation.runFor(5 * SECOND);
  }

  /** The source's live reader has not noticed the restore when the owner needs a backfill. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backfillSendsNoReplacement(boolean isSourceHeld) {
    checkpointCopiedEvents(/* hasElection= */ true);
    var puts = job.holdStoreRequests(job.owner, "put", "");
    publishLostEvents();
    job.restartTasks(SOURCE);
    job.runUntilEpoch(SOURCE, 2);
    job.runUntilRunning(SOURCE);
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    if (isSourceHeld) {
      job.faults.restartTask(SOURCE, 20 * SECOND);
    }
    job.restartTasks(job.owner);
    job.runUntilHeld(fetches);
    job.simulation.runFor(SECOND);
    puts.dropItems();

    restoreAndRegrow();
    fetches.releaseItems();

    job.assertKeyStaysUnavailable(10 * SECOND);
  }

  @Test
  void restartedSourceLooksUpOneBatchForAllItsReceivers() {
    checkpointCopiedEvents(/* hasElection= */ false);
    publishLostEvents();
    var lookups = job.holdKafkaRequests(SOURCE, "compareBatch");
    job.restartTasks(SOURCE);
    job.runUntilHeld(lookups);
    job.simulation.runFor(SECOND);
    job.holdKafkaRequests(SOURCE, "compareBatch");
    lookups.releaseItems();

    job.produceColdEvents(0, 20);

    job.assertConverges();
  }

  /**
   * The source waits at its emit limit, and its reader holds records that Kafka then loses. Those
   * take it past the end offset of the restored partition.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void prefetchedRecordsOfALostLogAdvanceNoCompleteThrough(int outageSeconds) {
    ScriptedJob lagging =
        new ScriptedJob(
            options -> {
              options.backlogThresholdOffsets = 4;
              options.maxFetchOffsetCount = 1;
            });
    var puts = lagging.holdStoreRequests(SOURCE, "put", "");
    var firstFetches = lagging.holdKafkaRequests(SOURCE, "fetch");
    lagging.produceColdEvents(0, 100);
    lagging.simulation.runFor(SECOND);
    firstFetches.releaseItems();
    lagging.simulation.runFor(SECOND);
    int position = (int) lagging.getMetric(SOURCE, TaskMetric.POSITION);
    assertThat(position).isLessThan(90);
    var fetches = lagging.holdKafkaRequests(SOURCE, "fetch");
    var offsetRequests = lagging.holdKafkaRequests(SOURCE, "listOffsets");
    lagging.simulation.runFor(outageSeconds * SECOND);
    Damage.restorePartition(lagging.simulation, 0, position + 1);
    lagging.produceKeyEvents(1);
    offsetRequests.releaseItems();
    lagging.simulation.runFor(SECOND);

    puts.releaseItems();
    lagging.simulation.runFor(SECOND);

    // The checker of P5 compares this read's complete_through with the new event.
    assertThat(lagging.readKey(lagging.getLoop(lagging.owner)).result().status())
        .isEqualTo(ReadResult.Status.ABSENT);
    fetches.releaseItems();
    lagging.simulation.runUntil(
        "the source fails", () -> lagging.getState(SOURCE) == TaskState.FAILED);
  }

  /** The checkers permit the absence of only those events that the start names. */
  @Test
  void newJobNamesTheReplacementsThatItOmits() {
    checkpointCopiedEvents(/* hasElection= */ true);
    publishLostEvents();
    restoreAndRegrow();
    assertSourceFindsReplacement();

    ScriptedJob next = JobSuccession.startWithLoss(job);

    next.assertConverges();
    assertThat(JobSuccession.listLosses(next))
        .extracting(loss -> loss.describeLoss(next.simulation.getTopology()))
        .contains(
            "the records that Kafka lost of partition 0, and any that replaced them before offset 5");
  }

  /** The new job reads the copied records again, whose leader epoch is not the current one. */
  @Test
  void newJobRunsIfItsSourcesBasePrecedesAnElection() {
    var puts = job.holdStoreRequests(SOURCE, "put", "");
    checkpointCopiedEvents(/* hasElection= */ true);
    publishLostEvents();
    restoreAndRegrow();
    assertSourceFindsReplacement();
    JobSuccession.cancelJob(job, CancelMode.FORCE);
    puts.dropItems();

    JobSuccession.startWithLoss(job).assertConverges();
  }

  /** The records after the gap then have an earlier leader epoch than the current one. */
  @Test
  void newJobRunsAfterAFurtherElection() {
    checkpointCopiedEvents(/* hasElection= */ true);
    publishLostEvents();
    restoreAndRegrow();
    assertSourceFindsReplacement();
    job.getInputLog().electLeader();

    JobSuccession.startWithLoss(job).assertConverges();
  }

  private void checkpointCopiedEvents(boolean hasElection) {
    job.produceKeyEvents(COPIED_EVENT_COUNT);
    job.assertConverges();
    if (hasElection) {
      job.getInputLog().electLeader();
    }
    job.simulation.runFor(5 * SECOND);
  }

  private void publishLostEvents() {
    job.produceKeyEvents(LOST_EVENT_COUNT);
    job.readUntilKeyIsCurrent();
    job.simulation.runFor(5 * SECOND);
  }

  private void restartAllTasksWithoutCheckpoints() {
    List<TaskId> tasks = job.simulation.getTopology().listTasks();
    var puts = tasks.stream().map(task -> job.holdStoreRequests(task, "put", "")).toList();
    publishLostEvents();
    tasks.forEach(task -> job.faults.restartTask(task, 2 * SECOND));
    job.simulation.runFor(SECOND);
    puts.forEach(held -> held.dropItems());
  }

  private void restoreAndRegrow() {
    Damage.restorePartition(job.simulation, 0, COPIED_EVENT_COUNT);
    job.produceKeyEvents(2 * LOST_EVENT_COUNT);
  }

  private void assertSourceFindsReplacement() {
    job.simulation.runFor(10 * SECOND);
    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.FAILED);
    assertThat(RepairOutcomes.getDiagnosis(job, SOURCE)).matches(BatchChecksum::isMismatch);
  }

  private List<TaskId> listReceivers() {
    return job.simulation.getTopology().listTasks().stream()
        .filter(task -> task.kind() == TaskKind.AGGREGATE || task.kind() == TaskKind.PARTIAL)
        .toList();
  }
}
