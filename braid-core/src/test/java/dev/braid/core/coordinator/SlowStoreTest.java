package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The store takes seconds for each write of the state, one after another. Times are simulated. */
class SlowStoreTest {
  private final TestCluster cluster = TestCluster.startWithJob(3, 6);

  @ParameterizedTest
  @CsvSource({"1000,30", "4000,30", "4000,1500"})
  void eachChangeIsWrittenOnceAfterTheFirstSlowWrite(long writeMillis, long readMillis) {
    cluster.store.serialWriteMillis = writeMillis;
    cluster.store.getLatencyMillis = process -> readMillis;
    loseWorker(0, 40 * writeMillis);
    cluster.runUntil(() -> !cluster.store.hasQueuedWrites(), 40 * writeMillis);
    cluster.runFor(2 * readMillis);
    int writeCount = cluster.store.stateWriteCount;
    long version = getVersion();

    long recoveryMillis = loseWorker(1, 40 * writeMillis);

    cluster.runFor(3 * writeMillis);
    assertThat(cluster.store.stateWriteCount - writeCount).isEqualTo(getVersion() - version);
    assertThat(recoveryMillis).isLessThan(writeMillis + readMillis + 500);
  }

  @Test
  void backupWritesAtOnceWhenTheWriterDiesDuringASlowWrite() {
    cluster.store.serialWriteMillis = 2000;
    loseWorker(0, 60_000);
    cluster.runUntil(() -> !cluster.store.hasQueuedWrites(), 60_000);
    cluster.runFor(100);
    cluster.killProcess(cluster.workers.get(1));
    cluster.runFor(1000);
    int writeCount = cluster.store.stateWriteCount;

    cluster.killProcess(cluster.coordinators.get(0));

    cluster.runUntil(() -> cluster.store.stateWriteCount > writeCount, 300);
  }

  /** Returns the milliseconds until the job runs again. */
  private long loseWorker(int index, long timeoutMillis) {
    cluster.killProcess(cluster.workers.get(index));
    cluster.runFor(50);
    return 50 + cluster.awaitRunningJob(timeoutMillis);
  }

  private long getVersion() {
    return cluster.getCoordinator().getClusterState().getVersion();
  }
}
