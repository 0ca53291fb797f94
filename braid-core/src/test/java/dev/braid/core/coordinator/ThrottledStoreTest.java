package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The object store refuses or delays a part of the requests. Times are simulated. */
class ThrottledStoreTest {
  @Test
  void failoverTakesAtMostOneAndAHalfSecondsWhileHalfOfTheRequestsFail() {
    long[] failoverMillis =
        LongStream.rangeClosed(1, 100).map(ThrottledStoreTest::measureFailoverMillis).toArray();

    assertThat(LongStream.of(failoverMillis).summaryStatistics())
        .satisfies(
            statistics -> assertThat(statistics.getMax()).as("%s", statistics).isLessThan(1500));
  }

  @Test
  void slowWriteIsRepeatedBeforeItsTimeoutAndTakesEffectOnce() {
    TestCluster cluster = TestCluster.startWithJob(1, 4);
    int slowWriteCount = cluster.store.stateWriteCount + 1;
    long version = cluster.getCoordinator().getClusterState().getVersion();
    cluster.store.getLatencyMillis =
        process ->
            cluster.store.stateWriteCount == slowWriteCount ? 10_000 : TestStore.LATENCY_MILLIS;

    cluster.killProcess(cluster.workers.get(1));
    cluster.runFor(50);

    assertThat(50 + cluster.awaitRunningJob(20_000)).isLessThanOrEqualTo(1000);
    cluster.runFor(15_000);
    assertThat(cluster.getCoordinator().getClusterState().getVersion()).isEqualTo(version + 2);
    assertThat(cluster.listEpochs()).containsOnly(1, 2);
  }

  private static long measureFailoverMillis(long seed) {
    TestCluster cluster = new TestCluster(seed, 3, 4, 4);
    cluster.awaitWorkers();
    cluster.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 4, 8));
    cluster.awaitRunningJob(2000);
    cluster.store.faultProbability = 0.5;
    cluster.runFor(3000);

    cluster.killProcess(cluster.workers.get(1));
    cluster.runFor(50);
    return 50 + cluster.awaitRunningJob(30_000);
  }
}
