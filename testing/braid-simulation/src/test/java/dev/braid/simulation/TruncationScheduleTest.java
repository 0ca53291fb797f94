package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.channel.InputPosition;
import dev.braid.core.channel.MessageType;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.metadata.OwnerMetadata;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.workload.KeyHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka loses acknowledged input and reuses its offsets, at times when a reader cannot tell. */
class TruncationScheduleTest {
  private ScriptedJob job =
      ScriptedJob.createWithoutSentPositions(
          options -> options.checkpointIntervalNanos = 600 * SECOND);

  @Test
  void completeThroughPassesNoRecordAtAReusedOffset() {
    job.produceKeyEvents(5);
    job.readUntilKeyIsCurrent();
    job.holdKafkaRequests(SOURCE, "fetch");
    job.simulation.getCheckers().getTaskFailure().expectRepairs();

    job.getInputLog().truncateAt(2);
    job.produceKeyEvents(3);
    job.simulation.runFor(3 * SECOND);

    // The checker of P5 compares this read's complete_through with the three new events.
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isEqualTo(5);
    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.FAILED);
  }

  @Test
  void completeThroughAdvancesAfterOnlyUnreadRecordsAreLost() {
    job.produceKeyEvents(2);
    job.readUntilKeyIsCurrent();
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    job.produceColdEvents(0, 5);
    job.simulation.runFor(SECOND);

    Damage.truncatePartition(job.simulation, 0, 2);
    fetches.releaseItems();
    job.simulation.runFor(3 * SECOND);

    job.assertConverges();
    assertThat(job.getEpoch(SOURCE)).isOne();
  }

  @Test
  void secondTruncationBeforeTheRepairGetsAGapOfItsOwn() {
    job.produceColdEvents(0, 8);
    job.assertConverges();
    Damage.truncatePartition(job.simulation, 0, 6);
    job.simulation.runUntil("the source fails", () -> job.getState(SOURCE) == TaskState.FAILED);

    Damage.truncatePartition(job.simulation, 0, 2);
    job.produceKeyEvents(6);
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();

    job.assertConverges();
    assertThat(job.countPath("SKIP_GAP of SOURCE after TRUNCATED")).isEqualTo(2);
  }

  /** The source restarts from a checkpoint whose position lies inside the first gap. */
  @Test
  void backfillBeforeAnAcceptedGapSendsNoRecordAtAReusedOffset() {
    job = ScriptedJob.createWithoutSentPositions();
    var ownerPuts = job.holdStoreRequests(job.owner, "put", "");
    job.produceColdEvents(0, 7);
    job.simulation.runFor(3 * SECOND);
    Damage.truncatePartition(job.simulation, 0, 6);
    job.simulation.runFor(3 * SECOND);
    var sourcePuts = job.holdStoreRequests(SOURCE, "put", "");
    // The skip needs the owner's checkpoints.
    ownerPuts.releaseItems();
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();
    job.runUntilEpoch(SOURCE, 2);
    job.assertConverges();

    job.faults.restartTask(SOURCE, SECOND / 2);
    job.restartTasks(job.owner);
    var offsetRequests = job.holdKafkaRequests(SOURCE, "listOffsets");
    Damage.truncatePartition(job.simulation, 0, 2);
    job.produceKeyEvents(6);
    job.simulation.runFor(2 * SECOND);
    offsetRequests.releaseItems();
    sourcePuts.dropItems();

    RepairOutcomes.assertRefused(job, SOURCE, Diagnosis.Kind.TRUNCATED);
    job.assertKeyStaysUnavailable(SECOND);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.TRUNCATED);
  }

  /** The owner's checkpoint lacks the position of its slot, as one of an earlier release does. */
  @Test
  void slotWithLostEventsTakesNoRowOfALowerVersion() {
    loseEventsOfASlot();
    CheckpointEditor.replaceMetadata(
        job,
        job.owner,
        metadata -> {
          OwnerMetadata owner = (OwnerMetadata) metadata;
          return new OwnerMetadata(
              owner.cursors(),
              owner.slots(),
              List.of(),
              owner.coveredStamps(),
              owner.markers(),
              owner.expiry(),
              owner.sinks());
        });
    job.restartTasks(job.owner);
    job.produceKeyEvents(3);

    RepairOutcomes.assertRefused(job, job.owner, Diagnosis.Kind.DIVERGED);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DIVERGED);
  }

  /** The slot has 10 lost events, so with 12 new ones its partial task sends no lower row. */
  @ParameterizedTest
  @CsvSource({"0, false", "3, false", "12, false", "12, true"})
  void sourceFindsTheLostEventsOfASlot(int newEventCount, boolean restartsOwner) {
    loseEventsOfASlot();
    if (restartsOwner) {
      job.restartTasks(job.owner);
    }
    job.produceKeyEvents(newEventCount);

    job.simulation.runFor(10 * SECOND);

    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.FAILED);
    RepairOutcomes.assertRefused(job, SOURCE, Diagnosis.Kind.DIVERGED);
  }

  @Test
  void truncationInsideAnAcceptedGapOmitsNoNewRecord() {
    job.produceColdEvents(0, 8);
    repairUnreadableRecords(2, 8);

    Damage.truncatePartition(job.simulation, 0, 4);
    job.produceKeyEvents(6);

    job.assertConverges();
    assertThat(job.countPath("SKIP_GAP of SOURCE after DIVERGED")).isOne();
  }

  @Test
  void truncationBelowTheEndOfADivergedGapOmitsNoNewRecord() {
    job.produceColdEvents(0, 8);
    job.assertConverges();
    job.faults.restartTask(SOURCE, SECOND);
    job.simulation.runFor(SECOND / 2);
    Damage.truncatePartition(job.simulation, 0, 6);
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();
    job.runUntilEpoch(SOURCE, 3);
    job.runUntilRunning(SOURCE);
    assertThat(job.countPath("SKIP_GAP of SOURCE after DIVERGED")).isOne();

    job.faults.restartTask(SOURCE, SECOND);
    job.simulation.runFor(SECOND / 2);
    Damage.truncatePartition(job.simulation, 0, 2);
    job.produceKeyEvents(6);

    job.assertConverges();
    assertThat(job.countPath("SKIP_GAP of SOURCE after TRUNCATED")).isOne();
  }

  @Test
  void completeThroughAdvancesWhenAGapEndsTheInputAfterAnElection() {
    job.produceColdEvents(0, 8);
    job.getInputLog().electLeader();

    repairUnreadableRecords(2, 8);

    assertThat(job.countPath("SKIP_GAP of SOURCE after UNREADABLE")).isOne();
  }

  @Test
  void cursorInsideAGapStillRevealsATruncationBeforeIt() {
    job.produceColdEvents(0, 5);
    job.assertConverges();
    job.faults.restartTask(SOURCE, 2 * SECOND);
    job.simulation.runFor(SECOND);
    Damage.truncatePartition(job.simulation, 0, 2);
    job.produceKeyEvents(5);

    repairUnreadableRecords(4, 7);

    assertThat(job.countPath("SKIP_GAP of SOURCE after DIVERGED")).isOne();
  }

  @Test
  void sinkStopsWhenNoTaskRemembersTheLostRecords() {
    job.produceKeyEvents(3);
    job.assertConverges();
    job.simulation
        .getTopology()
        .listTasks()
        .forEach(task -> job.faults.restartTask(task, 2 * SECOND));
    job.simulation.runFor(SECOND);

    Damage.truncatePartition(job.simulation, 0, 0);
    job.produceKeyEvents(3);

    assertReadsWaitForSinkFailure();
    assertThat(getLastResultVersion(job.key)).isEqualTo(3);
  }

  @Test
  void sourceKeepsReportingATruncationAfterAllTasksHaveRestarted() {
    job.produceKeyEvents(5);
    job.assertConverges();
    Damage.truncatePartition(job.simulation, 0, 2);
    job.produceKeyEvents(4);
    job.simulation.runFor(3 * SECOND);

    restartAllTasks();

    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.FAILED);
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();
    job.assertConverges();
    assertThat(job.countPath("SKIP_GAP of SOURCE after TRUNCATED")).isOne();
  }

  @Test
  void restartedSourceContinuesExactlyOnceTheLostRecordsAreBack() {
    job.produceKeyEvents(5);
    job.assertConverges();
    Runnable electFirstLeader = job.getInputLog().detachReplica();
    Damage.truncatePartition(job.simulation, 0, 2);
    job.simulation.runFor(3 * SECOND);
    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.FAILED);

    electFirstLeader.run();
    restartAllTasks();
    job.produceKeyEvents(1);

    job.assertConverges();
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isEqualTo(6);
  }

  @Test
  void sinkKeepsReportingLostInputAfterNewEventsAndARestart() {
    losePublishedEvents();
    job.simulation.runFor(10 * SECOND);
    job.produceKeyEvents(4);
    job.simulation.runFor(SECOND);

    restartAllTasks();

    assertThat(job.getState(job.sink)).isEqualTo(TaskState.FAILED);
    assertSinkStaysStopped();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DIVERGED);
  }

  @Test
  void sinkNeverWritesALowerVersion() {
    losePublishedEvents();
    var logs = job.simulation.getKafka().getResultLogs(job.simulation.getTopology(), job.sink);
    long endOffset = logs.getEndOffset(0);

    job.simulation.runFor(10 * SECOND);

    assertThat(job.getState(job.sink)).isEqualTo(TaskState.FAILED);
    assertThat(logs.getEndOffset(0)).isEqualTo(endOffset);
    assertSinkStaysStopped();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DIVERGED);
  }

  /**
   * The owner's checkpoints have offsets of the first topic, so the scan starts below the second.
   */
  @Test
  void sinkOfAReplacedTopicFindsALowerVersionInItsFirstRecords() {
    job.produceColdEvents(1, 1);
    job.simulation.runFor(2 * SECOND);
    job.restartTasks(job.sink);
    job.simulation.runFor(2 * SECOND);
    var puts = job.holdStoreRequests(job.owner, "put", "");
    Damage.RECREATE_RESULT_TOPICS.inject(job.simulation, job.simulation.getContext().random());
    job.produceColdEvents(1, 20);
    repairOnce(job.sink);

    losePublishedEvents();
    puts.dropItems();
    RepairOutcomes.runUntilSinkFindsLoss(job);

    assertSinkStaysStopped();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DIVERGED);
  }

  @Test
  void noReadReturnsALowerVersionThanTheResultTopicHas() {
    losePublishedEvents();
    job.assertKeyStaysUnavailable(15 * SECOND);
    restartAllTasks();
    job.assertKeyStaysUnavailable(15 * SECOND);

    assertSinkStaysStopped();

    job.assertKeyStaysUnavailable(SECOND);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DIVERGED);
  }

  @Test
  void gapOfASourcePermitsNoLowerVersionAfterAnotherLoss() {
    job.produceColdEvents(0, 4);
    job.assertConverges();
    Damage.truncatePartition(job.simulation, 0, 3);
    repairOnce(SOURCE);

    losePublishedEvents();
    job.simulation.runFor(10 * SECOND);

    assertThat(job.getState(job.sink)).isEqualTo(TaskState.FAILED);
    assertThat(getLastResultVersion(job.key)).isEqualTo(5);
    assertSinkStaysStopped();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DIVERGED);
  }

  /** The source of partition 1 reports deleted records, and no task the loss in partition 0. */
  @Test
  void gapPermitsNoLowerVersionAfterAnotherLossBeforeItsRepair() {
    losePublishedEvents();
    job.produceColdEvents(1, 2);
    job.simulation.getKafka().getInputLogs().get(1).deleteRecordsBefore(2);

    RepairOutcomes.assertRefused(job, TaskId.ofSource(1), Diagnosis.Kind.DELETED);

    assertThat(getLastResultVersion(job.key)).isEqualTo(5);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @Test
  void sinkWritesRowsOfOtherOwnersWhileAnOwnerLacksLostEvents() {
    job = ScriptedJob.createWithoutSentPositions(options -> options.sinkTaskCount = 1);
    var puts = job.holdStoreRequests(job.owner, "put", "");
    KeyHistory otherKey = findKeyOfOtherOwner();
    job.produceKeyEvents(5);
    job.simulation.getProducer().produceEvent(0, List.of(otherKey), false);
    job.simulation.runFor(2 * SECOND);
    Damage.truncatePartition(job.simulation, 0, 2);
    job.simulation.runFor(3 * SECOND);
    job.restartTasks(SOURCE, job.owner);
    puts.dropItems();
    job.simulation.runFor(10 * SECOND);

    job.simulation.getProducer().produceEvent(1, List.of(otherKey), false);
    job.simulation.runFor(2 * SECOND);

    assertThat(getLastResultVersion(otherKey)).isEqualTo(2);
    RepairOutcomes.assertRefused(job, SOURCE, Diagnosis.Kind.TRUNCATED);
    assertThat(getLastResultVersion(job.key)).isEqualTo(5);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.TRUNCATED);
  }

  @Test
  void skipWaitsUntilTheOwnerHasReplayedAndSavedTheLostRecords() {
    var puts = job.holdStoreRequests(job.owner, "put", "");
    job.produceKeyEvents(5);
    job.simulation.runFor(2 * SECOND);
    Damage.truncatePartition(job.simulation, 0, 2);
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();
    job.simulation.runFor(12 * SECOND);
    assertThat(job.simulation.getTopology().repairs().gaps()).isEmpty();

    job.restartTasks(job.owner);
    puts.dropItems();

    job.assertConverges();
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isEqualTo(5);
  }

  /** Only the sink task of {@code job.key} finds a lower version. No replay changes another key. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 20, 50, 100, 200, 400, 800, 1600})
  void lossThatASinkFindsLowersNoRow(int restartDelayMillis) {
    job = ScriptedJob.createWithoutSentPositions();
    job.produceEvents(20, 1);
    job.simulation.runFor(5 * SECOND);
    losePublishedEvents(() -> job.produceEvents(40, 1));

    RepairOutcomes.runUntilSinkFindsLoss(job);
    if (restartDelayMillis >= 0) {
      job.simulation.runFor(restartDelayMillis * MILLISECOND);
      restartAllTasks();
    }
    assertSinkStaysStopped();
    for (int index = 0; index < 40; index++) {
      assertThat(getLastResultVersion(job.simulation.getProducer().getEventKey(0, "k" + index)))
          .as("last version of key k%d in the topic", index)
          .isEqualTo(index < 20 ? 2 : 1);
    }
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DIVERGED);
  }

  @Test
  void lossThatASinkFindsRemovesNoKey() {
    job = ScriptedJob.createWithoutSentPositions();
    job.produceColdEvents(0, 20);
    job.simulation.runFor(5 * SECOND);
    KeyHistory lostKey = job.simulation.getProducer().getEventKey(0, "k0");
    losePublishedEvents(() -> job.produceEvents(1, 1));
    assertThat(getLastResultVersion(lostKey)).isOne();
    RepairOutcomes.runUntilSinkFindsLoss(job);
    assertSinkStaysStopped();

    assertThat(getLastResultVersion(lostKey)).isOne();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DIVERGED);
  }

  /** No replay changes the key, so the snapshot has no row of it. */
  @Test
  void noReadOmitsAKeyThatOnlyTheResultTopicHas() {
    job = ScriptedJob.createWithoutSentPositions();
    job.produceColdEvents(0, 20);
    job.simulation.runFor(5 * SECOND);
    losePublishedEvents(() -> job.produceEvents(1, 1));

    job.simulation.runFor(10 * SECOND);

    assertThat(job.getState(job.sink)).isEqualTo(TaskState.FAILED);
  }

  /** Unlike in the previous test, the replay changes no key, so no other row reveals the loss. */
  @Test
  void noReadOmitsTheOnlyKeyWithLostEvents() {
    loseEventsAfterCheckpoint(0, false);
    removeInputPositions();

    assertReadsWaitForSinkFailure();
  }

  @Test
  void noReadReturnsTheCheckpointedRowOfTheOnlyKeyWithLostEvents() {
    loseEventsAfterCheckpoint(2, false);
    removeInputPositions();

    assertReadsWaitForSinkFailure();
  }

  /** The other owner has got no frame of the lost records, so its cursor shows no truncation. */
  @Test
  void ownerWithATrailingCursorHidesNoLossThatTheResultTopicShows() {
    loseEventsAfterCheckpoint(2, true);

    assertReadsWaitForSinkFailure();
  }

  /** All receivers have passed their barriers, and the source has had the time to checkpoint. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartDuringTheVersionCheckHidesNoLoss(boolean restartsSource) {
    loseEventsAfterCheckpoint(2, true);
    removeInputPositions();
    var replies = job.holdPackets(MessageType.VERSION_REPLY, List.of(job.owner));
    job.assertKeyStaysUnavailable(8 * SECOND);

    if (restartsSource) {
      job.restartTasks(SOURCE, job.owner);
    } else {
      job.restartTasks(job.owner);
    }
    replies.dropItems();

    assertReadsWaitForSinkFailure();
  }

  @Test
  void readsWaitForASinkThatSubscribesLate() {
    loseEventsAfterCheckpoint(2, false);
    var statuses = job.holdPackets(MessageType.ROW_STATUS, List.of(job.sink));
    job.assertKeyStaysUnavailable(8 * SECOND);

    statuses.dropItems();

    assertReadsWaitForSinkFailure();
    assertThat(getLastResultVersion(job.key)).isEqualTo(7);
  }

  /** The owner gets the same messages as after a clean election, where P3 limits its wait. */
  @Test
  void silentSinkHidesNoLossAfterAPartialFailure() {
    loseEventsAfterCheckpoint(2, true);
    job.holdPackets(MessageType.ROW_STATUS, List.of(job.sink));

    expectFailure(
        "Rows can cover less after Kafka loses input while the tasks fail too",
        "OK with version 2 lacks 5 events",
        () -> job.simulation.runFor(8 * SECOND));
  }

  /** The lost events were split, and the snapshot of their partial task changes no slot. */
  @Test
  void lossOfAHotKeyIsFoundOnceItsPartialTaskHasSentASnapshot() {
    job = ScriptedJob.createWithoutSentPositions();
    int checkpointedEventCount = 4 * ScriptedJob.BLOCK_SIZE + 1;
    job.produceKeyEvents(checkpointedEventCount);
    loseEventsOfKey(checkpointedEventCount, false);
    removeInputPositions();
    var snapshots = job.holdPackets(MessageType.ROW_FRAME, job.partials);
    job.assertKeyStaysUnavailable(5 * SECOND);

    snapshots.dropItems();

    assertReadsWaitForSinkFailure();
  }

  /** No version is lower than in the topic, so only the stored input positions show the loss. */
  @ParameterizedTest
  @CsvSource({"5, false", "9, false", "5, true"})
  void newEventsThatReachThePublishedVersionHideNoLoss(int eventCount, boolean hasSurvivingOwner) {
    loseEventsAfterCheckpoint(2, hasSurvivingOwner);
    job.produceKeyEvents(eventCount);

    assertReadsWaitForSinkFailure();
    assertThat(getLastResultVersion(job.key)).isEqualTo(7);
    RepairOutcomes.assertRefused(job, job.sink, Diagnosis.Kind.DIVERGED);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DIVERGED);
  }

  @Test
  void newEventsOfAnotherPartitionHideNoLoss() {
    loseEventsAfterCheckpoint(2, false);
    for (int index = 0; index < 6; index++) {
      job.simulation.getProducer().produceEvent(1, List.of(job.key), false);
    }

    assertReadsWaitForSinkFailure();
  }

  @Test
  void sinkWritesNoRowUntilKafkaHasAnsweredItsLookup() {
    loseEventsAfterCheckpoint(2, false);
    job.produceKeyEvents(9);
    var scans = job.holdKafkaRequests(job.sink, "scan");
    job.runUntilHeld(scans);
    // The source's own request for its head has the same name as the sink's lookup.
    job.runUntilRunning(job.owner);
    var lookups = job.holdKafkaRequests(SOURCE, "listOffsets");
    scans.releaseItems();

    job.assertKeyStaysUnavailable(2 * SECOND);
    assertThat(getLastResultVersion(job.key)).isEqualTo(7);

    lookups.releaseItems();
    assertReadsWaitForSinkFailure();
  }

  /** The restarted sink writes another owner's rows before the owner of the lost events returns. */
  @Test
  void compactionHidesNoLoss() {
    job = ScriptedJob.createWithoutSentPositions(options -> options.sinkTaskCount = 1);
    job.produceKeyEvents(2);
    job.produceColdEvents(0, 20);
    job.simulation.runFor(SECOND);
    // After a notice, the other owner's cursor would show the loss.
    var notices =
        job.simulation
            .getNetwork()
            .getInterceptor()
            .holdItems(
                packet ->
                    ScriptedJob.containsMessage(
                        packet, header -> header.type() == MessageType.DELTA_NOTICES));
    loseEventsOfKey(2, true);
    var ownerRequests = job.holdStoreRequests(job.owner, "list", "");
    notices.dropItems();
    var logs = job.simulation.getKafka().getResultLogs(job.simulation.getTopology(), job.sink);
    int compactedRecordCount = logs.getCommittedRecordCount();
    job.produceKeyEvents(6);
    job.produceColdEvents(1, 20);
    job.simulation.runFor(5 * SECOND);
    assertThat(logs.getCommittedRecordCount()).isGreaterThan(compactedRecordCount);

    logs.removeInputPositions(compactedRecordCount);
    ownerRequests.releaseItems();

    assertReadsWaitForSinkFailure();
  }

  @Test
  void positionOfAnEarlierLeaderEpochIsWrittenOnlyUntilItIsChecked() {
    job.produceKeyEvents(1);
    job.assertConverges();
    for (int electionCount = 0; electionCount < 3; electionCount++) {
      job.getInputLog().electLeader();
      job.produceKeyEvents(1);
      job.assertConverges();
    }
    job.produceKeyEvents(1);
    job.assertConverges();

    var logs = job.simulation.getKafka().getResultLogs(job.simulation.getTopology(), job.sink);
    assertThat(logs.readLastInputPositions()).singleElement().returns(5L, InputPosition::offset);
  }

  /** The lost events have reached the owner only in a partial task's row. */
  @Test
  void newEventsHideNoLossOfSplitEvents() {
    job = ScriptedJob.createWithoutSentPositions();
    int checkpointedEventCount = 4 * ScriptedJob.BLOCK_SIZE + 1;
    job.produceKeyEvents(checkpointedEventCount);
    loseEventsOfKey(checkpointedEventCount, false);
    job.produceKeyEvents(6);

    assertReadsWaitForSinkFailure();
  }

  @Test
  void positionsOfAnAcceptedLossStopNoSinkAfterALaterElection() {
    job.produceKeyEvents(5);
    job.assertConverges();
    Damage.truncatePartition(job.simulation, 0, 2);
    repairOnce(SOURCE);
    job.produceKeyEvents(1);
    job.assertConverges();

    job.faults.restartTask(SOURCE, SECOND);
    job.faults.restartTask(job.owner, SECOND);
    job.simulation.runFor(SECOND / 2);
    job.getInputLog().electLeader();
    job.simulation.runFor(5 * SECOND);

    assertThat(job.getState(job.sink)).isEqualTo(TaskState.RUNNING);
    job.assertConverges();
  }

  @Test
  void newEventDoesNotHideALowerVersion() {
    losePublishedEvents();
    job.produceKeyEvents(1);

    assertSinkStaysStopped();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DIVERGED);
  }

  /** A producer resends the lost records, so the row equals the record in the sink's scan. */
  @Test
  void resentRecordsDoNotHideAStoredLoss() {
    List<byte[]> lostValues = new ArrayList<>();
    losePublishedEvents(() -> lostValues.addAll(job.getInputLog().listValues(2)));
    job.simulation.runFor(10 * SECOND);

    lostValues.forEach(value -> job.getInputLog().appendRecord(value, false));

    assertSinkStaysStopped();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DIVERGED);
  }

  /** Only the owner has the lost events, in a slot, and its own cursor is below them. */
  private void loseEventsOfASlot() {
    job = ScriptedJob.createWithoutSentPositions();
    // The last event is split. Its marker keeps the edge open on which the lost events arrive.
    job.produceKeyEvents(ScriptedJob.BLOCK_SIZE + 1);
    job.simulation.runFor(3 * SECOND);
    job.assertConverges();
    job.holdStoreRequests(SOURCE, "put", "");
    job.partials.forEach(partial -> job.holdStoreRequests(partial, "put", ""));
    job.simulation.getTopology().listTasks().stream()
        .filter(task -> task.kind() == TaskKind.AGGREGATE)
        .forEach(task -> job.faults.restartTask(task, 2 * SECOND));
    job.simulation.runFor(SECOND / 2);
    job.produceKeyEvents(10);
    job.simulation.runFor(SECOND / 2);
    // Without fetches, no replay task advances the owner's cursor while the source is held.
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    job.faults.restartTask(SOURCE, 6 * SECOND);
    job.simulation.runFor(4 * SECOND);

    job.partials.forEach(job::restartTasks);
    job.simulation.runFor(SECOND);
    Damage.truncatePartition(job.simulation, 0, ScriptedJob.BLOCK_SIZE + 1);
    fetches.releaseItems();
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
  }

  /** Loses 5 published events of {@code job.key}, which are all that follow the checkpoints. */
  private void loseEventsAfterCheckpoint(int checkpointedEventCount, boolean hasSurvivingOwner) {
    job = ScriptedJob.createWithoutSentPositions();
    job.produceKeyEvents(checkpointedEventCount);
    job.produceColdEvents(0, 20);
    loseEventsOfKey(checkpointedEventCount, hasSurvivingOwner);
  }

  private void loseEventsOfKey(int checkpointedEventCount, boolean hasSurvivingOwner) {
    int checkpointedOffset = Math.toIntExact(job.getInputLog().getEndOffset());
    job.simulation.runFor(5 * SECOND);
    TaskId otherOwner = new TaskId(TaskKind.AGGREGATE, 0, 1 - job.owner.index());
    List<TaskId> failedTasks =
        job.simulation.getTopology().listTasks().stream()
            .filter(task -> !(hasSurvivingOwner && task.equals(otherOwner)))
            .toList();
    var puts = failedTasks.stream().map(task -> job.holdStoreRequests(task, "put", "")).toList();
    var frames = holdDeltaFrames(job.getMachine(otherOwner));
    job.produceKeyEvents(5);
    job.simulation.runUntil(
        "the topic has the events",
        () -> getLastResultVersion(job.key) == checkpointedEventCount + 5);
    failedTasks.forEach(task -> job.faults.restartTask(task, 2 * SECOND));
    job.simulation.runFor(SECOND);
    puts.forEach(held -> held.dropItems());
    frames.dropItems();
    Damage.truncatePartition(job.simulation, 0, checkpointedOffset);
  }

  /** Leaves only the versions as evidence, as in the records of an earlier release. */
  private void removeInputPositions() {
    var topology = job.simulation.getTopology();
    topology.listTasks().stream()
        .filter(task -> task.kind() == TaskKind.SINK)
        .map(task -> job.simulation.getKafka().getResultLogs(topology, task))
        .forEach(logs -> logs.removeInputPositions(logs.getCommittedRecordCount()));
  }

  private void assertReadsWaitForSinkFailure() {
    job.assertKeyStaysUnavailable(15 * SECOND);
    assertThat(job.getState(job.sink)).isEqualTo(TaskState.FAILED);
  }

  private Interceptor<SimulatedNetwork.Message>.Hold holdDeltaFrames(String receiverMachine) {
    return job.simulation
        .getNetwork()
        .getInterceptor()
        .holdItems(
            packet ->
                packet.isTo(receiverMachine)
                    && ScriptedJob.containsMessage(
                        packet, header -> header.type() == MessageType.DELTA_FRAME));
  }

  private void repairOnce(TaskId failedTask) {
    startRepair(failedTask);
    job.simulation.runFor(10 * SECOND);
  }

  /** Waits for the failure of {@code failedTask}, and returns once a repair has restarted it. */
  private void startRepair(TaskId failedTask) {
    job.simulation.runUntil("the task fails", () -> job.getState(failedTask) == TaskState.FAILED);
    job.simulation.runFor(2 * SECOND);
    int epoch = job.getEpoch(failedTask);
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).repairOnce();
    job.runUntilEpoch(failedTask, epoch + 1);
  }

  private long getLastResultVersion(KeyHistory key) {
    return job.simulation.getCheckers().getExactlyOnce().getLastResultVersion(0, key);
  }

  private KeyHistory findKeyOfOtherOwner() {
    KeyRouter router = new KeyRouter(job.simulation.getTopology());
    return IntStream.range(0, 100)
        .mapToObj(index -> job.simulation.getProducer().getEventKey(0, "k" + index))
        .filter(key -> !router.getOwner(0, key.encodeKey()).equals(job.owner))
        .findFirst()
        .orElseThrow();
  }

  private void restartAllTasks() {
    job.restartTasks(job.simulation.getTopology().listTasks().toArray(TaskId[]::new));
    job.simulation.runFor(5 * SECOND);
  }

  /** Leaves 2 of 5 events, and no evidence of the others except in the result topic. */
  private void losePublishedEvents() {
    losePublishedEvents(() -> {});
  }

  /** Also loses the events that {@code laterProducer} appends. */
  private void losePublishedEvents(Runnable laterProducer) {
    int startOffset = Math.toIntExact(job.getInputLog().getEndOffset());
    List<TaskId> tasks = job.simulation.getTopology().listTasks();
    var puts = tasks.stream().map(task -> job.holdStoreRequests(task, "put", "")).toList();
    job.produceKeyEvents(5);
    laterProducer.run();
    job.simulation.runFor(2 * SECOND);
    tasks.forEach(task -> job.faults.restartTask(task, 2 * SECOND));
    job.simulation.runFor(SECOND);
    puts.forEach(held -> held.dropItems());
    Damage.truncatePartition(job.simulation, 0, startOffset + 2);
    removeInputPositions();
  }

  private void assertSinkStaysStopped() {
    RepairOutcomes.assertRefused(job, job.sink, Diagnosis.Kind.DIVERGED);
    assertThat(job.getState(job.sink)).isEqualTo(TaskState.FAILED);
    assertThat(getLastResultVersion(job.key)).isEqualTo(5);
  }

  private void repairUnreadableRecords(int fromOffset, int toOffset) {
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    job.simulation.getCheckers().getScope().addTask(SOURCE);
    job.getInputLog().makeUnreadable(fromOffset, toOffset);
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();
    job.assertConverges();
  }
}
