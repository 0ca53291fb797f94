package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.MessageType;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.MessageCodec;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.JobUpdate;
import dev.braid.core.coordinator.Recovery;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.plan.DropPhase;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.WindowShape;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drops in a job with two views, of which the first has a sink. */
class DropScheduleTest {
  private static final TaskId SECOND_VIEW_OWNER = new TaskId(TaskKind.AGGREGATE, 1, 0);

  private ScriptedJob job;
  private int eventCount;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void dropOfAViewRestartsNoTaskAndLeavesNoObjectOrBufferedInput(int view) {
    startJob(options -> options.backupIntervalNanos = SECOND);
    job.startCheckingIsolation();
    runWithLoad(3 * SECOND);
    assertThat(countObjects("view" + view)).isPositive();

    dropView(view);
    runWithLoad(3 * SECOND);
    job.assertConverges();

    assertThat(job.simulation.getTopology().listTasks()).allMatch(task -> job.getEpoch(task) == 1);
    assertThat(getStoredJob().listDroppedPlacements(DropPhase.DROPPED))
        .isNotEmpty()
        .noneMatch(task -> task.isAssigned() || task.successor() != null);
    assertThat(countObjects("view" + view)).isZero();
    new LeakCheck(job.simulation).runUntilBuffersAreEmpty();
    job.faults.crashCluster();
    runWithLoad(SECOND);
    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void groupWithoutViewsLosesItsSources(int view) {
    job = new ScriptedJob(options -> options.viewCount = 2);
    job.simulation.runUntil("the view is added", job.addSink());
    runWithLoad(2 * SECOND);

    dropView(view);
    runWithLoad(2 * SECOND);
    job.assertConverges();

    assertThat(job.getState(TaskId.ofSource(view, 0))).isEqualTo(TaskState.STOPPED);
    assertThat(countObjects(view == 0 ? "-source-0" : "-source-view1-0")).isZero();
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    assertThat(getStoredJob().getDefinition().phase())
        .isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_DELIVERY);
    job = JobSuccession.startExactly(job);
    runWithLoad(SECOND);
    job.assertConverges();
  }

  @Test
  void dropOfABlockedSinkReleasesItsRows() {
    startJob(options -> options.spillRowCount = 8);
    var frames = job.holdPackets(MessageType.ROW_STATUS, List.of(job.sink));
    job.simulation.getCheckers().getScope().removeBound();
    runWithLoad(3 * SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.UNCONFIRMED_ROWS)).isPositive();

    dropSink();
    frames.dropItems();
    runWithLoad(SECOND);
    job.assertConverges();

    assertThat(job.getEpoch(job.owner)).isOne();
    assertThat(job.simulation.getCluster().listWorkers())
        .allSatisfy(
            worker ->
                assertThat(worker.getMemory().getPool(MemoryArea.SINKS).getUsedBytes()).isZero());
    job.runUntilCheckpoint(job.owner);
    job.restartTasks(job.owner);
    job.assertConverges();
  }

  @Test
  void windowsExpireOnceTheirBlockedSinkIsDropped() {
    WindowShape window = new WindowShape(1000, 1, 1000);
    startJob(
        options -> {
          options.window = window;
          options.windowStartMillis = SimulationContext.START_WALL_MILLIS;
        });
    job.faults.restartTask(job.sink, 600 * SECOND);
    runWithLoad(6 * SECOND);
    long blockedMillis = job.getMetric(job.owner, TaskMetric.EXPIRY_HORIZON_MILLIS);

    dropSink();
    new LeakCheck(job.simulation).runUntilWindowsExpire(window);

    assertThat(job.getMetric(job.owner, TaskMetric.EXPIRY_HORIZON_MILLIS))
        .isGreaterThan(blockedMillis + 3000);
    job.assertConverges();
  }

  @ParameterizedTest
  @EnumSource(DropPhase.class)
  void dropCompletesAfterACrashOfTheClusterInAnyPhase(DropPhase phase) {
    startJob(options -> {});
    runWithLoad(2 * SECOND);

    JobUpdate update =
        DropOperator.createUpdate(
            job.simulation, job.simulation.getTopology(), List.of(0), List.of());
    JobSuccession.findCoordinator(job)
        .callCoordinator(
            coordinator ->
                coordinator
                    .getCommands()
                    .updateJob(update, Callback.of(stored -> {}, failure -> {})));
    job.simulation.runUntil(
        "the drop is in " + phase, () -> getStoredJob().getTopology().plan().hasDrop(phase));
    job.faults.crashCluster();
    runWithLoad(SECOND);
    job.faults.healCluster();
    job.simulation.runUntil(
        "a worker knows of the drop",
        () -> job.simulation.getTopology().plan().hasDrop(DropPhase.DROPPED));
    job.assertConverges();

    assertThat(countObjects("view0")).isZero();
  }

  @Test
  void objectsAreDeletedOnlyAfterTheFenceOfACutOffWorker() {
    startJob(options -> options.leaseNanos = 5 * SECOND);
    runWithLoad(2 * SECOND);
    job.revokeSilently(job.getMachine(job.owner), 20 * SECOND);

    dropView(0);
    runWithLoad(2 * SECOND);
    assertThat(getStoredJob().getTopology().findDrop(job.owner)).isEqualTo(DropPhase.STOPPING);

    runWithLoad(8 * SECOND);
    job.assertConverges();
    assertThat(countObjects("view0")).isZero();
  }

  @Test
  void taskOfALostWorkerRecoversWhileDroppedTasksAreStillAssigned() {
    startJob(options -> {});
    String machine = job.getMachine(SECOND_VIEW_OWNER);
    job.simulation
        .getNetwork()
        .getInterceptor()
        .holdItems(
            message ->
                message.traffic() == SimulatedNetwork.Traffic.CONTROL
                    && MessageCodec.decodeEnvelope(message.content()).message()
                        instanceof ControlMessage.TaskReports);
    dropView(0);

    job.faults.crashNode(machine, /* isSilent= */ false);
    job.runUntilEpoch(SECOND_VIEW_OWNER, 2);

    assertThat(getStoredJob().listDroppedPlacements(DropPhase.STOPPING))
        .anyMatch(task -> task.isAssigned());
  }

  @Test
  void dropAddsNoRecoveryAndCompletesThatOfItsTask() {
    startJob(options -> {});
    runWithLoad(SECOND);
    job.runUntilCheckpoint(job.owner);
    job.holdStoreRequests(job.owner, "get", "");
    job.restartTasks(job.owner);
    runWithLoad(SECOND);
    assertThat(listRecoveries())
        .map(Recovery::runningAfterMillis)
        .containsExactly(Recovery.INCOMPLETE);

    dropView(0);
    runWithLoad(2 * SECOND);

    assertThat(listRecoveries())
        .singleElement()
        .matches(recovery -> recovery.runningAfterMillis() != Recovery.INCOMPLETE);
  }

  @Test
  void viewThatHasLostItsStateCanBeDropped() {
    startJob(options -> {});
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    runWithLoad(2 * SECOND);
    job.runUntilInputIsDeleted();
    Damage.loseStateAndBackup(job.simulation, job.owner, /* deletesObjects= */ true);
    job.simulation.runUntil("the owner fails", () -> job.getState(job.owner) == TaskState.FAILED);

    dropView(0);
    runWithLoad(2 * SECOND);

    job.assertConverges();
  }

  @Test
  void skipDoesNotWaitForTheCheckpointsOfADroppedView() {
    startJob(options -> {});
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    job.simulation.getCheckers().getScope().addTask(ScriptedJob.SOURCE);
    job.faults.restartTask(SECOND_VIEW_OWNER, 600 * SECOND);
    runWithLoad(2 * SECOND);
    job.simulation.runFor(SECOND);
    Damage.truncatePartition(job.simulation, 0, 2);
    job.simulation.runUntil(
        "the source halts", () -> job.getState(ScriptedJob.SOURCE) == TaskState.FAILED);

    dropView(1);

    RepairOutcomes.assertRepaired(job);
    job.assertConverges();
  }

  @Test
  void jobIsRescaledAfterADropButNotDuringOne() {
    startJob(options -> {});
    RescaleScript rescale = new RescaleScript(job);
    runWithLoad(SECOND);
    var listings = job.holdStoreRequests(SECOND_VIEW_OWNER, "list", "");
    dropView(1);
    dropSink();
    assertThatThrownBy(() -> rescale.beginRescale(4)).hasMessageContaining("drop");

    listings.releaseItems();
    job.assertConverges();
    rescale.beginRescale(4);
    while (!rescale.isComplete()) {
      runWithLoad(100 * MILLISECOND);
      assertThat(eventCount).as("events until the rescale is complete").isLessThan(3000);
    }

    job.assertConverges();
  }

  @Test
  void dropIsRefusedDuringARescale() {
    startJob(options -> {});
    new RescaleScript(job).beginRescale(4);

    assertThatThrownBy(this::dropSink).hasMessageContaining("until its rescale to 4 tasks");
  }

  @Test
  void jobThatIsCancelledDuringADropResumesFromItsFinalCheckpoint() {
    startJob(options -> {});
    runWithLoad(2 * SECOND);
    job.simulation.getCheckers().getScope().removeBound();

    dropView(0);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    assertThat(getStoredJob().getDefinition().phase())
        .isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_DELIVERY);
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
    JobTopology stored = getStoredJob().getTopology();
    JobSuccession.<JobTopology>runOperation(
        job, (coordinator, callback) -> coordinator.getCommands().resumeJob(stored, callback));
    runWithLoad(2 * SECOND);

    job.assertConverges();
    assertThat(countObjects("view0")).isZero();
  }

  @Test
  void updateDoesNotDropAViewThatWasAddedAfterItsRequest() {
    job = new ScriptedJob(options -> options.viewCount = 2);
    JobTopology earlier = job.simulation.getTopology();
    job.simulation.runUntil("the view is added", job.addSink());

    assertThatThrownBy(
            () ->
                updateJob(
                    new JobUpdate(earlier, earlier.plan(), List.of(), Map.of()).withAllowedDrop()))
        .hasMessageContaining("another update has added");
  }

  private void startJob(Consumer<ScriptedJob.Options> configuration) {
    List<Simulation> simulations = new ArrayList<>();
    job =
        new ScriptedJob(
            options -> {
              options.viewCount = 2;
              options.beforeSubmission = simulations::add;
              options.planEditor = unused -> simulations.get(0).getPlan();
              configuration.accept(options);
            });
  }

  private void dropView(int view) {
    updateJob(
        DropOperator.createUpdate(
            job.simulation, getStoredJob().getTopology(), List.of(view), List.of()));
  }

  private void dropSink() {
    updateJob(
        DropOperator.createUpdate(
            job.simulation, getStoredJob().getTopology(), List.of(), List.of(0)));
  }

  private void updateJob(JobUpdate update) {
    JobSuccession.<JobTopology>runOperation(
        job, (coordinator, callback) -> coordinator.getCommands().updateJob(update, callback));
  }

  private List<Recovery> listRecoveries() {
    List<Recovery> recoveries = new ArrayList<>();
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(node -> recoveries.addAll(node.getQueries().listRecoveries("job")));
    job.simulation.runFor(SECOND / 10);
    return recoveries;
  }

  private JobState getStoredJob() {
    return JobSuccession.getState(job).findJob(job.simulation.getTopology().id());
  }

  /** Counts the objects and backups whose names contain {@code text}. */
  private long countObjects(String text) {
    return job.simulation.getBucket().listObjects("").stream()
        .filter(object -> object.name().contains(text))
        .count();
  }

  /** Half of the events of partition 0 have one key, which is therefore split in both views. */
  private void runWithLoad(long durationNanos) {
    for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += 50 * MILLISECOND) {
      produceEvent(0, "celebrity");
      produceEvent(0, "cold-" + eventCount % 200);
      produceEvent(1, "cold-" + eventCount % 200);
      job.simulation.runFor(50 * MILLISECOND);
    }
  }

  private void produceEvent(int partition, String key) {
    EventProducer producer = job.simulation.getProducer();
    eventCount++;
    producer.produceEvent(
        partition, List.of(producer.getEventKey(0, key), producer.getEventKey(1, key)), false);
  }
}
