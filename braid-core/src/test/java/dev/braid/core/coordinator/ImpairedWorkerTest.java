package dev.braid.core.coordinator;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.health.ExternalService;
import dev.braid.core.health.WorkerThread;
import dev.braid.core.job.TaskKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Known issues in which impaired workers keep tasks that should leave, or lose others. */
class ImpairedWorkerTest extends PartialFailureFixture {
  private static final String MANY_WORKERS_ISSUE = "No task moves if too many workers are impaired";

  @Test
  void tasksLeaveAMajorityWithoutKafka() {
    List<TestWorker> group = workers.subList(0, 20);
    group.forEach(worker -> worker.prober.unreachableServices.add(ExternalService.Kind.KAFKA));
    cluster.runFor(20_000);

    expectTasksToStay(MANY_WORKERS_ISSUE, group);
  }

  @Test
  void tasksLeaveManySlowWorkers() {
    List<TestWorker> group = workers.subList(0, 12);
    group.forEach(worker -> worker.prober.lagMillis.put(WorkerThread.TASKS, 3000L));
    cluster.runFor(20_000);

    expectTasksToStay(MANY_WORKERS_ISSUE, group);
  }

  @Test
  void tasksLeaveAMajorityOfIsolatedWorkers() {
    List<TestWorker> group = workers.subList(0, 24);
    cutWorkerLinks((sender, receiver) -> group.contains(sender) || group.contains(receiver));
    cluster.runFor(20_000);

    expectTasksToStay(MANY_WORKERS_ISSUE, group);
  }

  @Test
  void tasksLeaveALossyWorkerWithinTwoSeconds() {
    TestWorker worker = workers.get(3);
    worker.prober.delayMillis = 200;
    cluster.runFor(2000);

    expectTasksToStay(
        "A lossy or starved worker keeps its tasks for several seconds", List.of(worker));
  }

  /** A result row waits for a sink's threads several times, so this lag delays it by seconds. */
  @Test
  void tasksLeaveAMildlyStarvedWorker() {
    TestWorker worker = workers.get(3);
    List.of(WorkerThread.KAFKA, WorkerThread.TASKS)
        .forEach(thread -> worker.prober.lagMillis.put(thread, 350L));

    cluster.runFor(30_000);

    expectTasksToStay(
        "A lossy or starved worker keeps its tasks for several seconds", List.of(worker));
  }

  @Test
  void ownersStayOnAWorkerWithoutKafka() {
    TestWorker worker =
        workers.stream()
            .filter(each -> countTasks(each, TaskKind.SOURCE) > 0)
            .findFirst()
            .orElseThrow();
    long ownerCount = countTasks(worker, TaskKind.AGGREGATE);
    assertThat(ownerCount).isPositive();
    worker.prober.unreachableServices.add(ExternalService.Kind.KAFKA);

    cluster.runFor(20_000);

    assertThat(countTasks(worker, TaskKind.SOURCE)).isZero();
    expectFailure(
        "A worker without Kafka also loses the tasks that need none",
        "remaining owners",
        () ->
            assertThat(countTasks(worker, TaskKind.AGGREGATE))
                .as("remaining owners")
                .isEqualTo(ownerCount));
  }

  private static long countTasks(TestWorker worker, TaskKind kind) {
    return worker.epochs.stream().filter(epoch -> epoch.assignment.task().kind() == kind).count();
  }

  private static void expectTasksToStay(String knownIssue, List<TestWorker> group) {
    String description = "tasks on impaired workers";
    int taskCount = group.stream().mapToInt(worker -> worker.epochs.size()).sum();
    expectFailure(knownIssue, description, () -> assertThat(taskCount).as(description).isZero());
  }
}
