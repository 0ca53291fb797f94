package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.read.ReadResult;
import dev.braid.simulation.checker.IsolationChecker;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.state.store.StoreSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long outages, during which everything off the failed path must stay fresh. */
class OutageTest {
  private static final TaskId SOURCE = ScriptedJob.SOURCE;

  @ParameterizedTest
  @ValueSource(ints = {20, 600})
  void heldTaskFillsNoBufferAndCatchesUpExactly(int holdSeconds) {
    ScriptedJob job = new ScriptedJob(options -> options.bufferBudgetBytes = 8 << 10);
    IsolationChecker isolation = job.startCheckingIsolation();
    job.faults.restartTask(job.owner, holdSeconds * SECOND);
    for (int round = 0; round < 200; round++) {
      job.runWithLoad(holdSeconds * SECOND / 200, holdSeconds * SECOND / 200);
      assertThat(job.getMetric(SOURCE, TaskMetric.BUFFER_BYTES)).isLessThanOrEqualTo(8 << 10);
    }
    assertIsolated(isolation);
    job.assertConverges();
    assertThat(job.countPath("metric BACKFILLED_RECORDS")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heldSinkFillsNoMemoryOfItsOwnerAndGetsEveryRowAfterwards(boolean restartsOwner) {
    ScriptedJob job = new ScriptedJob(options -> options.spillRowCount = 2);
    job.faults.restartTask(job.sink, 60 * SECOND);
    job.runWithLoad(10 * SECOND);
    long rowCount = job.getMetric(job.owner, TaskMetric.UNCONFIRMED_ROWS);
    job.runWithLoad(20 * SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.SPILLED_EDGES)).isOne();
    assertThat(job.getMetric(job.owner, TaskMetric.UNCONFIRMED_ROWS)).isEqualTo(rowCount);
    if (restartsOwner) {
      job.restartTasks(job.owner);
    }
    job.assertConverges();
    job.runWithLoad(SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.SPILLED_EDGES)).isZero();
  }

  @Test
  void heldSinkMakesItsOwnerSpillBelowTheRowLimitOnceMemoryIsExhausted() {
    ScriptedJob job =
        new ScriptedJob(
            options -> options.store = new StoreSettings(32 << 10, 2048, 128, 100 * MILLISECOND));
    job.faults.restartTask(job.sink, 60 * SECOND);
    job.runWithLoad(5 * SECOND);
    for (int index = 0; index < 5000; index++) {
      var producer = job.simulation.getProducer();
      producer.produceEvent(1, List.of(producer.getKey(0, "new-" + index)), false);
      job.simulation.runFor(2 * MILLISECOND);
    }
    assertThat(job.getMetric(job.owner, TaskMetric.UNCONFIRMED_ROWS)).isLessThan(1000);
    job.assertConverges();
  }

  @Test
  void slowWorkerHoldsBackNoOtherTask() {
    ScriptedJob job = new ScriptedJob(options -> options.creditBytes = 200);
    IsolationChecker isolation = job.startCheckingIsolation();
    for (int round = 0; round < 10; round++) {
      job.faults.pauseThread(job.getLoop(job.owner).getThread(), 2900 * MILLISECOND);
      job.runWithLoad(3 * SECOND);
    }
    assertIsolated(isolation);
    job.assertConverges();
  }

  @Test
  void laggardThatKeepsAnsweringDoesNotPaceTheSources() {
    ScriptedJob job = new ScriptedJob(options -> options.creditBytes = 1);
    IsolationChecker isolation = job.startCheckingIsolation();
    job.faults.pauseThread(job.getLoop(job.owner).getThread(), 5 * SECOND);
    job.runWithLoad(5 * SECOND);

    for (int round = 0; round < 15; round++) {
      job.simulation.runFor(MILLISECOND);
      job.faults.pauseThread(job.getLoop(job.owner).getThread(), 400 * MILLISECOND);
      job.runWithLoad(400 * MILLISECOND);
    }

    assertIsolated(isolation);
    job.assertConverges();
  }

  @Test
  void recoveringMajorityDoesNotPaceTheSources() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.creditBytes = 1;
              options.aggregateCount = 3;
              options.sinkTaskCount = 1;
            });
    IsolationChecker isolation = job.startCheckingIsolation();
    List<TaskId> owners =
        List.of(new TaskId(TaskKind.AGGREGATE, 0, 0), new TaskId(TaskKind.AGGREGATE, 0, 1));
    owners.forEach(owner -> job.faults.restartTask(owner, 10 * SECOND));
    job.runWithLoad(9 * SECOND);
    var frames = job.holdPackets(MessageType.DELTA_STATUS, owners);
    job.runWithLoad(2 * SECOND);
    frames.releaseItems();

    for (int round = 0; round < 15; round++) {
      job.simulation.runFor(MILLISECOND);
      owners.forEach(
          owner -> job.faults.pauseThread(job.getLoop(owner).getThread(), 400 * MILLISECOND));
      job.runWithLoad(400 * MILLISECOND);
    }

    assertIsolated(isolation);
    job.assertConverges();
  }

  @Test
  void pausedWorkerServesWritesAndDeletesNothingStaleWhenItWakes() {
    ScriptedJob job = new ScriptedJob();
    job.runWithLoad(3 * SECOND);
    WorkerLoop oldLoop = job.getLoop(job.owner);
    job.faults.pauseNode(oldLoop.getWorker().getMachine(), 6 * SECOND);
    job.runWithLoad(5 * SECOND);
    assertThat(job.getEpoch(job.owner)).isEqualTo(2);
    job.readUntilKeyIsCurrent();
    // Without its heartbeat thread, the loop does not learn that its task has moved.
    job.faults.pauseThread(oldLoop.getWorker().getHeartbeatThread(), 4 * SECOND);
    int requestCount = job.simulation.getBucket().getRequestLog().size();
    for (long endNanos = job.getNanos() + 3 * SECOND; job.getNanos() < endNanos; ) {
      assertThat(job.readKey(oldLoop).result().status()).isEqualTo(ReadResult.Status.UNAVAILABLE);
    }
    assertThat(job.simulation.getBucket().getRequestLog().stream().skip(requestCount))
        .noneMatch(request -> request.sender().equals(oldLoop.getThread()));
    job.assertConverges();
  }

  @Test
  void everyKeyKeepsPublishingOtherPartitionsWhileASourceIsDown() {
    ScriptedJob job = new ScriptedJob();
    IsolationChecker isolation = job.startCheckingIsolation();
    job.faults.restartTask(TaskId.ofSource(1), 10 * SECOND);
    job.runWithLoad(9 * SECOND);
    job.readUntilKeyIsCurrent();
    assertThat(job.getState(TaskId.ofSource(1))).isEqualTo(TaskState.HELD);
    assertIsolated(isolation);
    job.assertConverges();
  }

  @Test
  void sinkThatFailsWithAnOpenTransactionBlocksNoOtherResultPartition() {
    ScriptedJob job = new ScriptedJob();
    IsolationChecker isolation = job.startCheckingIsolation();
    var commit = job.holdKafkaRequests(job.sink, "commit");
    job.produceKeyEvents(1);
    job.runUntilHeld(commit);
    job.faults.restartTask(job.sink, 10 * SECOND);
    commit.dropItems();
    job.runWithLoad(10 * SECOND);
    assertIsolated(isolation);
    job.assertConverges();
    assertThat(job.countPath("open result transaction aborted")).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void lossOfOneCoordinatorDelaysNothing(int index) {
    ScriptedJob job = new ScriptedJob();
    IsolationChecker isolation = job.startCheckingIsolation();
    job.faults.crashNode("coordinator-" + index, true);
    job.runWithLoad(10 * SECOND);
    assertIsolated(isolation);
    job.assertConverges();
  }

  @Test
  void lossOfAMajorityOfCoordinatorsStopsPublishingUntilItReturns() {
    ScriptedJob job = new ScriptedJob();
    job.runWithLoad(SECOND);
    job.faults.crashNode("coordinator-0", false);
    job.faults.crashNode("coordinator-1", true);
    job.runWithLoad(2 * SECOND);
    long version = job.simulation.getCheckers().getForwardOnly().getHighestVersion(job.key);
    job.runWithLoad(10 * SECOND);
    assertThat(job.simulation.getCheckers().getForwardOnly().getHighestVersion(job.key))
        .isEqualTo(version);
    assertThat(job.readKey(job.getLoop(job.owner)).result().status())
        .isEqualTo(ReadResult.Status.UNAVAILABLE);
    job.assertConverges();
  }

  @Test
  void coordinatorStartsAlthoughItsStoreClientRepeatsEveryWrite() {
    ScriptedJob job = new ScriptedJob();
    SimulatedCluster cluster = job.simulation.getCluster();
    job.faults.disturbStore(
        "repeat every request",
        new RemoteService.ServiceFault(request -> true, 1, List.of(RemoteService.Effect.REPEATED)),
        600 * SECOND);
    for (int restart = 0; restart < 10; restart++) {
      job.faults.crashNode("coordinator-0", false);
      cluster.startNode("coordinator-0");
      job.simulation.runUntil("coordinator-0 is ready", cluster.listCoordinators().get(0)::isReady);
    }
    job.assertConverges();
  }

  @Test
  void keysStayFreshWhileTheObjectStoreIsAwayForTwoMinutes() {
    ScriptedJob job = new ScriptedJob();
    job.runWithLoad(2 * SECOND);
    IsolationChecker isolation = job.startCheckingIsolation();
    job.faults.disturbStore(
        "store outage", RemoteService.ServiceFault.ofOutage(request -> true), 120 * SECOND);
    job.runWithLoad(120 * SECOND, 500 * MILLISECOND);
    assertIsolated(isolation);
    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void taskThatFailsDuringABacklogIsReadableLongBeforeItEnds(boolean failsWithSource) {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.backlogThresholdOffsets = 100;
              options.maxFetchOffsetCount = 1;
            });
    job.produceKeyEvents(1);
    job.produceColdEvents(0, 6000);
    job.simulation.runFor(3 * SECOND);
    long failureNanos = job.getNanos();
    job.restartTasks(failsWithSource ? new TaskId[] {SOURCE, job.owner} : new TaskId[] {job.owner});
    job.readUntilKeyIsCurrent();
    System.out.println("readable after " + (job.getNanos() - failureNanos) / MILLISECOND + " ms");
    assertThat(job.getMetric(SOURCE, TaskMetric.LAG_OFFSETS)).isGreaterThan(3000);
    job.assertConverges();
  }

  /**
   * The bound is in simulated time: 250 ms in the topic, and at most as much again off the path.
   */
  private static void assertIsolated(IsolationChecker isolation) {
    System.out.println(
        "worst off-path delay " + isolation.getMaxResultDelayNanos() / MILLISECOND + " ms");
    assertThat(isolation.getMaxResultDelayNanos()).isBetween(1L, 500 * MILLISECOND);
  }
}
