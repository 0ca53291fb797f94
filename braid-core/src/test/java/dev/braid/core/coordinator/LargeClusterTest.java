package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.coordinator.store.StoredState;
import dev.braid.core.health.WorkerThread;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The size is set by {@code -Dbraid.control.workers}, with 20 tasks a worker and 16 workers a rack.
 */
class LargeClusterTest {
  private static final Logger LOG = LoggerFactory.getLogger(LargeClusterTest.class);
  private static final int WORKER_COUNT = Integer.getInteger("braid.control.workers", 256);
  private static final int RACK_COUNT = WORKER_COUNT / 16;

  private final TestCluster cluster = new TestCluster(1, 3, WORKER_COUNT, RACK_COUNT);

  @Test
  void lostRackCostsEachWorkerOnlyTheChangedTasksAndNoSnapshot() {
    cluster.checksEpochs = false;
    cluster.awaitWorkers();
    cluster.submitJob(
        TestCluster.createSubmission(
            TestCluster.JOB_NAME, WORKER_COUNT / 2, WORKER_COUNT * 19 / 2));
    long startMillis = cluster.awaitRunningJob(10_000);
    cluster.runFor(1000);
    TestWorker survivor = cluster.workers.get(1);
    long idleBytes = measureReceivedBytes(survivor, () -> cluster.runFor(1500));
    int writeCount = cluster.store.stateWriteCount;

    long failureBytes =
        measureReceivedBytes(
            survivor,
            () -> {
              cluster.workers.stream()
                  .filter(worker -> worker.node.rack().equals("rack-0"))
                  .forEach(cluster::killProcess);
              cluster.runFor(1500);
            });

    long movedCount = cluster.listEpochs().stream().filter(epoch -> epoch > 1).count();
    assertThat(cluster.isJobRunning()).isTrue();
    assertThat(movedCount).isBetween(250L, 350L);
    assertThat(idleBytes).isLessThan(2000);
    assertThat(failureBytes - idleBytes).isLessThan(20 * movedCount);
    LOG.info(
        "tasks={} startMillis={} storedBytes={} idleBytes={} moved={} writes={} updateBytes={}",
        cluster.listTasks().size(),
        startMillis,
        cluster.store.objects.get(StoredState.OBJECT_NAME).content().length,
        idleBytes,
        movedCount,
        cluster.store.stateWriteCount - writeCount,
        failureBytes - idleBytes);
  }

  @Test
  void replacementOfASourceWorkerConnectsToAllWorkersAndThenGetsItsSourcesInSmallBatches() {
    cluster.checksEpochs = false;
    cluster.awaitWorkers();
    cluster.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 200, WORKER_COUNT));
    cluster.awaitRunningJob(10_000);
    cluster.killProcess(cluster.workers.get(0));
    cluster.runFor(2000);
    TestWorker replacement = cluster.startWorker(0);

    cluster.runUntil(() -> !replacement.epochs.isEmpty(), 80_000);

    assertThat(replacement.prober.probedAddresses).hasSize(WORKER_COUNT - 1);
    assertThat(replacement.epochs).hasSize(1);
    cluster.runUntil(() -> replacement.epochs.size() == 3, 3000);
    cluster.assertHoldsFor(1000, () -> replacement.epochs.size() == 3);
    cluster.runUntil(() -> replacement.epochs.size() == 200 / 32, 10_000);
  }

  @Test
  void slowWriteOfTheStateSuspendsRebalancingForAMinute() {
    cluster.checksEpochs = false;
    cluster.awaitWorkers();
    cluster.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 200, WORKER_COUNT));
    cluster.awaitRunningJob(10_000);
    cluster.killProcess(cluster.workers.get(0));
    cluster.runFor(2000);
    TestWorker replacement = cluster.startWorker(0);
    cluster.runUntil(() -> !replacement.epochs.isEmpty(), 80_000);

    cluster.store.getLatencyMillis = process -> 1500;
    cluster.runFor(5000);
    cluster.store.getLatencyMillis = process -> TestStore.LATENCY_MILLIS;

    cluster.assertHoldsFor(50_000, () -> replacement.epochs.size() <= 3);
    cluster.runUntil(() -> replacement.epochs.size() == 200 / 32, 30_000);
  }

  @Test
  void roundTripBelowHalfASecondRelievesNobody() {
    cluster.checksEpochs = false;
    cluster.awaitWorkers();
    cluster.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 32, WORKER_COUNT));
    cluster.awaitRunningJob(10_000);
    TestWorker worker = findOwnersWorker(0);
    worker.prober.delayMillis = 240;
    cluster.assertHoldsFor(12_000, () -> !worker.epochs.isEmpty());

    worker.prober.delayMillis = 600;

    cluster.runUntil(worker.epochs::isEmpty, 10_000);
  }

  @Test
  void replacementKeepsConnectingToTheSourceWorkersAndGetsNoOwnerWhileOneDoesNotAnswer() {
    startJob();
    TestWorker sourceWorker = cluster.workers.get(0);
    TestWorker replacement = replaceWorker(findOwnersWorker(0));
    cluster.runFor(10_000);
    replacement.prober.probedAddresses.clear();
    replacement.prober.unansweredAddresses.add(sourceWorker.node.address());

    cluster.assertHoldsFor(70_000, replacement.epochs::isEmpty);

    assertThat(replacement.prober.probedAddresses)
        .containsAll(
            cluster.workers.stream()
                .filter(LargeClusterTest::hasSource)
                .map(worker -> worker.node.address())
                .toList());
    replacement.prober.unansweredAddresses.clear();
    cluster.runUntil(() -> !replacement.epochs.isEmpty(), 6000);
  }

  @Test
  void replacementGetsNoTaskUntilTwentySecondsAfterItsLastStolenTime() {
    startJob();
    TestWorker replacement = replaceWorker(findOwnersWorker(0));
    replacement.completesPreloads = false;
    cluster.runUntil(
        () -> replacement.preloads.values().stream().anyMatch(tasks -> !tasks.isEmpty()), 70_000);
    replacement.prober.stolenPercent = 25;
    cluster.runFor(1000);
    replacement.completesPreloads = true;

    cluster.assertHoldsFor(65_000, replacement.epochs::isEmpty);
    assertThat(replacement.preloads.values()).allMatch(List::isEmpty);
    replacement.prober.stolenPercent = 0;

    cluster.assertHoldsFor(19_000, replacement.epochs::isEmpty);
    cluster.runUntil(() -> !replacement.epochs.isEmpty(), 5000);
  }

  @Test
  void noHealthyTaskMovesToAReplacementUntilTheFailuresEnd() {
    startJob();
    List<TestWorker> replacements = new ArrayList<>();

    for (int round = 0; round < 4; round++) {
      replacements.add(replaceWorker(findOwnersWorker(10 * round)));
      List<Integer> epochs = cluster.listEpochs();
      cluster.runFor(28_000);
      assertThat(cluster.listEpochs()).isEqualTo(epochs);
    }

    cluster.runUntil(
        () -> replacements.stream().allMatch(worker -> worker.epochs.size() >= 8), 60_000);
  }

  @Test
  void contendedWorkerIsRelievedOnlyOfADelayOfASecondThatLastsTenSeconds() {
    startJob();
    TestWorker worker = findOwnersWorker(0);
    List<Integer> epochs = cluster.listEpochs();
    worker.prober.stolenPercent = 60;
    worker.prober.lagMillis.put(WorkerThread.TASKS, 900L);
    cluster.runFor(15_000);
    worker.prober.lagMillis.put(WorkerThread.TASKS, 1300L);
    cluster.runFor(6000);
    worker.prober.lagMillis.put(WorkerThread.TASKS, 0L);
    cluster.runFor(6000);
    assertThat(cluster.listEpochs()).isEqualTo(epochs);

    worker.prober.lagMillis.put(WorkerThread.TASKS, 1300L);

    cluster.runUntil(worker.epochs::isEmpty, 14_000);
  }

  @Test
  void workerMayStallForItsFirstTasksOfANewJobButNotLater() {
    startJob();
    TestWorker worker = findOwnersWorker(0);
    worker.pauseProcess(6000);
    cluster.runFor(12_000);
    assertThat(cluster.listEpochs()).containsOnly(1);

    worker.pauseProcess(6000);

    cluster.runUntil(() -> cluster.listEpochs().contains(2), 4000);
  }

  @Test
  void startingWorkerKeepsItsSessionThroughASlowStartButNotForever() {
    cluster.awaitWorkers();
    TestWorker slowWorker = cluster.startWorker(WORKER_COUNT);
    TestWorker frozenWorker = cluster.startWorker(WORKER_COUNT + 1);
    cluster.runFor(1);

    slowWorker.pauseProcess(8000);
    frozenWorker.pauseProcess(60_000);
    cluster.runFor(17_000);

    ClusterState state = slowWorker.agent.getClusterState();
    assertThat(state.getHeader().lastSessionId()).isEqualTo(WORKER_COUNT + 2);
    assertThat(state.listWorkerNodes()).contains(slowWorker.node).doesNotContain(frozenWorker.node);
  }

  /** Starts a job with 32 source workers, and nine owners on each other worker. */
  private void startJob() {
    cluster.checksEpochs = false;
    cluster.awaitWorkers();
    cluster.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 32, 4 * WORKER_COUNT));
    cluster.awaitRunningJob(10_000);
  }

  private TestWorker findOwnersWorker(int skippedCount) {
    return cluster.workers.stream()
        .filter(worker -> !hasSource(worker) && !worker.epochs.isEmpty())
        .skip(skippedCount)
        .findFirst()
        .orElseThrow();
  }

  private TestWorker replaceWorker(TestWorker worker) {
    cluster.killProcess(worker);
    cluster.runFor(2000);
    return cluster.startWorker(cluster.workers.indexOf(worker));
  }

  private static boolean hasSource(TestWorker worker) {
    return worker.epochs.stream()
        .anyMatch(epoch -> epoch.assignment.task().kind() == TaskKind.SOURCE);
  }

  private static long measureReceivedBytes(TestWorker worker, Runnable period) {
    long startBytes = worker.receivedBytes;
    period.run();
    return worker.receivedBytes - startBytes;
  }
}
