package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.coordinator.peer.RemainingMajority;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Liveness while one link of a coordinator is cut. The cluster checks R6 after every event. */
class CoordinatorLinkTest {
  private static final int NO_SLOT = -1;

  private final TestCluster cluster = TestCluster.startWithJob(3, 4);
  private final TestWorker worker = cluster.workers.get(0);

  enum Direction {
    OUTBOUND,
    INBOUND,
    BOTH
  }

  static Stream<Arguments> listCuts() {
    Stream.Builder<Arguments> cuts = Stream.builder();
    for (Direction direction : Direction.values()) {
      for (int cutSlot = 0; cutSlot < 3; cutSlot++) {
        for (int deadSlot = NO_SLOT; deadSlot < 3; deadSlot++) {
          if (deadSlot != cutSlot) {
            cuts.add(Arguments.of(direction, cutSlot, deadSlot));
          }
        }
      }
    }
    return cuts.build();
  }

  @ParameterizedTest
  @MethodSource("listCuts")
  void tasksPublishMoveAndRecoverWhileALinkToAWorkerIsCut(
      Direction direction, int cutSlot, int deadSlot) {
    cutLink(cluster.coordinators.get(cutSlot), worker, direction);
    if (deadSlot == NO_SLOT) {
      cluster.assertHoldsFor(20_000, this::areAllTasksPublishing);
      assertThat(cluster.listEpochs()).containsOnly(1);
    } else {
      cluster.killProcess(cluster.coordinators.get(deadSlot));
      cluster.runFor(1000);
      cluster.runUntil(this::areAllTasksPublishing, 7000);
    }

    assertDrainAndRecoveryFinish();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void tasksMoveAndRecoverWhileALinkBetweenCoordinatorsIsCut(int slot) {
    cutLink(
        cluster.coordinators.get(slot), cluster.coordinators.get((slot + 1) % 3), Direction.BOTH);
    cluster.assertHoldsFor(10_000, this::areAllTasksPublishing);

    assertDrainAndRecoveryFinish();
  }

  @Test
  void workerThatGetsNoLeaseIsRevokedOnceAndGetsNoTasksUntilItHasOne() {
    cluster.killProcess(cluster.coordinators.get(0));
    cutLink(cluster.coordinators.get(2), worker, Direction.OUTBOUND);
    cluster.runFor(8000);

    cluster.assertHoldsFor(100_000, this::areAllTasksPublishing);
    assertThat(cluster.getCoordinator().getClusterState().getHeader().lastSessionId()).isEqualTo(5);

    cluster.network.healLinks();
    cluster.runUntil(() -> !worker.epochs.isEmpty(), 70_000);
  }

  @Test
  void nobodyIsRevokedWhileNoWorkerGetsALease() {
    cluster.network.cutLinks(
        (from, to) -> from instanceof TestCoordinator && to instanceof TestWorker);
    cluster.runFor(30_000);
    cluster.network.healLinks();
    Runnable heal =
        cluster.network.cutLinks((from, to) -> from instanceof TestCoordinator && to == worker);
    cluster.runFor(3000);
    heal.run();
    cluster.runFor(10_000);

    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  @Test
  void lostWorkerIsRevokedWhileTheTwoSurvivingCoordinatorsAreCutApart() {
    cluster.killProcess(cluster.coordinators.get(2));
    cutLink(cluster.coordinators.get(0), cluster.coordinators.get(1), Direction.BOTH);
    cluster.assertHoldsFor(10_000, this::areAllTasksPublishing);

    worker.isAlive = false;
    cluster.runFor(60_000);
    boolean hasRecoveredDuringCut = areAllTasksPublishing();
    cluster.network.healLinks();
    cluster.runUntil(this::areAllTasksPublishing, 15_000);

    assertThat(hasRecoveredDuringCut).as("recovered during the cut").isTrue();
  }

  @Test
  void drainFinishesWhileEachCoordinatorMissesADifferentWorker() {
    for (int slot = 0; slot < 3; slot++) {
      cutLink(cluster.coordinators.get(slot), cluster.workers.get(slot), Direction.BOTH);
    }
    cluster.assertHoldsFor(10_000, this::areAllTasksPublishing);
    TestWorker drainingWorker = cluster.workers.get(3);

    cluster.drainWorker("worker-3");
    cluster.runFor(120_000);
    boolean hasDrainedDuringCuts = drainingWorker.epochs.isEmpty();
    cluster.network.healLinks();
    cluster.runUntil(drainingWorker.epochs::isEmpty, 60_000);

    assertThat(hasDrainedDuringCuts).as("drained during the cuts").isTrue();
  }

  @ParameterizedTest
  @EnumSource(Direction.class)
  void exitingCoordinatorCountsOnAPeerThatOnlyWorkersReach(Direction direction) {
    cutLink(cluster.coordinators.get(0), cluster.coordinators.get(1), direction);
    cluster.runFor(8000);
    Coordinator exiting = cluster.coordinators.get(0).coordinator;

    assertThat(exiting.announceExit()).isEqualTo(RemainingMajority.UNCONFIRMED);
    cluster.runUntil(() -> exiting.announceExit() == RemainingMajority.CONFIRMED, 1000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1400, 1600, 2900, 10_000})
  void lostWorkerIsFencedWhileTheLinkOfTheTwoSurvivingCoordinatorsIsSlow(long delayMillis) {
    cluster.killProcess(cluster.coordinators.get(2));
    cluster.network.coordinatorDelayNanos = TestScheduler.toNanos(delayMillis);
    cluster.assertHoldsFor(25_000, this::areAllTasksPublishing);

    worker.isAlive = false;
    cluster.runFor(10_000);

    assertThat(areAllTasksPublishing()).isTrue();
  }

  @Test
  void refreshedStatusCountsAResumptionBeyondACutLink() {
    TestCoordinator other = cluster.coordinators.get(1);
    cutLink(cluster.getObserver(), other, Direction.BOTH);
    cluster.cancelJob(false);
    cluster.runFor(2000);
    JobTopology job = other.coordinator.getQueries().findJob(TestCluster.JOB_NAME).topology();
    cluster.<JobTopology>runOperation(
        (coordinator, callback) -> coordinator.getCommands().resumeJob(job, callback));

    cluster.<Boolean>runOperation(
        (observer, callback) ->
            other.submitAction(
                0, () -> other.coordinator.getCommands().refreshJob(job.name(), callback)));

    assertThat(other.coordinator.getQueries().findJob(job.name()).resumeCount()).isEqualTo(1);
  }

  @Test
  void coordinatorsThatExitTogetherDoNotCountOnEachOther() {
    List<TestCoordinator> exiting = cluster.coordinators.subList(0, 2);
    cutLink(exiting.get(0), exiting.get(1), Direction.BOTH);
    cluster.runFor(8000);

    cluster.assertHoldsFor(
        2000,
        () ->
            exiting.stream()
                .noneMatch(each -> each.coordinator.announceExit() == RemainingMajority.CONFIRMED));
    assertThat(exiting.get(0).coordinator.announceExit()).isEqualTo(RemainingMajority.ABSENT);
  }

  @Test
  void coordinatorGetsTheReportsOfAWorkerThatItMisses() {
    cutLink(cluster.getObserver(), worker, Direction.BOTH);
    cluster.runFor(6000);
    cluster.assertHoldsFor(5000, cluster::isJobRunning);

    worker.endEpoch(worker.epochs.get(0), TaskState.FAILED, "cause");
    cluster.runFor(500);

    assertThat(cluster.getCoordinator().getQueries().listFailures(TestCluster.JOB_NAME)).hasSize(1);
  }

  private void assertDrainAndRecoveryFinish() {
    cluster.drainWorker("worker-3");
    cluster.runUntil(
        () -> cluster.workers.get(3).epochs.isEmpty() && areAllTasksPublishing(), 15_000);
    cluster.workers.get(2).isAlive = false;
    cluster.runUntil(this::areAllTasksPublishing, 5000);
  }

  private void cutLink(TestCoordinator coordinator, TestProcess peer, Direction direction) {
    cluster.network.cutLinks(
        (from, to) ->
            (direction != Direction.INBOUND && from == coordinator && to == peer)
                || (direction != Direction.OUTBOUND && from == peer && to == coordinator));
  }

  private boolean areAllTasksPublishing() {
    return cluster.countPublishingTasks() == cluster.listTasks().size();
  }
}
