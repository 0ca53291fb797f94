package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.placement.CoordinatorRecord;
import dev.braid.core.placement.ProcessIdentity;
import dev.braid.core.placement.TopicClaim;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The evidence that admits the replacements of a majority. R6 is checked throughout. */
class TakeoverTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "3, 3", "3, 2", "5, 3"})
  void majorityWithItsDirectoriesRecoversByItself(int coordinatorCount, int directoryCount) {
    TestCluster cluster = rebootAllMachines(coordinatorCount, directoryCount);

    cluster.assertHoldsFor(
        10_000, () -> cluster.getCoordinator().getQueries().describeTakeoverWait().isEmpty());

    assertThat(cluster.isJobRunning()).isTrue();
    assertThat(areAllAdmitted(cluster)).isTrue();
    assertClaimIsSuspended(cluster);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "3, 1", "5, 2"})
  void majorityWithoutItsDirectoriesWaitsForTheFence(int coordinatorCount, int directoryCount) {
    TestCluster cluster = rebootAllMachines(coordinatorCount, directoryCount);

    cluster.assertHoldsFor(60_000, () -> cluster.countPublishingTasks() == 0);

    assertThat(cluster.getCoordinator().getQueries().describeTakeoverWait().orElseThrow())
        .contains("coordinator-" + directoryCount, "worker-3", "braid cluster fence");
    assertThat(cluster.fenceReplacedCoordinators()).hasSize(coordinatorCount - directoryCount);
    cluster.awaitRunningJob(2000);
    assertThat(cluster.getCoordinator().getQueries().describeTakeoverWait()).isEmpty();
    assertThat(cluster.fenceReplacedCoordinators()).isEmpty();
  }

  /** An earlier release stored no directory ids, and takes a later format for a store outage. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void replacementsOfAnEarlierReleaseWaitForTheFence(int coordinatorCount) {
    TestCluster cluster = TestCluster.startWithJob(coordinatorCount, 4);
    for (int index = 0; index < coordinatorCount; index++) {
      TestCoordinator previous = cluster.coordinators.get(index);
      cluster.killProcess(previous);
      cluster.startCoordinator(index, new ProcessIdentity(previous.identity.token(), ""));
      cluster.runFor(5000);
    }
    assertThat(cluster.getCoordinator().getClusterState().getCoordinators())
        .noneMatch(record -> record.identity().hasDirectoryId());

    rebootAllMachines(cluster, 0);

    cluster.assertHoldsFor(60_000, () -> cluster.countPublishingTasks() == 0);
    assertThat(cluster.fenceReplacedCoordinators()).hasSize(coordinatorCount);
    cluster.awaitRunningJob(2000);
  }

  @Test
  void directoryOfAWaitingReplacementProvesNothingAboutItsPredecessor() {
    TestCluster cluster = rebootAllMachines(3, 0);
    cluster.runFor(10_000);

    cluster.coordinators.forEach(cluster::killProcess);
    IntStream.range(0, 3).forEach(cluster::replaceCoordinatorWithDirectory);

    cluster.assertHoldsFor(30_000, () -> cluster.countPublishingTasks() == 0);
  }

  @Test
  void directoryProvesNothingAboutAProcessThatRestartedWithoutIt() {
    TestCluster cluster = TestCluster.startWithJob(1, 4);
    ProcessIdentity first = cluster.coordinators.get(0).identity;
    cluster.killProcess(cluster.coordinators.get(0));
    TestCoordinator restarted =
        cluster.startCoordinator(0, new ProcessIdentity(first.token(), "empty"));
    cluster.runFor(3000);
    cluster.network.isolateProcesses(restarted, cluster.workers.get(0));
    cluster.store.isUnreachable = restarted::equals;

    cluster.startCoordinator(0, new ProcessIdentity("other machine", first.directoryId()));

    cluster.assertHoldsFor(30_000, cluster.workers.get(0).agent::isReady);
    assertThat(areAllAdmitted(cluster)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void acknowledgementsOfAllWorkersAdmitAMajorityWithoutItsDirectories(int coordinatorCount) {
    TestCluster cluster = TestCluster.startWithJob(coordinatorCount, 4);
    cluster.coordinators.forEach(cluster::killProcess);
    IntStream.range(0, coordinatorCount).forEach(cluster::replaceCoordinator);

    cluster.runFor(5000);

    assertThat(areAllAdmitted(cluster)).isTrue();
    assertThat(cluster.listEpochs()).containsOnly(1);
    assertClaimIsSuspended(cluster);
  }

  @Test
  void lostWorkersWithoutTasksDoNotDelayTheAdmission() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.cancelJob(false);
    rebootAllMachines(cluster, 0);

    cluster.runFor(15_000);

    assertThat(areAllAdmitted(cluster)).isTrue();
  }

  @Test
  void fenceAdmitsAReplacementWhileAnotherCoordinatorIsDown() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    cluster.workers.get(0).isAlive = false;
    cluster.coordinators.subList(0, 2).forEach(cluster::killProcess);
    cluster.replaceCoordinator(1);
    cluster.runFor(20_000);
    assertThat(cluster.getCoordinator().getQueries().describeTakeoverWait().orElseThrow())
        .contains("coordinator-1", "worker-0");

    assertThat(cluster.fenceReplacedCoordinators()).containsExactly("coordinator-1");

    cluster.awaitRunningJob(2000);
    assertClaimIsSuspended(cluster);
  }

  private static TestCluster rebootAllMachines(int coordinatorCount, int directoryCount) {
    TestCluster cluster = TestCluster.startWithJob(coordinatorCount, 4);
    rebootAllMachines(cluster, directoryCount);
    return cluster;
  }

  /** The first {@code directoryCount} coordinators keep their data directories. */
  private static void rebootAllMachines(TestCluster cluster, int directoryCount) {
    cluster.coordinators.forEach(cluster::killProcess);
    cluster.workers.forEach(cluster::killProcess);
    IntStream.range(0, directoryCount).forEach(cluster::replaceCoordinatorWithDirectory);
    IntStream.range(directoryCount, cluster.coordinators.size())
        .forEach(cluster::replaceCoordinator);
    IntStream.range(0, cluster.workers.size()).forEach(cluster::startWorker);
  }

  private static boolean areAllAdmitted(TestCluster cluster) {
    return cluster.getCoordinator().getClusterState().getCoordinators().stream()
        .allMatch(CoordinatorRecord::isAdmitted);
  }

  private static void assertClaimIsSuspended(TestCluster cluster) {
    assertThat(
            cluster
                .getCoordinator()
                .getClusterState()
                .findJob(TestCluster.JOB_NAME)
                .getDefinition()
                .getClaim(0)
                .state())
        .isEqualTo(TopicClaim.State.UNVERIFIED);
  }
}
