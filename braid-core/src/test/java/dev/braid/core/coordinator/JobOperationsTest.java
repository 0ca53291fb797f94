package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.Callback;
import dev.braid.core.coordinator.OperationException.Reason;
import dev.braid.core.coordinator.store.StoredState;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.ViewPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobOperationsTest {
  private final TestCluster cluster = TestCluster.startWithJob(3, 4);
  private final JobSubmission submission = TestCluster.createSubmission(TestCluster.JOB_NAME, 4, 8);
  private final JobTopology topology = getJob().topology();
  private final TestWorker worker = cluster.workers.get(0);
  private final TestWorker.Epoch epoch = worker.epochs.get(0);
  private final TaskId task = epoch.assignment.task();

  @Test
  void jobThatWouldMakeTheClusterStateTooLargeIsRefused() {
    JobPlan plan = submission.plan();
    JobPlan largePlan =
        new JobPlan(
            plan.source().withBootstrapServers("x".repeat(13 << 20)), plan.views(), List.of());
    Function<String, JobSubmission> createLargeJob =
        name ->
            new JobSubmission(
                name,
                largePlan,
                submission.parallelism(),
                submission.hotKeyPolicy(),
                submission.input(),
                List.of());
    cluster.submitJob(createLargeJob.apply("first"));

    assertRefused(
        () -> cluster.submitJob(createLargeJob.apply("second")),
        Reason.CONFLICT,
        "the cluster's limit");
  }

  @Test
  void stoppedTaskRestartsInPlaceAfterOneRoundTripAndOneWrite() {
    int writeCount = cluster.store.stateWriteCount;

    worker.endEpoch(epoch, TaskState.STOPPED, "restart requested");

    assertThat(cluster.awaitRunningJob(1000)).isLessThanOrEqualTo(TestStore.LATENCY_MILLIS + 10);
    cluster.runFor(2000);
    assertThat(cluster.store.stateWriteCount - writeCount).isEqualTo(1);
    assertThat(cluster.listTasks())
        .filteredOn(status -> status.epoch() != 1)
        .containsExactly(
            new TaskStatus(
                task,
                worker.node,
                epoch.loop,
                2,
                TaskState.RUNNING,
                "restart requested",
                7,
                null,
                false,
                false));
  }

  @Test
  void failedTaskStaysDownUntilAnOperatorRestartsIt() {
    assertRefused(this::restartFailedTask, Reason.CONFLICT, "not a failed task");
    worker.endEpoch(epoch, TaskState.FAILED, "offsets were deleted");
    cluster.runFor(5000);
    assertThat(getJob().state()).isEqualTo(JobStatus.State.FAILED);
    assertThat(cluster.listEpochs()).containsOnly(1);

    restartFailedTask();

    cluster.awaitRunningJob(100);
    assertThat(cluster.listEpochs()).containsOnlyOnce(2);
  }

  @Test
  void cancelledJobResumesWithItsTopologyAndHigherEpochs() {
    worker.endEpoch(epoch, TaskState.FAILED, "offsets were deleted");

    cluster.cancelJob(false);
    assertThat(getJob().state()).isEqualTo(JobStatus.State.CANCELLED);
    assertThat(cluster.countTasksPerWorker()).containsOnly(0);
    assertThat(worker.agent.getClusterState().findRunningJob(TestCluster.JOB_NAME)).isNull();

    assertThat(cluster.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 9, 64)))
        .isEqualTo(topology);
    cluster.awaitRunningJob(1000);
    assertThat(cluster.listEpochs()).hasSize(32).containsOnly(2);
  }

  @Test
  void deletionOfAnEarlierInstanceSparesTheNewJob() {
    cluster.cancelJob(true);
    cluster.submitJob(submission);

    assertRefused(
        () ->
            cluster.<Boolean>runOperation(
                (coordinator, callback) ->
                    coordinator
                        .getCommands()
                        .cancelJob(
                            new CancelTarget(topology.name(), topology.uniqueName(), null),
                            CancelMode.DELETE_STATE,
                            callback)),
        Reason.CONFLICT,
        "is not the instance");

    cluster.awaitRunningJob(2000);
  }

  @Test
  void jobIsDeletedAlthoughTheListingOfAllItsObjectsTimesOut() {
    topology
        .listTasks()
        .forEach(
            each ->
                cluster.store.putObject(topology.getStoragePrefix(each) + "a.run", new byte[1]));
    cluster.store.maxListingSize = 10;

    assertRefused(() -> cluster.cancelJob(true), Reason.UNAVAILABLE, "may still take effect");

    cluster.runUntil(() -> cluster.getCoordinator().getQueries().listJobs().isEmpty(), 60_000);
    assertThat(cluster.store.objects.keySet()).noneMatch(name -> name.startsWith("jobs/"));
  }

  @Test
  void repeatedCancellationSparesTheResumedJob() {
    cluster.cancelJob(false);
    cluster.submitJob(submission);
    cluster.restartCoordinator(2);
    cluster.awaitRunningJob(3000);
    IntFunction<Boolean> cancelJob =
        resumeCount ->
            cluster.runOperation(
                (coordinator, callback) ->
                    coordinator
                        .getCommands()
                        .cancelJob(
                            new CancelTarget(topology.name(), topology.uniqueName(), resumeCount),
                            CancelMode.CHECKPOINT,
                            callback));

    assertRefused(
        () -> assertThat(cancelJob.apply(0)).isNotNull(), Reason.CONFLICT, "has been resumed");

    cluster.assertHoldsFor(1000, cluster::isJobRunning);
    assertThat(cancelJob.apply(1)).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"CHECKPOINT", "DELETE_STATE"})
  void requestThatWaitedInAPausedCoordinatorSparesALaterJob(CancelMode mode) {
    TestCoordinator paused = cluster.coordinators.get(1);
    List<Object> outcomes = new ArrayList<>();
    Runnable request =
        () ->
            paused
                .coordinator
                .getCommands()
                .cancelJob(topology.name(), mode, Callback.of(outcomes::add, outcomes::add));
    paused.pauseProcess(10_000);
    paused.submitAction(0, request);
    cluster.cancelJob(mode == CancelMode.DELETE_STATE);
    cluster.submitJob(submission);
    cluster.awaitRunningJob(3000);

    cluster.assertHoldsFor(20_000, cluster::isJobRunning);

    assertThat(outcomes).singleElement().isInstanceOf(OperationException.class);
    paused.submitAction(0, request);
    cluster.runFor(3000);
    assertThat(outcomes).last().isInstanceOf(Boolean.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void submissionWhoseWriteHadNoReplyDoesNotUndoALaterCancellation(boolean deletesState) {
    cluster.cancelJob(deletesState);
    SubmitOperation operation = new SubmitOperation(submission, cluster.random);
    Runnable evaluateOperation =
        () -> {
          ClusterState state = cluster.getCoordinator().getClusterState();
          operation.evaluateState(state, new StateDraft(state));
        };
    evaluateOperation.run();

    // The operation sees neither of the states in between.
    cluster.submitJob(submission);
    cluster.awaitRunningJob(3000);
    cluster.cancelJob(deletesState);

    assertRefused(evaluateOperation, Reason.CONFLICT, "since the request");
  }

  @Test
  void pollOfADrainDoesNotBeginOne() {
    assertRefused(
        () ->
            cluster.<Integer>runOperation(
                (coordinator, callback) ->
                    coordinator.getCommands().drainWorker("worker-0", false, callback)),
        Reason.CONFLICT,
        "is not draining");
  }

  @Test
  void objectsThatArriveAfterTheDeletionAreDeletedToo() {
    String lateName = "jobs/" + topology.uniqueName() + "/late.run";
    cluster.cancelJob(true);
    String keptName = "jobs/" + cluster.submitJob(submission).uniqueName() + "/new.run";
    cluster.store.putObject(keptName, new byte[1]);

    cluster.runFor(2000);
    cluster.store.putObject(lateName, new byte[1]);
    cluster.runFor(10_000);

    assertThat(cluster.store.objects).containsKey(keptName).doesNotContainKey(lateName);
  }

  @Test
  void lateObjectIsDeletedAfterARestartOfOneCoordinator() {
    String lateName = storeLateObjectAfterRestarts(1);

    assertThat(cluster.store.objects).doesNotContainKey(lateName);
  }

  @Test
  void lateObjectIsDeletedAfterRestartsOfAllCoordinators() {
    String lateName = storeLateObjectAfterRestarts(cluster.coordinators.size());

    assertThat(cluster.store.objects).doesNotContainKey(lateName);
  }

  private String storeLateObjectAfterRestarts(int coordinatorCount) {
    String lateName = "jobs/" + topology.uniqueName() + "/late.run";
    cluster.cancelJob(true);
    for (int index = 0; index < coordinatorCount; index++) {
      cluster.restartCoordinator(index);
      cluster.runFor(5000);
    }
    cluster.store.putObject(lateName, new byte[1]);
    cluster.runFor(60_000);
    return lateName;
  }

  @Test
  void resumingADeletedJobIsRefusedAndCreatesNoJob() {
    cluster.cancelJob(true);

    assertRefused(
        () ->
            cluster.<JobTopology>runOperation(
                (coordinator, callback) -> coordinator.getCommands().resumeJob(topology, callback)),
        Reason.CONFLICT,
        "state has been deleted");

    assertThat(cluster.getCoordinator().getQueries().listJobs()).isEmpty();
  }

  @Test
  void nameOrResultTopicOfAnotherJobIsRefused() {
    assertRefused(() -> cluster.submitJob(submission), Reason.CONFLICT, "already running");
    assertRefused(
        () -> cluster.submitJob(editSubmission("other", submission.plan())),
        Reason.CONFLICT,
        "belongs to job job");

    cluster.cancelJob(false);

    assertRefused(() -> cluster.submitJob(createOtherPlan()), Reason.CONFLICT, "different plan");
  }

  @Test
  void stateIsDeletedOnlyAfterEveryTaskIsFencedAndThenTheNameIsFree() {
    String prefix = topology.getStoragePrefix(task);
    IntStream.range(0, 50).forEach(index -> cluster.store.putObject(prefix + index, new byte[1]));
    cluster.store.putObject("jobs/other/0", new byte[1]);
    cluster.store.putObject(topology.getBackupPrefix(task) + "manifest", new byte[1]);
    cluster.network.isolateProcesses(worker);
    cluster.scheduler.scheduleEvent(
        TestScheduler.toNanos(1500), () -> assertThat(cluster.store.objects).hasSize(53));

    cluster.cancelJob(true);

    assertThat(worker.agent.isReady()).isFalse();
    assertThat(cluster.store.objects)
        .containsOnlyKeys(
            StoredState.OBJECT_NAME,
            "jobs/other/0",
            "cluster/deleted-jobs/0000000001-" + topology.uniqueName());
    assertThat(cluster.getCoordinator().getQueries().listJobs()).isEmpty();
    assertRefused(() -> cluster.cancelJob(false), Reason.NOT_FOUND, "does not exist");
    JobTopology second = cluster.submitJob(createOtherPlan());
    assertThat(second.id()).isGreaterThan(topology.id());
    assertThat(second.uniqueName()).isNotEqualTo(topology.uniqueName());
  }

  @Test
  void discoveredPartitionsStartAtOffsetZeroAndRestartNothing() {
    worker.agent.handlePartitionCount(topology.id(), 0, 6);

    cluster.runFor(300);

    assertThat(getJob().topology().input().startOffsets()).containsExactly(5L, 5L, 5L, 5L, 0L, 0L);
    assertThat(cluster.isJobRunning()).isTrue();
    assertThat(cluster.listEpochs()).hasSize(34).containsOnly(1);
  }

  @Test
  void operationFailsWithinSecondsWhileTheStoreIsUnreachable() {
    cluster.store.isUnreachable = process -> true;
    long startNanos = cluster.scheduler.getNanos();

    assertRefused(() -> cluster.cancelJob(false), Reason.UNAVAILABLE, "store is unreachable");

    assertThat(cluster.scheduler.getNanos() - startNanos).isLessThan(TestScheduler.toNanos(6000));
  }

  @Test
  void shortStoreOutageDoesNotFailALongDeletion() {
    for (int index = 0; index < 5000; index++) {
      cluster.store.putObject(
          "jobs/" + getJob().topology().uniqueName() + "/" + index, new byte[0]);
    }
    cluster.scheduler.scheduleEvent(
        TestScheduler.toNanos(6000), () -> cluster.store.isUnreachable = process -> true);
    cluster.scheduler.scheduleEvent(
        TestScheduler.toNanos(8000), () -> cluster.store.isUnreachable = process -> false);

    cluster.cancelJob(true);

    assertThat(cluster.store.objects.keySet()).noneMatch(name -> name.startsWith("jobs/"));
  }

  @Test
  void writesThatFailAndLandLaterCreateEachJobOnce() {
    cluster.store.faultProbability = 0.4;

    for (int index = 0; index < 10; index++) {
      cluster.submitJob(TestCluster.createSubmission("job-" + index, 1, 1));
    }
    cluster.runFor(6000);

    assertThat(cluster.getCoordinator().getQueries().listJobs())
        .extracting(job -> job.topology().id())
        .containsExactlyElementsOf(IntStream.rangeClosed(1, 11).boxed().toList());
  }

  @Test
  void submissionPastALimitIsRefused() {
    assertThatThrownBy(() -> TestCluster.createSubmission("../job", 1, 1))
        .hasMessageContaining("job name '../job'");
    assertThatThrownBy(() -> TestCluster.createSubmission("job", 1, Integer.MAX_VALUE))
        .hasMessageContaining("the limit is 200000");
  }

  private JobStatus getJob() {
    return cluster.getCoordinator().getQueries().findJob(TestCluster.JOB_NAME);
  }

  private void restartFailedTask() {
    cluster.<JobTopology>runOperation(
        (coordinator, callback) ->
            coordinator.getCommands().restartFailedTask(TestCluster.JOB_NAME, task, callback));
  }

  private JobSubmission createOtherPlan() {
    JobPlan plan = submission.plan();
    List<ViewPlan> swappedViews = List.of(plan.views().get(1), plan.views().get(0));
    return editSubmission(
        submission.name(), new JobPlan(plan.source(), swappedViews, plan.sinks()));
  }

  private JobSubmission editSubmission(String name, JobPlan plan) {
    return new JobSubmission(
        name,
        plan,
        submission.parallelism(),
        submission.hotKeyPolicy(),
        submission.input(),
        submission.results());
  }

  private static void assertRefused(
      Runnable operation, Reason expectedReason, String expectedText) {
    assertThatThrownBy(operation::run)
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            OperationException.class,
            failure -> assertThat(failure.getReason()).isEqualTo(expectedReason));
  }
}
