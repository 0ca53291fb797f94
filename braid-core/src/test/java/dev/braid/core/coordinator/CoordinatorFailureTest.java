package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.coordinator.store.StoredState;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.ProcessIdentity;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatorFailureTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void losingAnyOneCoordinatorInterruptsNoLeaseAndDelaysNoRecovery(int index) {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.coordinators.get(index).isAlive = false;
    cluster.assertHoldsFor(3000, cluster::isJobRunning);

    cluster.killProcess(cluster.workers.get(0));

    assertThat(cluster.awaitRunningJob(2000)).isLessThanOrEqualTo(1000);
  }

  @Test
  void writerAndWorkerThatDieTogetherDelayNoFence() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.coordinators.subList(0, 1).forEach(each -> each.isAlive = false);
    cluster.killProcess(cluster.workers.get(0));

    assertThat(cluster.awaitRunningJob(2000)).isLessThanOrEqualTo(1000);
  }

  @Test
  void anotherCoordinatorWritesWhenTheFirstCannotReachTheStore() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.store.isUnreachable = process -> process == cluster.coordinators.get(0);
    cluster.killProcess(cluster.workers.get(0));

    assertThat(cluster.awaitRunningJob(2000)).isLessThanOrEqualTo(1000);
  }

  @Test
  void restartedCoordinatorLearnsEveryTasksStateFromTheWorkers() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    List<TaskStatus> before = cluster.listTasks();

    cluster.restartCoordinator(2);
    cluster.runFor(1000);

    assertThat(cluster.listTasks()).isEqualTo(before);
  }

  @Test
  void storeOutageRevokesNobodyAndStopsNobody() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.store.isUnreachable = process -> true;
    cluster.assertHoldsFor(120_000, cluster::isJobRunning);
    assertThat(cluster.getCoordinator().getQueries().getClusterStatus().isStoreReachable())
        .isFalse();

    cluster.store.isUnreachable = process -> false;
    cluster.assertHoldsFor(5000, cluster::isJobRunning);
    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "pause", "partition"})
  void majorityOutageStopsPublishingAndRevokesNobodyWhenItHeals(String fault) {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    List<TestCoordinator> majority = List.copyOf(cluster.coordinators.subList(0, 2));
    switch (fault) {
      case "crash" -> majority.forEach(cluster::killProcess);
      case "pause" -> majority.forEach(each -> each.pauseProcess(20_000));
      default -> cluster.network.isolateProcesses(majority.get(0), majority.get(1));
    }
    cluster.runFor(1000);
    cluster.assertHoldsFor(
        18_990, () -> cluster.workers.stream().noneMatch(worker -> worker.agent.isReady()));

    cluster.network.healLinks();
    Runnable reconnect = cluster.network.isolateProcesses(cluster.workers.get(3));
    if (fault.equals("crash")) {
      cluster.restartCoordinator(0);
      cluster.restartCoordinator(1);
    }
    cluster.runFor(3000);
    reconnect.run();
    cluster.runFor(10_000);

    assertThat(cluster.isJobRunning()).isTrue();
    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void clusterThatRestartsOnEmptyDisksComesBackBalanced(int coordinatorCount) {
    TestCluster cluster = TestCluster.startWithJob(coordinatorCount, 4);
    long clusterId = cluster.getCoordinator().getClusterState().getClusterId();
    for (TestWorker worker : cluster.workers) {
      cluster.killProcess(worker);
      cluster.runFor(50);
    }
    cluster.coordinators.forEach(cluster::killProcess);

    IntStream.range(0, coordinatorCount).forEach(cluster::replaceCoordinator);
    for (int index = 0; index < 4; index++) {
      cluster.runFor(2000);
      cluster.startWorker(index);
    }
    cluster.fenceReplacedCoordinators();
    cluster.awaitRunningJob(2000);

    assertThat(cluster.countTasksPerWorker()).containsExactly(8, 8, 8, 8);
    assertThat(cluster.getCoordinator().getClusterState().getClusterId()).isEqualTo(clusterId);
  }

  @Test
  void restartedClusterStopsWaitingForAWorkerThatDoesNotReturn() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.workers.forEach(worker -> worker.isAlive = false);
    IntStream.range(0, 3).forEach(cluster::restartCoordinator);
    cluster.startWorker(0);
    cluster.startWorker(1);

    cluster.awaitRunningJob(8000);

    assertThat(cluster.countTasksPerWorker().subList(0, 2)).containsExactly(16, 16);
  }

  @Test
  void storeThatIgnoresConditionsIsRefused() {
    TestCluster cluster = new TestCluster(1, 1, 0, 1);
    cluster.store.ignoresConditions = true;

    cluster.runFor(1000);

    assertThat(cluster.coordinators.get(0).fatalError).contains("conditional writes");
    assertThat(cluster.store.objects).isEmpty();
  }

  @Test
  void corruptStateIsRefused() {
    TestCluster cluster = TestCluster.startWithJob(1, 2);
    cluster.store.objects.get(StoredState.OBJECT_NAME).content()[40] ^= 1;

    TestCoordinator restarted = cluster.restartCoordinator(0);
    cluster.runFor(1000);

    assertThat(restarted.fatalError).contains("cluster/state is corrupt");
  }

  @Test
  void coordinatorThatDoesNotFitTheStoredMembershipIsRefused() {
    TestCluster cluster = TestCluster.startWithJob(3, 2);
    NodeInfo node = TestCluster.createNode("unlisted", "");
    TestCoordinator extra =
        new TestCoordinator(
            cluster,
            node,
            Collections.nCopies(3, "unused:7000"),
            new ProcessIdentity("first", "first"));
    TestCoordinator miscounted =
        new TestCoordinator(
            cluster,
            node,
            Collections.nCopies(5, "unused:7000"),
            new ProcessIdentity("second", "second"));

    cluster.assertHoldsFor(1000, cluster::isJobRunning);

    assertThat(extra.fatalError).contains("unlisted is not one of");
    assertThat(miscounted.fatalError).contains("5 coordinators are configured");
  }

  @Test
  void workerGetsNoLeaseFromAnotherClusterAtTheSameAddresses() {
    TestCluster cluster = TestCluster.startWithJob(3, 2);
    cluster.coordinators.forEach(cluster::killProcess);
    cluster.killProcess(cluster.workers.get(0));
    cluster.runFor(1000);
    cluster.store.objects.clear();
    IntStream.range(0, 3).forEach(cluster::replaceCoordinator);
    cluster.startWorker(0);
    cluster.startWorker(2);

    cluster.assertHoldsFor(5000, () -> !cluster.workers.get(1).agent.isReady());

    assertThat(cluster.getCoordinator().getQueries().getClusterStatus().countActiveWorkers())
        .isEqualTo(2);
  }
}
