package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.RemoteService;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A skip is stored exactly when it can lower no row (R14). */
class SkipScheduleTest {
  private final ScriptedJob job = new ScriptedJob();

  @BeforeEach
  void saveFirstEvents() {
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    job.simulation.getCheckers().getScope().addTask(SOURCE);
    job.produceColdEvents(0, 6);
    job.simulation.runFor(5 * SECOND);
  }

  @Test
  void skipRestartsOnlyTheSourceAndDoesNotWaitForTheCheckpointInterval() {
    ScriptedJob slowJob =
        new ScriptedJob(options -> options.checkpointIntervalNanos = 600 * SECOND);
    slowJob.produceKeyEvents(4 * ScriptedJob.BLOCK_SIZE);
    slowJob.simulation.getProducer().produceInvalidRecord(0, false);
    slowJob.assertConverges();

    Damage.truncatePartition(slowJob.simulation, 0, 2);

    RepairOutcomes.assertRepaired(slowJob);
    assertThat(slowJob.simulation.getTopology().listTasks())
        .filteredOn(task -> slowJob.getEpoch(task) > 1)
        .containsExactly(SOURCE);
    slowJob.restartTasks(slowJob.simulation.getTopology().listTasks().toArray(TaskId[]::new));
    slowJob.readUntilKeyIsCurrent();
    slowJob.assertConverges();
    assertThat(slowJob.getMetric(SOURCE, TaskMetric.REJECTED_RECORDS)).isOne();
  }

  @Test
  void restartedSourceTakesNoHeadFromKafkaOrFromRecoveringTasks() {
    var puts = holdAllCheckpoints();
    job.produceKeyEvents(1);
    job.readUntilKeyIsCurrent();
    crashAllTasks(puts);

    Damage.truncatePartition(job.simulation, 0, 4);

    RepairOutcomes.assertRefused(job, SOURCE, Diagnosis.Kind.TRUNCATED);
    job.assertKeyStaysUnavailable(SECOND);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.TRUNCATED);
  }

  @Test
  void skipOfARebuiltSourceNamesOnlyUncountedOffsets() {
    job.faults.restartTask(SOURCE, 2 * SECOND);
    job.simulation.runFor(SECOND);
    job.produceColdEvents(0, 3);
    job.getInputLog().deleteRecordsBefore(9);
    Damage.loseStateAndBackup(job.simulation, SOURCE, /* deletesObjects= */ true);

    RepairOutcomes.assertRepaired(job);

    assertThat(job.simulation.getTopology().repairs().gaps())
        .singleElement()
        .satisfies(gap -> assertThat(gap.findFirstLostOffset()).isEqualTo(6));
  }

  @Test
  void successorReportsTheStoredHead() {
    job.produceKeyEvents(2);
    job.readUntilKeyIsCurrent();
    Damage.truncatePartition(job.simulation, 0, 4);
    job.simulation.runFor(6 * SECOND);

    crashAllTasks(List.of());

    job.readUntilKeyIsCurrent();
    RepairOutcomes.assertRepaired(job);
  }

  /** The record is readable for one epoch only, as on a worker with a larger heap. */
  @Test
  void storedHeadIsClearedOnceAnEpochHasReadPastIt() {
    haltAtUnreadableEvent();
    var puts = holdAllCheckpoints();
    job.getInputLog().makeAllReadable();
    job.restartTasks(SOURCE);
    job.readUntilKeyIsCurrent();

    job.getInputLog().makeUnreadable(6, 7);
    crashAllTasks(puts);

    RepairOutcomes.assertRefused(job, SOURCE, Diagnosis.Kind.UNREADABLE);
    job.assertKeyStaysUnavailable(SECOND);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.UNREADABLE);
  }

  @Test
  void sourceReadsPastAStoredHeadOnlyOnceThatIsCleared() {
    haltAtUnreadableEvent();
    job.getInputLog().makeAllReadable();
    var offsetRequests = job.holdKafkaRequests(SOURCE, "listOffsets");
    job.restartTasks(SOURCE);
    job.simulation.runFor(SECOND);
    var writes =
        job.simulation.getBucket().getService().getInterceptor().holdItems(request -> true);
    offsetRequests.releaseItems();

    job.simulation.runFor(2 * SECOND);

    assertThat(job.getState(SOURCE).isPublishing()).isTrue();
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isZero();
    writes.releaseItems();
    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkpointFromBeforeASkipIsNeverServed(boolean keepsBackup) {
    Map<String, byte[]> backup = job.copyObjects(job.owner);
    job.produceKeyEvents(2);
    job.readUntilKeyIsCurrent();
    Damage.truncatePartition(job.simulation, 0, 6);
    RepairOutcomes.assertRepaired(job);
    job.produceKeyEvents(2);
    job.assertConverges();

    job.faults.restartTask(job.owner, 2 * SECOND);
    job.simulation.runFor(SECOND);
    job.copyObjects(job.owner).keySet().forEach(job.simulation.getBucket()::deleteObject);
    backup.forEach(job.simulation.getBucket()::putObject);

    if (keepsBackup) {
      job.runUntilEpoch(job.owner, 2);
      job.assertConverges();
      return;
    }
    job.simulation
        .getBucket()
        .deleteObject(new BackupOperator(job.simulation).getManifestName(job.owner));
    RepairOutcomes.assertRefused(job, job.owner, Diagnosis.Kind.STATE_PRECEDES_GAP);
    job.assertKeyStaysUnavailable(SECOND);
    RepairOutcomes.assertNewJobIsExact(job);
  }

  private void haltAtUnreadableEvent() {
    job.getInputLog().makeUnreadable(6, 7);
    job.produceKeyEvents(1);
    job.simulation.runFor(5 * SECOND);
    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.FAILED);
  }

  private List<Interceptor<RemoteService.Request>.Hold> holdAllCheckpoints() {
    return job.simulation.getTopology().listTasks().stream()
        .map(task -> job.holdStoreRequests(task, "put", ""))
        .toList();
  }

  /** Returns while all tasks are down. */
  private void crashAllTasks(List<Interceptor<RemoteService.Request>.Hold> heldPuts) {
    job.simulation
        .getTopology()
        .listTasks()
        .forEach(task -> job.faults.restartTask(task, 2 * SECOND));
    job.simulation.runFor(SECOND);
    heldPuts.forEach(held -> held.dropItems());
  }
}
