package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.coordinator.liveness.GapHistogram;
import dev.braid.core.placement.ClusterState;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a silent worker is revoked. Times are simulated, with 30 ms of store latency. */
class SilentWorkerTest {
  private final TestCluster cluster = TestCluster.startWithJob(3, 4);
  private final TestWorker worker = cluster.workers.get(1);

  SilentWorkerTest() {
    cluster.runFor(10_000);
  }

  @Test
  void steadyWorkerIsFencedOneWriteAfterTheShortestTimeout() {
    runUntilHeartbeat();
    worker.isAlive = false;

    assertThat(cluster.awaitRunningJob(3000)).isBetween(1050L, 1110L);
  }

  @Test
  void stallsRaiseTheTimeoutUntilTheyAreForgotten() {
    for (long pauseMillis : List.of(600L, 1200L, 2400L)) {
      worker.pauseProcess(pauseMillis);
      cluster.runFor(5000);
    }
    assertThat(cluster.listEpochs()).containsOnly(1);
    assertThat(listTimeoutMillis()).containsExactly(1050L, 1050L, 1050L, 3600L);

    cluster.runFor(200_000);
    assertThat(listTimeoutMillis()).containsOnly(1050L);
  }

  @Test
  void workerThatWasRevokedByMistakeSurvivesTheSameStallLater() {
    for (int round = 0; round < 2; round++) {
      worker.pauseProcess(1500);
      cluster.runFor(20_000);
      assertThat(cluster.getCoordinator().getClusterState().getHeader().lastSessionId())
          .isEqualTo(5);
    }
  }

  @Test
  void longOutageDoesNotSlowTheNextDetection() {
    worker.pauseProcess(5000);
    cluster.runFor(20_000);

    assertThat(listTimeoutMillis()).hasSize(4).containsOnly(1050L);
  }

  @Test
  void successorThatStallsDuringItsRecoveryIsNotRevoked() {
    cluster.killProcess(cluster.workers.get(0));
    cluster.awaitRunningJob(2000);
    List<Integer> epochs = cluster.listEpochs();

    worker.pauseProcess(1400);
    cluster.runFor(5000);

    assertThat(cluster.listEpochs()).isEqualTo(epochs);
  }

  @Test
  void stallOfTheCoordinatorsDoesNotCountAsTheSilenceOfAWorker() {
    runUntilHeartbeat();
    cluster.coordinators.forEach(process -> process.pauseProcess(700));
    worker.pauseProcess(1300);
    cluster.runFor(5000);

    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {650, 1500})
  void histogramHasAStallWhetherOrNotItsWorkerWasRevoked(long pauseMillis) {
    runUntilHeartbeat();
    worker.pauseProcess(pauseMillis);
    cluster.runFor(5000);

    GapHistogram.Snapshot gaps =
        cluster.getCoordinator().getQueries().collectHeartbeatStatistics().gaps();
    int bucket = -Arrays.binarySearch(gaps.upperBoundSeconds(), pauseMillis / 1000.0) - 1;
    assertThat(gaps.bucketCounts()[bucket]).isOne();
    assertThat(Arrays.stream(gaps.bucketCounts()).skip(1).sum()).isOne();
  }

  @Test
  void starvedWorkersAreRevokedWithTheRestOfTheirSilentRack() {
    TestCluster racks = startWithStarvedWorkersInFirstRack();

    List.of(0, 4, 8, 12, 16).forEach(index -> racks.workers.get(index).isAlive = false);

    assertThat(racks.awaitRunningJob(5000)).isLessThan(1300);
  }

  @Test
  void starvedWorkersKeepTheirTimeoutWhenAMinorityOfTheirRackIsRevoked() {
    TestCluster racks = startWithStarvedWorkersInFirstRack();

    List.of(0, 4).forEach(index -> racks.workers.get(index).pauseProcess(3000));
    List.of(8, 12).forEach(index -> racks.workers.get(index).isAlive = false);
    racks.runFor(6000);

    ClusterState state = racks.getCoordinator().getClusterState();
    assertThat(state.listActiveSessions()).hasSize(18);
    assertThat(state.getHeader().lastSessionId()).isEqualTo(20);
  }

  @Test
  void wholeSilentRackGetsTheShortestTimeoutOfItsWorkers() {
    TestCluster racks = startWithStarvedWorkersInFirstRack();
    List.of(8, 12).forEach(index -> racks.workers.get(index).prober.stolenPercent = 60);
    racks.runFor(1000);

    List.of(0, 4, 8, 12, 16).forEach(index -> racks.workers.get(index).isAlive = false);

    assertThat(racks.awaitRunningJob(5000)).isLessThan(1150);
    assertThat(racks.listEpochs()).containsOnly(1, 2);
  }

  @Test
  void rackOfOnlyStarvedWorkersSurvivesAStallOfAllOfThem() {
    TestCluster racks = startWithStarvedWorkersInFirstRack();
    List.of(8, 12, 16).forEach(index -> racks.workers.get(index).prober.stolenPercent = 60);
    racks.runFor(1000);

    List.of(0, 4, 8, 12, 16).forEach(index -> racks.workers.get(index).pauseProcess(3000));
    racks.runFor(3500);

    assertThat(racks.getCoordinator().getClusterState().getHeader().lastSessionId()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 400, 800})
  void starvedWorkerKeepsItsTimeoutWhenTheRestOfItsRackStallsBriefly(long delayMillis) {
    TestCluster racks = startWithStarvedWorkersInFirstRack();

    racks.workers.get(0).pauseProcess(3000);
    racks.runFor(delayMillis);
    List.of(4, 8, 12, 16).forEach(index -> racks.workers.get(index).pauseProcess(700));
    racks.runFor(3500);

    assertThat(racks.getCoordinator().getClusterState().getHeader().lastSessionId()).isEqualTo(20);
  }

  @Test
  void earlySuccessorsOfASecondSilentWorkerAvoidThoseOfTheFirst() {
    TestCluster racks = new TestCluster(1, 3, 20, 4);
    racks.awaitWorkers();
    racks.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 4, 72));
    racks.awaitRunningJob(5000);
    racks.runFor(12_000);

    racks.workers.get(19).isAlive = false;
    racks.runFor(450);
    racks.workers.get(18).isAlive = false;
    racks.awaitRunningJob(2000);

    assertThat(racks.listTasks())
        .filteredOn(task -> task.epoch() > 1)
        .map(TaskStatus::worker)
        .hasSize(16)
        .doesNotHaveDuplicates();
  }

  /** The first of four racks has the workers 0, 4, 8, 12 and 16, of which two are starved. */
  private static TestCluster startWithStarvedWorkersInFirstRack() {
    TestCluster racks = new TestCluster(1, 3, 20, 4);
    racks.awaitWorkers();
    racks.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 4, 40));
    racks.awaitRunningJob(5000);
    racks.runFor(12_000);
    List.of(0, 4).forEach(index -> racks.workers.get(index).prober.stolenPercent = 60);
    racks.runFor(1000);
    return racks;
  }

  private void runUntilHeartbeat() {
    long receivedBytes = worker.receivedBytes;
    cluster.runUntil(() -> worker.receivedBytes > receivedBytes, 200);
  }

  private List<Long> listTimeoutMillis() {
    return cluster
        .getCoordinator()
        .getQueries()
        .collectHeartbeatStatistics()
        .timeoutNanos()
        .stream()
        .map(TimeUnit.NANOSECONDS::toMillis)
        .toList();
  }
}
