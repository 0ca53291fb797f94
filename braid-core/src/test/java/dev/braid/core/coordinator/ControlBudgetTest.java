package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.ControlSettings;
import org.junit.jupiter.api.Test;

/** The rates of heartbeats and of writes with 2,000 workers. Times are simulated. */
class ControlBudgetTest {
  private static final int WORKER_COUNT = 2_000;

  private final TestCluster cluster = new TestCluster(1, 1, WORKER_COUNT, 125);

  ControlBudgetTest() {
    cluster.checksEpochs = false;
    cluster.awaitWorkers();
    cluster.runFor(1_000);
  }

  @Test
  void heartbeatsKeepTheirBudgetAndASilentWorkerIsRevokedOnly100MillisecondsLater() {
    cluster.assertHoldsFor(
        11_000, () -> cluster.workers.stream().allMatch(worker -> worker.agent.isReady()));
    TestWorker silent = cluster.workers.get(0);
    int heartbeatCount = 0;
    for (int elapsedMillis = 0; elapsedMillis < 1_000; elapsedMillis += 10) {
      long receivedBytes = silent.receivedBytes;
      cluster.runFor(10);
      heartbeatCount += silent.receivedBytes > receivedBytes ? 1 : 0;
    }
    assertThat(heartbeatCount).isEqualTo(4);
    assertThat(cluster.getCoordinator().getQueries().collectHeartbeatStatistics().timeoutNanos())
        .containsOnly(ControlSettings.DEFAULT.getMinSuspicionTimeoutNanos());

    long receivedBytes = silent.receivedBytes;
    cluster.runUntil(() -> silent.receivedBytes > receivedBytes, 250);
    cluster.network.cutLinks((sender, receiver) -> sender == silent);

    assertThat(cluster.runUntil(() -> countActiveSessions() < WORKER_COUNT, 2_000))
        .isBetween(1_130L, 1_250L);
  }

  @Test
  void workersThatJoinOneByOneShareTheirWrites() {
    int writeCount = cluster.store.stateWriteCount;

    for (int index = 0; index < 40; index++) {
      cluster.startWorker(WORKER_COUNT + index);
      cluster.runFor(50);
    }

    cluster.runUntil(() -> countActiveSessions() == WORKER_COUNT + 40, 800);
    assertThat(cluster.store.stateWriteCount - writeCount).isBetween(3, 5);
  }

  private int countActiveSessions() {
    return cluster.getCoordinator().getClusterState().listActiveSessions().size();
  }
}
