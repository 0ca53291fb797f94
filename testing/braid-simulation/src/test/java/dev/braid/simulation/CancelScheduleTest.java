package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.MessageType;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.repair.RepairPlan;
import dev.braid.simulation.cluster.CoordinatorProcess;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.simulation.fault.ResultPartitionFaults;
import dev.braid.simulation.kafka.InputLog;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.RemoteService;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Cancellations under faults. Kafka then deletes all that was published, and the job resumes. */
class CancelScheduleTest {
  private final ScriptedJob job =
      new ScriptedJob(options -> options.checkpointIntervalNanos = 600 * SECOND);
  private final Simulation simulation = job.simulation;
  private final String name = simulation.getTopology().name();
  private final CoordinatorProcess observer = simulation.getCluster().listCoordinators().get(2);
  private final List<Object> outcomes = new ArrayList<>();

  @BeforeEach
  void publishEvents() {
    simulation.getMonitor().enableRetention();
    job.produceKeyEvents(3 * ScriptedJob.BLOCK_SIZE + 3);
    job.runWithLoad(SECOND);
    job.readUntilKeyIsCurrent();
  }

  @Test
  void sourceStopsReadingBeforeItCanStoreItsFinalLimit() {
    var puts = holdCheckpoints();
    job.getLoop(ScriptedJob.SOURCE)
        .callHost(host -> host.pollBackups(simulation.getTopology().id(), 0));
    simulation.runFor(SECOND);
    requestCancellation(CancelMode.CHECKPOINT);
    simulation.runFor(SECOND);
    long position = job.getMetric(ScriptedJob.SOURCE, TaskMetric.POSITION);

    job.runWithLoad(SECOND);

    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.POSITION)).isEqualTo(position);
    puts.releaseItems();
    assertThat(waitForOutcome()).isEqualTo(true);
  }

  @Test
  void finalOffsetsOutlastAllNodesAndEditsUntilTheJobResumes() {
    List<Long> endOffsets =
        simulation.getKafka().getInputLogs().stream().map(InputLog::getEndOffset).toList();
    requestCancellation(CancelMode.CHECKPOINT);
    assertThat(waitForOutcome()).isEqualTo(true);
    job.faults.crashCluster();
    job.faults.healCluster();
    simulation.runFor(20 * SECOND);
    new RescaleScript(job).beginRescale(4);

    assertThat(getFinalOffsets()).isEqualTo(endOffsets);
    expectNewEpochs();
    JobSuccession.<JobTopology>runOperation(
        job,
        (coordinator, callback) ->
            coordinator.getCommands().resumeJob(simulation.getTopology(), callback));
    assertThat(getFinalOffsets()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void cancellationEndsWhileATaskWaitsForASourceWithoutState(
      boolean isPartial, boolean losesState) {
    TaskId task = isPartial ? job.partials.get(0) : job.owner;
    simulation.getCheckers().getScope().removeBound();
    job.getLoop(ScriptedJob.SOURCE)
        .callHost(host -> host.pollBackups(simulation.getTopology().id(), 0));
    job.getLoop(task).callHost(host -> host.pollBackups(simulation.getTopology().id(), 0));
    simulation.runFor(2 * SECOND);
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset() - 3);
    Damage.loseStateAndBackup(simulation, ScriptedJob.SOURCE, /* deletesObjects= */ false);
    simulation.runUntil(
        "the source fails", () -> job.getState(ScriptedJob.SOURCE) == TaskState.FAILED);
    if (losesState) {
      Damage.loseState(simulation, task, /* deletesObjects= */ true);
    } else {
      job.restartTasks(task);
    }
    simulation.runFor(5 * SECOND);

    requestCancellation(CancelMode.CHECKPOINT);

    assertThat(waitForOutcome()).isEqualTo(false);
  }

  @Test
  void forcedCancellationHasNoFinalOffsets() {
    requestCancellation(CancelMode.FORCE);

    assertThat(waitForOutcome()).isEqualTo(false);
    assertThat(getFinalOffsets()).isEmpty();
  }

  private List<Long> getFinalOffsets() {
    return Objects.requireNonNull(JobSuccession.getState(job).findJob(name))
        .getDefinition()
        .finalOffsets();
  }

  @Test
  void cancellationCompletesWhileEventsKeepArriving() {
    requestCancellation(CancelMode.CHECKPOINT);
    job.runWithLoad(2 * SECOND, 20 * MILLISECOND);

    assertThat(outcomes).containsExactly(true);
    deletePublishedInput();
    assertResumes();
  }

  @ParameterizedTest
  @CsvSource({
    "SOURCE, 0",
    "SOURCE, 250",
    "PARTIAL, 0",
    "PARTIAL, 250",
    "AGGREGATE, 0",
    "AGGREGATE, 250",
    "AGGREGATE, 500",
    "SINK, 0"
  })
  void workerDiesDuringTheCancellation(TaskKind kind, int delayMillis) {
    TaskId task =
        switch (kind) {
          case SOURCE -> ScriptedJob.SOURCE;
          case PARTIAL -> job.partials.get(0);
          case AGGREGATE -> job.owner;
          case SINK -> job.sink;
        };
    requestCancellation(CancelMode.CHECKPOINT);
    simulation.runFor(delayMillis * MILLISECOND);
    job.faults.crashNode(job.getMachine(task), true);

    assertThat(waitForOutcome()).isEqualTo(true);
    deletePublishedInput();
    assertResumes();
  }

  @Test
  void allTasksAndACoordinatorFailBeforeAnyFinalCheckpointIsStored() {
    var writes = holdCheckpoints();
    requestCancellation(CancelMode.CHECKPOINT);
    job.runUntilHeld(writes);
    job.faults.crashNode("coordinator-0", true);
    var offsets = job.holdKafkaRequests(ScriptedJob.SOURCE, "listOffsets");
    simulation.runFor(100 * MILLISECOND);
    job.restartTasks(simulation.getTopology().listTasks().toArray(TaskId[]::new));
    writes.dropItems();
    simulation.runFor(5 * SECOND);
    assertThat(outcomes).as("outcomes while a source does not know its head").isEmpty();
    offsets.releaseItems();

    assertThat(waitForOutcome()).isEqualTo(true);
    deletePublishedInput();
    assertResumes();
  }

  @Test
  void checkpointsAreIncompleteWhileARestartedSourceDoesNotKnowItsHead() {
    var writes = holdCheckpoints();
    requestCancellation(CancelMode.CHECKPOINT);
    job.runUntilHeld(writes);
    job.holdKafkaRequests(ScriptedJob.SOURCE, "listOffsets");
    simulation.runFor(100 * MILLISECOND);
    job.restartTasks(simulation.getTopology().listTasks().toArray(TaskId[]::new));
    writes.dropItems();
    simulation.runFor(5 * SECOND);

    requestCancellation(CancelMode.FORCE);

    assertThat(waitForOutcome()).isEqualTo(false);
  }

  @Test
  void cancellationOutlastsItsRequestWhileTheStoreIsSlow() {
    var writes = job.holdStoreRequests(job.owner, "put", "");
    requestCancellation(CancelMode.CHECKPOINT);

    assertThat(waitForOutcome())
        .asString()
        .contains("final checkpoint of " + simulation.getTopology().getTaskName(job.owner));
    assertThat(observer.findJobState(name)).isEqualTo(JobStatus.State.CANCELLING);
    writes.releaseItems();
    simulation.runUntil(
        "the job is cancelled", () -> observer.findJobState(name) == JobStatus.State.CANCELLED);
    deletePublishedInput();
    assertResumes();
  }

  @Test
  void olderCheckpointCoversThePublishedEventsToo() {
    requestCancellation(CancelMode.CHECKPOINT);
    simulation.runUntil(
        "the owner writes a checkpoint", () -> !job.listStoreRequests(job.owner, "put").isEmpty());
    simulation.runFor(20 * MILLISECOND);
    var writes = job.holdStoreRequests(job.owner, "put", "");
    simulation.runFor(3 * SECOND);
    assertThat(outcomes).as("outcomes before the second checkpoint").isEmpty();
    writes.releaseItems();

    assertThat(waitForOutcome()).isEqualTo(true);
    deletePublishedInput();
    assertThat(job.faults.corruptNewestCheckpoint(job.owner)).isTrue();
    assertThat(job.faults.corruptNewestCheckpoint(ScriptedJob.SOURCE)).isTrue();
    assertResumes();
  }

  @Test
  void forcedCancellationEndsTheWaitAndReportsNoFinalCheckpoint() {
    var writes = holdCheckpoints();
    requestCancellation(CancelMode.CHECKPOINT);
    job.runUntilHeld(writes);
    requestCancellation(CancelMode.FORCE);
    simulation.runFor(SECOND);

    assertThat(outcomes).containsExactly(false, false);
    writes.dropItems();
    assertResumes();
  }

  @ParameterizedTest
  @EnumSource(
      value = TaskKind.class,
      names = {"PARTIAL", "AGGREGATE"})
  void cancellationWaitsUntilTheLastRowsAreInTheTopic(TaskKind senderKind) {
    var frames =
        job.holdPackets(
            MessageType.ROW_FRAME,
            senderKind == TaskKind.PARTIAL ? job.partials : List.of(job.owner));
    job.produceKeyEvents(3 * ScriptedJob.BLOCK_SIZE);
    simulation.runFor(200 * MILLISECOND);
    requestCancellation(CancelMode.CHECKPOINT);
    simulation.runFor(5 * SECOND);
    assertThat(outcomes).as("outcomes while rows are on their way").isEmpty();
    frames.releaseItems();
    assertThat(waitForOutcome()).isEqualTo(true);
    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_DELIVERY);

    resumeJob();
    job.assertConverges();

    assertThat(job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN)).isZero();
  }

  @Test
  void forcedCancellationOfABlockedSinkKeepsTheFinalCheckpoint() {
    var frames = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    job.produceKeyEvents(1);
    simulation.runFor(200 * MILLISECOND);
    requestCancellation(CancelMode.CHECKPOINT);
    assertThat(waitForOutcome()).asString().contains("waits for the sinks to write the rows");
    outcomes.clear();

    requestCancellation(CancelMode.FORCE);

    assertThat(waitForOutcome()).isEqualTo(true);
    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_CHECKPOINT);
    frames.dropItems();
    deletePublishedInput();
    assertResumes();
  }

  @Test
  void cancellationEndsWithoutTheRowsOfABlockedSink() {
    var frames = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    job.produceKeyEvents(1);
    simulation.runFor(200 * MILLISECOND);

    requestCancellation(CancelMode.CHECKPOINT);
    simulation.runFor(40 * SECOND);
    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CHECKPOINTING);
    simulation.runFor(10 * SECOND);

    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_CHECKPOINT);
    frames.dropItems();
    deletePublishedInput();
    assertResumes();
  }

  @Test
  void cancellationWaitsForABatchThatTakesManyTransactions() {
    var commits = job.holdKafkaRequests(job.sink, "commit");
    job.produceKeyEvents(1);
    job.runUntilHeld(commits);

    requestCancellation(CancelMode.CHECKPOINT);
    for (int second = 0; second < 60; second++) {
      simulation.getKafka().addPartialCommit();
      simulation.runFor(SECOND);
    }

    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CHECKPOINTING);
    commits.releaseItems();
    simulation.runFor(5 * SECOND);
    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_DELIVERY);
  }

  @Test
  void rowsDoNotCountAsDeliveredIfAnIdleSinkHasFailed() {
    simulation.runFor(2 * SECOND);
    simulation.getCheckers().getTaskFailure().permitFailures(task -> task.kind() == TaskKind.SINK);
    simulation.getKafka().recreateResultTopics();
    simulation.runFor(10 * SECOND);
    // The owners report their delivery before the last checkpoint ends the cancellation.
    var writes = job.holdStoreRequests(ScriptedJob.SOURCE, "put", "");

    requestCancellation(CancelMode.CHECKPOINT);
    simulation.runFor(3 * SECOND);
    writes.releaseItems();

    assertThat(waitForOutcome()).isEqualTo(true);
    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_CHECKPOINT);
  }

  @Test
  void cancellationWaitsUntilARepairedSinkHasRewrittenItsTopic() {
    failIdleSinks();
    var initialization = job.holdKafkaRequests(job.sink, "initialize");
    new RepairOperator(simulation, simulation.getContext().random(), false).startRepairing();
    job.runUntilEpoch(job.sink, 2);

    requestCancellation(CancelMode.CHECKPOINT);
    simulation.runFor(3 * SECOND);
    assertThat(outcomes).as("outcomes before the sink has checked its topic").isEmpty();
    initialization.releaseItems();

    assertThat(waitForOutcome()).isEqualTo(true);
    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_DELIVERY);
    resumeJob();
    job.assertConverges();
    assertThat(job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN)).isZero();
  }

  @Test
  void rowsDoNotCountAsDeliveredWhileAFailedSinkRestarts() {
    failIdleSinks();
    List<TaskId> sinks = List.of(job.sink, new TaskId(TaskKind.SINK, 0, 1 - job.sink.index()));
    var initializations =
        sinks.stream().map(sink -> job.holdKafkaRequests(sink, "initialize")).toList();
    sinks.forEach(job::restartTasks);

    requestCancellation(CancelMode.CHECKPOINT);
    simulation.runFor(3 * SECOND);
    initializations.forEach(hold -> hold.releaseItems());

    assertThat(waitForOutcome()).isEqualTo(true);
    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_CHECKPOINT);
  }

  @Test
  void cancellationRewritesTheRowsThatAnIdleSinkHasLost() {
    var checks = truncateResultsOfIdleSink();

    requestCancellation(CancelMode.CHECKPOINT);
    simulation.runFor(3 * SECOND);
    assertThat(outcomes).as("outcomes before the sink has checked its topic").isEmpty();
    checks.releaseItems();

    assertThat(waitForOutcome()).isEqualTo(true);
    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_DELIVERY);
    resumeJob();
    job.assertConverges();
    assertThat(job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN)).isZero();
  }

  @Test
  void rowsDoNotCountAsDeliveredIfAnIdleSinkCannotCheckItsTopic() {
    var checks = truncateResultsOfIdleSink();

    requestCancellation(CancelMode.CHECKPOINT);
    simulation.runFor(50 * SECOND);

    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_CHECKPOINT);
    checks.releaseItems();
    assertResumes();
  }

  @Test
  void checkForDeletedRecordsTimesOutWhileAnAttemptIsPending() {
    for (CoordinatorProcess process : simulation.getCluster().listCoordinators()) {
      process.callCoordinator(
          coordinator -> coordinator.setDeletionChecker((topology, callback) -> {}));
    }

    requestCancellation(CancelMode.CHECKPOINT);
    simulation.runFor(20 * SECOND);
    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CHECKPOINTING);
    simulation.runFor(20 * SECOND);

    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_CHECKPOINT);
  }

  @Test
  void rowsDoNotCountAsDeliveredIfTheCheckForDeletedRecordsKeepsFailing() {
    for (CoordinatorProcess process : simulation.getCluster().listCoordinators()) {
      process.callCoordinator(
          coordinator ->
              coordinator.setDeletionChecker(
                  (topology, callback) -> callback.handleFailure(new IOException("no broker"))));
    }

    requestCancellation(CancelMode.CHECKPOINT);
    simulation.runFor(20 * SECOND);
    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CHECKPOINTING);
    simulation.runFor(20 * SECOND);

    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_CHECKPOINT);
  }

  @ParameterizedTest
  @EnumSource(names = {"AGGREGATE", "SINK"})
  void reportsFromBeforeARewriteDoNotEndTheCancellation(TaskKind uninformedKind) {
    for (CoordinatorProcess process : simulation.getCluster().listCoordinators()) {
      process.callCoordinator(
          coordinator ->
              coordinator.setDeletionChecker(
                  (topology, callback) -> {
                    if (topology.repairs().countRebuilds(job.sink) > 0) {
                      callback.handleSuccess(true);
                    }
                  }));
    }
    requestCancellation(CancelMode.CHECKPOINT);
    simulation.runFor(2 * SECOND);
    String machine = job.getMachine(uninformedKind == TaskKind.SINK ? job.sink : job.owner);
    var updates = job.holdControlMessages(ControlMessage.StateUpdate.class, machine);
    JobTopology topology = simulation.getTopology();
    JobTopology rewritten =
        topology.withRepairs(
            topology.input().topicId(),
            topology.results(),
            new Repairs(List.of(), Map.of(job.sink.pack(), 1)));
    expectNewEpochs();

    observer.callCoordinator(
        coordinator ->
            coordinator
                .getCommands()
                .rewriteResults(
                    new RepairPlan(topology, rewritten, List.of()),
                    Callback.of(stored -> {}, outcomes::add)));
    simulation.runFor(2 * SECOND);
    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CHECKPOINTING);
    updates.releaseItems();

    assertThat(waitForOutcome()).isEqualTo(true);
    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_DELIVERY);
  }

  /** Returns the hold on the requests with which the sink task would find the loss. */
  private Interceptor<RemoteService.Request>.Hold truncateResultsOfIdleSink() {
    simulation.runFor(2 * SECOND);
    var checks = job.holdKafkaRequests(job.sink, "findEpochEnds");
    for (int index = 0; index < countResultPartitions(); index++) {
      ResultPartitionFaults.truncatePartition(simulation, job.sink, index, Long.MAX_VALUE);
    }
    return checks;
  }

  private int countResultPartitions() {
    return simulation.getTopology().results().get(0).listPartitions(job.sink.index()).length;
  }

  private void failIdleSinks() {
    simulation.runFor(2 * SECOND);
    Damage.RECREATE_RESULT_TOPICS.inject(simulation, simulation.getContext().random());
    simulation.runFor(10 * SECOND);
    assertThat(job.getState(job.sink)).isEqualTo(TaskState.FAILED);
  }

  private JobDefinition.Phase getPhase() {
    return observer.getClusterState().findJob(name).getDefinition().phase();
  }

  private Interceptor<RemoteService.Request>.Hold holdCheckpoints() {
    return simulation
        .getBucket()
        .getService()
        .getInterceptor()
        .holdItems(
            request -> request.operation().equals("put") && request.target().startsWith("jobs/"));
  }

  private void requestCancellation(CancelMode mode) {
    observer.callCoordinator(
        coordinator ->
            coordinator
                .getCommands()
                .cancelJob(name, mode, Callback.of(outcomes::add, outcomes::add)));
  }

  private Object waitForOutcome() {
    simulation.runUntil("the cancellation ends", () -> !outcomes.isEmpty());
    return outcomes.get(0);
  }

  private void deletePublishedInput() {
    observer.callCoordinator(
        coordinator ->
            simulation
                .getMonitor()
                .deletePublishedInput(coordinator.getClusterState().findJob(name)));
    simulation.runFor(10 * MILLISECOND);
    assertThat(job.getInputLog().getStartOffset()).isGreaterThan(3 * ScriptedJob.BLOCK_SIZE);
  }

  private void expectNewEpochs() {
    simulation.getTopology().listTasks().forEach(simulation.getCheckers().getScope()::addTask);
  }

  private void assertResumes() {
    resumeJob();
    job.runWithLoad(SECOND);
    job.assertConverges();
  }

  private void resumeJob() {
    expectNewEpochs();
    observer.callCoordinator(
        coordinator ->
            coordinator
                .getCommands()
                .resumeJob(simulation.getTopology(), Callback.of(outcomes::add, outcomes::add)));
  }
}
