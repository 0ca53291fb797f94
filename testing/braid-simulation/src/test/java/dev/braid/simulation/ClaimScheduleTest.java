package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.MessageType;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.JobSubmission;
import dev.braid.core.coordinator.JobUpdate;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.TopicClaim;
import dev.braid.simulation.fault.ResultPartitionFaults;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.simulation.workload.WindowShape;
import dev.braid.testsupport.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a claim's acquisition, no row is written that covers less than the previous holder's. */
class ClaimScheduleTest {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long WINDOW_MILLIS =
      SimulationContext.START_WALL_MILLIS - 24 * 60 * MINUTE_MILLIS;

  private ScriptedJob job = EmitLimitScheduleTest.createLaggingJob();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstRowCoversTheWholeBacklog(boolean restoresEmitLimit) {
    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
    job.produceKeyEvents(603);
    acquireClaim();
    if (restoresEmitLimit) {
      job.runUntilCheckpoint(ScriptedJob.SOURCE);
      job.restartTasks(ScriptedJob.SOURCE, job.owner, job.partials.get(0), job.partials.get(1));
    }

    fetches.releaseItems();

    assertKeyIsWrittenOnce();
  }

  @Test
  void firstRowWaitsForThePartialTasks() {
    var rows = job.holdPackets(MessageType.ROW_FRAME, job.partials.subList(0, 1));
    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
    job.produceKeyEvents(6 * ScriptedJob.BLOCK_SIZE + 3);
    acquireClaim();
    fetches.releaseItems();
    job.simulation.runFor(3 * SECOND);

    rows.releaseItems();

    assertKeyIsWrittenOnce();
  }

  @Test
  void rowsDoNotWaitForAPartialTaskWhoseMarkersAreCovered() {
    job.produceKeyEvents(2 * ScriptedJob.BLOCK_SIZE + 1);
    job.simulation.runFor(2 * SECOND);
    var earlyNotices = job.holdPackets(MessageType.ROW_FRAME, job.partials);
    job.produceColdEvents(0, 2 * ScriptedJob.BLOCK_SIZE);
    job.simulation.runFor(2 * SECOND);
    earlyNotices.stopMatching();
    var laterNotices = job.holdPackets(MessageType.ROW_FRAME, job.partials);
    job.produceColdEvents(0, ScriptedJob.BLOCK_SIZE);
    acquireClaim();
    job.simulation.runFor(SECOND);

    // These cover all markers, but not the claim's required offsets.
    earlyNotices.releaseItems();
    job.simulation.runFor(5 * SECOND);
    laterNotices.dropItems();
    long rowCount = job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN);
    job.produceKeyEvents(1);
    job.simulation.runFor(5 * SECOND);

    assertThat(job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN)).isEqualTo(rowCount + 1);
    job.assertConverges();
  }

  @Test
  void rowsOfOtherPartitionsAreWrittenWhileASourceIsDown() {
    job.faults.restartTask(ScriptedJob.SOURCE, 60 * SECOND);
    job.simulation.runFor(SECOND);
    job.produceColdEvents(0, 1);
    acquireClaim();
    job.simulation.runFor(SECOND);

    job.simulation.getProducer().produceEvent(1, List.of(job.key), false);
    job.readUntilKeyIsCurrent();
    job.simulation.runFor(5 * SECOND);

    expectFailure(
        "A source that is down delays all result rows after a claim's acquisition",
        "written rows",
        () ->
            assertThat(job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN))
                .as("written rows")
                .isPositive());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void cancellationDeliversItsRowsIfTheClaimIsAcquiredAfterTheSourcesHaveStopped(
      int earlierEventCount) {
    job.produceColdEvents(0, earlierEventCount);
    job.simulation.runFor(20 * SECOND);
    var commits = job.holdKafkaRequests(job.sink, "commit");
    for (int index = 0; index < 2; index++) {
      job.produceKeyEvents(1);
      job.simulation.runFor(SECOND);
    }
    requestCancellation();
    job.simulation.runFor(2 * SECOND);
    job.produceKeyEvents(1);
    acquireClaim();
    job.simulation.runFor(SECOND);

    commits.releaseItems();
    job.simulation.runFor(5 * SECOND);

    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_DELIVERY);
  }

  @Test
  void rowsDoNotCountAsDeliveredWhileAClaimWithholdsTheCheckOfTheTopic() {
    job.produceKeyEvents(1);
    job.simulation.runFor(5 * SECOND);
    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
    job.produceColdEvents(0, 1);
    acquireClaim();
    job.simulation.runFor(SECOND);
    ResultPartitionFaults.truncatePartition(job.simulation, job.sink, 0, Long.MAX_VALUE);

    requestCancellation();
    job.simulation.runFor(3 * SECOND);
    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CHECKPOINTING);
    fetches.releaseItems();
    job.simulation.runFor(5 * SECOND);

    assertThat(getPhase()).isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_DELIVERY);
  }

  /** The previous holder may have had the schema, and published the records after it. */
  @Test
  void sinkRecoversBesideAMissingSchemaAfterAnAcquisition() {
    job = new ScriptedJob(options -> options.beforeSubmission = Simulation::useAvro);
    job.simulation.getCheckers().getScope().removeBound();
    job.produceKeyEvents(3);
    job.assertConverges();
    job.simulation.getCluster().getRegistry().setAvailable(false);
    job.produceKeyEvents(30);
    job.simulation.runFor(SECOND);

    acquireClaim();
    job.restartTasks(ScriptedJob.SOURCE, job.owner, job.sink);
    job.simulation.runFor(10 * SECOND);

    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RUNNING);
    TaskState sinkState = job.getState(job.sink);
    ExpectedFailure.expectFailure(
        "Sinks wait for a missing Avro schema after a restart of the cluster",
        "but was: LAGGING",
        () -> assertThat(sinkState).isEqualTo(TaskState.RUNNING));
  }

  /** The previous holder may have published the late event. */
  @ParameterizedTest
  @EnumSource(TopicClaim.State.class)
  void windowIsSealedOnlyAfterTheRequiredOffsetsOfAHeldClaim(TopicClaim.State state) {
    assertThat(deliverLateEvent(state, topic -> topic.withOwnerStorage("file:///store")))
        .isEqualTo(3);
  }

  @Test
  void windowIsNotSealedWhileTheClaimOfAnEarlierReleasesTopicIsUnverified() {
    long version = deliverLateEvent(TopicClaim.State.UNVERIFIED, UnaryOperator.identity());

    assertThat(version).as("last version in the topic").isEqualTo(3);
  }

  /**
   * Appends a window's third event after its retention, while the claim is in {@code state}.
   * Returns the window's last version in the topic once it has expired.
   */
  private long deliverLateEvent(TopicClaim.State state, UnaryOperator<ResultTopic> topicMapper) {
    job =
        new ScriptedJob(
            options -> {
              options.window = new WindowShape(MINUTE_MILLIS, 1, MINUTE_MILLIS);
              options.windowStartMillis = WINDOW_MILLIS;
              options.startsWithoutSink = true;
            });
    addSink(topicMapper);
    EventProducer producer = job.simulation.getProducer();
    KeyHistory windowKey = producer.getWindowKey(job.key, WINDOW_MILLIS);
    producer.produceEvent(0, List.of(job.key), false, WINDOW_MILLIS);
    producer.produceEvent(1, List.of(job.key), false, WINDOW_MILLIS);
    job.simulation.runFor(5 * SECOND);
    TopicClaim heldClaim = new TopicClaim(1, TopicClaim.State.HELD, List.of(100L, 0L));
    TopicClaim pendingClaim = state == TopicClaim.State.HELD ? heldClaim : new TopicClaim(0, state);
    replaceClaim(TopicClaim.INITIAL, pendingClaim);
    advanceEventTime();

    producer.produceEvent(0, List.of(job.key), false, WINDOW_MILLIS);
    job.simulation.runFor(SECOND);
    if (!pendingClaim.isHeld()) {
      replaceClaim(pendingClaim, heldClaim);
    }
    advanceEventTime();

    assertThat(job.readKey(job.getLoop(job.owner), windowKey).isExpired()).isTrue();
    job.assertConverges();
    return job.simulation.getCheckers().getExactlyOnce().getLastResultVersion(0, windowKey);
  }

  private void addSink(UnaryOperator<ResultTopic> topicMapper) {
    JobSubmission submission = job.simulation.createSubmission(job.simulation.getPlan());
    JobUpdate update =
        new JobUpdate(
            job.simulation.getTopology(),
            submission.plan(),
            submission.input().startOffsets(),
            Map.of(
                submission.plan().sinks().get(0).name(),
                topicMapper.apply(submission.results().get(0))));
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator ->
                coordinator
                    .getCommands()
                    .updateJob(update, Callback.of(result -> {}, failure -> {})));
    job.runUntilEpoch(job.owner, 2);
  }

  /** Appends 90 current events to each partition in 30 s. */
  private void advanceEventTime() {
    for (int second = 0; second < 30; second++) {
      job.produceColdEvents(0, 3);
      job.produceColdEvents(1, 3);
      job.simulation.runFor(SECOND);
    }
  }

  private void requestCancellation() {
    String name = job.simulation.getTopology().name();
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator ->
                coordinator
                    .getCommands()
                    .cancelJob(
                        name, CancelMode.CHECKPOINT, Callback.of(result -> {}, failure -> {})));
  }

  private JobDefinition.Phase getPhase() {
    var state = job.simulation.getCluster().listCoordinators().get(0).getClusterState();
    return state.findJob(job.simulation.getTopology().name()).getDefinition().phase();
  }

  private void assertKeyIsWrittenOnce() {
    job.readUntilKeyIsCurrent();
    job.simulation.runFor(5 * SECOND);
    assertThat(job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN)).isOne();
    job.assertConverges();
  }

  private void acquireClaim() {
    replaceClaim(
        TopicClaim.INITIAL,
        new TopicClaim(1, TopicClaim.State.HELD, List.of(job.getInputLog().getEndOffset(), 0L)));
  }

  private void replaceClaim(TopicClaim expectedClaim, TopicClaim claim) {
    List<Object> replies = new ArrayList<>();
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator ->
                coordinator
                    .getCommands()
                    .replaceClaim(
                        job.simulation.getTopology().id(),
                        0,
                        expectedClaim,
                        claim,
                        Callback.of(replies::add, replies::add)));
    job.simulation.runUntil("the claim is stored", () -> !replies.isEmpty());
    assertThat(replies).containsExactly(claim);
  }
}
