package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.host.TaskState;
import dev.braid.core.placement.WorkerSession;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The drain of a worker that was told to exit. */
class WorkerExitTest {
  @Test
  void failedSourceDoesNotDelayTheExitOfAnotherWorker() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    failAllTasks(cluster.workers.get(0));
    TestWorker exiting = cluster.workers.get(1);

    cluster.runUntil(() -> exiting.agent.prepareExit().isFinished(), 10_000);

    assertThat(exiting.agent.prepareExit().taskCount()).isZero();
  }

  @Test
  void failedTasksLeaveWithoutAPreload() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.workers.forEach(worker -> worker.completesPreloads = false);
    failAllTasks(cluster.workers.get(0));

    cluster.drainWorker("worker-0");
    cluster.runFor(40_000);

    assertThat(cluster.drainWorker("worker-0")).isZero();
  }

  @Test
  void failedJobBlocksNeitherTheDrainNorTheRebalancingOfAnother() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    failAllTasks(cluster.workers.get(0));
    int healthyJobId = cluster.submitJob(TestCluster.createSubmission("healthy", 4, 8)).id();
    cluster.runFor(2000);

    cluster.drainWorker("worker-1");
    cluster.runFor(10_000);
    assertThat(cluster.workers.get(1).epochs)
        .noneMatch(epoch -> epoch.assignment.jobId() == healthyJobId);
    TestWorker added = cluster.startWorker(4);
    cluster.runFor(70_000);

    assertThat(added.epochs).anyMatch(epoch -> epoch.assignment.jobId() == healthyJobId);
  }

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

  private static void failAllTasks(TestWorker worker) {
    List.copyOf(worker.epochs).forEach(epoch -> worker.endEpoch(epoch, TaskState.FAILED, "cause"));
  }
}
