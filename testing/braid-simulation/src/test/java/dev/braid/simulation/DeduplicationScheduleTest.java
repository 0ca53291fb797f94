package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.MessageType;
import dev.braid.core.connector.RecordSizeLimit;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.DerivedSubmission;
import dev.braid.core.coordinator.PlanChange;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.cluster.CoordinatorProcess;
import dev.braid.simulation.kafka.ResultLogs;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import dev.braid.state.store.StoreSettings;
import dev.braid.testsupport.ExpectedFailure;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule R17. */
class DeduplicationScheduleTest {
  private static final String ID = "payment";
  private static final long RETENTION_MILLIS = 2000;

  private DeduplicationJob ids;
  private ScriptedJob job;

  // The tasks of ID.
  private TaskId owner;
  private TaskId sink;

  @Test
  void hotIdIsWrittenOnce() {
    startJob(options -> {});
    for (int index = 0; index < 200; index++) {
      ids.produceCopy(ID, index % 2);
      job.simulation.runFor(MILLISECOND);
    }
    assertConverges(1);
    assertThat(job.getMetric(owner, TaskMetric.SPLIT_ROWS))
        .as("a partial task would keep the record for good")
        .isZero();
  }

  @Test
  void replayThatChoosesAnotherCopyWritesNothing() {
    startJob(options -> options.checkpointIntervalNanos = 1000 * SECOND);
    for (int index = 0; index < 20; index++) {
      ids.produceCopy(ID, index % 2);
      job.simulation.runFor(50 * MILLISECOND);
    }
    job.restartTasks(owner, sink);
    assertConverges(1);
  }

  @Test
  void copyThatArrivesBetweenTheCommitAndItsConfirmationIsNotWritten() {
    startJob(options -> options.sinkEditor = plan -> plan.withCommitInterval(3000));
    ids.produceCopy(ID, 0);
    job.simulation.runUntil("the id is written", () -> job.countPath("id written") == 1);
    // A status reports the position after the record meanwhile.
    job.simulation.runFor(1500 * MILLISECOND);
    ids.produceCopy(ID, 1);
    job.simulation.runFor(200 * MILLISECOND);
    job.restartTasks(sink);
    job.simulation.runFor(8 * SECOND);
    assertConverges(1);
  }

  @Test
  void idOutlivesItsRetentionWhileACopyWaitsInAnotherPartition() {
    startJob(options -> {});
    ids.produceCopy(ID, 0);
    assertConverges(1);
    job.faults.restartTask(TaskId.ofSource(1), 20 * SECOND);
    job.simulation.runFor(100 * MILLISECOND);
    ids.produceCopy(ID, 1);
    job.simulation.runFor(25 * SECOND);
    assertConverges(1);
  }

  @Test
  void idOutlivesItsRetentionWhileACopyWaitsForTheSink() {
    startJob(options -> {});
    ids.produceCopy(ID, 0);
    assertConverges(1);
    job.faults.restartTask(sink, 20 * SECOND);
    job.simulation.runFor(100 * MILLISECOND);
    ids.produceCopy(ID, 1);
    job.simulation.runFor(25 * SECOND);
    assertConverges(1);
  }

  /** The checker tolerates an error that the coordinators share, so the test counts the records. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idIsRetainedAfterABackwardStepOfTheOwnersClock(boolean shiftsCoordinators) {
    startJob(options -> options.store = new StoreSettings(4096, 2048, 128, 100 * MILLISECOND));
    for (int index = 0; index < 60; index++) {
      ids.produceCopy("id-" + index, index % 2);
      job.simulation.runFor(100 * MILLISECOND);
    }
    shiftWallClock(job.getMachine(owner), -60_000);
    if (shiftsCoordinators) {
      job.simulation
          .getCluster()
          .listCoordinatorMachines()
          .forEach(machine -> shiftWallClock(machine, -60_000));
    }

    // Each id has a copy 1,500 ms later, and their number causes compactions.
    for (int index = 0; index < 1000; index++) {
      ids.produceCopy("later-" + index, 0);
      ids.produceCopy("later-" + Math.max(0, index - 150), 1);
      job.simulation.runFor(10 * MILLISECOND);
    }

    assertConverges(1060);
    assertThat(job.countPath("id written again after its retention")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idIsRetainedAfterOneClockWasBehind(boolean isCoordinatorBehind) {
    startJob(/* retentionMillis= */ 30_000, options -> {});
    String machine =
        isCoordinatorBehind
            ? job.simulation.getCluster().listCoordinatorMachines().get(0)
            : job.getMachine(owner);
    shiftWallClock(machine, -60_000);
    // A new epoch has no horizon that could bound the stamp.
    job.restartTasks(owner);
    assertThat(isCoordinatorBehind || job.getMachine(owner).equals(machine)).isTrue();
    ids.produceCopy(ID, 0);
    assertConverges(1);

    shiftWallClock(machine, 60_000);
    job.simulation.runFor(10 * SECOND);
    ids.produceCopy(ID, 1);
    assertConverges(1);
  }

  @Test
  void ownerRecoversAfterTheMarkerOfAnIdleTopicIsDeleted() {
    startJob(options -> {});
    ids.produceCopy(ID, 0);
    assertConverges(1);
    job.simulation.runFor(20 * SECOND);
    getResultLogs().appendMarkers();
    job.restartTasks(sink);
    job.simulation.runFor(10 * SECOND);

    getResultLogs().deleteRecords();
    job.faults.restartTask(owner, SECOND);
    produceIds("later-", 20);
    assertConverges(21);
  }

  @Test
  void ownerRecoversAfterAMarkerIsWrittenAndDeletedWhileItIsDown() {
    startJob(options -> {});
    ids.produceCopy(ID, 0);
    assertConverges(1);
    job.simulation.runFor(20 * SECOND);
    job.faults.restartTask(owner, 10 * SECOND);
    getResultLogs().appendMarkers();
    job.restartTasks(sink);

    getResultLogs().deleteRecords();
    produceIds("later-", 20);

    ExpectedFailure.expectFailure(
        "Deduplication stops after an outage as long as its topic's retention",
        "was deleted",
        () -> assertConverges(21));
  }

  /** Both owners write to one partition, and the other one has finished before {@link #owner}. */
  @Test
  void jobResumesAfterItsTopicHasExpiredDuringACancellation() {
    startJob(
        options -> {
          options.checkpointIntervalNanos = 600 * SECOND;
          options.resultPartitionCount = 1;
          options.sinkTaskCount = 1;
        });
    produceIds("earlier-", 20);
    assertConverges(20);
    var frames = job.holdPackets(MessageType.ROW_FRAME, List.of(owner));
    ids.produceCopy(ID, 0);
    job.runUntilHeld(frames);
    List<Object> outcomes = new ArrayList<>();
    CoordinatorProcess observer = job.simulation.getCluster().listCoordinators().get(2);
    observer.callCoordinator(
        coordinator ->
            coordinator
                .getCommands()
                .cancelJob(
                    job.simulation.getTopology().name(),
                    CancelMode.CHECKPOINT,
                    Callback.of(outcomes::add, outcomes::add)));
    job.simulation.runFor(5 * SECOND);
    frames.releaseItems();
    job.simulation.runUntil("the cancellation ends", () -> !outcomes.isEmpty());
    assertThat(outcomes).containsExactly(true);

    getResultLogs().deleteRecords();
    produceIds("later-", 20);
    job.simulation
        .getTopology()
        .listTasks()
        .forEach(job.simulation.getCheckers().getScope()::addTask);
    observer.callCoordinator(
        coordinator ->
            coordinator
                .getCommands()
                .resumeJob(
                    job.simulation.getTopology(), Callback.of(outcomes::add, outcomes::add)));
    assertConverges(41);
  }

  @Test
  void deletionOfRecordsThatARecoveryMustCompareStopsTheSink() {
    startJob(options -> options.checkpointIntervalNanos = 1000 * SECOND);
    ids.produceCopy(ID, 0);
    assertConverges(1);
    job.simulation.getCheckers().getTaskFailure().permitFailures(sink::equals);

    getResultLogs().deleteRecords();
    job.restartTasks(owner, sink);

    job.simulation.runUntil("the sink stops", () -> job.getState(sink) == TaskState.FAILED);
    assertThat(job.simulation.getCheckers().getTaskFailure().getPermittedFailures().get(0).cause())
        .contains("a new job with a new result topic")
        .doesNotContain("--from");
  }

  /** Ids expire behind the topic's {@code complete_through}, so it must not pass a spilled copy. */
  @Test
  void endOfARestoredScanDoesNotAdvanceTheTopicsTime() {
    startJob(
        options -> {
          options.spillRowCount = 4;
          options.aggregateCount = 1;
          options.resultPartitionCount = 1;
          options.sinkTaskCount = 1;
        });
    produceIdsWhileTheSinkIsStalled("first-", 1000);
    runUntilIdsAreWritten(700);
    // The scan of these ids ends with higher scan offsets than it begins with.
    produceIdsWhileTheSinkIsStalled("second-", 2000);
    runUntilIdsAreWritten(2500);
    job.faults.restartTask(sink, 12 * SECOND);
    job.simulation.runFor(2 * SECOND);
    job.restartTasks(owner);
    assertThat(job.countPath("id written")).isLessThan(3000);
    job.simulation.runFor(4 * SECOND);
    produceIds("third-", 4000);
    long producedMillis = job.simulation.getContext().getWallMillis();

    job.simulation.runUntil(
        "the topic's time passes the last ids",
        () ->
            job.simulation.getMonitor().listSinkBacklogs(owner).stream()
                .anyMatch(backlog -> backlog.completeThroughMillis() > producedMillis));
    assertThat(job.countPath("id written")).isEqualTo(7000);
  }

  /** An owner restores a scan of spilled rows, and spills further copies, in one of these seeds. */
  @ParameterizedTest
  @ValueSource(longs = {700_000_356, 700_007_914, 700_012_788})
  void endOfARestoredScanConfirmsNoLaterCopy(long seed) {
    assertThat(SeedRun.runSeed(seed).violation()).isNull();
  }

  @Test
  void recordThatIsTooLargeIsWrittenOnceTheLimitIsRaised() {
    startJob(options -> {});
    job.simulation.getKafka().setSizeLimit((keyLength, valueLength) -> OptionalInt.of(valueLength));
    ids.produceCopy(ID, 0);
    job.simulation.runFor(5 * SECOND);
    assertThat(job.countPath("id written")).isZero();

    job.simulation.getKafka().setSizeLimit(RecordSizeLimit.NONE);
    assertConverges(1);
  }

  @Test
  void lossOfConfirmedRecordsStopsTheOwner() {
    startJob(options -> {});
    ids.produceCopy(ID, 0);
    assertConverges(1);
    job.simulation.runFor(3 * SECOND);
    job.simulation
        .getCheckers()
        .getTaskFailure()
        .permitFailures(task -> task.kind() == TaskKind.AGGREGATE);
    ResultLogs logs = getResultLogs();
    logs.electLeader(0, logs.getEndOffset(0));

    job.simulation.runUntil("the owner stops", () -> job.getState(owner) == TaskState.FAILED);
    assertThat(job.simulation.getCheckers().getTaskFailure().getPermittedFailures().get(0).cause())
        .contains("has lost confirmed records");
  }

  @Test
  void compactedMarkerStopsTheSinkBecauseItCanHideARestore() {
    startJob(options -> {});
    ResultLogs logs = getResultLogs();
    logs.enableMarkerChecksums();
    ids.produceCopy(ID, 0);
    assertConverges(1);
    job.simulation.runFor(10 * SECOND);
    job.simulation.getCheckers().getTaskFailure().permitFailures(sink::equals);
    job.faults.restartTask(owner, 10 * SECOND);
    long oldEndOffset = logs.getEndOffset(0);
    logs.restoreCopy(0, oldEndOffset);
    while (logs.getEndOffset(0) <= oldEndOffset) {
      logs.appendMarker(0);
    }
    logs.compactMarkers(0);
    job.restartTasks(sink);

    job.simulation.runUntil("the sink stops", () -> job.getState(sink) == TaskState.FAILED);
    assertThat(job.simulation.getCheckers().getTaskFailure().getPermittedFailures().get(0).cause())
        .contains("was compacted");
  }

  @Test
  void restoreWithTheSameLeaderEpochStopsAnOwnerThatWasDown() {
    startJob(options -> {});
    ResultLogs logs = getResultLogs();
    logs.enableMarkerChecksums();
    ids.produceCopy(ID, 0);
    assertConverges(1);
    job.simulation.runFor(10 * SECOND);
    job.simulation
        .getCheckers()
        .getTaskFailure()
        .permitFailures(task -> task.kind() == TaskKind.AGGREGATE);
    job.faults.restartTask(owner, 10 * SECOND);
    long oldEndOffset = logs.getEndOffset(0);
    logs.restoreCopy(0, oldEndOffset);
    while (logs.getEndOffset(0) <= oldEndOffset) {
      logs.appendMarker(0);
    }
    job.restartTasks(sink);

    job.simulation.runUntil("the owner stops", () -> job.getState(owner) == TaskState.FAILED);
    assertThat(job.simulation.getCheckers().getTaskFailure().getPermittedFailures().get(0).cause())
        .contains("has lost confirmed records");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stateIsFreedAfterTheRetention(boolean spillsRows) {
    startJob(options -> options.spillRowCount = spillsRows ? 4 : 1000);
    job.faults.restartTask(sink, spillsRows ? 3 * SECOND : 0);
    for (int index = 0; index < 600; index++) {
      ids.produceCopy("id-" + index % 300, index % 2);
      job.simulation.runFor(3 * MILLISECOND);
    }
    assertConverges(300);
    long usedBytes = job.getMetric(owner, TaskMetric.STATE_BYTES);

    job.simulation.runFor(20 * SECOND);
    assertThat(usedBytes).isPositive();
    assertThat(job.getMetric(owner, TaskMetric.STATE_BYTES)).isZero();
    ids.produceCopy("id-7", 0);
    assertConverges(300);
    assertThat(job.countPath("id written again after its retention")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {4 << 10, 16 << 10, 64 << 10})
  void stateOfABacklogBeyondMemoryIsFreedWithoutFurtherInput(int memoryBytes) {
    startJob(
        options -> {
          options.spillRowCount = 4;
          options.store = new StoreSettings(memoryBytes, 2048, 128, 100 * MILLISECOND);
        });
    job.faults.restartTask(sink, 5 * SECOND);
    for (int index = 0; index < 3000; index++) {
      ids.produceCopy("id-" + index % 1500, index % 2);
      job.simulation.runFor(MILLISECOND);
    }
    assertConverges(1500);

    job.simulation.runFor(30 * SECOND);
    assertThat(job.getMetric(owner, TaskMetric.STATE_BYTES)).isZero();
  }

  @Test
  void sinkIsDroppedOnlyWithItsView() throws JobFileException {
    startJob(options -> {});
    JobTopology stored = job.simulation.getTopology();
    JobPlan otherSink = compileJob("view0", "results1");
    JobPlan otherView = compileJob("view1", "results1");

    assertThatThrownBy(() -> PlanChange.comparePlans(stored, otherSink, /* allowsDrop= */ true))
        .hasMessageContaining("can be dropped only with its view");
    assertThat(PlanChange.comparePlans(stored, otherView, /* allowsDrop= */ true).droppedSinks())
        .containsExactly(0);
  }

  @Test
  void stateIsNeitherDividedNorInherited() {
    startJob(options -> {});

    assertThatThrownBy(() -> new RescaleScript(job).beginRescale(4))
        .hasMessageContaining("has DISTINCT ON");
    assertThatThrownBy(
            () -> DerivedSubmission.matchPlan(job.simulation.getTopology(), ids.getPlan()))
        .hasMessageContaining("fits only its own result topics");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void randomFaultsKeepTheRule(int index) {
    assertThat(SeedRun.runSeed(SeedRun.FIRST_DEDUPLICATION_SEED + index).violation()).isNull();
  }

  private static JobPlan compileJob(String viewName, String sinkName) throws JobFileException {
    return JobCompiler.compileJob(
        DeduplicationJob.JOB_TEXT
            .formatted(RETENTION_MILLIS)
            .replace("view0", viewName)
            .replace("results0", sinkName),
        Map.of());
  }

  private void produceIds(String prefix, int idCount) {
    for (int index = 0; index < idCount; index++) {
      ids.produceCopy(prefix + index, index % 2);
    }
  }

  /** The owner spills all but the first few. */
  private void produceIdsWhileTheSinkIsStalled(String prefix, int idCount) {
    job.faults.restartTask(sink, 8 * SECOND);
    produceIds(prefix + "queued-", 10);
    job.simulation.runFor(5 * SECOND);
    produceIds(prefix, idCount - 10);
  }

  private void runUntilIdsAreWritten(int idCount) {
    job.simulation.runUntil(
        idCount + " ids are written", () -> job.countPath("id written") >= idCount);
  }

  private ResultLogs getResultLogs() {
    return job.simulation.getKafka().getResultLogs(job.simulation.getTopology(), sink);
  }

  private void shiftWallClock(String machine, long millis) {
    job.simulation.getCluster().getProcess(machine).getClock().shiftWallClock(millis);
  }

  private void startJob(Consumer<ScriptedJob.Options> configuration) {
    startJob(RETENTION_MILLIS, configuration);
  }

  private void startJob(long retentionMillis, Consumer<ScriptedJob.Options> configuration) {
    job =
        new ScriptedJob(
            options -> {
              configuration.accept(options);
              options.beforeSubmission =
                  simulation -> ids = new DeduplicationJob(simulation, retentionMillis);
              options.planEditor =
                  plan -> new JobPlan(ids.getPlan().source(), ids.getPlan().views(), plan.sinks());
            });
    KeyRouter router = new KeyRouter(job.simulation.getTopology());
    owner = router.getOwner(0, ID.getBytes(StandardCharsets.UTF_8));
    sink = router.getSinkTask(0, ID.getBytes(StandardCharsets.UTF_8));
  }

  private void assertConverges(int idCount) {
    assertThat(ids.runUntilConverged()).as("converged without a failed task").isTrue();
    assertThat(job.countPath("id written")).isEqualTo(idCount);
  }
}
