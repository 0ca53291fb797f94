package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.health.ExternalService;
import dev.braid.core.health.HealthMonitor;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.WorkerSession;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Most of 120 workers have no source or sink task. Times are simulated. */
class KafkaProbeSampleTest {
  private final TestCluster cluster = TestCluster.startWithJob(3, 120);

  @Test
  void onlyTheSampleAndTheWorkersWithKafkaTasksProbe() {
    List<TestWorker> probingWorkers = listProbingWorkers();

    assertThat(probingWorkers)
        .containsAll(listKafkaWorkers())
        .hasSizeBetween(
            HealthMonitor.KAFKA_SAMPLE_SIZE,
            HealthMonitor.KAFKA_SAMPLE_SIZE + listKafkaWorkers().size());
  }

  @Test
  void outageOfKafkaMovesNothing() {
    cluster.workers.forEach(KafkaProbeSampleTest::cutOffFromKafka);
    cluster.runFor(60_000);
    cluster.workers.forEach(worker -> worker.prober.unreachableServices.clear());
    cluster.runFor(5000);

    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  @Test
  void tasksLeaveWhenAllTheirWorkersLoseKafka() {
    List<TestWorker> kafkaWorkers = listKafkaWorkers();

    kafkaWorkers.forEach(KafkaProbeSampleTest::cutOffFromKafka);
    cluster.runFor(3000);

    assertThat(listKafkaWorkers()).doesNotContainAnyElementsOf(kafkaWorkers);
    cluster.awaitRunningJob(2000);
  }

  /** The coordinators do not know of these workers' cut until one of them gets a task. */
  @Test
  void tasksLeaveAWorkerThatLostKafkaWhileItDidNotProbe() {
    List<TestWorker> probingWorkers = listProbingWorkers();
    List<TestWorker> cutWorkers =
        cluster.workers.stream().filter(worker -> !probingWorkers.contains(worker)).toList();
    cutWorkers.forEach(KafkaProbeSampleTest::cutOffFromKafka);

    listKafkaWorkers().forEach(cluster::killProcess);
    cluster.runFor(3000);
    List<TestWorker> successors = listKafkaWorkers().stream().filter(cutWorkers::contains).toList();
    assertThat(successors).isNotEmpty();
    cluster.runFor(5000);

    assertThat(listKafkaWorkers()).doesNotContainAnyElementsOf(successors);
  }

  private static void cutOffFromKafka(TestWorker worker) {
    worker.prober.unreachableServices.add(ExternalService.Kind.KAFKA);
  }

  private List<TestWorker> listProbingWorkers() {
    cluster.runFor(3000);
    cluster.workers.forEach(worker -> worker.prober.kafkaProbeCount = 0);
    cluster.runFor(10_000);
    return cluster.workers.stream().filter(worker -> worker.prober.kafkaProbeCount > 0).toList();
  }

  private List<TestWorker> listKafkaWorkers() {
    ClusterState state = cluster.getCoordinator().getClusterState();
    List<String> workerIds =
        state.listPlacements().stream()
            .filter(task -> List.of(TaskKind.SOURCE, TaskKind.SINK).contains(task.task().kind()))
            .map(task -> state.findSession(task.session()))
            .filter(Objects::nonNull)
            .map(WorkerSession::getNode)
            .map(node -> node.id())
            .toList();
    return cluster.workers.stream().filter(worker -> workerIds.contains(worker.node.id())).toList();
  }
}
