package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.ControlMessage.PeerStatus;
import dev.braid.core.control.MessageCodec;
import dev.braid.core.coordinator.peer.RemainingMajority;
import dev.braid.core.placement.WorkerSession;
import dev.braid.testsupport.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators that are paused or restart while the store is unreachable. */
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

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void restartsOfAllCoordinatorsInTurnInterruptNoLease(int coordinatorCount) {
    TestCluster cluster = startWithStoreOutage(coordinatorCount);
    for (int index = 0; index < coordinatorCount; index++) {
      cluster.restartCoordinator(index);
      cluster.assertHoldsFor(10_000, () -> hasAllLeases(cluster));
    }
    assertThat(cluster.coordinators).noneMatch(process -> process.coordinator.isReady());

    cluster.store.isUnreachable = process -> false;
    cluster.awaitRunningJob(2000);
    assertThat(cluster.listEpochs()).containsOnly(1);
    cluster.workers.get(0).isAlive = false;
    cluster.awaitRunningJob(3000);
  }

  /** The first coordinator confirms a revocation that only it knows, and then forgets it. */
  @Test
  void confirmationOfARestartedCoordinatorsPredecessorExpires() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestWorker failedWorker = cluster.workers.get(0);
    TestCoordinator first = cluster.coordinators.get(0);
    TestCoordinator second = cluster.coordinators.get(1);
    List<byte[]> delayedMessages = new ArrayList<>();
    cluster.network.addProcess(
        new TestProcess(cluster, second.node) {
          @Override
          void handleMessage(byte[] message) {
            if (MessageCodec.decodeEnvelope(message).message() instanceof PeerStatus status
                && !status.confirmedSessions().isEmpty()) {
              delayedMessages.add(message);
            }
          }

          @Override
          long step() {
            return NEVER;
          }
        });
    cluster.store.isUnreachable = process -> process != first;
    cluster.network.cutLinks(
        (from, to) -> from == first && (to instanceof TestCoordinator || to instanceof TestWorker));
    for (TestCoordinator process : cluster.coordinators) {
      process.submitAction(
          0, () -> process.coordinator.handleConnectionClosed(failedWorker.node.address()));
    }
    cluster.runUntil(() -> !delayedMessages.isEmpty(), 2000);
    cluster.restartCoordinator(0);
    cluster.runFor(5000);

    cluster.network.cutLinks(
        (from, to) -> from == second && (to instanceof TestCoordinator || to == failedWorker));
    cluster.store.isUnreachable = process -> process != second;
    cluster.runFor(2000);
    second.submitAction(0, () -> second.handleMessage(delayedMessages.get(0)));

    cluster.assertHoldsFor(5000, failedWorker.agent::isReady);
    assertThat(second.coordinator.getClusterState().getSessions())
        .anyMatch(WorkerSession::isRevoked);
  }

  @Test
  void copiedStateCountsTowardTheRemainingMajorityOnlyWhileItIsCurrent() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestCoordinator restarted = cluster.restartCoordinator(2);
    cluster.store.isUnreachable = process -> process == restarted;
    Coordinator exiting = cluster.coordinators.get(0).coordinator;
    cluster.runFor(8000);
    cluster.runUntil(() -> exiting.announceExit() == RemainingMajority.CONFIRMED, 1000);
    assertThat(restarted.coordinator.isGrantingFromCurrentState()).isTrue();

    cluster.killProcess(cluster.workers.get(0));
    cluster.startWorker(0);
    cluster.runFor(5000);

    assertThat(exiting.announceExit()).isNotEqualTo(RemainingMajority.CONFIRMED);
    assertThat(restarted.coordinator.isGrantingFromCurrentState()).isFalse();
  }

  @Test
  void coordinatorsThatRestartTogetherGrantLeases() {
    TestCluster cluster = startWithStoreOutage(3);
    cluster.restartCoordinator(0);
    cluster.restartCoordinator(1);
    cluster.runFor(20_000);

    ExpectedFailure.expectFailure(
        "A coordinator that restarts during a store outage needs all its peers",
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
