package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.host.TaskAssignment;
import dev.braid.core.host.TaskState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Scripted schedules in which a revoked worker keeps its lease for as long as it can. The cluster
 * checks after every event that no successor is fenced while it does.
 */
class LeaseRaceTest {
  private final TestCluster cluster = TestCluster.startWithJob(3, 4);
  private final TestWorker failedWorker = cluster.workers.get(0);
  private final TestCoordinator first = cluster.coordinators.get(0);
  private final TestCoordinator second = cluster.coordinators.get(1);
  private final TestCoordinator third = cluster.coordinators.get(2);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void thirdEpochWaitsForTheRevokedSessionOfTheFirst(boolean movesAgain) {
    revokeFailedWorkerUnnoticed();
    TestWorker successor = cluster.workers.get(1);
    TestWorker.Epoch waiting = successor.epochs.get(successor.epochs.size() - 1);
    assertThat(waiting.assignment.isFenced()).isFalse();

    if (movesAgain) {
      cluster.killProcess(successor);
    } else {
      successor.endEpoch(waiting, TaskState.STOPPED, "restart");
    }
    cluster.runFor(100);

    assertThat(failedWorker.agent.isReady()).isTrue();
    assertThat(listAssignments())
        .filteredOn(task -> task.task().equals(waiting.assignment.task()) && task.epoch() == 3)
        .singleElement()
        .matches(task -> !task.isFenced());
    cluster.awaitRunningJob(2000);
  }

  @Test
  void restartedCoordinatorsWaitOutTheGrantsOfTheirPredecessors() {
    revokeFailedWorkerUnnoticed();
    IntStream.range(0, 3).forEach(cluster::restartCoordinator);

    cluster.runFor(400);

    assertThat(cluster.getCoordinator().isReady()).isTrue();
    assertThat(failedWorker.agent.isReady()).isTrue();
    cluster.awaitRunningJob(2000);
  }

  /** The replaced coordinator does not even pause, so it keeps granting. */
  @Test
  void replacementConfirmsNothingWhileItsPredecessorAndAnUninformedPeerGrant() {
    cluster.store.isUnreachable = process -> process == first || process == third;
    cluster.network.isolateProcesses(first, third, failedWorker);
    cluster.replaceCoordinator(0);
    cluster.runFor(20_000);

    assertThat(second.coordinator.getClusterState().listWorkerNodes())
        .doesNotContain(failedWorker.node);
    assertThat(failedWorker.agent.isReady()).isTrue();

    cluster.network.healLinks();
    cluster.store.isUnreachable = process -> false;
    long exitMillis = cluster.runUntil(() -> first.fatalError != null, 500);
    assertThat(first.fatalError).contains("was replaced");
    cluster.awaitRunningJob(3000 - exitMillis);
  }

  /** The uninformed coordinator knows of the replacement, but not of the revocation. */
  @Test
  void workerStopsCountingAReplacedCoordinatorOnceAnotherKnowsOfIt() {
    cluster.store.isUnreachable = process -> process == first;
    cluster.network.cutLinks((from, to) -> to == first && from != failedWorker);
    TestCoordinator replacement = cluster.replaceCoordinator(0);
    cluster.runFor(2000);

    cluster.store.isUnreachable = process -> process == first || process == third;
    cluster.network.isolateProcesses(first, third, failedWorker);
    cluster.runFor(5000);

    assertThat(first.coordinator.isReady()).isTrue();
    assertThat(third.coordinator.isReady()).isTrue();
    assertThat(failedWorker.agent.isReady()).isFalse();
    assertThat(replacement.coordinator.getQueries().findJob(TestCluster.JOB_NAME).state())
        .isEqualTo(JobStatus.State.RUNNING);
  }

  @Test
  void takeoverDelayStartsWhenAMajorityIsReplacedAndNotAtTheFirstReplacement() {
    cluster.store.isUnreachable = process -> process == first || process == second;
    cluster.network.isolateProcesses(first, second, failedWorker);
    cluster.replaceCoordinatorWithDirectory(0);
    cluster.runFor(20_000);

    cluster.replaceCoordinatorWithDirectory(1);
    cluster.runFor(800);
    assertThat(failedWorker.agent.isReady()).isTrue();
    cluster.store.isUnreachable = process -> false;

    cluster.runFor(5000);
    cluster.awaitRunningJob(3000);
    assertThat(first.fatalError).contains("was replaced");
  }

  @Test
  void pausedMajorityThatWasReplacedGrantsNothingWhenItWakes() {
    List<TestProcess> oldSide = List.of(first, second, third, failedWorker);
    oldSide.forEach(process -> process.pauseProcess(10_000));
    cluster.network.isolateProcesses(first, second, third, failedWorker);
    cluster.store.isUnreachable = oldSide::contains;
    IntStream.range(0, 3).forEach(cluster::replaceCoordinatorWithDirectory);
    cluster.runFor(1000);

    cluster.awaitRunningJob(8000);

    cluster.assertHoldsFor(15_000, () -> !failedWorker.agent.isReady());
  }

  @Test
  void runningMajorityThatWasReplacedStopsBeforeItsReplacementsConfirm() {
    cluster.network.isolateProcesses(first, second, third, failedWorker);
    IntStream.range(0, 3).forEach(cluster::replaceCoordinatorWithDirectory);
    // A second process with the failed worker's id gets it revoked at once. Both stay under the R6
    // check.
    cluster.startWorker(0);
    cluster.workers.add(failedWorker);
    cluster.store.isUnreachable = List.of(first, second, third)::contains;
    cluster.runFor(1500);
    cluster.store.isUnreachable = process -> false;

    cluster.runFor(500);

    assertThat(List.of(first, second, third)).allMatch(process -> process.fatalError != null);
    cluster.awaitRunningJob(8000);
  }

  /** The worker gets every earlier update again, in reverse order. */
  @Test
  void delayedPlacementsAndGrantsRestartNothingOnTheFirstWorker() {
    List<byte[]> recorded = new ArrayList<>();
    TestWorker worker = cluster.startWorker(4);
    cluster.network.addProcess(
        new TestProcess(cluster, worker.node) {
          @Override
          void handleMessage(byte[] message) {
            recorded.add(0, message);
          }

          @Override
          long step() {
            return NEVER;
          }
        });
    cluster.runFor(500);
    cluster.killProcess(failedWorker);
    cluster.awaitRunningJob(2000);
    assertThat(worker.epochs).isNotEmpty();
    worker.pauseProcess(4000);
    cluster.runFor(5000);

    List.copyOf(recorded)
        .forEach(message -> worker.submitAction(0, () -> worker.handleMessage(message)));

    cluster.assertHoldsFor(2000, () -> worker.epochs.isEmpty() && cluster.isJobRunning());
  }

  /** Gets the failed worker revoked right after a grant, and keeps it from hearing of that. */
  private void revokeFailedWorkerUnnoticed() {
    long receivedBytes = failedWorker.receivedBytes;
    cluster.runUntil(() -> failedWorker.receivedBytes > receivedBytes, 200);
    cluster.runFor(10);
    cluster.network.isolateProcesses(failedWorker);
    for (TestCoordinator process : cluster.coordinators) {
      process.submitAction(
          0, () -> process.coordinator.handleConnectionClosed(failedWorker.node.address()));
    }
    cluster.runFor(50);
    assertThat(first.coordinator.getClusterState().listWorkerNodes())
        .doesNotContain(failedWorker.node);
  }

  private List<TaskAssignment> listAssignments() {
    return cluster.workers.stream()
        .flatMap(worker -> worker.epochs.stream())
        .map(epoch -> epoch.assignment)
        .toList();
  }
}
