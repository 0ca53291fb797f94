package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.health.ExternalService;
import dev.braid.testsupport.ExpectedFailure;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replacements of which no majority of the old coordinators knows. R6 is checked throughout. */
class ReplacedCoordinatorTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void silentWorkerIsFencedWhileOneCoordinatorIsDownAndOthersAreReplaced(int coordinatorCount) {
    TestCluster cluster = TestCluster.startWithJob(coordinatorCount, 4);
    replaceAllButOneOfAMajority(cluster);
    cluster.runFor(2000);
    cluster.awaitRunningJob(5000);

    cluster.workers.get(0).isAlive = false;

    cluster.awaitRunningJob(3000);
  }

  @Test
  void isolatedWorkerThatKnowsTheReplacementGetsNoLeaseFromTheOldMajority() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    List<TestProcess> oldSide = List.copyOf(cluster.coordinators.subList(0, 2));
    cluster.store.isUnreachable = oldSide::contains;
    cluster.network.cutLinks(
        (from, to) ->
            from instanceof TestCoordinator
                && to instanceof TestCoordinator
                && oldSide.contains(from) != oldSide.contains(to));
    cluster.replaceCoordinator(1);
    cluster.runFor(2000);

    cluster.network.isolateProcesses(oldSide.get(0), oldSide.get(1), cluster.workers.get(0));
    cluster.runFor(4000);

    assertThat(cluster.workers.get(0).agent.isReady()).isFalse();
    assertThat(cluster.isJobRunning()).isTrue();
  }

  @Test
  void workerThatMissesTheGrantsOfTheReplacementIsNotFencedByIt() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestWorker failedWorker = cluster.workers.get(0);
    List<TestProcess> oldSide =
        List.of(cluster.coordinators.get(0), cluster.coordinators.get(1), failedWorker);
    cluster.store.isUnreachable = oldSide::contains;
    cluster.network.cutLinks((from, to) -> !oldSide.contains(from) && oldSide.contains(to));
    cluster.replaceCoordinator(1);
    cluster.runFor(1000);

    cluster.network.isolateProcesses(oldSide.toArray(TestProcess[]::new));

    cluster.assertHoldsFor(20_000, failedWorker.agent::isReady);
  }

  @Test
  void replacedMajorityThatIsCutOffFromTheStoreAndKafkaGrantsNoLease() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestWorker failedWorker = cluster.workers.get(0);
    failedWorker.prober.unreachableServices.add(ExternalService.Kind.KAFKA);

    replacePartitionedMajority(cluster, failedWorker, cluster::replaceCoordinatorWithDirectory);
    cluster.runFor(10_000);

    assertThat(failedWorker.agent.isReady()).isFalse();
    assertThat(cluster.isJobRunning()).isTrue();
  }

  @Test
  void replacedMajorityGrantsNoLeaseIfKafkaAnswersBeforeTheStore() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestWorker failedWorker = cluster.workers.get(0);
    failedWorker.prober.unreachableServices.add(ExternalService.Kind.KAFKA);
    replacePartitionedMajority(cluster, failedWorker, cluster::replaceCoordinatorWithDirectory);
    cluster.runFor(10_000);

    failedWorker.prober.unreachableServices.clear();

    cluster.assertHoldsFor(10_000, () -> !failedWorker.agent.isReady());
  }

  @Test
  void leasesReturnAfterKafkaDoesAlthoughTheStoreOutageContinues() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestWorker worker = cluster.workers.get(0);
    cluster.store.isUnreachable = process -> true;
    worker.prober.unreachableServices.add(ExternalService.Kind.KAFKA);
    cluster.runUntil(() -> !worker.agent.isReady(), 10_000);

    worker.prober.unreachableServices.clear();

    cluster.runUntil(worker.agent::isReady, 20_000);
  }

  @Test
  void replacedMajorityThatIsCutOffFromTheStoreAloneBlocksTheRecovery() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);

    List<TestCoordinator> oldCoordinators =
        replacePartitionedMajority(cluster, cluster.workers.get(0), cluster::replaceCoordinator);

    cluster.runFor(10_000);

    assertRecoveryNeedsFence(cluster, oldCoordinators);
  }

  @Test
  void workerThatWasPausedDuringTheTakeoverIsNotFencedByATimeout() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestWorker failedWorker = cluster.workers.get(0);
    failedWorker.prober.unreachableServices.add(ExternalService.Kind.KAFKA);
    failedWorker.pauseProcess(15_000);

    List<TestCoordinator> oldCoordinators =
        replacePartitionedMajority(cluster, failedWorker, cluster::replaceCoordinator);
    cluster.runFor(14_000);
    assertThat(cluster.isJobRunning()).isFalse();
    cluster.runFor(10_000);

    assertRecoveryNeedsFence(cluster, oldCoordinators);
  }

  @Test
  void workerThatWasLostBeforeTheReplacementIsFencedWhileOneCoordinatorIsDown() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.workers.get(0).isAlive = false;

    replaceAllButOneOfAMajority(cluster);

    ExpectedFailure.expectFailure(
        "A worker that is lost with most coordinators is fenced only once all of those are back",
        "simulated milliseconds waited",
        () -> cluster.awaitRunningJob(60_000));
  }

  @Test
  void outageOfBothTheStoreAndKafkaRestartsNoTask() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.store.isUnreachable = process -> true;
    cluster.workers.forEach(
        each -> each.prober.unreachableServices.add(ExternalService.Kind.KAFKA));
    cluster.runFor(30_000);

    cluster.store.isUnreachable = process -> false;
    cluster.awaitRunningJob(1000);

    cluster.assertHoldsFor(10_000, cluster::isJobRunning);
    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  private static void replaceAllButOneOfAMajority(TestCluster cluster) {
    int minorityCount = cluster.coordinators.size() / 2;
    cluster.coordinators.subList(0, minorityCount + 1).forEach(cluster::killProcess);
    IntStream.rangeClosed(1, minorityCount).forEach(cluster::replaceCoordinator);
  }

  /**
   * A second process with the failed worker's id gets it revoked at once. Both stay under the R6
   * check.
   */
  private static List<TestCoordinator> replacePartitionedMajority(
      TestCluster cluster, TestWorker failedWorker, IntConsumer replaceCoordinator) {
    List<TestCoordinator> old = List.copyOf(cluster.coordinators);
    cluster.network.isolateProcesses(old.get(0), old.get(1), old.get(2), failedWorker);
    cluster.store.isUnreachable = old::contains;
    IntStream.range(0, 3).forEach(replaceCoordinator);
    cluster.startWorker(cluster.workers.indexOf(failedWorker));
    cluster.workers.add(failedWorker);
    return old;
  }

  private static void assertRecoveryNeedsFence(
      TestCluster cluster, List<TestCoordinator> oldCoordinators) {
    assertThat(cluster.getCoordinator().getQueries().describeTakeoverWait().orElseThrow())
        .contains("worker-0", "braid cluster fence");
    oldCoordinators.forEach(cluster::killProcess);
    cluster.fenceReplacedCoordinators();
    cluster.awaitRunningJob(3000);
  }
}
