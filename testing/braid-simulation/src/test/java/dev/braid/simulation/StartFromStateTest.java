package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.channel.MessageType;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.StartLoss;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.storage.SimulatedBucket;
import dev.braid.simulation.workload.EventProducer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs that start from the checkpoints and backups of a cancelled one. */
class StartFromStateTest {

  private static final int BLOCK_SIZE = ScriptedJob.BLOCK_SIZE;
  private static final TaskId SOURCE = ScriptedJob.SOURCE;

  private ScriptedJob job = new ScriptedJob();

  @Test
  void newTopicGetsEveryRowAndTheOriginalCanBeDeleted() {
    produceAndSaveEvents(3);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    deleteInput();

    ScriptedJob next = JobSuccession.startExactly(job);
    JobSuccession.cancelJob(job, CancelMode.DELETE_STATE);
    next.assertConverges();
    assertContinuesAfterClusterCrash(next);
  }

  @ParameterizedTest
  @EnumSource(
      value = TaskKind.class,
      names = {"SOURCE", "PARTIAL", "AGGREGATE"})
  void taskWithoutAnyStateIsRebuiltExactlyWhileKafkaHasItsInput(TaskKind kind) {
    produceAndSaveEvents(3);
    JobSuccession.cancelJob(job, CancelMode.FORCE);
    deleteState(job, selectTask(kind));

    ScriptedJob next = JobSuccession.startExactly(job);
    next.assertConverges();
    assertContinuesAfterClusterCrash(next);
  }

  @ParameterizedTest
  @EnumSource(
      value = TaskKind.class,
      names = {"SOURCE", "PARTIAL", "AGGREGATE"})
  void taskWithoutStateAndInputIsNamedWithItsRange(TaskKind kind) {
    produceAndSaveEvents(3);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    deleteState(job, selectTask(kind));
    long endOffset = deleteInput();

    ScriptedJob next = JobSuccession.startWithLoss(job);

    assertThat(JobSuccession.listLosses(next))
        .containsExactly(
            StartLoss.ofRange(
                Diagnosis.Kind.DELETED, SOURCE, 0, endOffset, List.of(selectTask(kind))));
    next.assertConverges();
    assertContinuesAfterClusterCrash(next);
  }

  @Test
  void eachTaskIsNamedWithTheRangeThatItsOwnBaseLacks() {
    produceAndSaveEvents(1);
    long savedOffset = job.getInputLog().getEndOffset();
    Runnable rollback = captureState(job, job.owner);
    produceAndSaveEvents(1);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    rollback.run();
    deleteState(job, job.partials.get(0));
    long endOffset = deleteInput();

    ScriptedJob next = JobSuccession.startWithLoss(job);

    assertThat(JobSuccession.listLosses(next))
        .containsExactly(
            StartLoss.ofRange(
                Diagnosis.Kind.DELETED, SOURCE, 0, endOffset, List.of(job.partials.get(0))),
            StartLoss.ofRange(
                Diagnosis.Kind.DELETED, SOURCE, savedOffset, endOffset, List.of(job.owner)));
    next.assertConverges();
  }

  @Test
  void slotThatIsAheadOfItsPartialTaskStaysIgnoredInEveryLaterJob() {
    produceAndSaveEvents(2);
    List<Runnable> rollbacks =
        job.partials.stream().map(partial -> captureState(job, partial)).toList();
    int savedEventCount = job.key.getEvents().size();
    produceAndSaveEvents(4);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    rollbacks.forEach(Runnable::run);
    deleteInput();

    ScriptedJob second = JobSuccession.startWithLoss(job);
    second.assertConverges();
    long version = readVersion(second);
    assertThat(version).isBetween((long) savedEventCount, savedEventCount + 2L * BLOCK_SIZE);

    JobSuccession.cancelJob(second, CancelMode.CHECKPOINT);
    ScriptedJob third = JobSuccession.startExactly(second);
    third.assertConverges();
    assertThat(readVersion(third)).isEqualTo(version);
    assertContinuesAfterClusterCrash(third);
  }

  @Test
  void keyThatHasCooledWaitsForTheSnapshotsOfItsPartialTasks() {
    produceAndSaveEvents(3);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    var snapshots = job.holdPackets(MessageType.ROW_FRAME, job.partials);

    ScriptedJob next = JobSuccession.startExactly(job);
    next.simulation.runFor(SECOND);
    next.assertKeyStaysUnavailable(2 * SECOND);
    snapshots.releaseItems();
    next.assertConverges();
  }

  @Test
  void recordsWhoseHotSetIsLostAreOmittedAndNamed() {
    Runnable rollback = captureState(job, job.owner);
    produceAndSaveEvents(6);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    rollback.run();
    job.getInputLog().deleteRecordsBefore(2 * BLOCK_SIZE + 3);

    ScriptedJob next = JobSuccession.startWithLoss(job);

    next.assertConverges();
    assertThat(JobSuccession.listLosses(next))
        .containsExactly(
            StartLoss.ofRange(
                Diagnosis.Kind.DELETED, SOURCE, 0, 4 * BLOCK_SIZE, List.of(job.owner)));
    assertThat(readVersion(next))
        .as("the events that the partial tasks have")
        .isEqualTo(5 * BLOCK_SIZE);
  }

  @Test
  void recordsOfBlocksWithoutAHotKeyAreKept() {
    Runnable rollback = captureState(job, job.owner);
    job.produceColdEvents(0, 6 * BLOCK_SIZE);
    produceAndSaveEvents(3);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    rollback.run();
    long retainedOffset = 2 * BLOCK_SIZE + 3;
    job.getInputLog().deleteRecordsBefore(retainedOffset);

    ScriptedJob next = JobSuccession.startWithLoss(job);

    assertThat(JobSuccession.listLosses(next))
        .containsExactly(
            StartLoss.ofRange(
                Diagnosis.Kind.DELETED, SOURCE, 0, retainedOffset, List.of(job.owner)));
    next.assertConverges();
    assertContinuesAfterClusterCrash(next);
  }

  @Test
  void slotsKeepTheEventsOfAPartialTaskWithoutStateAndInput() {
    produceAndSaveEvents(3);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    job.partials.forEach(partial -> deleteState(job, partial));
    deleteInput();

    ScriptedJob next = JobSuccession.startWithLoss(job);
    next.assertConverges();

    expectFailure(
        "A start with an accepted loss omits more events of hot keys than the fault has destroyed",
        "events of the hot key",
        () -> assertThat(readVersion(next)).as("events of the hot key").isEqualTo(3 * BLOCK_SIZE));
  }

  @Test
  void resumeOffsetBeforeTheCountedRecordsOfAMirrorIsRefused() {
    produceAndSaveEvents(3);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    long countedOffset = job.getInputLog().getEndOffset();
    List<byte[]> values = job.getInputLog().listValues(0);
    job.simulation.getKafka().recreateInputTopic();
    values.forEach(value -> job.getInputLog().appendRecord(value, false));
    JobSuccession succession = new JobSuccession(job, true, List.of(countedOffset - 1, 0L));
    succession.submitJob();

    JobOrigin origin = succession.runUntilPlanned();

    expectFailure(
        "Stated offsets are not verified",
        "the start's state",
        () ->
            assertThat(origin.state()).as("the start's state").isEqualTo(JobOrigin.State.REFUSED));
  }

  @Test
  void corruptCheckpointsFallBackToTheBackup() {
    produceAndSaveEvents(3);
    job = JobSuccession.startExactly(job);
    job.assertConverges();
    deleteInput();
    produceAndSaveEvents(3);
    JobSuccession.cancelJob(job, CancelMode.FORCE);
    SimulatedBucket bucket = job.simulation.getBucket();
    bucket
        .listObjects(job.simulation.getTopology().getStoragePrefix(job.owner))
        .forEach(object -> bucket.corruptObject(object.name()));

    JobSuccession.startExactly(job).assertConverges();
  }

  @Test
  void newestCheckpointIsPreferredToTheBackup() {
    job = JobSuccession.startExactly(job);
    job.assertConverges();
    produceAndSaveEvents(3);
    JobSuccession.cancelJob(job, CancelMode.FORCE);
    deleteInput();

    JobSuccession.startExactly(job).assertConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void truncatedRecordsAreNamedAndTheirReplacementsCountOnce(boolean areCheckpointed) {
    produceAndSaveEvents(2);
    int truncationOffset = (int) job.getInputLog().getEndOffset();
    List<Runnable> rollbacks =
        job.simulation.getTopology().listTasks().stream()
            .filter(task -> !areCheckpointed || task.equals(job.owner))
            .map(task -> captureState(job, task))
            .toList();
    produceAndSaveEvents(2);
    Damage.truncatePartition(job.simulation, 0, truncationOffset);
    job.produceKeyEvents(9 * BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    JobSuccession.cancelJob(job, CancelMode.FORCE);
    rollbacks.forEach(Runnable::run);

    ScriptedJob next = JobSuccession.startWithLoss(job);

    assertThat(JobSuccession.listLosses(next).get(0).fromOffset()).isEqualTo(truncationOffset);
    assertThat(JobSuccession.listLosses(next))
        .hasSize(areCheckpointed ? 2 : 1)
        .allSatisfy(
            loss -> {
              assertThat(loss.cause()).isEqualTo(Diagnosis.Kind.TRUNCATED);
              assertThat(loss.toOffset())
                  .isEqualTo(JobOffsets.fromKafkaOffset(1, truncationOffset));
            });
    next.assertConverges();
    assertContinuesAfterClusterCrash(next);
  }

  @Test
  void unreadableRecordsThatStoppedTheOriginalAreOmitted() {
    produceAndSaveEvents(2);
    int offset = (int) job.getInputLog().getEndOffset();
    job.getInputLog().makeUnreadable(offset, offset + 2);
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    job.produceKeyEvents(3 * BLOCK_SIZE);
    job.simulation.runFor(3 * SECOND);

    ScriptedJob next = JobSuccession.startWithLoss(job);

    assertThat(JobSuccession.listLosses(next))
        .extracting(loss -> loss.describeLoss(next.simulation.getTopology()))
        .containsExactly("offsets %d to %d of partition 0".formatted(offset, offset + 1));
    next.assertConverges();
  }

  @Test
  void mirroredTopicCountsFromTheStatedOffsets() {
    produceAndSaveEvents(3);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    long countedOffset = job.getInputLog().getEndOffset();
    job.produceKeyEvents(5);
    List<byte[]> values = job.getInputLog().listValues(0);
    job.simulation.getKafka().recreateInputTopic();
    values.forEach(value -> job.getInputLog().appendRecord(value, false));

    assertThatThrownBy(() -> new JobSuccession(job, true, List.of()))
        .hasMessageContaining("--resume-from");
    ScriptedJob next = JobSuccession.startWithLoss(job, List.of(countedOffset, 0L));

    next.assertConverges();
    assertThat(readVersion(next)).isEqualTo(3 * BLOCK_SIZE + 5);
    assertContinuesAfterClusterCrash(next);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addedViewsAndSinksAreKept(boolean basePrecedesUpdate) {
    job =
        new ScriptedJob(
            options -> {
              options.startsWithoutSink = true;
              options.viewCount = 2;
            });
    produceEventsOfTwoViews(job);
    Runnable rollback = captureState(job, job.owner);
    job.simulation.runUntil("the update succeeds", job.addSink());
    produceEventsOfTwoViews(job);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    if (basePrecedesUpdate) {
      rollback.run();
    } else {
      deleteInput();
    }

    ScriptedJob next = JobSuccession.startExactly(job);

    assertThat(next.simulation.getTopology().countGroups()).isEqualTo(2);
    next.assertConverges();
    produceEventsOfTwoViews(next);
    next.assertConverges();
  }

  @Test
  void viewThatIsAddedAfterTheStartNeedsNoBase() {
    job =
        new ScriptedJob(
            options -> {
              options.startsWithoutSink = true;
              options.viewCount = 2;
            });
    produceEventsOfTwoViews(job);
    ScriptedJob next = JobSuccession.startExactly(job);
    next.simulation.runUntilAllTasksRun();

    next.simulation.runUntil("the update succeeds", next.addSink());

    produceEventsOfTwoViews(next);
    next.assertConverges();
    JobTopology topology = next.simulation.getTopology();
    assertThat(topology.hasBase(next.owner)).isTrue();
    assertThat(topology.hasBase(new TaskId(TaskKind.AGGREGATE, 1, 0))).isFalse();
  }

  @Test
  void partitionThatIsAddedAfterTheStartNeedsNoBase() {
    produceAndSaveEvents(3);
    ScriptedJob next = JobSuccession.startExactly(job);
    next.assertConverges();

    next.simulation.getKafka().addInputPartition(0);
    next.produceColdEvents(2, 20);

    next.assertConverges();
    JobTopology topology = next.simulation.getTopology();
    assertThat(topology.hasBase(TaskId.ofSource(1))).isTrue();
    assertThat(topology.hasBase(TaskId.ofSource(2))).isFalse();
  }

  @Test
  void baseIsABackupFromWhichTheGapIsCrossedAgain() {
    produceAndSaveEvents(2);
    Runnable rollback = captureState(job, job.owner);
    produceAndSaveEvents(2);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    rollback.run();
    deleteInput();
    job = JobSuccession.startWithLoss(job);
    produceAndSaveEvents(3);

    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    deleteObjects(job, job.simulation.getTopology().getStoragePrefix(job.owner));
    job.restartTasks(job.owner);

    RepairOutcomes.assertRepaired(job);
  }

  @Test
  void emptyStateIsNoBackupOfTheNewJob() {
    produceAndSaveEvents(2);
    ScriptedJob next = JobSuccession.startExactly(job);
    next.assertConverges();

    next.simulation.getCheckers().getTaskFailure().permitFailures(next.owner::equals);
    next.faults.restartTask(next.owner, SECOND);
    next.simulation.runFor(500 * MILLISECOND);
    deleteState(next, next.owner);

    next.simulation.runUntil(
        "the owner fails", () -> next.getState(next.owner) == TaskState.FAILED);
    next.assertKeyStaysUnavailable(SECOND);
  }

  @ParameterizedTest
  @CsvSource({"SOURCE, false", "PARTIAL, false", "AGGREGATE, false", "AGGREGATE, true"})
  void repairRebuildsATaskOfTheNewJobWhileKafkaHasItsInput(TaskKind kind, boolean deletesBackup) {
    produceAndSaveEvents(3);
    job = JobSuccession.startExactly(job);
    produceAndSaveEvents(3);

    Damage.loseStateAndBackup(
        job.simulation, selectTask(kind), /* deletesObjects= */ deletesBackup);
    if (deletesBackup) {
      deleteState(job, selectTask(kind));
    }

    RepairOutcomes.assertRepaired(job);
    assertThat(job.simulation.getTopology().repairs().countRebuilds(selectTask(kind))).isOne();
    assertContinuesAfterClusterCrash(job);
  }

  @Test
  void originalMustStayCancelledUntilItsStateIsCopied() {
    produceAndSaveEvents(2);
    assertThatThrownBy(new JobSuccession(job, true, List.of())::submitJob)
        .hasMessageContaining("must be cancelled");
    JobSuccession.cancelJob(job, CancelMode.FORCE);
    var reads = job.holdStoreRequests(job.owner, "get", ".checkpoint");
    JobSuccession succession = new JobSuccession(job, false, List.of());
    succession.submitJob();
    job.runUntilHeld(reads);
    JobSuccession.cancelJob(succession.successor, CancelMode.CHECKPOINT);

    assertThatThrownBy(() -> JobSuccession.cancelJob(job, CancelMode.DELETE_STATE))
        .hasMessageContaining("cannot be deleted");
    assertThatThrownBy(() -> resumeJob(job)).hasMessageContaining("cannot be resumed");

    reads.releaseItems();
    resumeJob(succession.successor);
    assertThat(succession.runUntilPlanned().losses()).isEmpty();
    succession.successor.assertConverges();
  }

  /** The request that the crash has interrupted takes effect after the start. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15})
  void startSurvivesACrashOfAllNodesAtEachRequestForTheOwnersObjects(int requestCount) {
    job.produceEvents(60, 1);
    produceAndSaveEvents(3);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    deleteInput();
    JobSuccession succession = new JobSuccession(job, false, List.of());
    String ownerName = job.simulation.getTopology().getTaskName(job.owner);
    AtomicInteger remainingCount = new AtomicInteger(requestCount);
    var requests =
        job.simulation
            .getBucket()
            .getService()
            .getInterceptor()
            .holdItems(
                request ->
                    request.target().contains(succession.submission.name())
                        && request.target().contains(ownerName)
                        && remainingCount.getAndDecrement() == 0);
    succession.submitJob();
    job.runUntilHeld(requests);

    ScriptedJob next = succession.successor;
    next.faults.crashCluster();
    next.faults.healCluster();

    assertThat(succession.runUntilPlanned().losses()).isEmpty();
    next.assertConverges();
    requests.releaseItems();
    JobSuccession.cancelJob(job, CancelMode.DELETE_STATE);
    assertContinuesAfterClusterCrash(next);
  }

  /**
   * Returns an action that puts the checkpoints and the backup of {@code task} back as they are
   * now.
   */
  static Runnable captureState(ScriptedJob job, TaskId task) {
    SimulatedBucket bucket = job.simulation.getBucket();
    Map<String, byte[]> contents = job.copyObjects(task);
    for (var object : bucket.listObjects(job.simulation.getTopology().getBackupPrefix(task))) {
      contents.put(object.name(), bucket.findObject(object.name()).orElseThrow().content());
    }
    return () -> {
      deleteState(job, task);
      contents.forEach(bucket::putObject);
    };
  }

  static void deleteState(ScriptedJob job, TaskId task) {
    deleteObjects(job, job.simulation.getTopology().getStoragePrefix(task));
    deleteObjects(job, job.simulation.getTopology().getBackupPrefix(task));
  }

  private static void deleteObjects(ScriptedJob job, String prefix) {
    SimulatedBucket bucket = job.simulation.getBucket();
    bucket.listObjects(prefix).forEach(object -> bucket.deleteObject(object.name()));
  }

  private static void resumeJob(ScriptedJob job) {
    JobSuccession.<JobTopology>runOperation(
        job,
        (coordinator, callback) ->
            coordinator.getCommands().resumeJob(job.simulation.getTopology(), callback));
  }

  private static void assertContinuesAfterClusterCrash(ScriptedJob job) {
    job.produceKeyEvents(4 * BLOCK_SIZE);
    job.simulation.runFor(300 * MILLISECOND);
    job.faults.crashCluster();
    job.produceKeyEvents(BLOCK_SIZE);
    job.assertConverges();
  }

  private static long readVersion(ScriptedJob job) {
    return job.readKey(job.getLoop(job.owner)).row().version();
  }

  private static void produceEventsOfTwoViews(ScriptedJob job) {
    EventProducer producer = job.simulation.getProducer();
    for (int index = 0; index < 5 * BLOCK_SIZE; index++) {
      String name = index % 2 == 0 ? "celebrity" : "k" + index;
      producer.produceEvent(
          0, List.of(producer.getEventKey(0, name), producer.getEventKey(1, name)), false);
    }
    job.simulation.runFor(5 * SECOND);
  }

  /** Makes the key hot for {@code blockCount} blocks, lets it cool, and waits for checkpoints. */
  private void produceAndSaveEvents(int blockCount) {
    job.produceKeyEvents(blockCount * BLOCK_SIZE);
    job.produceColdEvents(0, 2 * BLOCK_SIZE);
    job.simulation.runFor(3 * SECOND);
    job.produceColdEvents(0, BLOCK_SIZE);
    job.simulation.runFor(4 * SECOND);
  }

  /** Deletes all records of partition 0, and returns its end offset. */
  private long deleteInput() {
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
    return job.getInputLog().getEndOffset();
  }

  private TaskId selectTask(TaskKind kind) {
    return kind == TaskKind.SOURCE
        ? SOURCE
        : kind == TaskKind.PARTIAL ? job.partials.get(0) : job.owner;
  }
}
