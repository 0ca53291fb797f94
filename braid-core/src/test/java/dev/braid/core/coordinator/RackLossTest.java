package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RackLossTest {
  private static final int WORKERS_PER_RACK = 15;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void twoRacksAreRevokedAtOnceAndTheirTasksSpreadOverAllSurvivors(int rackCount) {
    TestCluster cluster = new TestCluster(1, 3, rackCount * WORKERS_PER_RACK, rackCount);
    cluster.checksEpochs = false;
    cluster.awaitWorkers();
    cluster.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 30, rackCount * 120));
    cluster.awaitRunningJob(5000);
    cluster.runFor(2000);
    List<TaskStatus> before = cluster.listTasks();
    List<Integer> countsBefore = cluster.countTasksPerWorker();

    killRack(cluster, "rack-0");
    cluster.runFor(500);
    killRack(cluster, "rack-1");

    cluster.awaitRunningJob(1200);
    List<TaskStatus> after = cluster.listTasks();
    for (int index = 0; index < before.size(); index++) {
      boolean isLost = List.of("rack-0", "rack-1").contains(before.get(index).worker().rack());
      assertThat(after.get(index).epoch() > 1)
          .as("%s restarted", after.get(index))
          .isEqualTo(isLost);
    }
    List<Integer> gains =
        IntStream.range(0, countsBefore.size())
            .filter(index -> cluster.workers.get(index).isAlive)
            .mapToObj(index -> cluster.countTasksPerWorker().get(index) - countsBefore.get(index))
            .toList();
    assertThat(Collections.max(gains) - Collections.min(gains)).isLessThanOrEqualTo(4);
  }

  private static void killRack(TestCluster cluster, String rack) {
    cluster.workers.stream()
        .filter(worker -> worker.node.rack().equals(rack))
        .forEach(cluster::killProcess);
  }
}
