package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.host.TaskState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Times here are simulated, with 30 ms of store latency, so they follow from the protocol alone.
 */
class WorkerFailureTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void killedWorkersTasksAreFencedAfterOneLeaseAndNoOtherTaskMoves(int coordinatorCount) {
    TestCluster cluster = TestCluster.startWithJob(coordinatorCount, 4);
    List<TaskStatus> before = cluster.listTasks();
    TestWorker failedWorker = cluster.workers.get(1);
    int writeCount = cluster.store.stateWriteCount;

    cluster.killProcess(failedWorker);
    cluster.runFor(50);
    assertThat(cluster.workers.get(0).epochs).anyMatch(epoch -> !epoch.assignment.isFenced());
    assertThat(cluster.listTasks())
        .filteredOn(task -> task.state() != TaskState.RUNNING)
        .hasSize(8);

    assertThat(50 + cluster.awaitRunningJob(2000)).isBetween(750L, 1000L);
    assertThat(cluster.store.stateWriteCount - writeCount).isEqualTo(2);
    List<TaskStatus> after = cluster.listTasks();
    for (int index = 0; index < before.size(); index++) {
      if (before.get(index).worker().equals(failedWorker.node)) {
        assertThat(after.get(index).epoch()).isEqualTo(2);
      } else {
        assertThat(after.get(index)).isEqualTo(before.get(index));
      }
    }
    assertThat(cluster.countTasksPerWorker()).containsExactlyInAnyOrder(8, 10, 11, 11);
  }

  @Test
  void recoveryListsItsTasksAndPhaseTimes() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.killProcess(cluster.workers.get(1));
    cluster.awaitRunningJob(2000);

    assertThat(cluster.getCoordinator().getQueries().listRecoveries(TestCluster.JOB_NAME))
        .singleElement()
        .satisfies(
            recovery -> {
              assertThat(recovery.cause()).isEqualTo(Recovery.Cause.WORKER_LOST);
              assertThat(recovery.workerId()).isEqualTo("worker-1");
              assertThat(recovery.tasks()).hasSize(8);
              assertThat(recovery.placedAfterMillis()).isBetween(30L, 200L);
              assertThat(recovery.fencedAfterMillis()).isBetween(900L, 1000L);
              assertThat(recovery.runningAfterMillis())
                  .isBetween(recovery.fencedAfterMillis(), 1000L);
            });
  }

  @Test
  void silentWorkerIsRevokedAndJoinsAsANewSessionWithoutTasks() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestWorker failedWorker = cluster.workers.get(1);

    failedWorker.pauseProcess(5000);
    cluster.runFor(1000);
    assertThat(1000 + cluster.awaitRunningJob(3000)).isBetween(1650L, 2100L);

    cluster.runFor(4000);
    assertThat(failedWorker.agent.isReady()).isTrue();
    assertThat(failedWorker.epochs).isEmpty();
    assertThat(cluster.getCoordinator().getQueries().getClusterStatus().workers())
        .extracting(ClusterStatus.WorkerStatus::session)
        .hasSize(4)
        .contains(5);
  }

  @Test
  void leaseThatLapsesWithoutARevocationResumes() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.workers.get(1).pauseProcess(1400);
    cluster.runFor(1000);
    assertThat(cluster.workers.get(1).agent.isReady()).isFalse();

    cluster.runFor(5000);

    assertThat(cluster.isJobRunning()).isTrue();
    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  @Test
  void workerThatOnlyAMinoritySuspectsKeepsItsTasks() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestWorker worker = cluster.workers.get(1);
    cluster.network.cutLinks((from, to) -> from == worker && to == cluster.coordinators.get(0));

    cluster.assertHoldsFor(10_000, cluster::isJobRunning);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void rejoinedWorkerTakesItsPartOfTheNextFailureWithoutDelay(int workerCount) {
    TestCluster cluster = TestCluster.startWithJob(3, workerCount);
    for (int round = 0; round < 8; round++) {
      int failedIndex = round % workerCount;
      int lostTaskCount = cluster.workers.get(failedIndex).epochs.size();
      cluster.killProcess(cluster.workers.get(failedIndex));
      assertThat(cluster.awaitRunningJob(2000)).isLessThanOrEqualTo(1000);
      if (round > 0) {
        int equalPart = lostTaskCount / (workerCount - 1);
        assertThat(cluster.workers.get((round - 1) % workerCount).epochs.size())
            .isBetween(equalPart, equalPart + 2);
      }
      cluster.startWorker(failedIndex);
      cluster.awaitWorkers();
      cluster.runFor(300);
    }
  }

  @Test
  void workerThatRestartsWithoutAClosedConnectionIsANewSession() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.workers.get(1).isAlive = false;
    cluster.startWorker(1);

    assertThat(cluster.awaitRunningJob(2000)).isLessThanOrEqualTo(1000);
    assertThat(cluster.listEpochs()).filteredOn(epoch -> epoch == 2).hasSize(8);
    assertThat(cluster.workers.get(1).agent.isReady()).isTrue();
  }

  @Test
  void revocationsBeyondTwoRacksAreThrottled() {
    TestCluster cluster = TestCluster.startWithJob(3, 8);
    cluster.workers.subList(0, 6).forEach(cluster::killProcess);

    cluster.runFor(900);
    assertThat(cluster.getCoordinator().getClusterState().listWorkerNodes()).hasSize(6);

    assertThat(cluster.awaitRunningJob(10_000)).isBetween(3000L, 5000L);
  }
}
