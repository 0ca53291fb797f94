package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.control.MessageCodec;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.state.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Drains, rebalancing and standbys, and the interleavings in which a move could break R6. */
class PlannedMoveScheduleTest {
  @ParameterizedTest
  @EnumSource(TaskKind.class)
  void drainMovesOneTaskAndDelaysNoKeyBeyondThePromise(TaskKind kind) {
    ScriptedJob job = new ScriptedJob(options -> options.storeLatencyNanos = 30 * MILLISECOND);
    TaskId task = new TaskId(kind, 0, 0);
    String machine = job.getMachine(task);
    job.startCheckingIsolation();
    job.runWithLoad(2 * SECOND);

    drainWorker(job, machine);
    job.runWithLoad(3 * SECOND);

    assertThat(job.getMachine(task)).isNotEqualTo(machine);
    assertThat(job.getEpoch(task)).isEqualTo(2);
    job.assertConverges();
  }

  @ParameterizedTest
  @EnumSource(names = {"SOURCE", "PARTIAL"})
  void drainMovesAnOwnerBesideAHeldPartialTaskButNotBesideAHeldSource(TaskKind kind) {
    ScriptedJob job = new ScriptedJob();
    TaskId heldTask = kind == TaskKind.SOURCE ? ScriptedJob.SOURCE : job.partials.get(0);
    String machine = job.getMachine(job.owner);
    assertThat(job.getMachine(heldTask)).isNotEqualTo(machine);
    job.runWithLoad(2 * SECOND);
    job.faults.restartTask(heldTask, 20 * SECOND);
    job.runWithLoad(SECOND);

    drainWorker(job, machine);
    job.runWithLoad(5 * SECOND);

    assertThat(job.getState(heldTask)).isEqualTo(TaskState.HELD);
    assertThat(job.getMachine(job.owner).equals(machine)).isEqualTo(kind == TaskKind.SOURCE);
    assertThat(job.getState(job.owner).isPublishing()).isTrue();
    job.runWithLoad(15 * SECOND, 250 * MILLISECOND);
    job.assertConverges();
    assertThat(job.getMachine(job.owner)).isNotEqualTo(machine);
  }

  @ParameterizedTest
  @EnumSource(TaskKind.class)
  void drainMovesAHeldTaskWithoutWaitingForTheHandoverTimeout(TaskKind kind) {
    ScriptedJob job = new ScriptedJob();
    TaskId task = new TaskId(kind, 0, 0);
    String machine = job.getMachine(task);
    job.runWithLoad(2 * SECOND);
    job.faults.restartTask(task, 60 * SECOND);
    job.runWithLoad(SECOND);

    drainWorker(job, machine);
    job.runWithLoad(5 * SECOND);

    assertThat(job.getMachine(task)).isNotEqualTo(machine);
    job.assertConverges();
  }

  @Test
  void delayedOldPlacementDoesNotRestartAMovedTaskOnItsFirstWorker() {
    ScriptedJob job = new ScriptedJob();
    WorkerProcess first = job.getLoop(job.owner).getWorker();
    List<byte[]> oldMessages = new ArrayList<>();
    var recorder =
        job.simulation
            .getNetwork()
            .getInterceptor()
            .holdItems(
                message -> {
                  if (message.traffic() == SimulatedNetwork.Traffic.CONTROL
                      && message.isTo(first.getMachine())) {
                    oldMessages.add(message.content());
                  }
                  return false;
                });
    drainWorker(job, first.getMachine());
    job.runWithLoad(3 * SECOND);
    recorder.stopMatching();
    assertThat(job.getEpoch(job.owner)).isEqualTo(2);
    assertThat(oldMessages)
        .anyMatch(
            bytes ->
                MessageCodec.decodeEnvelope(bytes).message() instanceof ControlMessage.StateUpdate);

    for (byte[] message : oldMessages) {
      first.callAgent(agent -> agent.handleMessage(message));
      job.runWithLoad(20 * MILLISECOND, 20 * MILLISECOND);
      assertThat(listLocalTasks(job, first)).isEmpty();
    }
    job.assertConverges();
  }

  @Test
  void waitingSuccessorWritesNothingWhileItsPredecessorDeletesThePreloadedRuns() {
    ScriptedJob job = new ScriptedJob();
    job.runWithLoad(3 * SECOND);
    String machine = job.getMachine(job.owner);
    var readiness = holdPreloadReports(job);
    drainWorker(job, machine);
    job.runUntilHeld(readiness);
    List<String> preloadedObjects = job.faults.listCheckpoints(job.owner);

    job.runWithLoad(20 * SECOND);

    assertThat(job.getEpoch(job.owner)).isEqualTo(1);
    assertThat(job.listStoreRequests(job.owner, "delete")).containsAnyElementsOf(preloadedObjects);
    assertThat(job.listStoreRequests(job.owner, "put"))
        .allMatch(name -> name.contains("/0000000001-"));
    readiness.dropItems();
    job.runUntilEpoch(job.owner, 2);
    job.runWithLoad(3 * SECOND);
    job.restartTasks(job.owner);
    job.assertConverges();
  }

  @Test
  void drainOfASuccessorThatWaitsForItsFenceStartsNoEpochEarly() {
    ScriptedJob job = new ScriptedJob(options -> options.leaseNanos = 4 * SECOND);
    job.runWithLoad(SECOND);
    job.revokeSilently(job.getMachine(job.owner), 20 * SECOND);
    job.runUntilEpoch(job.owner, 2);

    drainWorker(job, job.getMachine(job.owner));
    job.runWithLoad(2 * SECOND);

    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RESTORING);
    job.runUntilEpoch(job.owner, 3);
    job.assertConverges();
  }

  @Test
  void handoverWhoseCheckpointHangsEndsAndTheLateWritesChangeNothing() {
    ScriptedJob job = new ScriptedJob();
    job.runWithLoad(3 * SECOND);
    String machine = job.getMachine(job.owner);
    var writes = job.holdStoreRequests(job.owner, "put", "");

    drainWorker(job, machine);
    job.runWithLoad(25 * SECOND, 250 * MILLISECOND);
    assertThat(job.getEpoch(job.owner)).isEqualTo(1);
    job.runWithLoad(10 * SECOND, 250 * MILLISECOND);

    assertThat(job.getMachine(job.owner)).isNotEqualTo(machine);
    writes.releaseItems();
    job.runWithLoad(3 * SECOND);
    job.restartTasks(job.owner);
    job.assertConverges();
  }

  @Test
  void targetThatCrashesDuringTheHandoverCostsOnlyTime() {
    ScriptedJob job = new ScriptedJob();
    job.runWithLoad(SECOND);
    String machine = job.getMachine(job.owner);
    // The task is hit too, because its next epoch is placed on the crashed worker.
    job.simulation.getCheckers().getScope().addTask(job.owner);
    job.simulation
        .getTasks()
        .addTrigger(
            report -> report.state() == TaskState.STOPPED,
            () ->
                job.faults.crashNode(
                    job.simulation.getTasks().getSuccessor(job.owner).getMachine(), true));

    drainWorker(job, machine);
    job.runWithLoad(6 * SECOND);

    assertThat(job.getMachine(job.owner)).isNotEqualTo(machine);
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RUNNING);
    job.assertConverges();
  }

  @Test
  void workerThatOnlyThePlanningCoordinatorHearsIsHandedNoTask() {
    ScriptedJob job =
        new ScriptedJob(
            options ->
                options.coordinator = CoordinatorSettings.DEFAULT.withRebalanceDelayMillis(0));
    String machine = job.getMachine(job.owner);
    job.faults.disturbNetwork(
        "let only coordinator-0 hear " + machine,
        SimulatedNetwork.LinkFault.ofPartition(
            message ->
                message.isFrom(machine)
                    && (message.isTo("coordinator-1") || message.isTo("coordinator-2"))),
        20 * SECOND);

    job.runWithLoad(15 * SECOND);

    assertThat(job.simulation.getTopology().listTasks())
        .allMatch(task -> job.getEpoch(task) == (task.equals(job.owner) ? 2 : 1));
    job.assertConverges();
  }

  @Test
  void standbySucceedsALostWorkerWithoutDownloadingItsRunsAgain() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.coordinator = CoordinatorSettings.DEFAULT.withStandbys(true);
              options.store = new StoreSettings(64 << 20, 256, 128, 100 * MILLISECOND);
            });
    for (int round = 0; round < 3; round++) {
      job.produceColdEvents(0, 200);
      job.simulation.runFor(2 * SECOND);
    }
    job.simulation.runFor(3 * SECOND);
    String standby = job.simulation.getTasks().getSuccessor(job.owner).getMachine();
    int rangedReadCount = job.listStoreRequests(job.owner, "getRange").size();
    assertThat(rangedReadCount).isPositive();

    job.faults.crashNode(job.getMachine(job.owner), false);
    job.runUntilEpoch(job.owner, 2);
    job.simulation.runUntil(
        "the state is local",
        () -> job.getMetric(job.owner, TaskMetric.RESTORE_PENDING_BYTES) == 0);

    assertThat(job.getMachine(job.owner)).isEqualTo(standby);
    assertThat(job.listStoreRequests(job.owner, "getRange")).hasSize(rangedReadCount);
    job.assertConverges();
  }

  private static void drainWorker(ScriptedJob job, String machine) {
    job.faults.drainWorker(machine, job.simulation.getCluster().listCoordinators().get(1));
  }

  private static Interceptor<SimulatedNetwork.Message>.Hold holdPreloadReports(ScriptedJob job) {
    return job.simulation
        .getNetwork()
        .getInterceptor()
        .holdItems(
            message ->
                message.traffic() == SimulatedNetwork.Traffic.CONTROL
                    && MessageCodec.decodeEnvelope(message.content()).message()
                        instanceof ControlMessage.PreloadedTasks);
  }

  private static List<TaskStatistics> listLocalTasks(ScriptedJob job, WorkerProcess worker) {
    List<List<TaskStatistics>> replies = new ArrayList<>();
    worker.getLoops().get(0).callHost(host -> replies.add(host.collectStatistics()));
    job.simulation.runUntil("the worker lists its tasks", () -> !replies.isEmpty());
    return replies.get(0);
  }
}
