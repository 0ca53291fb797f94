package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.control.Envelope;
import dev.braid.core.control.MessageCodec;
import dev.braid.core.health.WorkerHealth;
import dev.braid.core.lease.LeaseStatus;
import dev.braid.core.lease.SendTime;
import dev.braid.core.placement.ClusterState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rates of heartbeats and of writes with 2,000 workers. Times are simulated. */
class ControlBudgetTest {
  private static final int WORKER_COUNT = 2_000;

  private final TestCluster cluster = new TestCluster(1, 1, WORKER_COUNT, 125);

  ControlBudgetTest() {
    cluster.checksEpochs = false;
    cluster.awaitWorkers();
    cluster.runFor(1_000);
  }

  @Test
  void heartbeatsKeepTheirBudgetAndASilentWorkerIsRevokedOnly150MillisecondsLater() {
    cluster.assertHoldsFor(
        11_000, () -> cluster.workers.stream().allMatch(worker -> worker.agent.isReady()));
    TestWorker silent = cluster.workers.get(0);
    int heartbeatCount = 0;
    for (int elapsedMillis = 0; elapsedMillis < 1_200; elapsedMillis += 10) {
      long receivedBytes = silent.receivedBytes;
      cluster.runFor(10);
      heartbeatCount += silent.receivedBytes > receivedBytes ? 1 : 0;
    }
    assertThat(heartbeatCount).isEqualTo(4);
    assertThat(cluster.getCoordinator().getQueries().collectHeartbeatStatistics().timeoutNanos())
        .containsOnly(ControlSettings.DEFAULT.getMinSuspicionTimeoutNanos());

    long receivedBytes = silent.receivedBytes;
    cluster.runUntil(() -> silent.receivedBytes > receivedBytes, 300);
    cluster.network.cutLinks((sender, receiver) -> sender == silent);

    assertThat(cluster.runUntil(() -> countActiveSessions() < WORKER_COUNT, 2_000))
        .isBetween(1_180L, 1_300L);
  }

  @Test
  void workersThatJoinOneByOneShareTheirWrites() {
    int writeCount = cluster.store.stateWriteCount;

    for (int index = 0; index < 40; index++) {
      cluster.startWorker(WORKER_COUNT + index);
      cluster.runFor(50);
    }

    cluster.runUntil(() -> countActiveSessions() == WORKER_COUNT + 40, 800);
    assertThat(cluster.store.stateWriteCount - writeCount).isBetween(3, 5);
  }

  @Test
  void unansweredRequestsForTheStateBackOff() {
    TestWorker worker = cluster.workers.get(0);
    ClusterState state = worker.agent.getClusterState();
    Envelope notice =
        new Envelope(
            state.getClusterId(),
            cluster.getObserver().node.address(),
            new ControlMessage.VersionNotice(state.getVersion() + 1));
    List<Integer> requestMillis = new ArrayList<>();
    int[] sentCount = {0};
    cluster.network.cutLinks(
        (sender, receiver) -> {
          sentCount[0] += sender == worker ? 1 : 0;
          return false;
        });

    for (int elapsedMillis = 0; elapsedMillis < 11_000; elapsedMillis += 50) {
      sentCount[0] = 0;
      worker.agent.handleEnvelope(notice);
      if (sentCount[0] > 0) {
        requestMillis.add(elapsedMillis);
      }
      cluster.runFor(50);
    }

    // The worker's clock drifts, so each request can wait for one more notice.
    List<Integer> expectedIntervals = List.of(450, 900, 1_800, 3_600, 3_600);
    assertThat(requestMillis).hasSize(1 + expectedIntervals.size());
    for (int index = 0; index < expectedIntervals.size(); index++) {
      assertThat(requestMillis.get(index + 1) - requestMillis.get(index))
          .isBetween(expectedIntervals.get(index), expectedIntervals.get(index) + 50);
    }
  }

  @Test
  void snapshotsForAllWorkersKeepTheirBudget() {
    long receivedBytes = countReceivedBytes();
    for (TestWorker worker : cluster.workers) {
      Envelope request =
          new Envelope(
              worker.agent.getClusterState().getClusterId(),
              worker.node.address(),
              new ControlMessage.StateRequest(-1));
      cluster.getObserver().handleMessage(MessageCodec.encodeEnvelope(request));
    }

    cluster.runFor(100);

    assertThat(countReceivedBytes() - receivedBytes).isBetween(15_000_000L, 25_000_000L);
  }

  @Test
  void workerThatWaitsForItsSnapshotKeepsItsSession() {
    TestWorker joining = cluster.startWorker(WORKER_COUNT);
    Runnable heal = cluster.network.cutLinks((sender, receiver) -> receiver == joining);
    cluster.runFor(7_000);
    heal.run();

    cluster.runUntil(joining.agent::isReady, 1_000);
    assertThat(joining.agent.getClusterState().getHeader().lastSessionId())
        .isEqualTo(WORKER_COUNT + 1);
  }

  @Test
  void gapsAndTheAgeOfHealthReportsIncludeTheLongerInterval() {
    ClusterState state = cluster.getCoordinator().getClusterState();
    SessionHealth health = new SessionHealth(1, 0);
    health.recordHeartbeat(createHeartbeat(0), state, 0);

    health.recordHeartbeat(createHeartbeat(460), state, TestScheduler.toNanos(460));
    assertThat(health.countFaultSigns(TestScheduler.toNanos(460))).isZero();
    assertThat(health.isRecent(TestScheduler.toNanos(460 + 740))).isTrue();
    assertThat(health.isRecent(TestScheduler.toNanos(460 + 750))).isFalse();

    health.recordHeartbeat(createHeartbeat(930), state, TestScheduler.toNanos(930));
    assertThat(health.countFaultSigns(TestScheduler.toNanos(930))).isOne();
  }

  private static ControlMessage.Heartbeat createHeartbeat(long sendMillis) {
    SendTime sendTime = new SendTime(TestScheduler.toNanos(sendMillis), sendMillis);
    return new ControlMessage.Heartbeat(
        1, sendTime, 0, 0, WorkerHealth.NORMAL, LeaseStatus.UNKNOWN);
  }

  @Test
  void loadReportWaitsForTheNextHeartbeat() {
    TestWorker worker = cluster.workers.get(0);
    List<Long> sendNanos = new ArrayList<>();
    cluster.network.cutLinks(
        (sender, receiver) -> {
          if (sender == worker) {
            sendNanos.add(cluster.scheduler.getNanos());
          }
          return false;
        });
    cluster.runUntil(() -> !sendNanos.isEmpty(), 300);
    cluster.runFor(100);
    sendNanos.clear();

    worker.reportLoad(task -> 0);
    cluster.runFor(300);

    assertThat(sendNanos).hasSize(2).containsOnly(sendNanos.get(0));
  }

  private long countReceivedBytes() {
    return cluster.workers.stream().mapToLong(worker -> worker.receivedBytes).sum();
  }

  private int countActiveSessions() {
    return cluster.getCoordinator().getClusterState().listActiveSessions().size();
  }
}
