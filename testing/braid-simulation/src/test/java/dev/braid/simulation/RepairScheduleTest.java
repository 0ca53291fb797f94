package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.simulation.storage.SimulatedBucket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What a repair preserves. Random seeds check that it loses no more than was accepted. */
class RepairScheduleTest {
  private ScriptedJob job = new ScriptedJob();

  @ParameterizedTest
  @CsvSource({
    "SOURCE, false",
    "PARTIAL, false",
    "AGGREGATE, false",
    "PARTIAL, true",
    "AGGREGATE, true"
  })
  void rebuildUnderLoadKeepsEveryPromise(TaskKind kind, boolean deletesObjects) {
    TaskId task =
        switch (kind) {
          case SOURCE -> ScriptedJob.SOURCE;
          case PARTIAL -> job.partials.get(0);
          default -> job.owner;
        };
    splitKeyAndCheckpoint();
    job.startCheckingIsolation();
    loseState(task, deletesObjects);

    startRepairing(false);
    job.runWithLoad(5 * SECOND);

    job.assertConverges();
    assertThat(job.countPath("REBUILD of " + kind + " after STATE_LOST")).isOne();
    assertThat(job.simulation.getTopology().listTasks())
        .filteredOn(each -> job.getEpoch(each) > 1)
        .containsExactly(task);
  }

  @Test
  void taskResumesExactlyFromAnOlderCheckpointWhileKafkaHasTheLaterRecords() {
    SimulatedBucket bucket = job.simulation.getBucket();
    splitKeyAndCheckpoint();
    job.getInputLog().deleteRecordsBefore(2 * ScriptedJob.BLOCK_SIZE);
    Map<String, byte[]> objects = job.copyObjects(job.owner);
    splitKeyAndCheckpoint();
    loseState(job.owner, true);
    objects.forEach(bucket::putObject);
    job.restartTasks(job.owner);

    job.readUntilKeyIsCurrent();
    job.assertConverges();
  }

  @Test
  void ownerKeepsTheEventsOfAPartialTaskThatKafkaCannotRebuild() {
    splitKeyAndCheckpoint();
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
    loseState(job.partials.get(0), false);

    RepairOutcomes.assertRefused(job, job.partials.get(0), Diagnosis.Kind.STATE_LOST);
    job.readUntilKeyIsCurrent();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @ParameterizedTest
  @CsvSource({"PARTIAL", "AGGREGATE"})
  void deletedCheckpointsOfARebuiltTaskAreLostState(TaskKind kind) {
    TaskId task = kind == TaskKind.PARTIAL ? job.partials.get(0) : job.owner;
    splitKeyAndCheckpoint();
    loseState(task, false);
    startRepairing(true);
    job.runUntilRunning(task);
    splitKeyAndCheckpoint();
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());

    loseState(task, true);

    RepairOutcomes.assertRefused(job, task, Diagnosis.Kind.STATE_LOST);
    assertThat(job.getState(task)).isEqualTo(TaskState.FAILED);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false"})
  void partialTaskStaysStoppedIfItsObjectsAreDeletedWhileItsSourceHasNoState(
      boolean deletesSourceObjects, boolean restartsAfterRepair) {
    TaskId partial = job.partials.get(0);
    splitKeyAndCheckpoint();
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset() - 3);
    loseState(ScriptedJob.SOURCE, deletesSourceObjects);
    Damage.loseState(job.simulation, partial, true);
    job.simulation.runFor(2 * SECOND);

    startRepairing(true);
    if (restartsAfterRepair) {
      job.restartTasks(partial);
    }

    RepairOutcomes.assertRefused(job, ScriptedJob.SOURCE, Diagnosis.Kind.DELETED);
    job.readUntilKeyIsCurrent();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @ParameterizedTest
  @CsvSource({"AGGREGATE, false", "AGGREGATE, true", "PARTIAL, true"})
  void taskThatIsDeletedWhileItsSourceHasNoStateWaitsUntilItsObjectsReturn(
      TaskKind kind, boolean deletesSourceObjects) {
    TaskId task = kind == TaskKind.PARTIAL ? job.partials.get(0) : job.owner;
    splitKeyAndCheckpoint();
    Map<String, byte[]> backup = job.copyObjects(task);
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset() - 3);
    loseState(ScriptedJob.SOURCE, deletesSourceObjects);
    Damage.loseState(job.simulation, task, true);
    job.simulation.runFor(5 * SECOND);

    // The task has no backup, so only its source can tell whether Kafka has all that it needs.
    assertThat(job.getState(task)).isEqualTo(TaskState.CATCHING_UP);
    assertThat(RepairOutcomes.getDiagnosis(job, ScriptedJob.SOURCE).kind())
        .isEqualTo(Diagnosis.Kind.STATE_LOST);
    backup.forEach(job.simulation.getBucket()::putObject);
    job.restartTasks(task);
    job.simulation.runFor(2 * SECOND);
    startRepairing(true);
    job.readUntilKeyIsCurrent();
    job.assertConverges();
  }

  @ParameterizedTest
  @EnumSource(names = {"AGGREGATE", "PARTIAL"})
  void taskThatIsDeletedWhileItsSourceHasNoStateNeedsANewJob(TaskKind kind) {
    TaskId task = kind == TaskKind.PARTIAL ? job.partials.get(0) : job.owner;
    splitKeyAndCheckpoint();
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset() - 3);
    loseState(ScriptedJob.SOURCE, false);
    Damage.loseState(job.simulation, task, true);
    job.simulation.runFor(5 * SECOND);

    RepairOutcomes.assertRefused(job, ScriptedJob.SOURCE, Diagnosis.Kind.DELETED);
    assertThat(job.getState(task)).isEqualTo(TaskState.CATCHING_UP);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @Test
  void partialTaskThatNeverHadACheckpointPreventsASkip() {
    TaskId partial = job.partials.get(0);
    var checkpoints = job.holdStoreRequests(partial, "put", "");
    splitKeyAndCheckpoint();
    job.getInputLog().deleteRecordsBefore(1);
    loseState(ScriptedJob.SOURCE, false);
    assertThat(job.copyObjects(partial)).isEmpty();
    job.restartTasks(partial);
    job.simulation.runFor(2 * SECOND);

    checkpoints.releaseItems();

    RepairOutcomes.assertRefused(job, ScriptedJob.SOURCE, Diagnosis.Kind.DELETED);
    job.readUntilKeyIsCurrent();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @Test
  void sourceThatKafkaCannotRebuildLosesNoCountedEvent() {
    splitKeyAndCheckpoint();
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset() - 3);
    loseState(ScriptedJob.SOURCE, false);

    startRepairing(true);
    job.runUntilRunning(ScriptedJob.SOURCE);
    splitKeyAndCheckpoint();

    job.readUntilKeyIsCurrent();
    job.assertConverges();
  }

  /** Without their hot set, the replay would give the owner what the partial tasks have (R1). */
  @Test
  void recordsAfterAGapAreNotRoutedAgainWithAnotherHotSet() {
    job.holdStoreRequests(ScriptedJob.SOURCE, "put", "");
    job.holdStoreRequests(job.owner, "put", "");
    splitKeyAndCheckpoint();
    job.getInputLog().deleteRecordsBefore(ScriptedJob.BLOCK_SIZE + 1);
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    job.restartTasks(ScriptedJob.SOURCE, job.owner);

    RepairOutcomes.assertRefused(job, ScriptedJob.SOURCE, Diagnosis.Kind.DELETED);
    job.assertKeyStaysUnavailable(SECOND);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @Test
  void newResultTopicGetsEachRowOnceAlsoIfItsOwnerRestarts() {
    job.produceColdEvents(1, 150);
    splitKeyAndCheckpoint();
    Damage.RECREATE_RESULT_TOPICS.inject(job.simulation, job.simulation.getContext().random());
    job.produceKeyEvents(1);

    startRepairing(false);
    job.runUntilEpoch(job.sink, 2);
    job.runUntilCheckpoint(job.owner);
    job.simulation.runFor(200 * MILLISECOND);
    job.restartTasks(job.owner);

    job.assertConverges();
  }

  @Test
  void topicThatIsReplacedDuringAFillGetsEachRowOnce() {
    job =
        new ScriptedJob(
            options -> {
              options.startsWithoutSink = true;
              options.spillRowCount = 4;
            });
    job.produceColdEvents(1, 200);
    splitKeyAndCheckpoint();
    job.simulation.getCheckers().getScope().removeBound();
    job.simulation.getCheckers().recordLateSink(0);
    // The added sink has the old topic's id, so its fill cannot pass the first page.
    Damage.RECREATE_RESULT_TOPICS.inject(job.simulation, job.simulation.getContext().random());
    job.addSink();

    startRepairing(false);
    job.runUntilEpoch(job.sink, 2);

    job.assertConverges();
  }

  @Test
  void topicThatIsReplacedWhileTheFillWaitsGetsEachRowOnce() {
    job = new ScriptedJob(options -> options.startsWithoutSink = true);
    job.produceColdEvents(1, 200);
    splitKeyAndCheckpoint();
    job.simulation.getCheckers().getScope().removeBound();
    job.addSink();
    job.runUntilEpoch(job.owner, 2);
    var checkpoints = job.holdStoreRequests(job.owner, "put", ".checkpoint");
    job.simulation.runFor(2 * SECOND);

    Damage.RECREATE_RESULT_TOPICS.inject(job.simulation, job.simulation.getContext().random());
    job.produceColdEvents(1, 20);
    startRepairing(false);
    job.runUntilEpoch(job.sink, 2);
    job.simulation.runFor(10 * SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.FILLING_SINKS)).isOne();
    checkpoints.releaseItems();

    job.simulation.runFor(5 * SECOND);
    job.assertConverges();
  }

  @Test
  void sourceStopsIfKafkaTruncatesTheHeadThatATaskWaitsFor() {
    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
    job.getInputLog().appendRecord(new byte[0], false);
    job.restartTasks(ScriptedJob.SOURCE, job.owner);
    job.simulation.runFor(SECOND);
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    job.getInputLog().truncateAt(0);
    fetches.releaseItems();

    RepairOutcomes.assertRefused(job, ScriptedJob.SOURCE, Diagnosis.Kind.DIVERGED);
    assertThat(job.getState(ScriptedJob.SOURCE)).isEqualTo(TaskState.FAILED);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.TRUNCATED);
  }

  @Test
  void statusListsATruncatedSourceUntilItsRepair() {
    job.produceKeyEvents(5);
    job.assertConverges();
    assertThat(listTruncatedSources()).isEmpty();
    Damage.truncatePartition(job.simulation, 0, 2);
    job.simulation.runFor(3 * SECOND);
    assertThat(listTruncatedSources()).containsExactly(ScriptedJob.SOURCE);

    startRepairing(true);
    job.runUntilRunning(ScriptedJob.SOURCE);

    assertThat(listTruncatedSources()).isEmpty();
  }

  /** An update that adds a view waits for two passed checks, or for an entry of the list. */
  @Test
  void sourcePassesNoCheckAfterATruncationDuringItsOutage() {
    job.produceKeyEvents(5);
    job.simulation.runFor(5 * SECOND);
    job.faults.restartTask(ScriptedJob.SOURCE, 20 * SECOND);
    job.simulation.runFor(SECOND);
    Damage.truncatePartition(job.simulation, 0, 2);
    job.simulation.runFor(10 * SECOND);
    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.TRUNCATION_CHECKS)).isNotPositive();
    job.simulation.runFor(20 * SECOND);

    assertThat(listTruncatedSources()).containsExactly(ScriptedJob.SOURCE);
    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.TRUNCATION_CHECKS)).isNotPositive();
    assertThat(job.getMetric(TaskId.ofSource(1), TaskMetric.TRUNCATION_CHECKS)).isPositive();
  }

  private List<TaskId> listTruncatedSources() {
    CompletableFuture<JobStatus> status = new CompletableFuture<>();
    String name = job.simulation.getTopology().name();
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(coordinator -> status.complete(coordinator.getQueries().findJob(name)));
    job.simulation.runUntil("the coordinator replies", status::isDone);
    return status.join().truncatedSources();
  }

  private void splitKeyAndCheckpoint() {
    job.produceKeyEvents(5 * ScriptedJob.BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
  }

  private void loseState(TaskId task, boolean deletesObjects) {
    Damage.loseStateAndBackup(job.simulation, task, deletesObjects);
    job.simulation.runUntil(task + " fails", () -> job.getState(task) == TaskState.FAILED);
  }

  private void startRepairing(boolean acceptsLoss) {
    new RepairOperator(job.simulation, job.simulation.getContext().random(), acceptsLoss)
        .startRepairing();
  }
}
