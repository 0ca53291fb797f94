package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.health.WorkerThread;
import dev.braid.core.job.TaskKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Sources on a worker that is slow but alive. Times are simulated. */
class SlowSourceTest {
  private static final int LARGE_WORKER_COUNT = 256;
  private static final long DELAY_MILLIS = 400;

  @Test
  void sourcesLeaveALongRoundTripForPeersThatAreOnTime() {
    TestCluster cluster = startCluster(LARGE_WORKER_COUNT, 64);
    List<TestWorker> peers = listSourceWorkers(cluster);
    List<TestWorker> slowWorkers = peers.subList(0, 4);
    slowWorkers.forEach(worker -> worker.prober.delayMillis = DELAY_MILLIS);

    waitUntilSourcesLeave(cluster, slowWorkers, 4000);

    assertThat(listSourceWorkers(cluster)).isEqualTo(peers.subList(4, peers.size()));
    assertThat(cluster.listEpochs()).filteredOn(epoch -> epoch > 1).hasSize(8).containsOnly(2);
  }

  /** With 2,000 workers, the events of such workers were on time. */
  @Test
  void sourcesStayAtARoundTripOfAQuarterOfASecond() {
    TestCluster cluster = startCluster(LARGE_WORKER_COUNT, 64);
    TestWorker worker = listSourceWorkers(cluster).get(0);
    worker.prober.stolenPercent = 55;
    worker.prober.delayMillis = 250;

    cluster.runFor(20_000);

    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  @Test
  void sourcesLeaveLastingThreadLagButNotTwoStalls() {
    TestCluster cluster = startCluster(LARGE_WORKER_COUNT, 64);
    TestWorker worker = listSourceWorkers(cluster).get(0);
    for (int stallIndex = 0; stallIndex < 2; stallIndex++) {
      worker.pauseProcess(800);
      cluster.runFor(1800);
    }
    cluster.runFor(10_000);
    assertThat(cluster.listEpochs()).containsOnly(1);

    worker.prober.lagMillis.put(WorkerThread.KAFKA, 450L);

    waitUntilSourcesLeave(cluster, List.of(worker), 6500);
  }

  @Test
  void emptiedWorkerGetsSourcesAgainAfterItsExclusion() {
    TestCluster cluster = startCluster(LARGE_WORKER_COUNT, 64);
    TestWorker worker = listSourceWorkers(cluster).get(0);
    worker.prober.delayMillis = DELAY_MILLIS;
    waitUntilSourcesLeave(cluster, List.of(worker), 4000);
    worker.prober.delayMillis = 0;

    cluster.assertHoldsFor(55_000, worker.epochs::isEmpty);

    cluster.runUntil(() -> countTasks(worker, TaskKind.SOURCE) == 2, 20_000);
  }

  @Test
  void burstThatEndsOnOnePeerAfterAnotherMovesNothing() {
    TestCluster cluster = startCluster(LARGE_WORKER_COUNT, 64);
    List<TestWorker> peers = listSourceWorkers(cluster);
    peers.forEach(worker -> worker.prober.delayMillis = DELAY_MILLIS);
    cluster.runFor(15_000);
    for (TestWorker worker : peers) {
      worker.prober.delayMillis = 0;
      cluster.runFor(300);
    }
    cluster.runFor(5000);

    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  @Test
  void sourcesLeaveAWorkerThatStaysSlowSoonAfterABurst() {
    TestCluster cluster = startCluster(LARGE_WORKER_COUNT, 64);
    List<TestWorker> peers = listSourceWorkers(cluster);
    peers.forEach(worker -> worker.prober.delayMillis = DELAY_MILLIS);
    cluster.runFor(10_000);

    peers.subList(1, peers.size()).forEach(worker -> worker.prober.delayMillis = 0);

    waitUntilSourcesLeave(cluster, peers.subList(0, 1), 10_000);
  }

  @Test
  void sourceThatLoadsItsOwnWorkerStays() {
    TestCluster cluster = startCluster(LARGE_WORKER_COUNT, 32);
    TestWorker worker = listSourceWorkers(cluster).get(0);
    worker.reportLoad(task -> task.kind() == TaskKind.SOURCE ? 0.7 : 0);
    worker.prober.delayMillis = DELAY_MILLIS;

    cluster.runFor(10_000);

    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  @Test
  void sourceThatSlowsEveryWorkerMovesOnlyTwice() {
    TestCluster cluster = startCluster(LARGE_WORKER_COUNT, 32);
    List<TestWorker> peers = listSourceWorkers(cluster);
    for (int stepIndex = 0; stepIndex < 80; stepIndex++) {
      for (TestWorker worker : peers) {
        boolean hasSlowSource =
            worker.epochs.stream()
                .map(epoch -> epoch.assignment.task())
                .anyMatch(task -> task.kind() == TaskKind.SOURCE && task.index() == 0);
        worker.prober.delayMillis = hasSlowSource ? DELAY_MILLIS : 0;
      }
      cluster.runFor(500);
    }

    assertThat(cluster.listEpochs()).contains(3).allMatch(epoch -> epoch <= 3);
  }

  @Test
  void sourcesStayWhileMostPeersAreSaturated() {
    TestCluster cluster = startCluster(LARGE_WORKER_COUNT, 64);
    List<TestWorker> peers = listSourceWorkers(cluster);
    peers.subList(1, 20).forEach(worker -> worker.prober.isSaturated = true);
    peers.get(0).prober.delayMillis = DELAY_MILLIS;

    cluster.runFor(10_000);

    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  @Test
  void sourcesStayWhileLostTasksRecoverButAtMostFifteenSeconds() {
    TestCluster cluster = startCluster(LARGE_WORKER_COUNT, 64);
    List<TestWorker> peers = listSourceWorkers(cluster);
    TestWorker worker = peers.get(0);
    cluster.workers.forEach(each -> each.stallsRestores = true);
    cluster.killProcess(
        cluster.workers.stream().filter(each -> !peers.contains(each)).findFirst().orElseThrow());
    worker.prober.delayMillis = DELAY_MILLIS;

    cluster.assertHoldsFor(14_000, () -> countTasks(worker, TaskKind.SOURCE) == 2);

    cluster.runUntil(() -> countTasks(worker, TaskKind.SOURCE) == 0, 3000);
  }

  @Test
  void onlySourcesAndSinksLeaveAWorkerWithStolenTimeInASmallCluster() {
    TestCluster cluster = startCluster(30, 20);
    List<TestWorker> peers = listSourceWorkers(cluster);
    TestWorker worker =
        peers.stream()
            .filter(each -> countTasks(each, TaskKind.SINK) > 0)
            .findFirst()
            .orElseThrow();
    long ownerCount = countTasks(worker, TaskKind.AGGREGATE);
    worker.prober.stolenPercent = 60;
    worker.prober.delayMillis = DELAY_MILLIS;

    waitUntilSourcesLeave(cluster, List.of(worker), 4000);

    cluster.runFor(30_000);
    assertThat(listSourceWorkers(cluster)).isSubsetOf(peers);
    assertThat(countTasks(worker, TaskKind.SINK)).isZero();
    assertThat(countTasks(worker, TaskKind.AGGREGATE)).isEqualTo(ownerCount).isPositive();
  }

  private static TestCluster startCluster(int workerCount, int sourceCount) {
    TestCluster cluster = new TestCluster(1, 3, workerCount, 10);
    cluster.checksEpochs = false;
    cluster.awaitWorkers();
    cluster.submitJob(
        TestCluster.createSubmission(TestCluster.JOB_NAME, sourceCount, 4 * workerCount));
    cluster.awaitRunningJob(10_000);
    cluster.runFor(10_000);
    return cluster;
  }

  private static void waitUntilSourcesLeave(
      TestCluster cluster, List<TestWorker> workers, long timeoutMillis) {
    cluster.runUntil(
        () ->
            workers.stream().allMatch(worker -> countTasks(worker, TaskKind.SOURCE) == 0)
                && cluster.isJobRunning(),
        timeoutMillis);
  }

  private static List<TestWorker> listSourceWorkers(TestCluster cluster) {
    return cluster.workers.stream()
        .filter(worker -> countTasks(worker, TaskKind.SOURCE) > 0)
        .toList();
  }

  private static long countTasks(TestWorker worker, TaskKind kind) {
    return worker.epochs.stream().filter(epoch -> epoch.assignment.task().kind() == kind).count();
  }
}
