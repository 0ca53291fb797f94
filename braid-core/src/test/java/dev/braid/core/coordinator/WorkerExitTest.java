package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.placement.WorkerSession;
import org.junit.jupiter.api.Test;

/** The drain of a worker that was told to exit. */
class WorkerExitTest {
  @Test
  void exitOfAReplacedWorkerDoesNotDrainItsReplacement() {
    TestCluster cluster = TestCluster.startWithJob(3, 3);
    TestWorker replaced = cluster.workers.get(0);
    cluster.killProcess(replaced);
    cluster.startWorker(0);
    cluster.awaitWorkers();
    cluster.awaitRunningJob(10_000);

    // The old process runs again. It can send, but it gets no message and so keeps its session.
    assertThat(replaced.agent.prepareExit().taskCount()).isPositive();
    replaced.isAlive = true;
    replaced.agent.step();
    replaced.isAlive = false;
    cluster.runFor(5000);

    assertThat(cluster.getCoordinator().getClusterState().listActiveSessions())
        .hasSize(3)
        .noneMatch(WorkerSession::isDraining);
  }
}
