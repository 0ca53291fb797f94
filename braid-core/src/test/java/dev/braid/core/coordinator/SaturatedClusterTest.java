package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.health.WorkerThread;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lack of CPU time that many workers share is no fault of one of them. Times are simulated. */
class SaturatedClusterTest extends PartialFailureFixture {
  @Test
  void stallOfMostWorkersRevokesNone() {
    for (int index = 2; index < WORKER_COUNT; index++) {
      workers.get(index).pauseProcess(2000 + 40L * index);
    }
    cluster.runFor(10_000);

    assertNothingHasMoved();
  }

  @Test
  void workerThatIsLostDuringAStallOfMostWorkersIsRevokedAfterTheLongestTimeout() {
    workers.get(2).isAlive = false;
    workers.subList(3, WORKER_COUNT).forEach(worker -> worker.pauseProcess(2500));
    cluster.runFor(3800);

    assertThat(listRevokedWorkers()).containsExactly(workers.get(2));
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "25, 0"})
  void saturatedWorkersWithoutALeaseAreRevokedOnlyIfTheyAreFew(int count, int expectedCount) {
    List<TestWorker> group = workers.subList(0, count);
    markSaturated(group);
    Runnable heal =
        cluster.network.cutLinks(
            (sender, receiver) -> sender instanceof TestCoordinator && group.contains(receiver));
    cluster.runFor(20_000);
    heal.run();
    cluster.runFor(5000);

    assertThat(listRevokedWorkers()).hasSize(expectedCount);
  }

  @Test
  void saturatedWorkerSurvivesItsFirstStall() {
    markSaturated(workers.subList(0, 1));
    cluster.runFor(10_000);

    workers.get(0).pauseProcess(1500);
    cluster.runFor(5000);

    assertNothingHasMoved();
  }

  @Test
  void workerWithStolenTimeSurvivesAStallAFewSecondsLater() {
    cluster.runFor(10_000);
    workers.get(0).prober.stolenPercent = 25;
    cluster.runFor(1000);
    workers.get(0).prober.stolenPercent = 0;
    cluster.runFor(5000);

    workers.get(0).pauseProcess(1500);
    cluster.runFor(5000);

    assertNothingHasMoved();
  }

  @Test
  void saturatedWorkerSurvivesRetransmissionsButNotACut() {
    List<TestWorker> group = workers.subList(0, 1);
    markSaturated(group);
    Runnable heal = cutOffGroup(group);
    cluster.runFor(2600);
    heal.run();
    cluster.runFor(10_000);
    assertNothingHasMoved();

    cutOffGroup(group);
    waitUntilTasksLeave(group, 4000);
  }

  @ParameterizedTest
  @CsvSource({"10, 400", "30, 1200"})
  void moderateDelayOfASaturatedWorkerMovesNothing(int saturatedCount, long delayMillis) {
    markSaturated(workers.subList(0, saturatedCount));
    workers.get(3).prober.delayMillis = delayMillis;
    cluster.runFor(30_000);

    assertNothingHasMoved();
  }

  @Test
  void workersThatAreSlowInTurnAreNotRelieved() {
    markSaturated(workers.subList(0, 14));
    workers.subList(0, 14).forEach(worker -> worker.prober.delayMillis = 300);
    cluster.runFor(5000);

    for (int index = 0; index < 28; index += 2) {
      workers.forEach(worker -> worker.prober.delayMillis = 0);
      workers
          .subList(index % 14, index % 14 + 2)
          .forEach(worker -> worker.prober.delayMillis = 700);
      cluster.runFor(6000);
    }

    assertNothingHasMoved();
  }

  @Test
  void slowSaturatedWorkerHandsItsTasksOnlyToWorkersWithHeadroom() {
    markSaturated(workers.subList(0, 14));
    List<Integer> saturatedTaskCounts = countTasks(workers.subList(1, 14));
    workers.get(0).prober.delayMillis = 700;

    waitUntilTasksLeave(workers.subList(0, 1), 12_000);

    assertThat(countTasks(workers.subList(1, 14))).isEqualTo(saturatedTaskCounts);
  }

  @Test
  void verySlowWorkerIsRelievedInASaturatedCluster() {
    markSaturated(workers);
    workers.get(0).prober.lagMillis.put(WorkerThread.TASKS, 2000L);

    waitUntilTasksLeave(workers.subList(0, 1), 12_000);

    assertThat(listRevokedWorkers()).isEmpty();
  }

  private void markSaturated(List<TestWorker> group) {
    group.forEach(worker -> worker.prober.isSaturated = true);
    cluster.runFor(500);
  }

  private static List<Integer> countTasks(List<TestWorker> group) {
    return group.stream().map(worker -> worker.epochs.size()).toList();
  }
}
