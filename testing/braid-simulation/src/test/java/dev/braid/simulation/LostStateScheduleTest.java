package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.BLOCK_SIZE;
import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.channel.MessageType;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.repair.RepairPlan;
import dev.braid.simulation.fault.Damage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A task loses state after Kafka has deleted input, or an earlier release has accepted a gap. It
 * returns exactly, or stays stopped with the cause although the operator accepts every loss (R15).
 */
class LostStateScheduleTest {
  private static final String DELETED_INPUT = "Kafka has deleted input";

  private ScriptedJob job = new ScriptedJob();

  @ParameterizedTest
  @CsvSource({"AGGREGATE, false", "AGGREGATE, true", "PARTIAL, false", "PARTIAL, true"})
  void deletionWithItsSourceStopsATaskWhoseCheckpointIsUnrecorded(
      TaskKind kind, boolean deletesObjects) {
    TaskId task = selectTask(kind);
    job.produceKeyEvents(3 * BLOCK_SIZE);
    job.runUntilCheckpoint(task);
    var puts = job.holdStoreRequests(task, "put", "");
    // The task publishes these events, and its only checkpoint precedes them.
    job.produceKeyEvents(2 * BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    assertThat(job.faults.listCheckpoints(task)).hasSize(1);
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset() - 3);

    Damage.loseState(job.simulation, SOURCE, /* deletesObjects= */ true);
    job.simulation.runUntil("the source fails", () -> job.getState(SOURCE) == TaskState.FAILED);
    if (deletesObjects) {
      Damage.loseState(job.simulation, task, /* deletesObjects= */ true);
    } else {
      job.restartTasks(task);
    }
    job.simulation.runFor(5 * SECOND);
    puts.dropItems();

    assertStopped(SOURCE, Diagnosis.Kind.DELETED, "offset 0 is outside");
    assertThat(job.getState(task).isPublishing()).isFalse();
    assertThat(job.readKey(job.getLoop(job.owner)).row().version())
        .isIn(0L, (long) job.key.getEvents().size());
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @ParameterizedTest
  @EnumSource(names = {"PARTIAL", "AGGREGATE"})
  void unrecordedCheckpointAtTheHeadPermitsASkipWithoutLoss(TaskKind kind) {
    // One fetch returns all events, so the first checkpoint covers them.
    job = new ScriptedJob(options -> options.maxFetchOffsetCount = 100);
    TaskId task = selectTask(kind);
    job.produceKeyEvents(5 * BLOCK_SIZE);
    job.runUntilCheckpoint(task);
    var puts = job.holdStoreRequests(task, "put", "");
    job.simulation.runFor(5 * SECOND);
    assertThat(job.faults.listCheckpoints(task)).hasSize(1);
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset() - 3);

    Damage.loseState(job.simulation, SOURCE, /* deletesObjects= */ true);
    job.simulation.runUntil("the source fails", () -> job.getState(SOURCE) == TaskState.FAILED);
    job.restartTasks(task);
    job.simulation.runFor(5 * SECOND);
    puts.dropItems();

    RepairOutcomes.assertRepaired(job);
    assertExactResults();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownerThatRestartsWithAnUnreadablePartialTaskLosesNoSplitEvent(boolean hasBackup) {
    TaskId partial = job.partials.get(0);
    job = new ScriptedJob(options -> options.checkpointIntervalNanos = 60 * SECOND);
    job.produceKeyEvents(3 * BLOCK_SIZE);
    job.simulation.runFor(250 * SECOND);
    if (hasBackup) {
      backUpJob();
    }
    splitKeyAndCheckpoint();
    job.getInputLog().deleteRecordsBefore(1);

    job.faults.restartTask(job.owner, 2 * SECOND);
    loseState(partial);

    if (hasBackup) {
      assertExactResults();
    } else {
      assertStopped(partial, Diagnosis.Kind.STATE_LOST, DELETED_INPUT);
      job.assertKeyStaysUnavailable(SECOND);
      RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SOURCE, false",
    "PARTIAL, false",
    "AGGREGATE, false",
    "PARTIAL, true",
    "AGGREGATE, true"
  })
  void stoppedTaskKeepsCheckpointsThatMayBecomeReadable(TaskKind kind, boolean hasBackup) {
    job = new ScriptedJob(options -> options.backlogThresholdOffsets = 4);
    TaskId task = selectTask(kind);
    splitKeyAndCheckpoint();
    if (hasBackup) {
      backUpJob();
    }
    splitKeyAndCheckpoint();
    job.produceColdEvents(1, 50);
    job.simulation.runFor(5 * SECOND);
    Map<String, byte[]> objects = job.copyObjects(task);
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");

    loseState(task);
    fetches.releaseItems();
    job.simulation.runUntil("the task fails", () -> job.getState(task) == TaskState.FAILED);

    assertThat(job.copyObjects(task).keySet()).containsAll(objects.keySet());
    objects.forEach(job.simulation.getBucket()::putObject);
    job.restartTasks(task);
    assertExactResults();
  }

  @ParameterizedTest
  @CsvSource({"AGGREGATE, false", "AGGREGATE, true", "PARTIAL, false", "PARTIAL, true"})
  void checkpointFromBeforeAStoredResetIsNeverServed(TaskKind kind, boolean keepsBackup) {
    TaskId task = selectTask(kind);
    splitKeyAndCheckpoint();
    Map<String, byte[]> objects = job.copyObjects(task);
    storeReset();
    splitKeyAndCheckpoint();
    backUpJob();

    replaceCheckpoints(task, objects, keepsBackup);

    // The reset partial task starts empty at its reset offsets.
    if (keepsBackup || kind == TaskKind.PARTIAL) {
      assertExactResults();
    } else {
      assertStoppedBeforeGap(task);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownerNeedsItsBackupAfterAStoredReset(boolean keepsBackup) {
    storeReset();
    splitKeyAndCheckpoint();
    // The first backup after an upgrade follows the earlier release's reset.
    backUpJob();

    replaceCheckpoints(job.owner, Map.of(), keepsBackup);

    if (keepsBackup) {
      assertExactResults();
    } else {
      assertStoppedBeforeGap(job.owner);
    }
  }

  /** The backup's cursors equal the reset offsets, so only its reset counts reveal the loss. */
  @Test
  void backupAtTheResetOffsetWithoutSlotsIsNeverServed() {
    var rowFrames = job.holdPackets(MessageType.ROW_FRAME, job.partials);
    splitKeyAndCheckpoint();
    backUpJob();
    // The partial task has no backup, as in the releases that stored resets.
    var operator = new BackupOperator(job.simulation);
    job.simulation.getBucket().deleteObject(operator.getManifestName(job.partials.get(0)));
    rowFrames.releaseItems();
    job.readUntilKeyIsCurrent();
    resetPartialTask();

    replaceCheckpoints(job.owner, Map.of(), /* keepsBackup= */ true);

    assertStopped(job.owner, Diagnosis.Kind.SPLIT_EVENTS_LOST, "rebuilt one of its partial tasks");
    job.assertKeyStaysUnavailable(SECOND);
  }

  private enum OtherFault {
    NONE,
    OTHER_OWNER_HELD,
    SOURCE_CHECKPOINTS_REPLACED
  }

  @ParameterizedTest
  @CsvSource({
    "AGGREGATE, NONE, false",
    "AGGREGATE, NONE, true",
    "AGGREGATE, OTHER_OWNER_HELD, false",
    "AGGREGATE, OTHER_OWNER_HELD, true",
    "AGGREGATE, SOURCE_CHECKPOINTS_REPLACED, false",
    "AGGREGATE, SOURCE_CHECKPOINTS_REPLACED, true",
    "PARTIAL, NONE, false",
    "PARTIAL, NONE, true"
  })
  void checkpointFromBeforeAStoredSourceGapIsNeverServed(
      TaskKind kind, OtherFault fault, boolean keepsBackup) {
    TaskId task = selectTask(kind);
    splitKeyAndCheckpoint();
    Map<String, byte[]> objects = job.copyObjects(task);
    Map<String, byte[]> sourceObjects = job.copyObjects(SOURCE);
    splitKeyAndCheckpoint();
    if (fault == OtherFault.OTHER_OWNER_HELD) {
      job.faults.restartTask(new TaskId(TaskKind.AGGREGATE, 0, 1 - job.owner.index()), 30 * SECOND);
    }
    storeSourceGap();
    if (fault == OtherFault.SOURCE_CHECKPOINTS_REPLACED) {
      replaceCheckpoints(SOURCE, sourceObjects, keepsBackup);
    }

    replaceCheckpoints(task, objects, keepsBackup);

    if (keepsBackup) {
      assertExactResults();
    } else {
      assertStoppedBeforeGap(task);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"PARTIAL", "AGGREGATE"})
  void emptyStateIsNotReplayedAcrossAStoredSourceGap(TaskKind kind) {
    TaskId task = selectTask(kind);
    splitKeyAndCheckpoint();
    storeSourceGap();

    replaceCheckpoints(task, Map.of(), /* keepsBackup= */ false);

    assertStoppedBeforeGap(task);
  }

  private void storeReset() {
    splitKeyAndCheckpoint();
    resetPartialTask();
  }

  /** Stores the lossy rebuild of a partial task, as earlier releases did. */
  private void resetPartialTask() {
    TaskId partial = job.partials.get(0);
    job.getInputLog().deleteRecordsBefore(1);
    loseState(partial);
    long endOffset = job.getInputLog().getEndOffset();
    storeRepairs(
        List.of(
            AcceptedGap.ofReceivers(
                SOURCE, List.of(partial), 0, endOffset, Diagnosis.Kind.STATE_LOST, 1),
            AcceptedGap.ofReceivers(
                TaskId.ofSource(1), List.of(partial), 0, 0, Diagnosis.Kind.STATE_LOST, 1)),
        Map.of(partial.pack(), 1));
  }

  /** Stores the lossy rebuild of a source, whose receivers have counted all records of the gap. */
  private void storeSourceGap() {
    long endOffset = job.getInputLog().getEndOffset();
    job.getInputLog().deleteRecordsBefore(endOffset);
    loseState(SOURCE);
    storeRepairs(
        List.of(
            AcceptedGap.ofReceivers(SOURCE, List.of(), 0, endOffset, Diagnosis.Kind.STATE_LOST, 1)),
        Map.of(SOURCE.pack(), 1));
  }

  private void storeRepairs(List<AcceptedGap> gaps, Map<Integer, Integer> rebuildCounts) {
    JobTopology topology = job.simulation.getTopology();
    JobTopology repaired =
        topology.withRepairs(
            topology.input().topicId(), topology.results(), new Repairs(gaps, rebuildCounts));
    List<Object> outcomes = new ArrayList<>();
    RepairPlan plan = new RepairPlan(topology, repaired, listFailures());
    callCoordinator(
        coordinator ->
            coordinator.getCommands().repairJob(plan, Callback.of(outcomes::add, outcomes::add)));
    job.simulation.runFor(10 * SECOND);
    assertThat(outcomes).singleElement().isNotInstanceOf(Throwable.class);
  }

  /** Puts {@code objects} under the task's current prefix in place of its own. */
  private void replaceCheckpoints(TaskId task, Map<String, byte[]> objects, boolean keepsBackup) {
    var bucket = job.simulation.getBucket();
    JobTopology topology = job.simulation.getTopology();
    job.faults.restartTask(task, 2 * SECOND);
    job.simulation.runFor(SECOND);
    job.copyObjects(task).keySet().forEach(bucket::deleteObject);
    objects.forEach(
        (name, content) ->
            bucket.putObject(
                topology.getStoragePrefix(task) + name.substring(name.lastIndexOf('/') + 1),
                content));
    if (!keepsBackup) {
      bucket.deleteObject(new BackupOperator(job.simulation).getManifestName(task));
    }
    job.simulation.runFor(5 * SECOND);
  }

  private void loseState(TaskId task) {
    Damage.loseState(job.simulation, task, /* deletesObjects= */ false);
    job.simulation.runFor(5 * SECOND);
  }

  private void assertStopped(TaskId task, Diagnosis.Kind kind, String expectedCause) {
    Repairs repairs = job.simulation.getTopology().repairs();
    RepairOutcomes.assertRefused(job, task, kind);
    assertThat(job.simulation.getTopology().repairs().gaps()).isEqualTo(repairs.gaps());
    assertThat(listFailures())
        .filteredOn(failure -> failure.task().equals(task))
        .singleElement()
        .satisfies(failure -> assertThat(failure.cause()).contains(expectedCause));
  }

  /** A new job finds the checkpoint in the backup, although the manifest is deleted. */
  private void assertStoppedBeforeGap(TaskId task) {
    assertStopped(task, Diagnosis.Kind.STATE_PRECEDES_GAP, "before a gap that an earlier release");
    RepairOutcomes.assertNewJobIsExact(job);
  }

  private void assertExactResults() {
    splitKeyAndCheckpoint();
    job.readUntilKeyIsCurrent();
    job.assertConverges();
    assertThat(listFailures()).isEmpty();
  }

  private List<TaskReport> listFailures() {
    List<TaskReport> failures = new ArrayList<>();
    callCoordinator(
        coordinator ->
            failures.addAll(
                coordinator.getQueries().listFailures(job.simulation.getTopology().name())));
    job.simulation.runFor(SECOND / 10);
    return failures;
  }

  private void callCoordinator(Consumer<Coordinator> action) {
    job.simulation.getCluster().listCoordinators().get(0).callCoordinator(action);
  }

  private TaskId selectTask(TaskKind kind) {
    return switch (kind) {
      case SOURCE -> SOURCE;
      case PARTIAL -> job.partials.get(0);
      default -> job.owner;
    };
  }

  private void backUpJob() {
    new BackupOperator(job.simulation).backUpJob();
  }

  private void splitKeyAndCheckpoint() {
    job.produceKeyEvents(5 * BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
  }
}
