package dev.braid.core.coordinator;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.host.TaskAssignment;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.NodeInfo;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tasks that end their workers, and tasks that only share those workers. */
class CrashingTaskTest {
  private final TestCluster cluster = TestCluster.startWithJob(3, 3);
  private final TaskId task = TaskId.ofSource(0);

  @Test
  void onlyTheReportedTaskFailsAndStaysFailedThroughFurtherLosses() {
    endWorker(task, true);
    assertThat(cluster.isJobRunning()).isTrue();

    endWorker(task, true);
    assertOnlyTaskHasFailed(task);

    IntStream.range(0, 3).forEach(cluster::restartCoordinator);
    cluster.runFor(3000);
    endWorker(task, false);
    assertOnlyTaskHasFailed(task);
  }

  @Test
  void restartAndResumptionEachPermitOneAttempt() {
    endWorker(task, true);
    endWorker(task, true);

    cluster.<JobTopology>runOperation(
        (coordinator, callback) ->
            coordinator.getCommands().restartFailedTask(TestCluster.JOB_NAME, task, callback));
    cluster.awaitRunningJob(1000);
    endWorker(task, true);
    assertOnlyTaskHasFailed(task);

    assertThat(cluster.cancelJob(false)).as("has a final checkpoint").isFalse();
    cluster.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 4, 8));
    cluster.awaitRunningJob(1000);
  }

  @Test
  void tasksOfOneJobShareTheirAttempts() {
    endWorker(TaskId.ofSource(1), true);
    endWorker(task, true);

    assertOnlyTaskHasFailed(task);
  }

  @Test
  void crashesThatAreHoursApartFailNoTask() {
    endWorker(task, true);
    cluster.coordinators.forEach(process -> process.wallOffsetMillis += TimeUnit.HOURS.toMillis(2));
    endWorker(task, true);

    assertThat(cluster.isJobRunning()).isTrue();
  }

  @Test
  void reportOfAWorkerThatSurvivesDoesNotCount() {
    endWorker(task, true);
    cluster.workers.forEach(
        worker ->
            worker.epochs.forEach(epoch -> worker.agent.reportCrash(epoch.assignment, "heap")));
    cluster.runFor(20_000);
    endWorker(task, false);

    cluster.awaitRunningJob(15_000);
  }

  @Test
  void withdrawnReportsDoNotCountWhenTheirWorkersAreKilled() {
    for (int lossCount = 0; lossCount < 3; lossCount++) {
      TestWorker worker = findWorker(task);
      worker.agent.reportCrash(findAssignment(worker, task), "heap");
      cluster.runFor(2000);
      worker.agent.withdrawCrashReport(findAssignment(worker, task));
      cluster.runFor(5);
      endWorker(task, false);

      assertThat(cluster.isJobRunning()).isTrue();
    }
  }

  @Test
  void reportsOfSeveralTasksCountAsOneLostWorker() {
    TestWorker worker = findWorker(task);
    assertThat(worker.epochs).hasSizeGreaterThan(1);
    worker.epochs.forEach(epoch -> worker.agent.reportCrash(epoch.assignment, "heap"));
    cluster.runFor(5);
    endWorker(task, false);

    assertThat(cluster.isJobRunning()).isTrue();
    endWorker(task, true);
    assertOnlyTaskHasFailed(task);
  }

  @Test
  void reportCountsWhenAllWorkersStayDownPastItsLifetime() {
    endWorker(task, true);
    TestWorker worker = findWorker(task);
    worker.agent.reportCrash(findAssignment(worker, task), "java.lang.StackOverflowError");
    cluster.runFor(5);

    // Coordinators that receive no heartbeat at all revoke no session.
    cluster.workers.forEach(each -> each.isAlive = false);
    cluster.runFor(20_000);
    IntStream.range(0, 3).forEach(cluster::startWorker);
    cluster.runFor(20_000);

    assertOnlyTaskHasFailed(task);
  }

  @Test
  void taskDoesNotReachAThirdWorkerIfTheSecondReportOvertakesTheFirst() {
    TestWorker worker = findWorker(task);
    TaskAssignment assignment = findAssignment(worker, task);
    worker.pauseProcess(9000);
    cluster.runFor(5000);
    endWorker(task, true);
    assertThat(findStatus(task).worker()).isNull();

    worker.submitAction(
        0, () -> worker.agent.reportCrash(assignment, "java.lang.StackOverflowError"));
    cluster.runFor(3000);

    assertOnlyTaskHasFailed(task);
  }

  @Test
  void taskDoesNotReachAThirdWorkerBeforeALateSecondReport() {
    endWorker(task, true);
    TestWorker worker = findWorker(task);
    TaskAssignment assignment = findAssignment(worker, task);

    worker.pauseProcess(8000);
    cluster.runFor(7000);
    assertThat(findStatus(task).worker()).isNull();
    worker.submitAction(
        0, () -> worker.agent.reportCrash(assignment, "java.lang.StackOverflowError"));
    cluster.runFor(3000);

    assertOnlyTaskHasFailed(task);
  }

  @Test
  void taskDoesNotReachAThirdWorkerBeforeTwoLateReports() {
    for (long pauseMillis : new long[] {12_000, 8000}) {
      TestWorker worker = findWorker(task);
      TaskAssignment assignment = findAssignment(worker, task);
      worker.pauseProcess(pauseMillis);
      worker.submitAction(
          0, () -> worker.agent.reportCrash(assignment, "java.lang.StackOverflowError"));
      cluster.runFor(5000);
    }
    NodeInfo thirdWorker = findStatus(task).worker();

    expectFailure(
        "A task ends a third worker if two crash reports are late",
        "the task's third worker",
        () -> assertThat(thirdWorker).as("the task's third worker").isNull());
  }

  @Test
  void taskWhoseMachineIsLostAgainAndAgainNeverFails() {
    for (int lossCount = 0; lossCount < 20; lossCount++) {
      endWorker(task, false);
      assertThat(cluster.isJobRunning()).isTrue();
    }
  }

  /** Ends the process that runs {@code id}, and starts it again. */
  private void endWorker(TaskId id, boolean isCausedByTask) {
    TestWorker worker = findWorker(id);
    if (isCausedByTask) {
      worker.agent.reportCrash(findAssignment(worker, id), "java.lang.StackOverflowError");
      cluster.runFor(5);
    }
    cluster.killProcess(worker);
    cluster.startWorker(cluster.workers.indexOf(worker));
    cluster.runFor(3000);
  }

  private TaskStatus findStatus(TaskId id) {
    return cluster.listTasks().stream()
        .filter(status -> status.task().equals(id))
        .findAny()
        .orElseThrow();
  }

  private TestWorker findWorker(TaskId id) {
    NodeInfo node = findStatus(id).worker();
    return cluster.workers.stream().filter(each -> each.node.equals(node)).findAny().orElseThrow();
  }

  private static TaskAssignment findAssignment(TestWorker worker, TaskId id) {
    return worker.epochs.stream()
        .map(epoch -> epoch.assignment)
        .filter(each -> each.task().equals(id))
        .findAny()
        .orElseThrow();
  }

  private void assertOnlyTaskHasFailed(TaskId expectedTask) {
    assertThat(cluster.listTasks())
        .filteredOn(status -> status.state() != TaskState.RUNNING)
        .singleElement()
        .satisfies(
            status -> {
              assertThat(status.task()).isEqualTo(expectedTask);
              assertThat(status.state()).isEqualTo(TaskState.FAILED);
              assertThat(status.cause())
                  .contains("java.lang.StackOverflowError", "braid restart job source-0");
            });
    assertThat(cluster.workers.stream().flatMap(worker -> worker.epochs.stream()))
        .noneMatch(epoch -> epoch.assignment.task().equals(expectedTask));
  }
}
