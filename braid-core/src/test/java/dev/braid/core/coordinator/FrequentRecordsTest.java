package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.CheckpointRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One coordinator's store requests take longer than the interval between checkpoint records. */
class FrequentRecordsTest {
  /** A backup writer checks for work at this interval, so timing alone can add as much. */
  private static final long BACKUP_DELAY_MILLIS = 300;

  @Test
  void slowCoordinatorStoresItsOperation() {
    TestCluster cluster = startCluster(2, 1200, /* hasRecords= */ true);

    assertThat(cluster.submitJob(TestCluster.createSubmission("other", 1, 2)).name())
        .isEqualTo("other");
  }

  @Test
  void slowCoordinatorRegistersAsAReplacement() {
    TestCluster cluster = startCluster(2, 800, /* hasRecords= */ true);
    cluster.killProcess(cluster.coordinators.get(2));

    TestCoordinator replacement = cluster.replaceCoordinator(2);
    cluster.runFor(20_000);

    assertThat(replacement.coordinator.isReady()).isTrue();
  }

  /** The write of a record includes every step of a recovery that is due. */
  @ParameterizedTest
  @CsvSource({"0, 600", "0, 1200", "1, 600", "1, 1200", "2, 1200"})
  void recordsDoNotDelayARecovery(int slowIndex, long latencyMillis) {
    long baselineMillis =
        measureRecoveryMillis(startCluster(slowIndex, latencyMillis, /* hasRecords= */ false));

    assertThat(
            measureRecoveryMillis(startCluster(slowIndex, latencyMillis, /* hasRecords= */ true)))
        .isLessThanOrEqualTo(baselineMillis + BACKUP_DELAY_MILLIS);
  }

  private static long measureRecoveryMillis(TestCluster cluster) {
    cluster.killProcess(cluster.workers.get(3));
    return cluster.awaitRunningJob(30_000);
  }

  private static TestCluster startCluster(int slowIndex, long latencyMillis, boolean hasRecords) {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    String nodeId = cluster.coordinators.get(slowIndex).node.id();
    cluster.store.getLatencyMillis =
        process -> process.node.id().equals(nodeId) ? latencyMillis : TestStore.LATENCY_MILLIS;
    if (hasRecords) {
      reportHorizons(cluster, 1);
    }
    cluster.runFor(3000);
    return cluster;
  }

  private static void reportHorizons(TestCluster cluster, long horizonMillis) {
    cluster.workers.get(0).reportCheckpoints(CheckpointRecord.ofExpiry(true, horizonMillis));
    cluster.scheduler.scheduleEvent(
        TestScheduler.toNanos(50), () -> reportHorizons(cluster, horizonMillis + 1));
  }
}
