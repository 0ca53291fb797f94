package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.MessageType;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.read.ReadResult;
import dev.braid.simulation.cluster.CoordinatorProcess;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.simulation.workload.WindowShape;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What a sink delays, and what it must not delay. */
class SlowSinkScheduleTest {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long OLD_MILLIS = SimulationContext.START_WALL_MILLIS - 1440 * MINUTE_MILLIS;

  @Test
  void commitIntervalHoldsAfterAnIdlePeriod() {
    ScriptedJob job = createJob(1000);
    job.simulation.runFor(5 * SECOND);

    long firstNanos = writeNextRow(job);
    long secondNanos = writeNextRow(job);

    assertThat(secondNanos - firstNanos).isGreaterThanOrEqualTo(SECOND);
    job.assertConverges();
  }

  @Test
  void sinkTaskOfALargeJobCommitsOnceInEachInterval() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.sinkTaskCount = 21;
              options.resultPartitionCount = 21;
              options.aggregateCount = 168;
              options.checkpointIntervalNanos = 60 * SECOND;
            });
    long initialCount = job.getMetric(job.sink, TaskMetric.TRANSACTIONS);
    int intervalMillis = job.simulation.getPlan().sinks().get(0).commitIntervalMillis();

    // Each key changes every 250 ms, so most frames do not follow a confirmation.
    for (int round = 0; round < 400; round++) {
      job.produceColdEvents(0, 4);
      job.simulation.runFor(5 * MILLISECOND);
    }

    assertThat(job.getMetric(job.sink, TaskMetric.TRANSACTIONS) - initialCount)
        .isBetween(1000L / intervalMillis, 2000L / intervalMillis);
    job.assertConverges();
  }

  @Test
  void committedRowIsNotRepeatedIfItsOwnerCheckpointsBeforeTheConfirmation() {
    ScriptedJob job = createJob(10_000);
    writeNextRow(job);
    // The sink's statuses raise the confirmed position past the unconfirmed row.
    job.simulation.runFor(3 * SECOND);
    job.produceColdEvents(1, 20);
    job.runUntilCheckpoint(job.owner);
    assertThat(job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN)).isOne();

    job.restartTasks(job.owner, job.sink);

    job.assertConverges();
  }

  @Test
  void restartedSinkRunsWithoutWaitingForItsCommitInterval() {
    ScriptedJob job = createJob(10_000);
    job.faults.restartTask(job.sink, SECOND);
    job.runWithLoad(5 * SECOND);

    assertThat(job.getEpoch(job.sink)).isEqualTo(2);
    assertThat(job.getState(job.sink)).isEqualTo(TaskState.RUNNING);
  }

  @Test
  void restartedSinkRunsWhileALaterFrameWaitsForTheCommitInterval() {
    ScriptedJob job = createJob(60_000, options -> options.maxFrameBytes = 200);
    job.faults.restartTask(job.sink, 2 * SECOND);
    job.simulation.runFor(SECOND);

    // The snapshot has several frames, and the last one waits for the commit interval.
    job.produceColdEvents(1, 200);
    job.runWithLoad(10 * SECOND);

    assertThat(job.getEpoch(job.sink)).isEqualTo(2);
    assertThat(job.getState(job.sink)).isEqualTo(TaskState.RUNNING);
  }

  @Test
  void restartedSinkRunsWhileWithheldRowsWaitForTheCommitInterval() {
    ScriptedJob job = createJob(60_000);
    job.produceKeyEvents(10 * ScriptedJob.BLOCK_SIZE);
    job.runWithLoad(2 * SECOND);
    var snapshots = job.holdPackets(MessageType.ROW_FRAME, job.partials);
    job.restartTasks(job.owner, job.sink);
    job.runWithLoad(15 * SECOND);
    assertThat(job.getState(job.sink)).isEqualTo(TaskState.LAGGING);

    snapshots.releaseItems();
    job.runWithLoad(10 * SECOND);

    assertThat(job.getState(job.sink)).isEqualTo(TaskState.RUNNING);
  }

  @Test
  void readsAfterALeaderChangeDoNotWaitForTheCommitInterval() {
    ScriptedJob job = createJob(60_000, options -> options.maxFrameBytes = 200);
    job.runWithLoad(20 * SECOND);
    for (TaskId task : job.simulation.getTopology().listTasks()) {
      job.faults.restartTask(task, SECOND);
    }
    job.simulation.runFor(500 * MILLISECOND);

    job.getInputLog().electLeader();
    job.runWithLoad(6 * SECOND);

    assertThat(job.readKey(job.getLoop(job.owner)).result().status())
        .isEqualTo(ReadResult.Status.OK);
  }

  @Test
  void cancellationEndsIfOneSinkTaskBlocksAFill() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.startsWithoutSink = true;
              options.spillRowCount = 64;
              options.resultPartitionCount = 3;
              options.sinkTaskCount = 3;
            });
    job.produceEvents(1000, 1);
    job.simulation.runFor(5 * SECOND);
    job.simulation
        .getTopology()
        .listTasks()
        .forEach(job.simulation.getCheckers().getScope()::addTask);
    job.addSink();
    job.simulation.runUntil(
        "the sink is added", () -> !job.simulation.getTopology().results().isEmpty());
    job.holdKafkaRequests(job.sink, "initialize");
    job.simulation.runFor(5 * SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.UNCONFIRMED_ROWS)).isPositive();
    CoordinatorProcess observer = job.simulation.getCluster().listCoordinators().get(0);
    String name = job.simulation.getTopology().name();

    observer.callCoordinator(
        coordinator ->
            coordinator
                .getCommands()
                .cancelJob(name, CancelMode.CHECKPOINT, Callback.of(result -> {}, failure -> {})));

    job.simulation.runFor(40 * SECOND);
    assertThat(observer.findJobState(name)).isEqualTo(JobStatus.State.CANCELLING);
    job.simulation.runFor(10 * SECOND);
    assertThat(observer.findJobState(name)).isEqualTo(JobStatus.State.CANCELLED);
  }

  @Test
  void restartedOwnerServesSealedWindowsThatItsSinkHasNotConfirmed() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.window = new WindowShape(MINUTE_MILLIS, 1, MINUTE_MILLIS);
              options.windowStartMillis = OLD_MILLIS;
            });
    job.faults.restartTask(job.sink, 60 * SECOND);
    job.simulation.runFor(200 * MILLISECOND);
    runAtTime(job, OLD_MILLIS, 2);
    runAtTime(job, OLD_MILLIS + 60 * MINUTE_MILLIS, 20);

    job.restartTasks(job.owner);
    ExportClient export = new ExportClient(job.simulation, job.owner);
    export.requestPage();
    job.simulation.runFor(20 * SECOND);

    KeyHistory oldKey = job.simulation.getProducer().getWindowKey(job.key, OLD_MILLIS);
    assertThat(job.readKey(job.getLoop(job.owner), oldKey).result().status())
        .isEqualTo(ReadResult.Status.OK);
    assertThat(export.getPassCount()).isPositive();
    job.simulation.runFor(20 * SECOND);
    job.assertConverges();
  }

  @Test
  void cancellationWaitsForTheRowsOfASinkThatWasJustAdded() {
    ScriptedJob job = new ScriptedJob(options -> options.startsWithoutSink = true);
    job.runWithLoad(SECOND);
    CoordinatorProcess observer = job.simulation.getCluster().listCoordinators().get(0);
    String name = job.simulation.getTopology().name();
    job.simulation.runFor(10 * SECOND);
    // The owners have saved all their input, but cannot hand over to the epochs that feed the sink.
    var writes =
        job.simulation.getTopology().listTasks().stream()
            .filter(task -> task.kind() == TaskKind.AGGREGATE)
            .map(task -> job.holdStoreRequests(task, "put", ""))
            .toList();
    job.simulation
        .getTopology()
        .listTasks()
        .forEach(job.simulation.getCheckers().getScope()::addTask);
    job.simulation.runUntil("the sink is added", job.addSink());

    observer.callCoordinator(
        coordinator ->
            coordinator
                .getCommands()
                .cancelJob(name, CancelMode.CHECKPOINT, Callback.of(result -> {}, failure -> {})));
    job.simulation.runFor(5 * SECOND);

    assertThat(observer.findJobState(name)).isEqualTo(JobStatus.State.CANCELLING);
    writes.forEach(hold -> hold.releaseItems());
    job.simulation.runUntil(
        "the job is cancelled", () -> observer.findJobState(name) == JobStatus.State.CANCELLED);
  }

  @Test
  void commitIntervalHoldsAcrossARestart() {
    ScriptedJob job = createJob(10_000);
    long firstNanos = writeNextRow(job);
    job.produceKeyEvents(1);

    job.restartTasks(job.owner, job.sink);
    job.simulation.runUntil(
        "the next epoch writes a row", () -> job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN) > 0);

    long intervalNanos = job.getNanos() - firstNanos;
    expectFailure(
        "A key can get rows more often than commit_interval_ms",
        "time between rows",
        () ->
            assertThat(intervalNanos).as("time between rows").isGreaterThanOrEqualTo(10 * SECOND));
  }

  private static ScriptedJob createJob(int commitIntervalMillis) {
    return createJob(commitIntervalMillis, options -> {});
  }

  private static ScriptedJob createJob(
      int commitIntervalMillis, Consumer<ScriptedJob.Options> configuration) {
    return new ScriptedJob(
        configuration.andThen(
            options ->
                options.sinkEditor =
                    sink ->
                        new SinkPlan(
                            sink.name(),
                            sink.view(),
                            sink.bootstrapServers(),
                            sink.topic(),
                            commitIntervalMillis)));
  }

  /** Returns the time at which the sink has committed the row. */
  private static long writeNextRow(ScriptedJob job) {
    long rowCount = job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN);
    job.produceKeyEvents(1);
    job.simulation.runUntil(
        "the row is committed", () -> job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN) > rowCount);
    return job.getNanos();
  }

  private static void runAtTime(ScriptedJob job, long timeMillis, int durationSeconds) {
    for (int round = 0; round < 20 * durationSeconds; round++) {
      job.simulation.getProducer().produceEvent(round % 2, List.of(job.key), false, timeMillis);
      job.simulation.runFor(50 * MILLISECOND);
    }
  }
}
