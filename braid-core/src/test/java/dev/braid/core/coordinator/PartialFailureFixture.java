package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.WorkerSession;
import java.util.List;
import java.util.function.BiPredicate;

/** A busy cluster of 30 workers in 10 racks, whose tasks all exchange packets. */
abstract class PartialFailureFixture {
  static final int WORKER_COUNT = 30;

  final TestCluster cluster = new TestCluster(1, 3, WORKER_COUNT, 10);
  final List<TestWorker> workers = cluster.workers;

  PartialFailureFixture() {
    cluster.checksEpochs = false;
    cluster.network.exchangesPackets = (worker, peer) -> true;
    cluster.awaitWorkers();
    cluster.submitJob(
        TestCluster.createSubmission(TestCluster.JOB_NAME, WORKER_COUNT, WORKER_COUNT));
    cluster.awaitRunningJob(2000);
    cluster.runFor(5000);
  }

  /** Drops the packets between workers that {@code isCut} selects, until the result is run. */
  Runnable cutWorkerLinks(BiPredicate<TestProcess, TestProcess> isCut) {
    return cluster.network.cutLinks(
        (sender, receiver) ->
            sender instanceof TestWorker
                && receiver instanceof TestWorker
                && isCut.test(sender, receiver));
  }

  Runnable cutOffGroup(List<TestWorker> group) {
    return cutWorkerLinks((sender, receiver) -> group.contains(sender) != group.contains(receiver));
  }

  /** Returns the workers that no longer have their first session. */
  List<TestWorker> listRevokedWorkers() {
    List<NodeInfo> keptNodes =
        cluster.getCoordinator().getClusterState().listActiveSessions().stream()
            .filter(session -> session.id() <= WORKER_COUNT)
            .map(WorkerSession::getNode)
            .toList();
    return workers.stream().filter(worker -> !keptNodes.contains(worker.node)).toList();
  }

  void waitUntilTasksLeave(List<TestWorker> group, long timeoutMillis) {
    cluster.runUntil(
        () ->
            group.stream()
                    .allMatch(
                        worker -> worker.epochs.stream().noneMatch(TestWorker.Epoch::canPublish))
                && cluster.isJobRunning(),
        timeoutMillis);
  }

  void assertNothingHasMoved() {
    assertThat(listRevokedWorkers()).isEmpty();
    assertThat(cluster.listEpochs()).containsOnly(1);
  }
}
