package dev.braid.core.coordinator;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The time with which sources stamp their progress, while wall clocks are wrong. */
class CoordinatorClockTest {
  private static final long HOUR_MILLIS = 3_600_000;

  /** The clocks of a test's processes drift by 2%, and each starts at the same time of day. */
  private static final long MAX_ERROR_MILLIS = 10_000;

  private TestCluster cluster;
  private long startWallMillis;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void coordinatorClocksThatAreSetBackLowerTheTimeUntilTheyAreCorrected(int coordinatorCount) {
    startCluster(coordinatorCount);

    shiftCoordinatorClocks(-HOUR_MILLIS);

    cluster.runFor(500);
    assertTimeError(-HOUR_MILLIS);
    restartWorker();
    assertTimeError(-HOUR_MILLIS);
    shiftCoordinatorClocks(HOUR_MILLIS);
    cluster.runFor(500);
    assertTimeIsCorrect();
  }

  @Test
  void onlyCoordinatorThatRestartsWithAClockThatIsBehindLowersTheTime() {
    startCluster(1);

    cluster.restartCoordinator(0).wallOffsetMillis -= HOUR_MILLIS;
    cluster.runFor(20_000);

    assertTimeError(-HOUR_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void correctedCoordinatorsLowerTheTimeOfAWorkerThatStaysAhead(int coordinatorCount) {
    startCluster(coordinatorCount);
    advanceWorkerAndMajorityClocks();

    shiftCoordinatorClocks(-HOUR_MILLIS);
    cluster.runFor(500);

    assertTimeIsCorrect();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void briefStepOfTheCoordinatorsDoesNotConfirmAWorkerThatStartedAhead(int coordinatorCount) {
    startCluster(coordinatorCount);
    restartWorker(HOUR_MILLIS);
    shiftCoordinatorClocks(HOUR_MILLIS);
    cluster.runFor(4000);

    for (var coordinator : cluster.coordinators) {
      coordinator.wallOffsetMillis -= HOUR_MILLIS + 20;
      cluster.runFor(10_000);
    }

    assertTimeIsCorrect();
  }

  @Test
  void correctedCoordinatorLowersTheTimeWhileAnotherIsDown() {
    startCluster(3);
    advanceWorkerAndMajorityClocks();
    cluster.killProcess(cluster.coordinators.get(2));
    cluster.coordinators.get(1).wallOffsetMillis -= HOUR_MILLIS;

    restartWorker(HOUR_MILLIS);

    assertTimeIsCorrect();
  }

  @Test
  void workerAndOneCoordinatorThatStartedAheadPermitNoEarlyExpiry() {
    startWorkerAndMajorityAhead();
    cluster.killProcess(cluster.coordinators.get(2));
    cluster.coordinators.get(1).wallOffsetMillis -= HOUR_MILLIS;

    restartWorker(HOUR_MILLIS);

    assertTimeIsCorrect();
  }

  @Test
  void lastReadingOfADeadCoordinatorPermitsNoEarlyExpiry() {
    startWorkerAndMajorityAhead();

    cluster.killProcess(cluster.coordinators.get(1));
    cluster.runFor(6000);

    assertTimeIsCorrect();
  }

  @Test
  void correctedCoordinatorsLowerTheTimeOfAWorkerThatStartedAhead() {
    startWorkerAndMajorityAhead();

    cluster
        .coordinators
        .subList(0, 2)
        .forEach(coordinator -> coordinator.wallOffsetMillis -= HOUR_MILLIS);
    cluster.runFor(6000);

    assertTimeIsCorrect();
  }

  @Test
  void coordinatorThatRestartsDuringItsStepConfirmsNoTime() {
    startCluster(1);
    restartWorker(HOUR_MILLIS);
    shiftCoordinatorClocks(HOUR_MILLIS);
    cluster.runFor(4000);
    cluster.restartCoordinator(0).wallOffsetMillis = getTrueMillis() + HOUR_MILLIS;
    cluster.runFor(10_000);

    shiftCoordinatorClocks(-HOUR_MILLIS);
    cluster.runFor(500);

    assertTimeIsCorrect();
  }

  @Test
  void correctionLowersTheTimeOfAWorkerInItsSecondSession() {
    startCluster(1);
    restartWorker(HOUR_MILLIS);
    TestWorker replacement = cluster.startWorker(1);
    cluster.workers.get(0).pauseProcess(30_000);
    cluster.runFor(20_000);
    cluster.killProcess(replacement);
    cluster.runFor(100);
    cluster.restartCoordinator(0).wallOffsetMillis = getTrueMillis() + HOUR_MILLIS;
    cluster.runFor(20_000);

    shiftCoordinatorClocks(-HOUR_MILLIS);
    cluster.runFor(500);

    assertTimeIsCorrect();
  }

  @Test
  void correctCoordinatorConfirmsNoStepOfItsPeers() {
    startCluster(3);
    restartWorker(HOUR_MILLIS);
    cluster.coordinators.subList(1, 3).forEach(peer -> peer.wallOffsetMillis += HOUR_MILLIS);
    cluster.runFor(4000);

    cluster.killProcess(cluster.coordinators.get(2));
    cluster.coordinators.get(1).wallOffsetMillis -= HOUR_MILLIS;
    cluster.runFor(10_000);

    assertTimeIsCorrect();
  }

  @Test
  void stepThatLastsOverAnHourIsNotConfirmed() {
    startCluster(1);
    advanceWorkerAndMajorityClocks();
    cluster.runFor(HOUR_MILLIS + HOUR_MILLIS / 10);

    shiftCoordinatorClocks(-HOUR_MILLIS);
    cluster.runFor(500);

    assertThat(getConfirmedMillis() - cluster.coordinators.get(0).getWallMillis())
        .isBetween(-MAX_ERROR_MILLIS, MAX_ERROR_MILLIS);
  }

  @Test
  void correctionLowersTheTimeOfAWorkerThatFirstHeardOnlyWrongClocks() {
    startCluster(3);
    cluster.killProcess(cluster.workers.get(0));
    for (int slot = 0; slot < 2; slot++) {
      cluster.restartCoordinator(slot).wallOffsetMillis = getTrueMillis() + HOUR_MILLIS;
    }
    TestProcess survivor = cluster.coordinators.get(2);
    cluster.network.cutLinks(
        (sender, receiver) -> sender instanceof TestWorker && receiver.equals(survivor));
    restartWorker(HOUR_MILLIS);
    cluster.network.healLinks();
    cluster.runFor(10_000);

    cluster.coordinators.subList(0, 2).forEach(peer -> peer.wallOffsetMillis -= HOUR_MILLIS);
    cluster.runFor(500);

    assertTimeIsCorrect();
  }

  @Test
  void coordinatorThatStartedBehindAndFallsBehindAgainLowersTheTime() {
    startCluster(1);
    cluster.killProcess(cluster.workers.get(0));
    cluster.runFor(100);
    cluster.restartCoordinator(0).wallOffsetMillis = getTrueMillis() - HOUR_MILLIS;
    restartWorker();
    shiftCoordinatorClocks(HOUR_MILLIS);
    cluster.runFor(6000);
    assertTimeIsCorrect();

    shiftCoordinatorClocks(-HOUR_MILLIS);
    cluster.runFor(6000);

    assertTimeError(-HOUR_MILLIS);
  }

  @Test
  void correctedCoordinatorLowersTheTimeAfterAllNodesStartedAhead() {
    startCluster(1);
    cluster.killProcess(cluster.workers.get(0));
    cluster.runFor(100);
    cluster.restartCoordinator(0).wallOffsetMillis = getTrueMillis() + HOUR_MILLIS;
    restartWorker(HOUR_MILLIS);

    shiftCoordinatorClocks(-HOUR_MILLIS);
    cluster.runFor(6000);

    assertTimeIsCorrect();
  }

  @Test
  void oneClockThatIsBehindLowersTheTimeWhileAnotherCoordinatorIsDown() {
    startCluster(3);
    cluster.coordinators.get(1).wallOffsetMillis -= HOUR_MILLIS;
    cluster.runFor(6000);
    assertTimeIsCorrect();

    cluster.killProcess(cluster.coordinators.get(2));
    cluster.runFor(6000);

    assertTimeError(-HOUR_MILLIS);
    expectFailure(
        "`complete_through` and expiry lag while coordinators' clocks are behind",
        "to be between",
        this::assertTimeIsCorrect);
  }

  @Test
  void clocksOfAWorkerAndOneCoordinatorAdvanceNoTimeWhileAnotherCoordinatorIsDown() {
    startCluster(3);
    cluster.killProcess(cluster.coordinators.get(2));
    restartWorker();

    cluster.coordinators.get(0).wallOffsetMillis += HOUR_MILLIS;
    cluster.workers.get(0).wallOffsetMillis += HOUR_MILLIS;
    cluster.runFor(200_000);

    assertTimeIsCorrect();
  }

  @Test
  void timeOfClocksThatWereAllAheadIsForgottenAfterTheirCorrection() {
    startCluster(3);
    for (long millis : new long[] {HOUR_MILLIS, -HOUR_MILLIS}) {
      shiftCoordinatorClocks(millis);
      cluster.workers.get(0).wallOffsetMillis += millis;
      cluster.runFor(6000);
    }

    cluster.workers.get(0).wallOffsetMillis += HOUR_MILLIS;
    cluster.runFor(2000);

    assertTimeIsCorrect();
  }

  private void startCluster(int coordinatorCount) {
    cluster = TestCluster.startWithJob(coordinatorCount, 1);
    startWallMillis = cluster.workers.get(0).wallOffsetMillis;
  }

  private void startWorkerAndMajorityAhead() {
    startCluster(3);
    for (int slot = 0; slot < 2; slot++) {
      cluster.restartCoordinator(slot).wallOffsetMillis = getTrueMillis() + HOUR_MILLIS;
    }
    restartWorker(HOUR_MILLIS);
  }

  private void shiftCoordinatorClocks(long millis) {
    cluster.coordinators.forEach(coordinator -> coordinator.wallOffsetMillis += millis);
  }

  private void advanceWorkerAndMajorityClocks() {
    cluster
        .coordinators
        .subList(0, cluster.coordinators.size() / 2 + 1)
        .forEach(coordinator -> coordinator.wallOffsetMillis += HOUR_MILLIS);
    cluster.workers.get(0).wallOffsetMillis += HOUR_MILLIS;
    cluster.runFor(6000);
  }

  private void restartWorker() {
    restartWorker(0);
  }

  private void restartWorker(long clockErrorMillis) {
    cluster.killProcess(cluster.workers.get(0));
    cluster.runFor(10_000);
    cluster.startWorker(0).wallOffsetMillis = getTrueMillis() + clockErrorMillis;
    cluster.awaitRunningJob(10_000);
    cluster.runFor(10_000);
  }

  private void assertTimeIsCorrect() {
    assertTimeError(0);
  }

  private void assertTimeError(long expectedMillis) {
    assertThat(getConfirmedMillis() - getTrueMillis() - expectedMillis)
        .isBetween(-MAX_ERROR_MILLIS, MAX_ERROR_MILLIS);
  }

  private long getTrueMillis() {
    return startWallMillis + cluster.scheduler.getNanos() / TestScheduler.toNanos(1);
  }

  private long getConfirmedMillis() {
    return cluster.workers.get(0).epochs.get(0).lease.getConfirmedWallMillis();
  }
}
