package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.BLOCK_SIZE;
import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.channel.MessageType;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.simulation.workload.WindowShape;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator accepts every loss. The job continues without a lower row, or stays stopped. */
class AcceptedLossTest {
  private ScriptedJob job = new ScriptedJob();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultTopicKeepsTheRowOfAKeyWhosePublishedEventsAreLost(boolean failsSource) {
    job.produceKeyEvents(1);
    job.simulation.runFor(5 * SECOND);

    losePublishedEvent(failsSource);

    job.assertKeyStaysUnavailable(SECOND);
    assertThat(getLastResultVersion()).isEqualTo(2);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 7", "false, 0", "false, 7"})
  void resultTopicKeepsTheRowWhoseSplitEventsAreLost(boolean resetsTask, int ownerHoldSeconds) {
    TaskId partial = job.partials.get(0);
    List<Interceptor<?>.Hold> puts = publishUnsavedSplitEvents();
    job.faults.restartTask(job.owner, ownerHoldSeconds * SECOND);
    job.faults.restartTask(partial, resetsTask ? SECOND : 15 * SECOND);
    job.simulation.runFor(SECOND / 2);
    puts.forEach(hold -> hold.dropItems());
    if (resetsTask) {
      job.getInputLog().deleteRecordsBefore(1);
      Damage.loseState(job.simulation, partial, /* deletesObjects= */ false);
    } else {
      job.simulation.runFor(12 * SECOND);
      deleteBufferedInput();
    }
    job.simulation.runFor(5 * SECOND);

    RepairOutcomes.assertRefused(
        job, partial, resetsTask ? Diagnosis.Kind.STATE_LOST : Diagnosis.Kind.DELETED);

    assertThat(getLastResultVersion()).isEqualTo(job.key.getEvents().size());
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @Test
  void resultTopicKeepsTheRowOfAKeyWhoseEventsAreAllLost() {
    job.produceColdEvents(0, 1);
    job.simulation.runFor(5 * SECOND);

    losePublishedEvent(/* failsSource= */ true);

    job.produceKeyEvents(1);
    job.assertKeyStaysUnavailable(5 * SECOND);
    assertThat(getLastResultVersion()).isOne();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 1", "true, 1"})
  void restartRemovesNoKeyOfAnOwnerThatKafkaCannotRebuild(boolean restartsSink, int newEventCount) {
    job.produceKeyEvents(1);
    job.simulation.runFor(5 * SECOND);
    job.getInputLog().deleteRecordsBefore(1);

    Damage.loseState(job.simulation, job.owner, /* deletesObjects= */ false);
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();

    job.produceKeyEvents(newEventCount);
    job.simulation.runFor(5 * SECOND);

    job.restartTasks(restartsSink ? job.sink : job.owner);
    job.simulation.runFor(SECOND);
    RepairOutcomes.assertRefused(job, job.owner, Diagnosis.Kind.STATE_LOST);

    job.assertKeyStaysUnavailable(SECOND);
    assertThat(getLastResultVersion()).isOne();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 9})
  void lostRecordsThatASecondUncleanElectionRestoresAreNotCountedAgain(int replacementCount) {
    job.produceColdEvents(0, 3);
    job.getInputLog().electLeader();
    job.produceKeyEvents(5);
    job.simulation.runFor(5 * SECOND);
    Runnable electFirstLeader = job.getInputLog().detachReplica();
    Damage.truncatePartition(job.simulation, 0, 3);
    RepairOutcomes.assertRepaired(job);
    job.produceColdEvents(0, replacementCount);
    job.simulation.runFor(5 * SECOND);

    electFirstLeader.run();
    job.simulation.runFor(10 * SECOND);
    job.produceKeyEvents(1);

    job.assertConverges();
    assertThat(readVersion()).isEqualTo(6);
  }

  @Test
  void gapOmitsNoRecordThatKafkaHas() {
    job.faults.restartTask(SOURCE, 3 * SECOND);
    job.simulation.runFor(SECOND);
    job.produceColdEvents(0, 2);
    job.produceKeyEvents(1);
    job.getInputLog().deleteRecordsBefore(1);
    job.simulation.getCheckers().getTaskFailure().expectRepairs();

    RepairOutcomes.assertRepaired(job);

    assertThat(readVersion()).isOne();
  }

  @Test
  void partialTaskThatKafkaCannotRebuildSkipsNoEventOfItsOutage() {
    TaskId partial = job.partials.get(0);
    job.produceKeyEvents(4 * BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    job.getInputLog().deleteRecordsBefore(1);
    Damage.loseState(job.simulation, partial, /* deletesObjects= */ false);
    job.simulation.runUntil("the task fails", () -> job.getState(partial) == TaskState.FAILED);
    job.produceKeyEvents(2 * BLOCK_SIZE);

    RepairOutcomes.assertRefused(job, partial, Diagnosis.Kind.STATE_LOST);

    assertThat(job.simulation.getTopology().repairs().gaps()).isEmpty();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @Test
  void ownerKeepsTheEventsOfAPartialTaskWhoseRebuildFindsUnreadableRecords() {
    TaskId partial = job.partials.get(0);
    splitKeyAndCheckpoint();
    job.getInputLog().makeUnreadable(2 * BLOCK_SIZE, 4 * BLOCK_SIZE);
    Damage.loseState(job.simulation, partial, /* deletesObjects= */ false);

    RepairOutcomes.assertRefused(job, partial, Diagnosis.Kind.UNREADABLE);

    assertOwnerKeepsSplitEvents();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.UNREADABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownerKeepsTheEventsOfAPartialTaskThatRestartsDuringItsReplay(boolean restoresBackup) {
    interruptReplay(
        restoresBackup,
        () -> {
          job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
          job.restartTasks(job.partials.get(0));
        });

    RepairOutcomes.assertRefused(job, job.partials.get(0), Diagnosis.Kind.DELETED);
    assertOwnerKeepsSplitEvents();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownerKeepsTheEventsOfAPartialTaskWhoseReplayBecomesUnreadable(boolean restoresBackup) {
    interruptReplay(
        restoresBackup,
        () -> {
          job.getInputLog().makeUnreadable(8 * BLOCK_SIZE, 10 * BLOCK_SIZE);
          job.restartTasks(SOURCE);
        });

    RepairOutcomes.assertRefused(job, job.partials.get(0), Diagnosis.Kind.UNREADABLE);
    assertOwnerKeepsSplitEvents();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.UNREADABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownerKeepsTheEventsOfAPartialTaskWhoseSourceGetsAGapDuringItsReplay(boolean restoresBackup) {
    interruptReplay(
        restoresBackup,
        () -> {
          job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
          Damage.loseState(job.simulation, SOURCE, /* deletesObjects= */ false);
        });

    RepairOutcomes.assertRefused(job, SOURCE, Diagnosis.Kind.DELETED);
    assertOwnerKeepsSplitEvents();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @Test
  void ownerKeepsTheEventsOfAPartialTaskWhoseBackupIsRestoredWhileItsSourceHasNoState() {
    TaskId partial = job.partials.get(0);
    splitKeyAndCheckpoint();
    Map<String, byte[]> backup = job.copyObjects(partial);
    splitKeyAndCheckpoint();
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
    Damage.loseState(job.simulation, SOURCE, /* deletesObjects= */ false);
    Damage.loseState(job.simulation, partial, /* deletesObjects= */ false);
    job.simulation.runFor(5 * SECOND);
    job.copyObjects(partial).keySet().forEach(job.simulation.getBucket()::deleteObject);
    backup.forEach(job.simulation.getBucket()::putObject);
    job.restartTasks(partial);
    job.simulation.runFor(5 * SECOND);

    RepairOutcomes.assertRefused(job, SOURCE, Diagnosis.Kind.DELETED);

    assertOwnerKeepsSplitEvents();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownerKeepsTheEventsOfAPartialTaskWhoseSecondReplayIsUnreadable(boolean restoresBackup) {
    TaskId partial = job.partials.get(0);
    splitKeyAndCheckpoint();

    Damage.loseState(job.simulation, partial, /* deletesObjects= */ false);
    RepairOutcomes.assertRepaired(job);
    splitKeyAndCheckpoint();
    Map<String, byte[]> backup = job.copyObjects(partial);
    splitKeyAndCheckpoint();
    job.getInputLog().makeUnreadable(22 * BLOCK_SIZE, 24 * BLOCK_SIZE);
    Damage.loseState(job.simulation, partial, /* deletesObjects= */ true);
    if (restoresBackup) {
      backup.forEach(job.simulation.getBucket()::putObject);
    }

    job.simulation.runFor(15 * SECOND);
    RepairOutcomes.assertRefused(job, partial, Diagnosis.Kind.UNREADABLE);

    assertOwnerKeepsSplitEvents();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.UNREADABLE);
  }

  @Test
  void rebuiltPartialTaskSkipsNoDeletedRecord() {
    TaskId partial = job.partials.get(0);
    splitKeyAndCheckpoint();
    Damage.loseState(job.simulation, partial, /* deletesObjects= */ false);
    RepairOutcomes.assertRepaired(job);
    job.faults.restartTask(partial, 8 * SECOND);
    job.simulation.runFor(SECOND);
    job.produceColdEvents(0, 4 * BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);

    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
    job.restartTasks(SOURCE);
    job.simulation.runFor(15 * SECOND);

    RepairOutcomes.assertRefused(job, partial, Diagnosis.Kind.DELETED);

    assertThat(job.getState(partial)).isEqualTo(TaskState.FAILED);
    assertOwnerKeepsSplitEvents();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @ParameterizedTest
  @CsvSource({
    "true, false, false",
    "false, false, false",
    "false, false, true",
    "false, true, false",
    "false, true, true"
  })
  void intactPartialTaskCrossesAGapAfterAnEarlierRepairAndRestarts(
      boolean repairsSource, boolean restoresBackup, boolean checkpointsBeforeBarrier) {
    TaskId partial = job.partials.get(0);
    job.produceKeyEvents(BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    Map<String, byte[]> backup = job.copyObjects(partial);
    splitKeyAndCheckpoint();
    Damage.loseState(job.simulation, repairsSource ? SOURCE : partial, restoresBackup);
    job.simulation.runFor(3 * SECOND);
    if (restoresBackup) {
      backup.forEach(job.simulation.getBucket()::putObject);
      job.restartTasks(partial);
      job.simulation.runFor(3 * SECOND);
    }
    repairOnce();
    splitKeyAndCheckpoint();

    deleteUnreadInput();
    var puts = job.holdStoreRequests(partial, "put", "");
    for (int restart = 0; restart < 2; restart++) {
      int epoch = job.getEpoch(partial);
      job.restartTasks(partial);
      job.runUntilEpoch(partial, epoch + 1);
    }
    puts.dropItems();
    job.simulation.runFor(checkpointsBeforeBarrier ? 10 * SECOND : 0);
    if (checkpointsBeforeBarrier) {
      job.restartTasks(partial);
      job.simulation.runFor(SECOND);
    }
    RepairOutcomes.assertRepaired(job);

    splitKeyAndCheckpoint();
  }

  @Test
  void sourceSkipsNothingWhileAPartialTaskHasNoState() {
    TaskId partial = job.partials.get(0);
    splitKeyAndCheckpoint();
    Damage.loseState(job.simulation, partial, /* deletesObjects= */ false);
    job.simulation.runFor(3 * SECOND);
    repairOnce();
    splitKeyAndCheckpoint();
    job.getInputLog().deleteRecordsBefore(1);
    Damage.loseState(job.simulation, partial, /* deletesObjects= */ false);
    job.simulation.runFor(3 * SECOND);
    repairOnce();
    deleteUnreadInput();
    RepairOutcomes.assertRefused(job, partial, Diagnosis.Kind.STATE_LOST);

    assertThat(job.simulation.getTopology().repairs().gaps()).isEmpty();
    assertOwnerKeepsSplitEvents();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  /** The window is sealed, but the owner's backup, and so its horizon, is held back. */
  @Test
  void addedSinkGetsASealedWindowWhoseOwnerIsRebuiltBeforeTheFill() {
    long startMillis = SimulationContext.START_WALL_MILLIS - 3_600_000;
    job =
        new ScriptedJob(
            options -> {
              options.window = new WindowShape(60_000, 1, 60_000);
              options.windowStartMillis = startMillis;
              options.startsWithoutSink = true;
            });
    KeyHistory windowKey = job.simulation.getProducer().getWindowKey(job.key, startMillis);
    job.simulation.getProducer().produceEvent(0, List.of(job.key), false, startMillis);
    job.simulation.runFor(5 * SECOND);
    var reports = job.holdPackets(MessageType.ROW_FRAME, job.partials);
    var backups =
        job.simulation
            .getBucket()
            .getService()
            .getInterceptor()
            .holdItems(
                request ->
                    request.target().startsWith("backups/")
                        && request.target().endsWith(".checkpoint"));
    for (int second = 0; second < 20; second++) {
      job.produceColdEvents(0, 3);
      job.produceColdEvents(1, 3);
      job.simulation.runFor(SECOND);
    }
    var rows = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    job.simulation.getCheckers().getScope().removeBound();
    job.simulation.runUntil("the sink is added", job.addSink());
    job.simulation.getCheckers().recordLateSink(0);
    assertThat(job.readKey(job.getLoop(job.owner), windowKey).isExpired()).isFalse();

    // A checkpoint whose PUT is in flight would survive the damage.
    var puts = job.holdStoreRequests(job.owner, "put", ".checkpoint");
    job.runUntilCheckpoint(job.owner);
    Damage.loseState(job.simulation, job.owner, /* deletesObjects= */ false);
    job.simulation.runUntil("the owner fails", () -> job.getState(job.owner) == TaskState.FAILED);
    puts.dropItems();
    reports.dropItems();
    backups.dropItems();
    rows.dropItems();
    RepairOutcomes.assertRepaired(job);

    assertThat(job.simulation.getCheckers().getExactlyOnce().getLastResultVersion(0, windowKey))
        .isOne();
  }

  /** The source's checkpoint is at offset 4, so only the cursors reveal a later truncation. */
  @ParameterizedTest
  @CsvSource({"3, 0", "5, 0", "5, 1", "5, 9"})
  void restoredRecordsBeyondARestartedSourcesCheckpointAreNotCountedAgain(
      int truncationOffset, int replacementCount) {
    job.produceColdEvents(0, 3);
    job.getInputLog().electLeader();
    job.produceKeyEvents(1);
    job.simulation.runFor(5 * SECOND);
    var puts = job.holdStoreRequests(SOURCE, "put", "");
    job.produceKeyEvents(4);
    job.simulation.runFor(5 * SECOND);
    job.faults.restartTask(SOURCE, 2 * SECOND);
    job.simulation.runFor(SECOND);
    puts.dropItems();
    Runnable electFirstLeader = job.getInputLog().detachReplica();
    Damage.truncatePartition(job.simulation, 0, truncationOffset);
    job.produceColdEvents(0, replacementCount);
    job.simulation.runUntil("the source fails", () -> job.getState(SOURCE) == TaskState.FAILED);
    RepairOutcomes.assertRepaired(job);

    electFirstLeader.run();
    // The append ends the source's long poll.
    job.produceColdEvents(0, 1);
    job.simulation.runFor(10 * SECOND);
    job.produceKeyEvents(1);

    job.assertConverges();
    assertThat(readVersion()).isEqualTo(6);
  }

  /** Publishes an event of the key that the owner has not saved, and that Kafka then deletes. */
  private void losePublishedEvent(boolean failsSource) {
    var ownerPuts = job.holdStoreRequests(job.owner, "put", "");
    var sourcePuts = job.holdStoreRequests(SOURCE, "put", "");
    if (!failsSource) {
      sourcePuts.releaseItems();
    }
    job.produceKeyEvents(1);
    job.simulation.runFor(5 * SECOND);
    assertThat(getLastResultVersion()).isEqualTo(job.key.getEvents().size());
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    job.restartTasks(SOURCE, job.owner);
    ownerPuts.dropItems();
    sourcePuts.dropItems();
    RepairOutcomes.assertRefused(job, failsSource ? SOURCE : job.owner, Diagnosis.Kind.DELETED);
  }

  /** Injects {@code fault} after a checkpoint in a partial task's replay. */
  private void interruptReplay(boolean restoresBackup, Runnable fault) {
    job = new ScriptedJob(options -> options.backfillRecords = BLOCK_SIZE);
    TaskId partial = job.partials.get(0);
    job.produceKeyEvents(BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    if (restoresBackup) {
      new BackupOperator(job.simulation).backUpJob();
    }
    splitKeyAndCheckpoint();
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    Damage.loseState(job.simulation, partial, /* deletesObjects= */ true);
    job.runUntilEpoch(partial, 2);
    // Only the first fetches of the replay complete.
    job.simulation.runFor(SECOND);
    var laterFetches = job.holdKafkaRequests(SOURCE, "fetch");
    fetches.releaseItems();
    job.runUntilCheckpoint(partial);
    assertThat(job.getState(partial)).isNotEqualTo(TaskState.RUNNING);

    fault.run();
    laterFetches.releaseItems();
  }

  /**
   * Returns the held PUTs of the owner and of its first partial task, which gets all new events.
   */
  private List<Interceptor<?>.Hold> publishUnsavedSplitEvents() {
    splitKeyAndCheckpoint();
    List<Interceptor<?>.Hold> puts =
        List.of(
            job.holdStoreRequests(job.owner, "put", ""),
            job.holdStoreRequests(job.partials.get(0), "put", ""));
    job.produceKeyEvents(BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    assertThat(getLastResultVersion()).isEqualTo(job.key.getEvents().size());
    return puts;
  }

  private void deleteUnreadInput() {
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    job.faults.restartTask(SOURCE, 3 * SECOND);
    job.simulation.runFor(SECOND);
    job.produceColdEvents(0, BLOCK_SIZE);
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
    job.produceColdEvents(0, 2 * BLOCK_SIZE);
    fetches.dropItems();
    job.simulation.runUntil("the source fails", () -> job.getState(SOURCE) == TaskState.FAILED);
    job.simulation.runFor(2 * SECOND);
  }

  private void repairOnce() {
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).repairOnce();
    job.simulation.runFor(10 * SECOND);
  }

  private void deleteBufferedInput() {
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
    job.restartTasks(SOURCE);
  }

  private void splitKeyAndCheckpoint() {
    job.produceKeyEvents(10 * BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    assertThat(readVersion()).isEqualTo(job.key.getEvents().size());
  }

  /** The new events would make a partial task with a lower row replace the owner's slot. */
  private void assertOwnerKeepsSplitEvents() {
    int eventCount = job.key.getEvents().size();
    assertThat(readVersion()).as("version of the split key").isEqualTo(eventCount);
    job.produceKeyEvents(12 * BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    // The checker of P2 compares this read's events with those of the last one.
    assertThat(readVersion()).as("version of the split key").isGreaterThanOrEqualTo(eventCount);
  }

  private long readVersion() {
    return job.readKey(job.getLoop(job.owner)).row().version();
  }

  private long getLastResultVersion() {
    return job.simulation.getCheckers().getExactlyOnce().getLastResultVersion(0, job.key);
  }
}
