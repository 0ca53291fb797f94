package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.read.ReadResult;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.checker.TaskFailureChecker;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.KeyHistory;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Changes to the topics are handled exactly or stop the tasks concerned, and never skip a record.
 */
class TopicChangeTest {
  private static final TaskId SOURCE = ScriptedJob.SOURCE;

  /** This exceeds the bounded waits for the cursors of other owners and for the sinks. */
  private static final long EVIDENCE_TIMEOUTS_NANOS = 17 * SECOND;

  @Test
  void addedAndIdlePartitionsKeepCompleteThroughTrueAndCurrent() {
    ScriptedJob job = new ScriptedJob();
    job.produceKeyEvents(1);
    job.simulation.runFor(5 * SECOND);
    job.simulation.getKafka().addInputPartition(0);
    job.simulation.getProducer().produceEvent(2, List.of(job.key), false);
    job.readUntilKeyIsCurrent();
    job.simulation.runFor(10 * SECOND);
    long nowMillis = SimulationContext.START_WALL_MILLIS + job.getNanos() / MILLISECOND;
    assertThat(job.readKey(job.getLoop(job.owner)).result().completeThroughMillis())
        .isBetween(nowMillis - 2000, nowMillis);
    job.assertConverges();
  }

  @Test
  void sourceStopsWhenUnreadOffsetsAreDeleted() {
    ScriptedJob job = new ScriptedJob();
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    job.produceKeyEvents(5);
    job.getInputLog().deleteRecordsBefore(3);
    fetches.releaseItems();
    assertFails(job, SOURCE, "offset 0");
    assertThat(job.simulation.getCheckers().getForwardOnly().getHighestVersion(job.key)).isZero();
  }

  @Test
  void onlyTheTaskThatNeedsDeletedOffsetsStops() {
    ScriptedJob job = new ScriptedJob(options -> options.bufferBudgetBytes = 1);
    job.faults.restartTask(job.owner, 3 * SECOND);
    job.runWithLoad(2 * SECOND);
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
    assertFails(job, job.owner, "cannot replay partition 0");
    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.RUNNING);
    assertThat(job.readKey(job.getLoop(SOURCE)).result().status())
        .isEqualTo(ReadResult.Status.UNAVAILABLE);
  }

  @Test
  void sourceStopsWhenItsPartitionIsTruncated() {
    ScriptedJob job = ScriptedJob.createWithoutSentPositions();
    job.produceKeyEvents(5);
    job.readUntilKeyIsCurrent();
    job.getInputLog().truncateAt(2);
    assertFails(job, SOURCE, "was truncated");
  }

  /** A fetch and a request for the offsets each find the truncation, so the other one is held. */
  @ParameterizedTest
  @CsvSource({"listOffsets, was truncated below offset 5", "fetch, has read from offset 2 on"})
  void sourceStopsWhenItsPartitionRegrowsPastItsCheckpointWhileEveryTaskIsDown(
      String heldOperation, String expectedCause) {
    ScriptedJob job = ScriptedJob.createWithoutSentPositions();
    job.produceColdEvents(0, 5);
    runUntilAllEventsAreSaved(job, SOURCE);
    holdTasks(job, job.simulation.getTopology().listTasks(), 60 * SECOND);
    truncateAndRegrow(job, 2);
    job.holdKafkaRequests(SOURCE, heldOperation);
    job.faults.restartTask(SOURCE, 0);
    assertFails(job, SOURCE, expectedCause);
  }

  @Test
  void sourceStopsWhenItsPartitionRegrowsPastCursorsThatItsCheckpointDoesNotCover() {
    ScriptedJob job =
        ScriptedJob.createWithoutSentPositions(
            options -> options.checkpointIntervalNanos = 600 * SECOND);
    job.produceKeyEvents(5);
    job.readUntilKeyIsCurrent();
    holdTasks(job, List.of(SOURCE), 3 * SECOND);
    truncateAndRegrow(job, 2);
    assertFails(job, SOURCE, "the job read offset 4 in leader epochs 0 and 1");
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isEqualTo(5);
  }

  @Test
  void sourceStopsWhenItsPartitionRegrowsPastTheCheckpointOfAReceiver() {
    ScriptedJob job = ScriptedJob.createWithoutSentPositions();
    job.holdStoreRequests(SOURCE, "put", "");
    job.produceKeyEvents(5);
    runUntilAllEventsAreSaved(job, job.owner);
    holdTasks(job, job.simulation.getTopology().listTasks(), 60 * SECOND);
    truncateAndRegrow(job, 2);
    job.restartTasks(SOURCE, job.owner);
    assertFails(job, SOURCE, "the job read offset 4 in leader epochs 0 and 1");
  }

  @Test
  void ownerPublishesNothingWhileOnlyTheCheckpointsOfItsPartialTasksCoverTheLostRecords() {
    ScriptedJob job = truncateWithoutCheckpointsOf(scripted -> List.of(SOURCE, scripted.owner));

    assertThat(job.readKey(job.getLoop(job.owner)).result().status())
        .isEqualTo(ReadResult.Status.UNAVAILABLE);
    assertFails(job, SOURCE, "the job read offset 4 in leader epochs 0 and 1");
  }

  /**
   * Loses 3 of 5 published events while all tasks are down. Only the selected tasks return early.
   */
  private static ScriptedJob truncateWithoutCheckpointsOf(
      Function<ScriptedJob, List<TaskId>> selector) {
    return truncateWithoutCheckpointsOf(ScriptedJob.createWithoutSentPositions(), selector);
  }

  private static ScriptedJob truncateWithoutCheckpointsOf(
      ScriptedJob job, Function<ScriptedJob, List<TaskId>> selector) {
    List<TaskId> tasks = selector.apply(job);
    truncateWhileAllTasksAreHeld(job, tasks, 4);
    tasks.forEach(job::restartTasks);
    job.simulation.runFor(EVIDENCE_TIMEOUTS_NANOS);
    return job;
  }

  /** No checkpoint of {@code tasks} covers the lost records. */
  private static void truncateWhileAllTasksAreHeld(
      ScriptedJob job, List<TaskId> tasks, int replacementCount) {
    var puts = tasks.stream().map(task -> job.holdStoreRequests(task, "put", "")).toList();
    job.produceKeyEvents(5);
    job.readUntilKeyIsCurrent();
    job.simulation.runFor(3 * SECOND);
    holdTasks(job, job.simulation.getTopology().listTasks(), 40 * SECOND);
    puts.forEach(held -> held.dropItems());
    job.getInputLog().truncateAt(2);
    job.produceKeyEvents(replacementCount);
  }

  @Test
  void ownerPublishesNothingWhileOnlyTheCheckpointOfAnotherOwnerCoversTheLostRecords() {
    ScriptedJob job = ScriptedJob.createWithoutSentPositions();
    job.getInputLog().enableUncleanElection();

    // The checkers assert each read of the simulation's clients.
    truncateWithoutCheckpointsOf(job, TopicChangeTest::listTasksOfKey);

    job.assertKeyStaysUnavailable(SECOND);
    assertFails(job, SOURCE, "the job read offset 4 in leader epochs 0 and 1");
  }

  /** On a default topic, the owner does not wait, but the coordinators know the sent position. */
  @Test
  void ownerPublishesNothingOnADefaultTopicWhileOnlyAnotherOwnersCheckpointCoversTheLoss() {
    ScriptedJob job = new ScriptedJob();
    job.simulation.getCheckers().getTaskFailure().permitFailures(SOURCE::equals);

    truncateWithoutCheckpointsOf(job, TopicChangeTest::listTasksOfKey);

    job.assertKeyStaysUnavailable(SECOND);
    assertFails(job, SOURCE, "truncated");
  }

  @Test
  void readsWaitForTheSinkWithoutATimeoutIfTheTopicPermitsUncleanElections() {
    ScriptedJob job = ScriptedJob.createWithoutSentPositions();
    job.getInputLog().enableUncleanElection();
    job.produceKeyEvents(5);
    job.readUntilKeyIsCurrent();
    List<TaskId> tasks = job.simulation.getTopology().listTasks();
    holdTasks(job, tasks, 40 * SECOND);
    job.getInputLog().electLeader();

    tasks.stream().filter(task -> task.kind() != TaskKind.SINK).forEach(job::restartTasks);

    job.assertKeyStaysUnavailable(EVIDENCE_TIMEOUTS_NANOS);
    tasks.stream().filter(task -> task.kind() == TaskKind.SINK).forEach(job::restartTasks);
    job.readUntilKeyIsCurrent();
    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownerPublishesNothingAfterPartialTasksOutliveATruncationAndThenFail(
      boolean permitsUncleanElection) {
    ScriptedJob job = ScriptedJob.createWithoutSentPositions();
    if (permitsUncleanElection) {
      job.getInputLog().enableUncleanElection();
    }
    var puts =
        Stream.of(SOURCE, job.owner).map(task -> job.holdStoreRequests(task, "put", "")).toList();
    job.produceKeyEvents(5);
    job.readUntilKeyIsCurrent();
    job.simulation.runFor(3 * SECOND);
    List<TaskId> otherTasks =
        job.simulation.getTopology().listTasks().stream()
            .filter(task -> !job.partials.contains(task))
            .toList();
    holdTasks(job, otherTasks, 60 * SECOND);
    puts.forEach(held -> held.dropItems());
    job.getInputLog().truncateAt(2);
    job.produceKeyEvents(4);

    // The owner gets the partial tasks' snapshots, but the source does not get their cursors.
    job.holdPackets(MessageType.DELTA_STATUS, job.partials);
    job.restartTasks(SOURCE, TaskId.ofSource(1), job.owner);

    // The checkers assert each read.

    job.assertKeyStaysUnavailable(7 * SECOND);
    holdTasks(job, job.partials, 40 * SECOND);
    job.assertKeyStaysUnavailable(EVIDENCE_TIMEOUTS_NANOS);
  }

  @Test
  void ownerWaitsForItsPartialTasksAfterTheSecondRestartOfItsSource() {
    ScriptedJob job = ScriptedJob.createWithoutSentPositions();
    truncateWhileAllTasksAreHeld(job, List.of(SOURCE, job.owner), 4);
    job.restartTasks(SOURCE);
    job.simulation.runFor(5 * SECOND);

    job.restartTasks(SOURCE, job.owner);

    job.assertKeyStaysUnavailable(EVIDENCE_TIMEOUTS_NANOS);
  }

  @Test
  void ownerThatWaitsForItsPartialTasksExcludesNoTruncationForARestartedSource() {
    ScriptedJob job = truncateWithoutCheckpointsOf(scripted -> List.of(SOURCE, scripted.owner));
    job.restartTasks(SOURCE);
    job.simulation.runFor(SECOND);

    job.restartTasks(job.owner);

    job.assertKeyStaysUnavailable(EVIDENCE_TIMEOUTS_NANOS);
  }

  /** With fewer than 4 replacements, the partial tasks' cursors have reached the head. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4})
  void ownerPublishesNothingWhenItsPartialTasksReturnWithTheLostRecords(int replacementCount) {
    ScriptedJob job = ScriptedJob.createWithoutSentPositions();
    truncateWhileAllTasksAreHeld(job, List.of(SOURCE, job.owner), replacementCount);

    listTasksOfKey(job).forEach(job::restartTasks);

    job.simulation.getCheckers().getTaskFailure().permitFailures(SOURCE::equals);
    job.assertKeyStaysUnavailable(EVIDENCE_TIMEOUTS_NANOS);
    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.FAILED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void ownerPublishesNothingWhenAnotherOwnerSoonReturnsWithTheLostRecords(int replacementCount) {
    ScriptedJob job = ScriptedJob.createWithoutSentPositions();
    truncateWhileAllTasksAreHeld(job, listTasksOfKey(job), replacementCount);
    listTasksOfKey(job).forEach(job::restartTasks);
    job.restartTasks(job.sink);
    job.assertKeyStaysUnavailable(3 * SECOND);

    job.simulation.getCheckers().getTaskFailure().permitFailures(SOURCE::equals);
    job.restartTasks(new TaskId(job.owner.kind(), 0, 1 - job.owner.index()));

    job.assertKeyStaysUnavailable(EVIDENCE_TIMEOUTS_NANOS);
    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.FAILED);
  }

  /** Partition 0 has no record of its current leader, and partition 1 has no record at all. */
  @Test
  void leaderChangeThatTheSourceHasCheckedMakesNoKeyWaitForAPartialTask() {
    ScriptedJob job = new ScriptedJob(options -> options.checkpointIntervalNanos = 600 * SECOND);
    job.produceKeyEvents(3);
    job.readUntilKeyIsCurrent();
    job.simulation.getKafka().getInputLogs().forEach(log -> log.electLeader());
    job.simulation.runFor(3 * SECOND);
    holdTasks(job, job.simulation.getTopology().listTasks(), 60 * SECOND);

    job.restartTasks(SOURCE, TaskId.ofSource(1), job.owner);
    job.simulation.runFor(SECOND);

    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isEqualTo(3);
  }

  @Test
  void cleanElectionWhileAllTasksAreDownDelaysNoRecovery() {
    ScriptedJob job = new ScriptedJob();
    job.produceKeyEvents(3);
    job.simulation.runFor(3 * SECOND);
    List<TaskId> tasks = job.simulation.getTopology().listTasks();
    holdTasks(job, tasks, 60 * SECOND);
    job.getInputLog().electLeader();
    job.produceKeyEvents(1);

    job.restartTasks(tasks.toArray(TaskId[]::new));
    job.simulation.runFor(SECOND);

    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isEqualTo(4);
    job.assertConverges();
  }

  private static List<TaskId> listTasksOfKey(ScriptedJob job) {
    return Stream.concat(Stream.of(SOURCE, job.owner), job.partials.stream()).toList();
  }

  /** The owner that returns first has no evidence of the loss, and none of the lost events. */
  @Test
  void sourceStopsOnceAReceiverRestoresTheOnlyCheckpointThatCoversTheLostRecords() {
    ScriptedJob job = ScriptedJob.createWithoutSentPositions();
    var puts =
        listTasksOfKey(job).stream().map(task -> job.holdStoreRequests(task, "put", "")).toList();
    KeyRouter router = new KeyRouter(job.simulation.getTopology());
    KeyHistory lostKey =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> job.simulation.getProducer().getEventKey(0, "k" + index))
            .filter(key -> !router.getOwner(0, key.encodeKey()).equals(job.owner))
            .findFirst()
            .orElseThrow();
    for (int offset = 0; offset < 5; offset++) {
      job.simulation.getProducer().produceEvent(0, List.of(lostKey), false);
    }
    job.simulation.runFor(3 * SECOND);
    holdTasks(job, job.simulation.getTopology().listTasks(), 20 * SECOND);
    puts.forEach(held -> held.dropItems());
    job.getInputLog().truncateAt(2);
    job.produceKeyEvents(4);

    listTasksOfKey(job).forEach(job::restartTasks);
    job.readUntilKeyIsCurrent();

    assertFails(job, SOURCE, "the job read offset 4 in leader epochs 0 and 1");
  }

  /** The cause names the last offset of a fetch, whose size is random up to the maximum. */
  @ParameterizedTest
  @CsvSource({"1, the job read offset 2 in leader epochs 0 and 1", "30, in leader epochs 0 and 1"})
  void sourceStopsWhenABackfillReadsReusedOffsets(int maxFetchOffsetCount, String expectedCause) {
    ScriptedJob job =
        ScriptedJob.createWithoutSentPositions(
            options -> {
              options.bufferBudgetBytes = 1;
              options.maxFetchOffsetCount = maxFetchOffsetCount;
            });
    holdTasks(job, List.of(job.owner), 3 * SECOND);
    job.produceKeyEvents(5);
    job.simulation.runFor(SECOND);
    // The monitor would find the truncation before the backfill does.
    job.holdKafkaRequests(SOURCE, "listOffsets");
    job.simulation.runFor(SECOND / 2);
    var liveFetch = job.holdKafkaRequests(SOURCE, "fetch");
    truncateAndRegrow(job, 2);
    job.runUntilHeld(liveFetch);
    liveFetch.stopMatching();
    assertFails(job, SOURCE, expectedCause);
  }

  @Test
  void sourceStopsWhenItsMonitorFindsReusedOffsetsBeforeABackfill() {
    ScriptedJob job =
        ScriptedJob.createWithoutSentPositions(options -> options.bufferBudgetBytes = 1);
    holdTasks(job, List.of(job.owner), 3 * SECOND);
    job.produceKeyEvents(5);
    job.simulation.runFor(SECOND);
    var liveFetch = job.holdKafkaRequests(SOURCE, "fetch");
    truncateAndRegrow(job, 2);
    job.runUntilHeld(liveFetch);
    liveFetch.stopMatching();
    assertFails(job, SOURCE, "it has lost the records that the job has read from offset 2 on");
  }

  @Test
  void truncationOfRecordsThatNoTaskHasReadStopsNothing() {
    ScriptedJob job = new ScriptedJob();
    job.produceKeyEvents(5);
    job.runUntilCheckpoint(SOURCE);
    holdTasks(job, List.of(SOURCE), 3 * SECOND);
    job.getInputLog().appendRecord(new byte[0], false);
    truncateAndRegrow(job, 5);
    job.assertConverges();
  }

  @Test
  void sourcesStopWhenTheInputTopicIsRecreated() {
    ScriptedJob job = new ScriptedJob();
    job.runWithLoad(SECOND);
    job.simulation.getCheckers().getTaskFailure().permitFailures(TaskId.ofSource(1)::equals);
    job.simulation.getKafka().recreateInputTopic();
    assertFails(job, SOURCE, "the topic was recreated");
  }

  @Test
  void sinkStopsWhenItsTopicIsRecreatedAndReadsGoOn() {
    ScriptedJob job = new ScriptedJob();
    TaskId idleSink = new TaskId(job.sink.kind(), 0, 1 - job.sink.index());
    job.simulation.getCheckers().getTaskFailure().permitFailures(idleSink::equals);
    job.simulation.getKafka().recreateResultTopics();
    job.produceKeyEvents(1);
    assertFails(job, job.sink, "the topic was recreated");
    assertFails(job, idleSink, "the topic was recreated");
    job.produceKeyEvents(1);
    job.readUntilKeyIsCurrent();
  }

  /** The first batch of events starts an overdue checkpoint, so only the next covers them all. */
  private static void runUntilAllEventsAreSaved(ScriptedJob job, TaskId task) {
    job.runUntilCheckpoint(task);
    job.simulation.runFor(2 * SECOND);
  }

  private static void holdTasks(ScriptedJob job, List<TaskId> tasks, long holdNanos) {
    tasks.forEach(task -> job.faults.restartTask(task, holdNanos));
    job.simulation.runFor(SECOND);
  }

  private static void truncateAndRegrow(ScriptedJob job, int truncationOffset) {
    job.getInputLog().truncateAt(truncationOffset);
    job.produceKeyEvents(10);
  }

  private static void assertFails(ScriptedJob job, TaskId task, String cause) {
    TaskFailureChecker checker = job.simulation.getCheckers().getTaskFailure();
    checker.permitFailures(task::equals);
    job.simulation.runUntil(task + " fails", () -> job.getState(task) == TaskState.FAILED);
    job.simulation.runFor(5 * SECOND);
    assertThat(job.getState(task)).isEqualTo(TaskState.FAILED);
    assertThat(checker.getPermittedFailures())
        .filteredOn(report -> report.task().equals(task))
        .isNotEmpty()
        .allSatisfy(
            report -> {
              assertThat(report.cause()).contains(cause);
              assertThat(report.epoch()).isEqualTo(job.getEpoch(task));
            });
  }
}
