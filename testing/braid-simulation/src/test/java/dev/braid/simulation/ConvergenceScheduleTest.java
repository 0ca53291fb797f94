package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.channel.MessageType;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.checker.MemoryChecker;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.Violation;
import dev.braid.state.store.StoreSettings;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Small limits must not cost a checkpoint, a transaction or a seek for each frame or row. */
class ConvergenceScheduleTest {
  private static final String SMALL_LIMITS_ISSUE =
      "The simulation's smallest frames and segments exceed its time and memory limits";
  private static final StoreSettings SMALL_STORE = new StoreSettings(1, 1 << 20, 4096, 0);

  @Test
  void fullStoreGrantsCreditForSeveralFramesBetweenCheckpoints() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.store = SMALL_STORE;
              options.creditBytes = 1;
              options.maxFetchOffsetCount = 2;
            });

    job.produceEvents(400, 1);

    job.assertConverges();
    assertThat(job.getMetric(job.owner, TaskMetric.CHECKPOINTS)).isLessThan(40);
  }

  @Test
  void fullStoreTakesSeveralFramesOfPartialTasksBetweenCheckpoints() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.store = SMALL_STORE;
              options.maxFrameBytes = 1;
            });

    job.produceEvents(100, 3 * ScriptedJob.BLOCK_SIZE);

    job.assertConverges();
    assertThat(job.getMetric(job.owner, TaskMetric.SPLIT_ROWS)).isGreaterThan(30);
    assertThat(job.getMetric(job.owner, TaskMetric.CHECKPOINTS)).isLessThan(40);
  }

  @Test
  void spilledRowsShareTransactionsEvenIfTheQueueHoldsOneRow() {
    ScriptedJob job = new ScriptedJob(options -> options.spillRowCount = 1);
    var commits = job.holdKafkaRequests(job.sink, "commit");
    var initializations = job.holdKafkaRequests(job.sink, "initialize");
    job.runWithLoad(6 * SECOND);
    job.produceEvents(1000, 1);
    job.simulation.runFor(2 * SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.SPILLED_EDGES)).isPositive();

    commits.releaseItems();
    initializations.releaseItems();

    job.assertConverges();
    assertThat(job.getMetric(job.sink, TaskMetric.TRANSACTIONS)).isLessThan(100);
  }

  @Test
  void sinkWithFramesOfOneRowConvergesInTime() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.maxFrameBytes = 1;
              options.sinkTaskCount = 1;
            });
    job.produceEvents(12_000, 1);
    job.simulation.runFor(Simulation.TIMEOUT_NANOS);

    long rowCount = job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN);
    assertThat(rowCount).isGreaterThan(3000);
    String description = "rows written within the timeout";
    expectFailure(
        SMALL_LIMITS_ISSUE,
        description,
        () -> assertThat(rowCount).as(description).isEqualTo(12_000));
  }

  @Test
  void storeWithTheSmallestSegmentsStaysWithinItsMemoryLimit() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.store = new StoreSettings(64 << 10, 256, 128, 0);
              options.bufferBudgetBytes = 16 << 10;
            });
    job.produceEvents(30_000, 1);
    job.simulation.runFor(20 * SECOND);

    expectFailure(
        SMALL_LIMITS_ISSUE,
        "Measured: [Segment",
        () -> MemoryChecker.checkWorkers(job.simulation.getCluster()));
  }

  @Test
  void rebuildDoesNotMoveTheReaderWhileARecoveryWaitsForCredit() {
    ScriptedJob job = createJobWithSlowReplays();
    TaskId partial = job.partials.get(0);
    job.produceEvents(300, 1);
    job.simulation.runFor(5 * SECOND);
    var checkpoints = job.holdStoreRequests(job.owner, "put", "");
    job.produceEvents(300, 1);
    job.simulation.runFor(5 * SECOND);
    var fetches = startRebuild(job, partial);
    job.restartTasks(job.owner);
    job.simulation.runFor(SECOND);
    AtomicInteger fetchCount = countFetches(job);

    fetches.releaseItems();
    job.runUntilRunning(job.owner);
    job.runUntilRunning(partial);

    assertThat(fetchCount.get()).isLessThan(2000);
    checkpoints.releaseItems();
    job.assertConverges();
  }

  @Test
  void receiverThatFallsBehindDuringARebuildSeeksToItsCursor() {
    ScriptedJob job = createJobWithSlowReplays();
    TaskId partial = job.partials.get(0);
    job.produceEvents(3000, 1);
    job.simulation.runFor(20 * SECOND);
    var fetches = startRebuild(job, partial);
    fetches.releaseItems();
    job.simulation.runFor(SECOND);
    long initialDeltaCount = job.getMetric(job.owner, TaskMetric.DELTAS_APPLIED);
    var credits = job.holdPackets(MessageType.DELTA_STATUS, List.of(job.owner));
    job.produceEvents(100, 1);
    job.simulation.runFor(SECOND);
    AtomicInteger fetchCount = countFetches(job);

    credits.releaseItems();
    job.simulation.runUntil(
        job.owner + " applies 40 deltas",
        () -> job.getMetric(job.owner, TaskMetric.DELTAS_APPLIED) >= initialDeltaCount + 40);

    assertThat(fetchCount.get()).isLessThan(500);
    job.assertConverges();
  }

  @Test
  void preloadYieldsTheRestoreBudgetToARestoreOnAnotherWorker() {
    ScriptedJob job =
        new ScriptedJob(
            options ->
                options.coordinator = CoordinatorSettings.DEFAULT.withStoreBytesPerSecond(5 << 10));
    TaskId movedOwner = new TaskId(TaskKind.AGGREGATE, 0, 1 - job.owner.index());
    job.produceEvents(6000, 1);
    job.assertConverges();
    job.simulation.runFor(10 * SECOND);
    job.getLoop(job.owner).getWorker().getDisk().eraseFiles();
    job.restartTasks(job.owner);
    job.faults.drainWorker(
        job.getMachine(movedOwner), job.simulation.getCluster().listCoordinators().get(0));
    job.simulation.runFor(SECOND);
    int initialRestoreCount = countRangeReads(job, job.owner);
    int initialPreloadCount = countRangeReads(job, movedOwner);

    job.simulation.runFor(4 * SECOND);

    int preloadCount = countRangeReads(job, movedOwner) - initialPreloadCount;
    assertThat(countRangeReads(job, job.owner) - initialRestoreCount)
        .isGreaterThan(3 * preloadCount);
    job.runUntilEpoch(movedOwner, 2);
    job.assertConverges();
  }

  @Test
  void stalledSinkGetsNoTimeForItsTransactions() {
    ScriptedJob job = new ScriptedJob(options -> options.maxFrameBytes = 1);
    job.produceEvents(1000, 1);
    job.assertConverges();
    job.holdKafkaRequests(job.sink, "commit");
    job.produceKeyEvents(1);
    long startNanos = job.getNanos();

    assertThatThrownBy(job.simulation::runUntilConverged).isInstanceOf(Violation.class);

    assertThat(job.getNanos() - startNanos).isBetween(60 * SECOND, 61 * SECOND);
  }

  /** Each frame needs new credit, and each replay reads Kafka, two records at a time. */
  private static ScriptedJob createJobWithSlowReplays() {
    return new ScriptedJob(
        options -> {
          options.creditBytes = 1;
          options.bufferBudgetBytes = 1;
          options.maxFetchOffsetCount = 2;
        });
  }

  /** Starts a rebuild of {@code partial}, and returns the hold on the fetches of its replay. */
  private static Interceptor<RemoteService.Request>.Hold startRebuild(
      ScriptedJob job, TaskId partial) {
    Damage.loseStateAndBackup(job.simulation, partial, false);
    job.simulation.runUntil(partial + " fails", () -> job.getState(partial) == TaskState.FAILED);
    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
    new RepairOperator(job.simulation, job.simulation.getContext().random(), false)
        .startRepairing();
    job.simulation.runUntil(
        partial + " replays", () -> job.getState(partial) == TaskState.CATCHING_UP);
    return fetches;
  }

  private static int countRangeReads(ScriptedJob job, TaskId task) {
    return job.listStoreRequests(task, "getRange").size();
  }

  /** Counts the fetches of partition 0 from now on, with a filter that holds none. */
  private static AtomicInteger countFetches(ScriptedJob job) {
    AtomicInteger fetchCount = new AtomicInteger();
    String sourceName = job.simulation.getTopology().getTaskName(ScriptedJob.SOURCE);
    job.simulation
        .getKafka()
        .getService()
        .getInterceptor()
        .holdItems(
            request -> {
              if (request.operation().equals("fetch") && request.target().equals(sourceName)) {
                fetchCount.incrementAndGet();
              }
              return false;
            });
    return fetchCount;
  }
}
