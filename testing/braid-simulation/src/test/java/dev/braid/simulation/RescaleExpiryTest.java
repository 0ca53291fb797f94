package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.StartLoss;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.WindowShape;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * R13 and R16: a rescale while windows expire, and hot and cold keys get events for open, sealed
 * and expired windows. {@link ScriptedJob#assertConverges} checks that the count of expired events
 * is exact.
 */
class RescaleExpiryTest {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long START_MILLIS =
      SimulationContext.START_WALL_MILLIS - 1440 * MINUTE_MILLIS;
  private static final int HOT_KEY_COUNT = 6;

  private ScriptedJob job =
      new ScriptedJob(
          options -> {
            options.window = new WindowShape(MINUTE_MILLIS, 1, 3 * MINUTE_MILLIS);
            options.windowStartMillis = START_MILLIS;
          });
  private RescaleScript script = new RescaleScript(job);
  private int roundCount;

  @BeforeEach
  void expireFirstWindows() {
    runUntil("a window has expired", () -> getHorizonMillis() > START_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 5, 6, 7, 8, 9, 10, 11, 12, 14})
  void countStaysExactIfAllNodesDieAfterAnyWrite(int writeCount) {
    script.beginRescale(4);
    long version = JobSuccession.getState(job).getVersion() + writeCount;
    runUntil("the write is stored", () -> JobSuccession.getState(job).getVersion() >= version);

    job.faults.crashCluster();
    job.faults.healCluster();
    runFor(3 * SECOND);

    assertWindowsExpireAfterTheRescale();
  }

  @Test
  void childrenAreSplitAgain() {
    script.beginRescale(4);
    runUntil("the rescale is complete", script::isComplete);
    script.beginRescale(12);

    assertWindowsExpireAfterTheRescale();
  }

  @Test
  void horizonOfAParentStaysAtItsRecord() {
    var listings = job.holdStoreRequests(job.owner, "list", "/");
    script.beginRescale(4);
    runFor(5 * SECOND);
    long horizonMillis = getHorizonMillis();

    runFor(20 * SECOND);

    assertThat(getHorizonMillis()).isEqualTo(horizonMillis).isPositive();
    listings.releaseItems();
    assertWindowsExpireAfterTheRescale();
  }

  @Test
  void horizonOfAChildStaysAtItsRecordUntilAllChildrenAreIndependent() {
    var listings = job.holdStoreRequests(job.owner, "list", "/");
    TaskId child = new TaskId(TaskKind.AGGREGATE, 0, 1 - job.owner.index());
    script.beginRescale(4);
    runUntil("the other parent is split", () -> script.getRescale().isSplit(child));
    runFor(5 * SECOND);
    long horizonMillis = job.getMetric(child, TaskMetric.EXPIRY_HORIZON_MILLIS);

    runFor(15 * SECOND);

    assertThat(job.getMetric(child, TaskMetric.EXPIRY_HORIZON_MILLIS))
        .isEqualTo(horizonMillis)
        .isPositive();
    listings.releaseItems();
    assertWindowsExpireAfterTheRescale();
  }

  @ParameterizedTest
  @EnumSource(names = {"PARTIAL", "AGGREGATE"})
  void splitWaitsForABackupThatHasTheCountsOfEachChild(TaskKind kind) {
    String prefix =
        job.simulation
            .getTopology()
            .getBackupPrefix(kind == TaskKind.PARTIAL ? job.partials.get(0) : job.owner);
    var backups = holdWrites(name -> name.startsWith(prefix));
    script.beginRescale(4);

    runFor(20 * SECOND);

    assertThat(script.getRescale().isSplit(job.owner)).isFalse();
    backups.releaseItems();
    assertWindowsExpireAfterTheRescale();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void oneChildRestoresTheParentsBackupAndItsSiblingTheLastCheckpoint(int indexOffset) {
    JobTopology parents = job.simulation.getTopology();
    var listings = job.holdStoreRequests(job.owner, "list", "/");
    var writes = holdWrites(name -> name.contains("-of-4/"));
    script.beginRescale(4);
    runFor(15 * SECOND);
    listings.releaseItems();
    runUntil("the parent is split", () -> script.getRescale().isSplit(job.owner));
    runFor(2 * SECOND);

    for (var object : job.simulation.getBucket().listObjects(parents.getStoragePrefix(job.owner))) {
      job.simulation.getCheckers().getTaskFailure().recordDestroyedObject(object.name());
      job.simulation.getBucket().deleteObject(object.name());
    }
    job.restartTasks(new TaskId(TaskKind.AGGREGATE, 0, job.owner.index() + indexOffset));
    writes.dropItems();

    assertWindowsExpireAfterTheRescale();
  }

  @ParameterizedTest
  @EnumSource(names = {"PARTIAL", "AGGREGATE"})
  void taskRestoresItsBackupAfterTheRescale(TaskKind kind) {
    script.beginRescale(4);
    runUntil("the rescale is complete", script::isComplete);
    TaskId task = kind == TaskKind.PARTIAL ? job.partials.get(0) : job.owner;

    for (var object :
        job.simulation
            .getBucket()
            .listObjects(job.simulation.getTopology().getStoragePrefix(task))) {
      job.simulation.getCheckers().getTaskFailure().recordDestroyedObject(object.name());
      job.simulation.getBucket().deleteObject(object.name());
    }
    job.restartTasks(task);

    assertWindowsExpireAfterTheRescale();
  }

  @ParameterizedTest
  @EnumSource(names = {"FORCE", "CHECKPOINT"})
  void jobFromAnUnfinishedRescaleHasTheExactCountAndCanBeRescaled(CancelMode mode) {
    cancelAfterOneSplit(mode);
    if (mode == CancelMode.CHECKPOINT) {
      job.simulation
          .getKafka()
          .getInputLogs()
          .forEach(log -> log.deleteRecordsBefore(log.getEndOffset()));
    }

    continueWith(JobSuccession.startExactly(job));
    assertWindowsExpireAfterTheRescale();
    script.beginRescale(12);

    assertWindowsExpireAfterTheRescale();
  }

  @ParameterizedTest
  @EnumSource(names = {"PARTIAL", "AGGREGATE"})
  void jobFromAnUnfinishedRescaleWithoutOneTasksStateNamesTheLossAndCompletesIt(TaskKind kind) {
    cancelAfterOneSplit(CancelMode.CHECKPOINT);
    StartFromStateTest.deleteState(job, kind == TaskKind.PARTIAL ? job.partials.get(0) : job.owner);

    continueWith(JobSuccession.startWithLoss(job));

    assertThat(JobSuccession.listLosses(job))
        .extracting(StartLoss::cause)
        .containsOnly(Diagnosis.Kind.EXPIRY_LOST);
    assertWindowsExpireAfterTheRescale();
  }

  private void cancelAfterOneSplit(CancelMode mode) {
    var listings = job.holdStoreRequests(job.owner, "list", "/");
    script.beginRescale(4);
    runUntil("a parent is split", () -> script.getRescale().countSplitParents() == 1);
    runFor(10 * SECOND);
    job.simulation.getContext().scheduler().schedule(SECOND, listings::releaseItems);
    JobSuccession.cancelJob(job, mode);
  }

  private void continueWith(ScriptedJob successor) {
    job = successor;
    job.simulation.getCheckers().getScope().removeBound();
    script = new RescaleScript(job);
  }

  @Test
  void partialTaskWithoutStateAndBackupIsNotRebuilt() {
    script.beginRescale(4);
    runUntil("the rescale is complete", script::isComplete);
    job.simulation.getCheckers().getTaskFailure().expectRepairs();

    Damage.loseStateAndBackup(job.simulation, job.partials.get(0), /* deletesObjects= */ true);

    RepairOutcomes.assertRefused(job, job.partials.get(0), Diagnosis.Kind.STATE_LOST);
  }

  @Test
  void viewThatIsAddedAfterARescaleCanReplayUntilItIsSplit() {
    job =
        new ScriptedJob(
            options -> {
              options.window = new WindowShape(MINUTE_MILLIS, 1, 3 * MINUTE_MILLIS);
              options.windowStartMillis = START_MILLIS;
              options.startsWithoutSink = true;
              options.viewCount = 2;
            });
    script = new RescaleScript(job);
    job.simulation.runFor(5 * SECOND);
    script.beginRescale(4);
    job.simulation.runUntil("the rescale is complete", script::isComplete);
    job.simulation.runUntil("the update succeeds", job.addSink());
    job.simulation.runFor(5 * SECOND);
    TaskId addedPartial = new TaskId(TaskKind.PARTIAL, 1, 0);

    assertThat(new KeyRouter(script.getStoredTopology()).mayHaveSplitExpiry(addedPartial))
        .isFalse();
    script.beginRescale(8);
    job.simulation.runUntil("the rescale is complete", script::isComplete);
    assertThat(new KeyRouter(script.getStoredTopology()).mayHaveSplitExpiry(addedPartial)).isTrue();
  }

  @Test
  void jobFromStateWithoutAPartialTaskNamesTheLostCount() {
    script.beginRescale(4);
    runUntil("the rescale is complete", script::isComplete);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    StartFromStateTest.deleteState(job, job.partials.get(0));

    ScriptedJob next = JobSuccession.startWithLoss(job);

    assertThat(JobSuccession.listLosses(next))
        .extracting(StartLoss::cause)
        .containsExactly(Diagnosis.Kind.EXPIRY_LOST);
  }

  @Test
  void jobIsRefusedUntilEachHorizonIsRecorded() {
    job = JobSuccession.startExactly(job);
    script = new RescaleScript(job);

    assertThatThrownBy(() -> script.beginRescale(4))
        .hasMessageContaining("has yet to record how far its windows have expired");

    runFor(20 * SECOND);
    script.beginRescale(4);
    assertWindowsExpireAfterTheRescale();
  }

  private void assertWindowsExpireAfterTheRescale() {
    runUntil("the rescale is complete", script::isComplete);
    long endMillis = getEventMillis();
    runUntil("the open windows have expired", () -> getHorizonMillis() > endMillis);
    job.assertConverges();
  }

  private long getHorizonMillis() {
    return job.getMetric(job.owner, TaskMetric.EXPIRY_HORIZON_MILLIS);
  }

  /** The event time runs 60 times as fast as the clock. */
  private long getEventMillis() {
    return START_MILLIS + roundCount * MINUTE_MILLIS / 10;
  }

  private void runFor(long durationNanos) {
    long endNanos = job.getNanos() + durationNanos;
    runUntil("the duration has passed", () -> job.getNanos() >= endNanos);
  }

  private void runUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = job.getNanos() + 90 * SECOND;
    for (; !condition.getAsBoolean(); roundCount++) {
      assertThat(job.getNanos()).as("time until " + description).isLessThan(deadlineNanos);
      long lateMillis = getEventMillis() - roundCount % 23 * MINUTE_MILLIS;
      for (int partition = 0; partition < 2; partition++) {
        produceEvent(partition, "clock-" + roundCount % 7, getEventMillis());
        produceEvent(partition, "cold-" + roundCount % 29, lateMillis);
      }
      IntStream.range(0, ScriptedJob.BLOCK_SIZE)
          .forEach(
              index ->
                  produceEvent(
                      0,
                      "hot-" + (roundCount / 3 % HOT_KEY_COUNT + roundCount / 50),
                      index % 2 == 0 ? lateMillis : getEventMillis()));
      job.simulation.runFor(100 * MILLISECOND);
    }
  }

  private void produceEvent(int partition, String keyName, long timeMillis) {
    EventProducer producer = job.simulation.getProducer();
    producer.produceEvent(partition, List.of(producer.getEventKey(0, keyName)), false, timeMillis);
  }

  private Interceptor<RemoteService.Request>.Hold holdWrites(Predicate<String> nameFilter) {
    return job.simulation
        .getBucket()
        .getService()
        .getInterceptor()
        .holdItems(
            request ->
                !request.operation().matches("list|get.*") && nameFilter.test(request.target()));
  }
}
