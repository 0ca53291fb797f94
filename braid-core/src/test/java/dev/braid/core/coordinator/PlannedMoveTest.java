package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.coordinator.ClusterStatus.WorkerState;
import dev.braid.core.health.ExternalService;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.testsupport.ExpectedFailure;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PlannedMoveTest {
  @Test
  void drainMovesOnlyThatWorkersTasksAndListsThemAsPlanned() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    List<Integer> expectedEpochs =
        cluster.listTasks().stream()
            .map(task -> task.worker().id().equals("worker-1") ? 2 : 1)
            .toList();

    assertThat(cluster.drainWorker("worker-1")).isEqualTo(8);
    awaitEmptyWorker(cluster, 1);

    assertThat(cluster.listEpochs()).isEqualTo(expectedEpochs);
    assertThat(cluster.countTasksPerWorker()).containsExactlyInAnyOrder(0, 10, 11, 11);
    assertThat(getWorkerState(cluster, "worker-1")).isEqualTo(WorkerState.DRAINED);
    assertThat(cluster.getCoordinator().getQueries().listRecoveries(TestCluster.JOB_NAME))
        .isNotEmpty()
        .allMatch(recovery -> recovery.cause() == Recovery.Cause.PLANNED_MOVE);
  }

  @Test
  void drainedWorkerStaysEmptyThroughFailuresAndANewSessionUntilItRestarts() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.drainWorker("worker-1");
    awaitEmptyWorker(cluster, 1);

    cluster.workers.get(1).pauseProcess(4000);
    cluster.runFor(8000);
    cluster.killProcess(cluster.workers.get(0));
    cluster.runFor(70_000);
    assertThat(cluster.countTasksPerWorker().subList(1, 4)).containsExactly(0, 16, 16);

    restartWorker(cluster, 1);
    cluster.runUntil(() -> cluster.countTasksPerWorker().get(1) == 10, 80_000);
  }

  @Test
  void stalledPreloadsOfOneJobDoNotStopTheDrainOfAnother() {
    TestCluster cluster = new TestCluster(1, 3, 2, 2);
    cluster.awaitWorkers();
    int stalledJobId = cluster.submitJob(TestCluster.createSubmission("stalled", 16, 8)).id();
    cluster.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 16, 8));
    cluster.runFor(5000);
    cluster.workers.get(0).stalledJobId = stalledJobId;
    assertThat(cluster.listTasks()).anyMatch(task -> task.worker().id().equals("worker-1"));

    cluster.drainWorker("worker-1");
    cluster.runFor(30_000);

    assertThat(cluster.listTasks()).allMatch(task -> task.worker().id().equals("worker-0"));
  }

  @Test
  void stalledPreloadsOfOneJobDoNotStopTheRebalancingOfAnother() {
    TestCluster cluster = new TestCluster(1, 3, 2, 2);
    cluster.awaitWorkers();
    int stalledJobId = cluster.submitJob(TestCluster.createSubmission("stalled", 16, 8)).id();
    cluster.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 4, 8));
    cluster.runFor(5000);

    cluster.startWorker(2).stalledJobId = stalledJobId;
    cluster.runFor(150_000);

    assertThat(cluster.listTasks())
        .filteredOn(task -> task.worker().id().equals("worker-2"))
        .hasSizeGreaterThanOrEqualTo(10);
  }

  @Test
  void newWorkerGetsRecoveriesWhileAllWorkersMissAKafkaCluster() {
    TestCluster cluster = TestCluster.startWithJob(3, 2);
    TestWorker newWorker = cluster.startWorker(2);
    cluster.workers.forEach(
        worker -> worker.prober.unreachableServices.add(ExternalService.Kind.KAFKA));
    cluster.runFor(20_000);

    cluster.killProcess(cluster.workers.get(0));
    cluster.runFor(5000);

    assertThat(newWorker.epochs).isNotEmpty();
  }

  @Test
  void drainFinishesWhileTheTasksOfAnotherWorkerAreHeld() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestWorker other = cluster.workers.get(0);
    List.copyOf(other.epochs).forEach(epoch -> other.endEpoch(epoch, TaskState.HELD, "cause"));

    cluster.drainWorker("worker-1");
    cluster.runFor(30_000);

    ExpectedFailure.expectFailure(
        "`braid drain` waits for a held or failed source",
        "remaining tasks",
        () -> assertThat(listTaskIds(cluster.workers.get(1))).as("remaining tasks").isEmpty());
  }

  @ParameterizedTest
  @EnumSource(names = {"HELD", "FAILED"})
  void drainStopsNoTaskWhoseReplayCouldWaitForASource(TaskState sourceState) {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestWorker other = cluster.workers.get(0);
    other.diagnosis = Diagnosis.ofKind(Diagnosis.Kind.STATE_LOST);
    List.copyOf(other.epochs).stream()
        .filter(epoch -> epoch.assignment.task().kind() == TaskKind.SOURCE)
        .forEach(epoch -> other.endEpoch(epoch, sourceState, "cause"));
    cluster.runFor(100);
    List<TaskId> dependentTasks =
        listTaskIds(cluster.workers.get(1)).stream()
            .filter(task -> task.kind() == TaskKind.AGGREGATE || task.kind() == TaskKind.PARTIAL)
            .toList();

    cluster.drainWorker("worker-1");
    cluster.runFor(30_000);

    assertThat(listTaskIds(cluster.workers.get(1))).isNotEmpty().isEqualTo(dependentTasks);
  }

  @Test
  void drainBesideFailedPartialTasksKeepsTheMoveLimit() {
    TestCluster cluster = new TestCluster(1, 3, 2, 2);
    cluster.awaitWorkers();
    cluster.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 1, 64));
    cluster.runFor(5000);
    TestWorker other = cluster.workers.get(0);
    other.completesPreloads = false;
    List.copyOf(other.epochs).stream()
        .filter(epoch -> epoch.assignment.task().kind() == TaskKind.PARTIAL)
        .forEach(epoch -> other.endEpoch(epoch, TaskState.FAILED, "cause"));
    cluster.runFor(100);

    cluster.drainWorker("worker-1");
    cluster.runFor(10_000);

    assertThat(cluster.listTasks().stream().filter(task -> task.successor() != null).count())
        .isBetween(1L, 8L);
  }

  @Test
  void unknownAndLastWorkersCannotBeDrained() {
    TestCluster cluster = TestCluster.startWithJob(3, 2);
    cluster.drainWorker("worker-0");

    assertThatThrownBy(() -> cluster.drainWorker("worker-1"))
        .hasMessageContaining("no other worker");
    assertThatThrownBy(() -> cluster.drainWorker("worker-7"))
        .hasMessageContaining("not in the cluster");
  }

  @Test
  void taskKeepsItsEpochUntilItIsPreloadedAndWhenTheTargetIsLost() {
    TestCluster cluster = TestCluster.startWithJob(3, 2);
    cluster.startWorker(2).completesPreloads = false;
    cluster.runFor(70_000);
    assertThat(cluster.listTasks()).anyMatch(TaskStatus::isMoving);

    cluster.killProcess(cluster.workers.get(2));
    cluster.runFor(5000);

    assertThat(cluster.listTasks()).noneMatch(TaskStatus::isMoving);
    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  @Test
  void anotherCoordinatorFinishesADrain() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.drainWorker("worker-1");
    cluster.runUntil(
        () -> cluster.workers.get(1).epochs.stream().anyMatch(epoch -> epoch.isStopping), 5000);

    cluster.killProcess(cluster.coordinators.get(0));

    awaitEmptyWorker(cluster, 1);
    assertThat(cluster.listEpochs()).containsOnly(1, 2);
  }

  @Test
  void newWorkerGetsItsShareAfterTheDelayAndThenNothingMoves() {
    TestCluster cluster = TestCluster.startWithJob(3, 3);
    cluster.startWorker(3);

    // The delay counts on the planning coordinator's clock, which drifts by up to 2%.
    TestCoordinator planner = cluster.coordinators.get(0);
    long joinNanos = planner.getNanos();

    cluster.runUntil(() -> cluster.listTasks().stream().anyMatch(TaskStatus::isMoving), 65_000);
    assertThat(planner.getNanos() - joinNanos)
        .isGreaterThanOrEqualTo(TestScheduler.toNanos(60_000));
    cluster.runFor(200_000);

    assertThat(cluster.countTasksPerWorker()).containsOnly(8);
    assertThat(cluster.listEpochs()).containsOnly(1, 2).filteredOn(epoch -> epoch == 2).hasSize(8);
  }

  @Test
  void crashingWorkerGetsNothingAndDelaysOthersOnlyForABoundedTime() {
    TestCluster cluster = TestCluster.startWithJob(3, 2);
    cluster.checksEpochs = false;
    cluster.startWorker(2);
    cluster.startWorker(3);

    for (int crashCount = 0; crashCount < 14; crashCount++) {
      cluster.assertHoldsFor(50_000, () -> cluster.workers.get(3).epochs.isEmpty());
      restartWorker(cluster, 3);
    }

    assertThat(cluster.workers.get(2).epochs).hasSize(8);
  }

  @Test
  void jobThatIsBeingCancelledIsNotRebalanced() {
    TestCluster cluster = TestCluster.startWithJob(3, 3);
    // A check without a reply keeps the job in its cancellation for 30 s.
    cluster.coordinators.forEach(
        process -> process.coordinator.setDeletionChecker((job, callback) -> {}));
    cluster.startWorker(3);
    cluster.runFor(50_000);

    cluster
        .getCoordinator()
        .getCommands()
        .cancelJob(
            TestCluster.JOB_NAME, CancelMode.CHECKPOINT, Callback.of(result -> {}, failure -> {}));
    cluster.runFor(25_000);

    assertThat(cluster.getCoordinator().getQueries().findJob(TestCluster.JOB_NAME).state())
        .hasToString("CANCELLING");
    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  @Test
  void nothingMovesWithoutRebalancing() {
    TestCluster cluster = startCluster(3, 3, CoordinatorSettings.DEFAULT.withRebalancing(false));
    cluster.startWorker(3);

    cluster.runFor(100_000);

    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  @Test
  void standbysAreInOtherRacksAndSucceedALostRack() {
    TestCluster cluster = startCluster(6, 3, CoordinatorSettings.DEFAULT.withStandbys(true));
    List<TaskStatus> before = listAggregates(cluster);
    assertThat(before)
        .allMatch(
            task -> task.isPreloaded() && !task.successor().rack().equals(task.worker().rack()));

    cluster.killProcess(cluster.workers.get(0));
    cluster.killProcess(cluster.workers.get(3));
    cluster.awaitRunningJob(3000);

    assertThat(listAggregates(cluster))
        .map(TaskStatus::worker)
        .isEqualTo(
            before.stream()
                .map(
                    task ->
                        task.worker().rack().equals("rack-0") ? task.successor() : task.worker())
                .toList());
    cluster.runFor(62_000);
    assertThat(listAggregates(cluster)).allMatch(TaskStatus::isPreloaded);
  }

  @Test
  void drainFinishesWhilePartialTasksOnAnotherWorkerHaveFailed() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestWorker worker = cluster.workers.get(0);
    for (TestWorker.Epoch epoch : List.copyOf(worker.epochs)) {
      TaskId task = epoch.assignment.task();
      if (task.kind() == TaskKind.AGGREGATE
          || (task.kind() == TaskKind.PARTIAL && task.stage() == 0)) {
        worker.endEpoch(epoch, TaskState.FAILED, "cause");
      }
    }
    cluster.runFor(100);

    cluster.drainWorker("worker-1");
    cluster.runFor(10_000);

    assertThat(cluster.workers.get(1).epochs).isEmpty();
  }

  @Test
  void drainFinishesWhileASourceOnAnotherWorkerHasFailed() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestWorker worker = cluster.workers.get(0);
    TestWorker.Epoch source =
        worker.epochs.stream()
            .filter(epoch -> epoch.assignment.task().kind() == TaskKind.SOURCE)
            .findFirst()
            .orElseThrow();
    worker.endEpoch(source, TaskState.FAILED, "cause");
    cluster.runFor(100);

    cluster.drainWorker("worker-1");
    cluster.runFor(120_000);

    List<TaskId> remainingTasks = listTaskIds(cluster.workers.get(1));
    assertThat(remainingTasks).noneMatch(task -> task.kind() == TaskKind.SOURCE);
    ExpectedFailure.expectFailure(
        "`braid drain` waits for a held or failed source",
        "remaining tasks",
        () -> assertThat(remainingTasks).as("remaining tasks").isEmpty());
  }

  @Test
  void thirdOfTheWorkersReturnsAndEachGetsItsFormerTasks() {
    TestCluster cluster = startCluster(6, 3, CoordinatorSettings.DEFAULT);
    runWithLoad(cluster, 6000, task -> 0.15);
    List<TaskId> formerTasks = listTaskIds(cluster.workers.get(0));

    List.of(0, 3).forEach(index -> cluster.killProcess(cluster.workers.get(index)));
    runWithLoad(cluster, 6000, task -> 0.15);
    List.of(0, 3).forEach(cluster::startWorker);
    runWithLoad(cluster, 75_000, task -> 0.15);

    assertThat(cluster.countTasksPerWorker()).containsOnly(5, 6);
    assertThat(listTaskIds(cluster.workers.get(0))).isSubsetOf(formerTasks);
  }

  @Test
  void taskThatWasHeldOnAnImpairedWorkerRestartsElsewhere() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestWorker impaired = cluster.workers.get(1);
    var heldEpoch = impaired.epochs.get(0);
    impaired.endEpoch(heldEpoch, TaskState.HELD, "cause");
    impaired.prober.delayMillis = 200;
    cluster.runFor(15_000);

    impaired.endEpoch(heldEpoch, TaskState.STOPPED, "cause");
    cluster.runFor(5000);

    assertThat(impaired.epochs).isEmpty();
    assertThat(cluster.listTasks()).allMatch(task -> task.epoch() <= 2);
  }

  @Test
  void impairedWorkerIsEmptiedDespiteStalledHandoversAndHeldDependencies() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestWorker other = cluster.workers.get(0);
    List.copyOf(other.epochs).forEach(epoch -> other.endEpoch(epoch, TaskState.HELD, "cause"));
    TestWorker impaired = cluster.workers.get(1);
    impaired.completesHandovers = false;

    impaired.prober.delayMillis = 200;
    cluster.runUntil(() -> cluster.listTasks().stream().anyMatch(TaskStatus::isMoving), 30_000);

    assertThat(cluster.runUntil(impaired.epochs::isEmpty, 10_000)).isLessThan(3000);
  }

  @Test
  void movesToANewWorkerWithoutKafkaArePlannedAgain() {
    TestCluster cluster = TestCluster.startWithJob(3, 3);
    TestWorker cutOff = cluster.startWorker(3);
    cutOff.prober.unreachableServices.add(ExternalService.Kind.KAFKA);
    cutOff.completesPreloads = false;
    cluster.awaitWorkers();

    cluster.drainWorker("worker-1");

    cluster.runUntil(
        () -> cluster.workers.get(1).epochs.isEmpty() && cluster.isJobRunning(), 30_000);
  }

  @Test
  void tasksKeepRunningIfTheStoreFailsDuringTheirHandover() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.drainWorker("worker-1");
    cluster.runUntil(
        () -> cluster.workers.get(1).epochs.stream().anyMatch(epoch -> epoch.isStopping), 10_000);

    cluster.store.isUnreachable = process -> true;
    cluster.runFor(15_000);

    int runningTaskCount = cluster.workers.stream().mapToInt(worker -> worker.epochs.size()).sum();
    ExpectedFailure.expectFailure(
        "A task that has stopped for a planned move waits for the object store",
        "running tasks",
        () -> assertThat(runningTaskCount).as("running tasks").isEqualTo(32));
  }

  @Test
  void stalledHandoversEndAfterTheirTimeout() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.workers.get(1).completesHandovers = false;

    cluster.drainWorker("worker-1");

    cluster.assertHoldsFor(25_000, () -> cluster.workers.get(1).epochs.size() == 8);
    cluster.runUntil(
        () -> cluster.workers.get(1).epochs.isEmpty() && cluster.isJobRunning(), 75_000);
  }

  @Test
  void stalledPreloadsDelayNoOtherMove() {
    TestCluster cluster = TestCluster.startWithJob(3, 2);
    cluster.startWorker(2).completesPreloads = false;
    cluster.runUntil(() -> cluster.listTasks().stream().anyMatch(TaskStatus::isMoving), 65_000);

    cluster.startWorker(3);

    cluster.runUntil(() -> cluster.workers.get(3).epochs.size() == 8, 75_000);
  }

  @Test
  void lastingOverloadMovesASourceOnceAndABurstMovesNothing() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    ToDoubleFunction<TaskId> overload = createOverload(cluster);

    runWithLoad(cluster, 24_000, overload);
    runWithLoad(cluster, 3000, task -> 0.01);
    runWithLoad(cluster, 24_000, overload);
    assertThat(cluster.listEpochs()).containsOnly(1);
    runWithLoad(cluster, 400_000, overload);

    assertThat(cluster.listTasks())
        .filteredOn(task -> task.epoch() > 1)
        .singleElement()
        .matches(task -> task.epoch() == 2 && task.task().kind() == TaskKind.SOURCE);
  }

  @Test
  void overloadMovesNothingWithoutHeadroomOrWithoutRebalancing() {
    TestCluster saturated = TestCluster.startWithJob(3, 4);
    TestCluster fixed = startCluster(4, 4, CoordinatorSettings.DEFAULT.withRebalancing(false));

    runWithLoad(saturated, 60_000, task -> 0.22);
    runWithLoad(fixed, 60_000, createOverload(fixed));

    assertThat(saturated.listEpochs()).containsOnly(1);
    assertThat(fixed.listEpochs()).containsOnly(1);
  }

  /** Returns loads that take the event loop of the first worker's source to 85%. */
  private static ToDoubleFunction<TaskId> createOverload(TestCluster cluster) {
    List<TaskId> busyTasks = listTaskIds(cluster.workers.get(0));
    return task -> !busyTasks.contains(task) ? 0.01 : task.kind() == TaskKind.SOURCE ? 0.4 : 0.15;
  }

  private static List<TaskId> listTaskIds(TestWorker worker) {
    return worker.epochs.stream().map(epoch -> epoch.assignment.task()).toList();
  }

  private static void runWithLoad(
      TestCluster cluster, long millis, ToDoubleFunction<TaskId> getCores) {
    for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 3000) {
      cluster.workers.forEach(worker -> worker.reportLoad(getCores));
      cluster.runFor(3000);
    }
  }

  private static TestCluster startCluster(
      int workerCount, int rackCount, CoordinatorSettings settings) {
    TestCluster cluster = new TestCluster(1, 3, workerCount, rackCount, settings);
    cluster.awaitWorkers();
    cluster.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 4, 8));
    cluster.awaitRunningJob(2000);
    cluster.runFor(2000);
    return cluster;
  }

  private static void restartWorker(TestCluster cluster, int index) {
    cluster.killProcess(cluster.workers.get(index));
    cluster.startWorker(index);
  }

  private static void awaitEmptyWorker(TestCluster cluster, int index) {
    cluster.runUntil(
        () -> cluster.workers.get(index).epochs.isEmpty() && cluster.isJobRunning(), 15_000);
  }

  private static List<TaskStatus> listAggregates(TestCluster cluster) {
    return cluster.listTasks().stream()
        .filter(task -> task.task().kind() == TaskKind.AGGREGATE)
        .toList();
  }

  private static WorkerState getWorkerState(TestCluster cluster, String workerId) {
    return cluster.getCoordinator().getQueries().getClusterStatus().workers().stream()
        .filter(worker -> worker.node().id().equals(workerId))
        .findAny()
        .orElseThrow()
        .state();
  }
}
