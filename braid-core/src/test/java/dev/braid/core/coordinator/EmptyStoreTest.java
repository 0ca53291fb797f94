package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.coordinator.store.RecordedVersion;
import dev.braid.core.coordinator.store.StoredState;
import dev.braid.core.placement.ClusterState;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EmptyStoreTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void coordinatorThatRestartsOnAnEmptyStoreDoesNotSpeakForTheCluster(int coordinatorCount) {
    TestCluster cluster = TestCluster.startWithJob(coordinatorCount, 2);
    assertThat(cluster.getCoordinator().isClusterEstablished()).isTrue();
    cluster.coordinators.forEach(cluster::killProcess);
    cluster.runFor(1000);
    cluster.store.objects.clear();

    Coordinator restarted = cluster.restartCoordinator(0).coordinator;

    cluster.assertHoldsFor(5000, () -> !restarted.isClusterEstablished());
  }

  /** Some servers ignore the condition of a write if the object is absent. */
  @Test
  void minorityOnAnEmptyStoreAdmitsNoWorker() {
    TestCluster cluster = TestCluster.startWithJob(3, 1);
    cluster.coordinators.forEach(cluster::killProcess);
    cluster.workers.forEach(cluster::killProcess);
    cluster.runFor(1000);
    cluster.store.objects.clear();

    cluster.restartCoordinator(0);
    TestWorker worker = cluster.startWorker(0);

    cluster.assertHoldsFor(5000, () -> worker.agent.getClusterState().getVersion() == 0);
  }

  @Test
  void stateThatWasFoundDeletedIsNotWritten() {
    TestCluster cluster = TestCluster.startWithJob(3, 2);
    cluster.store.objects.clear();
    cluster.runFor(3000);
    int writeCount = cluster.store.stateWriteCount;

    cluster.killProcess(cluster.workers.get(0));
    cluster.runFor(5000);

    assertThat(cluster.store.stateWriteCount).isEqualTo(writeCount);
  }

  @Test
  void restartedCoordinatorDoesNotRepeatAWriteThatTheStoreHasLost() {
    TestCluster cluster = TestCluster.startWithJob(3, 3);
    var earlierObject = cluster.store.objects.get(StoredState.OBJECT_NAME);
    cluster.killProcess(cluster.workers.get(0));
    cluster.runFor(5000);

    cluster.store.objects.put(StoredState.OBJECT_NAME, earlierObject);
    cluster.restartCoordinator(0);
    cluster.runFor(2000);
    cluster.startWorker(3);
    cluster.runFor(20_000);

    assertThat(cluster.store.objects.get(StoredState.OBJECT_NAME)).isSameAs(earlierObject);
  }

  @Test
  void restartedCoordinatorsDoNotRepeatALostWriteThatOnlyWorkersKnow() {
    TestCluster cluster = TestCluster.startWithJob(3, 3);
    var earlierObject = cluster.store.objects.get(StoredState.OBJECT_NAME);
    cluster.killProcess(cluster.workers.get(0));
    cluster.runFor(5000);

    cluster.store.objects.put(StoredState.OBJECT_NAME, earlierObject);
    IntStream.range(0, 3).forEach(cluster::restartCoordinator);
    cluster.runFor(20_000);

    assertThat(cluster.store.objects.get(StoredState.OBJECT_NAME)).isSameAs(earlierObject);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coordinatorsThatHaveRecordedALostWriteExit(boolean isLost) {
    TestCluster cluster = TestCluster.startWithJob(3, 3);
    var earlierObject = cluster.store.objects.get(StoredState.OBJECT_NAME);
    cluster.killProcess(cluster.workers.get(0));
    cluster.runFor(5000);
    ClusterState state = cluster.getCoordinator().getClusterState();
    RecordedVersion recorded = new RecordedVersion(state.getClusterId(), state.getVersion(), "f");
    cluster.coordinators.forEach(cluster::killProcess);
    cluster.workers.forEach(cluster::killProcess);
    cluster.runFor(1000);
    if (isLost) {
      cluster.store.objects.put(StoredState.OBJECT_NAME, earlierObject);
    }
    int writeCount = cluster.store.stateWriteCount;

    for (int index = 0; index < 3; index++) {
      cluster.restartCoordinator(index).coordinator.requireStateVersion(recorded);
    }
    cluster.startWorker(0);
    cluster.runFor(20_000);

    assertThat(cluster.coordinators).allMatch(process -> (process.fatalError != null) == isLost);
    assertThat(cluster.store.stateWriteCount == writeCount).isEqualTo(isLost);
  }

  @Test
  void stateThatReturnsOnAServerThatIgnoresTheConditionIsTheNextVersion() {
    TestCluster cluster = TestCluster.startWithJob(3, 2);
    int writeCount = cluster.store.stateWriteCount;
    cluster.killProcess(cluster.workers.get(0));
    cluster.runUntil(() -> cluster.store.stateWriteCount > writeCount, 5000);

    long deletedVersion = cluster.getCoordinator().getClusterState().getVersion();
    cluster.store.ignoresConditions = true;
    cluster.store.objects.clear();
    cluster.runFor(2 * TestStore.LATENCY_MILLIS);

    cluster.store.ignoresConditions = false;

    byte[] content = cluster.store.objects.get(StoredState.OBJECT_NAME).content();
    assertThat(StoredState.decodeObject(content).snapshot().version())
        .isEqualTo(deletedVersion + 1);
    cluster.awaitRunningJob(5000);
  }
}
