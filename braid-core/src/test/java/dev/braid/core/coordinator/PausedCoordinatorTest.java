package dev.braid.core.coordinator;

import dev.braid.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators that are paused while the store is unreachable. */
class PausedCoordinatorTest {
  @ParameterizedTest
  @ValueSource(longs = {1600, 20_000})
  void pausesOfAllCoordinatorsInTurnInterruptNoLease(long pauseMillis) {
    TestCluster cluster = startWithStoreOutage(3);

    for (TestCoordinator process : cluster.coordinators) {
      process.pauseProcess(pauseMillis);
      cluster.assertHoldsFor(pauseMillis + 1600, () -> hasAllLeases(cluster));
    }
  }

  /** Its peers may have been replaced too, and be about to read that. */
  @Test
  void coordinatorGrantsNothingUntilItsReadHasTimedOut() {
    TestCluster cluster = startWithStoreOutage(3);

    cluster.getObserver().pauseProcess(1600);
    cluster.runFor(1610);

    cluster.assertHoldsFor(1050, () -> !cluster.getCoordinator().isReady());
  }

  @Test
  void shortPauseAfterTheRestartOfAnotherCoordinatorEndsWithoutTheStore() {
    TestCluster cluster = startWithStoreOutage(3);
    cluster.restartCoordinator(0);
    cluster.runFor(1000);

    cluster.coordinators.get(1).pauseProcess(1600);
    cluster.runFor(3200);

    cluster.assertHoldsFor(10_000, () -> hasAllLeases(cluster));
  }

  @Test
  void shortPausesThatAddUpToATakeoverNeedTheStoreOrThePeers() {
    TestCluster cluster = startWithStoreOutage(1);

    for (int round = 0; round < 2; round++) {
      cluster.coordinators.get(0).pauseProcess(1600);
      cluster.runFor(1700);
    }

    cluster.assertHoldsFor(10_000, () -> !cluster.getCoordinator().isReady());
    cluster.store.isUnreachable = process -> false;
    cluster.awaitRunningJob(1000);
  }

  @Test
  void restartsOfTwoCoordinatorsInTurnInterruptNoLease() {
    TestCluster cluster = startWithStoreOutage(3);

    for (int index = 0; index < 2; index++) {
      cluster.restartCoordinator(index);
      cluster.runFor(10_000);
    }

    ExpectedFailure.expectFailure(
        "A coordinator that restarts during a store outage grants no lease",
        "condition after 0 ms",
        () -> cluster.assertHoldsFor(1000, () -> hasAllLeases(cluster)));
  }

  private static TestCluster startWithStoreOutage(int coordinatorCount) {
    TestCluster cluster = TestCluster.startWithJob(coordinatorCount, 4);
    cluster.store.isUnreachable = process -> true;
    return cluster;
  }

  private static boolean hasAllLeases(TestCluster cluster) {
    return cluster.workers.stream().allMatch(worker -> worker.agent.isReady());
  }
}
