package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.load.LoadMeasurement;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Moves without a fault are limited, and moves after faults are not. Times are simulated. */
class MoveBudgetTest {
  @ParameterizedTest
  @CsvSource({"0, 3", "0.85, 1"})
  void workersThatAreSlowOnlyWithTasksAreNotRelievedInTurn(
      double foreignUtilization, int expectedCount) {
    TestCluster cluster = startCluster(30, 30, 60);
    LoadMeasurement load = new LoadMeasurement(1000, 2, 1, 0, 0, foreignUtilization, List.of());
    Set<TestWorker> relievedWorkers = new HashSet<>();

    for (int second = 0; second < 180; second++) {
      cluster.workers.forEach(
          worker -> worker.submitAction(0, () -> worker.agent.reportLoad(load)));
      cluster.workers.forEach(worker -> worker.prober.delayMillis = 0);
      cluster.workers.stream()
          .filter(worker -> !worker.epochs.isEmpty())
          .limit(2)
          .forEach(worker -> worker.prober.delayMillis = 200);
      cluster.runFor(1000);
      cluster.workers.stream()
          .filter(worker -> worker.epochs.isEmpty())
          .forEach(relievedWorkers::add);
    }

    assertThat(relievedWorkers.size()).as("relieved workers").isEqualTo(expectedCount);
  }

  @Test
  void workersThatStaySlowWithoutTasksAreAllRelieved() {
    TestCluster cluster = startCluster(30, 30, 60);
    List<TestWorker> lossyWorkers = cluster.workers.subList(0, 6);

    lossyWorkers.forEach(worker -> worker.prober.delayMillis = 200);

    cluster.runUntil(
        () -> lossyWorkers.stream().allMatch(worker -> worker.epochs.isEmpty()), 20_000);
  }

  @Test
  void replacementsTakeTasksWhileAWorkerIsLostEveryThirtySeconds() {
    TestCluster cluster = startCluster(4, 4, 18);
    int taskCount = cluster.listTasks().size();

    for (int round = 0; round < 15; round++) {
      replaceWorker(cluster, 1 + round % 3);
    }

    assertThat(Collections.max(cluster.countTasksPerWorker()))
        .as("%s", cluster.countTasksPerWorker())
        .isLessThanOrEqualTo(taskCount / 3);
  }

  @Test
  void replacementsGetTheirShareAfterTheDelayAndNoOtherWorkerGetsAPlannedMove() {
    TestCluster cluster = startCluster(60, 30, 600);
    int share = cluster.listTasks().size() / 60;
    Set<Integer> moveTargetIndexes = new HashSet<>();

    for (int round = 0; round < 6; round++) {
      cluster.killProcess(cluster.workers.get(round));
      cluster.runFor(5000);
      cluster.startWorker(round);
      List<Integer> taskCounts = countTasks(cluster);
      cluster.runFor(25_000);
      List<Integer> laterCounts = countTasks(cluster);
      IntStream.range(0, 60)
          .filter(index -> laterCounts.get(index) > taskCounts.get(index))
          .forEach(moveTargetIndexes::add);
    }

    assertThat(moveTargetIndexes).containsExactlyInAnyOrder(0, 1, 2, 3);
    assertThat(countTasks(cluster).subList(0, 4)).allMatch(count -> count >= share);
  }

  private static List<Integer> countTasks(TestCluster cluster) {
    return cluster.workers.stream().map(worker -> worker.epochs.size()).toList();
  }

  private static void replaceWorker(TestCluster cluster, int index) {
    cluster.killProcess(cluster.workers.get(index));
    cluster.runFor(5000);
    cluster.startWorker(index);
    cluster.runFor(25_000);
  }

  private static TestCluster startCluster(int workerCount, int sourceCount, int aggregateCount) {
    TestCluster cluster = new TestCluster(1, 3, workerCount, workerCount);
    cluster.checksEpochs = false;
    cluster.awaitWorkers();
    cluster.submitJob(
        TestCluster.createSubmission(TestCluster.JOB_NAME, sourceCount, aggregateCount));
    cluster.awaitRunningJob(2000);
    cluster.runFor(70_000);
    return cluster;
  }
}
