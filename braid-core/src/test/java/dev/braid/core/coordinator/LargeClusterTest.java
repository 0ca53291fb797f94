package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.coordinator.store.StoredState;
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
    TestWorker worker = cluster.workers.get(0);
    worker.prober.delayMillis = 240;
    cluster.assertHoldsFor(12_000, () -> !worker.epochs.isEmpty());

    worker.prober.delayMillis = 600;

    cluster.runUntil(worker.epochs::isEmpty, 10_000);
  }

  private static long measureReceivedBytes(TestWorker worker, Runnable period) {
    long startBytes = worker.receivedBytes;
    period.run();
    return worker.receivedBytes - startBytes;
  }
}
