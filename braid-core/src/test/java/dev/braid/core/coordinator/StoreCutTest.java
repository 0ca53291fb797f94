package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.health.ExternalService;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Some workers miss the object store, as when one of its servers is overloaded. */
class StoreCutTest extends PartialFailureFixture {
  @Test
  void singleWorkerIsRevoked() {
    cutOffFromStore(workers.subList(0, 1));

    waitUntilTasksLeave(workers.subList(0, 1), 45_000);
  }

  @Test
  void severalWorkersKeepTheirPublishingTasksForFiveMinutes() {
    List<TestWorker> group = workers.subList(0, 7);
    cutOffFromStore(group);

    cluster.runFor(285_000);

    assertNothingHasMoved();
    waitUntilTasksLeave(group, 20_000);
  }

  @Test
  void onlyTheTaskThatWaitsForTheStoreLeavesItsWorker() {
    TestWorker worker = workers.get(0);
    int taskCount = worker.epochs.size();
    cutOffFromStore(workers.subList(0, 7));
    worker.stallsRestores = true;
    worker.endEpoch(
        worker.epochs.stream()
            .filter(epoch -> epoch.assignment.task().kind() == TaskKind.AGGREGATE)
            .findFirst()
            .orElseThrow(),
        TaskState.STOPPED,
        "a crash");

    cluster.runFor(45_000);

    assertThat(listRevokedWorkers()).isEmpty();
    assertThat(cluster.isJobRunning()).isTrue();
    assertThat(worker.epochs).hasSize(taskCount - 1);
    assertThat(cluster.listEpochs()).filteredOn(epoch -> epoch > 1).containsExactly(3);
  }

  private static void cutOffFromStore(List<TestWorker> group) {
    group.forEach(
        worker -> worker.prober.unreachableServices.add(ExternalService.Kind.OBJECT_STORE));
  }
}
