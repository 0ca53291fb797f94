package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.ControlMessage.SessionEnded;
import dev.braid.core.control.Envelope;
import dev.braid.core.control.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions that are fenced by a proof. Times are simulated, with 30 ms of store latency. */
class SessionEndTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void reportToAnyCoordinatorFencesWithOneWrite(int coordinatorCount) {
    TestCluster cluster = TestCluster.startWithJob(coordinatorCount, 4);
    TestWorker worker = cluster.workers.get(1);
    int writeCount = cluster.store.stateWriteCount;

    worker.isAlive = false;
    reportExit(cluster, worker);

    assertThat(cluster.awaitRunningJob(2000)).isLessThanOrEqualTo(40);
    cluster.runFor(2000);
    assertThat(cluster.store.stateWriteCount - writeCount).isOne();
    assertThat(cluster.listEpochs()).filteredOn(epoch -> epoch > 1).hasSize(8).containsOnly(2);
  }

  @Test
  void reportThatArrivesDuringTheRevocationWaitsForNoSecondWrite() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    TestWorker worker = cluster.workers.get(1);

    cluster.killProcess(worker);
    cluster.runFor(10);
    reportExit(cluster, worker);

    assertThat(10 + cluster.awaitRunningJob(2000)).isLessThanOrEqualTo(40);
  }

  @Test
  void provedExitsAreNotThrottled() {
    TestCluster cluster = TestCluster.startWithJob(3, 8);

    for (TestWorker worker : cluster.workers.subList(0, 6)) {
      cluster.killProcess(worker);
      reportExit(cluster, worker);
    }

    assertThat(cluster.awaitRunningJob(10_000)).isLessThanOrEqualTo(70);
  }

  @Test
  void repeatedReportDoesNotEndTheNextSessionOfItsWorker() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    byte[] report = cluster.workers.get(1).agent.encodeExitReport();
    cluster.killProcess(cluster.workers.get(1));
    TestWorker restarted = cluster.startWorker(1);
    cluster.awaitWorkers();

    for (int attempt = 0; attempt < 2; attempt++) {
      sendReport(cluster, report);
      cluster.assertHoldsFor(2000, restarted.agent::isReady);
    }
  }

  /** Session ids repeat after the stored state has been restored from a backup. */
  @Test
  void reportWithAnotherNonceEndsNothing() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    Envelope report = MessageCodec.decodeEnvelope(cluster.workers.get(1).agent.encodeExitReport());
    SessionEnded ended = (SessionEnded) report.message();

    sendReport(
        cluster,
        MessageCodec.encodeEnvelope(
            new Envelope(
                report.clusterId(),
                report.senderAddress(),
                new SessionEnded(ended.session(), ended.nonce() + 1))));

    cluster.assertHoldsFor(2000, cluster::isJobRunning);
    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  @Test
  void liveWorkerThatReadsItsRevocationIsFencedBeforeItsLeaseWouldEnd() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    String address = cluster.workers.get(1).node.address();

    for (TestCoordinator process : cluster.coordinators) {
      process.submitAction(0, () -> process.coordinator.handleConnectionClosed(address));
    }
    cluster.runFor(40);

    assertThat(cluster.listEpochs()).filteredOn(epoch -> epoch == 2).hasSize(8);
    assertThat(cluster.isJobRunning()).isTrue();
  }

  /** The cluster's check of R6 counts the lease of a dead worker until its epochs are removed. */
  private static void reportExit(TestCluster cluster, TestWorker deadWorker) {
    deadWorker.epochs.clear();
    sendReport(cluster, deadWorker.agent.encodeExitReport());
  }

  private static void sendReport(TestCluster cluster, byte[] report) {
    TestCoordinator receiver = cluster.getObserver();
    receiver.submitAction(0, () -> receiver.handleMessage(report));
  }
}
