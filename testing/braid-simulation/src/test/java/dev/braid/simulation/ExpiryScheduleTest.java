package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.read.ReadResult;
import dev.braid.simulation.checker.Observation;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.storage.SimulatedBucket;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.simulation.workload.WindowShape;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The expiry of windows (R13). Most events have times of the previous day, so that no wall clock
 * holds the horizon back.
 */
class ExpiryScheduleTest {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long HOUR_MILLIS = 60 * MINUTE_MILLIS;
  private static final long OLD_MILLIS = SimulationContext.START_WALL_MILLIS - 24 * HOUR_MILLIS;

  /** This time expires the window at {@link #OLD_MILLIS}. */
  private static final long NEW_MILLIS = OLD_MILLIS + HOUR_MILLIS;

  private ScriptedJob job = createJob(options -> {});

  /** What accompanies the crash of an owner. */
  enum Complication {
    LOST_PUT,
    LATE_PUT,
    CORRUPT_CHECKPOINT,
    SLOW_REPLAY,
    SLOW_SNAPSHOT
  }

  static Stream<Arguments> listCrashPoints() {
    return Arrays.stream(Complication.values())
        .flatMap(
            complication ->
                IntStream.range(0, 6)
                    .mapToObj(checkpointCount -> Arguments.of(complication, checkpointCount)));
  }

  /** The partial tasks have had the time to discard all that the owner has permitted. */
  @ParameterizedTest
  @MethodSource("listCrashPoints")
  void ownerOfASplitWindowCrashesAfterEachCheckpointOfItsExpiry(
      Complication complication, int checkpointCount) {
    produceHotWindow();
    var put = holdOwnerPuts();
    runWithLateEvents(4 * SECOND);
    for (int index = 0; index <= checkpointCount; index++) {
      put.releaseItems();
      put = holdNextCheckpoint();
    }
    runWithLateEvents(6 * SECOND);

    if (complication == Complication.CORRUPT_CHECKPOINT) {
      assertThat(job.faults.corruptNewestCheckpoint(job.owner)).isTrue();
      job.getLoop(job.owner).getWorker().getDisk().eraseFiles();
    }
    put.stopMatching();
    var successorPuts = holdOwnerPuts();
    var frames =
        complication == Complication.SLOW_SNAPSHOT
            ? job.holdPackets(MessageType.ROW_FRAME, job.partials)
            : job.holdPackets(
                MessageType.DELTA_FRAME, List.of(TaskId.ofSource(0), TaskId.ofSource(1)));
    job.restartTasks(job.owner);
    if (complication == Complication.SLOW_REPLAY || complication == Complication.SLOW_SNAPSHOT) {
      successorPuts.releaseItems();
      job.simulation.runFor(5 * SECOND);
    }
    frames.releaseItems();
    runWithLateEvents(2 * SECOND);
    if (complication == Complication.LATE_PUT) {
      put.releaseItems();
      job.simulation.runFor(100 * MILLISECOND);
      job.restartTasks(job.owner);
    }
    put.dropItems();
    successorPuts.dropItems();

    runUntilExpired(OLD_MILLIS);
    runWithLateEvents(SECOND);
    job.assertConverges();
    assertThat(job.getMetric(job.owner, TaskMetric.EXPIRED_EVENTS)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({
    "LOST_PUT, 2",
    "CORRUPT_CHECKPOINT, 1",
    "CORRUPT_CHECKPOINT, 2",
    "CORRUPT_CHECKPOINT, 3"
  })
  void ownerThatHasTooManyWindowsCrashesBeforeItsSealIsDurable(
      Complication complication, int checkpointCount) {
    produceManyWindows(MINUTE_MILLIS);
    ownerOfASplitWindowCrashesAfterEachCheckpointOfItsExpiry(complication, checkpointCount);
  }

  @ParameterizedTest
  @EnumSource(names = {"SOURCE", "PARTIAL", "SINK"})
  void horizonWaitsForATaskThatIsDown(TaskKind kind) {
    produceHotWindow();
    job.faults.restartTask(kind == TaskKind.SINK ? job.sink : new TaskId(kind, 0, 0), 25 * SECOND);
    job.simulation.runFor(SECOND);
    produceEvents(0, 3 * ScriptedJob.BLOCK_SIZE, OLD_MILLIS);
    runAtTime(NEW_MILLIS, 20 * SECOND, 0, 1);

    assertWindowIsLiveThenExpiresWhole();
  }

  /** A corrupt segment would make the next epoch fall back behind all of this one's checkpoints. */
  @Test
  void horizonWaitsUntilTheRestoredSegmentsAreVerified() {
    var downloads = runPastRetentionWithHeldDownloads();

    assertThat(readWindow(OLD_MILLIS).isExpired()).isFalse();
    downloads.releaseItems();
    runUntilExpired(OLD_MILLIS);
    job.assertConverges();
  }

  @Test
  void windowExpiresWhileItsOwnerDownloadsItsState() {
    var downloads = runPastRetentionWithHeldDownloads();
    boolean hasExpiredDuringDownload = readWindow(OLD_MILLIS).isExpired();
    downloads.releaseItems();
    runUntilExpired(OLD_MILLIS);

    expectFailure(
        "Expiry waits for a restored task's download",
        "expired during the download",
        () -> assertThat(hasExpiredDuringDownload).as("expired during the download").isTrue());
  }

  /** The successor has its state on disk, but its backup reads the earlier epoch's objects. */
  @Test
  void windowExpiresWhileTheRestoreBudgetLimitsItsOwnersBackup() {
    job =
        createJob(
            options ->
                options.coordinator =
                    CoordinatorSettings.DEFAULT.withStoreBytesPerSecond(10 << 10));
    produceEvents(0, 1, OLD_MILLIS);
    job.produceEvents(3000, 1);
    job.assertConverges();
    job.runUntilCheckpoint(job.owner);
    job.restartTasks(job.owner);
    job.runUntilEpoch(job.owner, 2);
    job.runUntilRunning(job.owner);
    job.simulation.runUntil(
        "the restore ends", () -> job.getMetric(job.owner, TaskMetric.RESTORE_PENDING_BYTES) == 0);

    runAtTime(NEW_MILLIS, 15 * SECOND, 0, 1);

    boolean hasExpiredDuringBackup = readWindow(OLD_MILLIS).isExpired();
    runUntilExpired(OLD_MILLIS);
    expectFailure(
        "Expiry waits for a restored task's download",
        "expired during the backup",
        () -> assertThat(hasExpiredDuringBackup).as("expired during the backup").isTrue());
  }

  private Interceptor<RemoteService.Request>.Hold runPastRetentionWithHeldDownloads() {
    produceEvents(0, 1, OLD_MILLIS);
    for (int count = 0; count < 3; count++) {
      job.produceColdEvents(0, 20);
      job.runUntilCheckpoint(job.owner);
    }
    job.getLoop(job.owner).getWorker().getDisk().eraseFiles();
    var downloads = job.holdStoreRequests(job.owner, "getRange", "");
    job.restartTasks(job.owner);

    runAtTime(NEW_MILLIS, 20 * SECOND, 0, 1);

    assertThat(job.getMetric(job.owner, TaskMetric.RESTORE_PENDING_BYTES)).isPositive();
    return downloads;
  }

  @Test
  void horizonWaitsForSpilledRows() {
    job = createJob(options -> options.spillRowCount = 1);
    job.faults.restartTask(job.sink, 30 * SECOND);
    produceEvents(0, 1, NEW_MILLIS);
    job.produceColdEvents(0, 20);
    job.simulation.runFor(6 * SECOND);
    produceEvents(0, 1, OLD_MILLIS);
    runAtTime(NEW_MILLIS, 15 * SECOND, 0, 1);
    assertThat(job.getMetric(job.owner, TaskMetric.SPILLED_EDGES)).isPositive();

    assertWindowIsLiveThenExpiresWhole();
  }

  @Test
  void horizonWaitsForTheSourceOfAPartitionThatWasIdle() {
    runAtTime(OLD_MILLIS, 13 * SECOND, 1);
    job.faults.restartTask(ScriptedJob.SOURCE, 20 * SECOND);
    job.simulation.runFor(SECOND);
    produceEvents(0, 2, OLD_MILLIS);
    runAtTime(NEW_MILLIS, 15 * SECOND, 1);

    assertWindowIsLiveThenExpiresWhole();
  }

  @Test
  void horizonWaitsForTheSlowestPartitionUntilThatIsIdle() {
    for (int round = 0; round < 15; round++) {
      produceEvents(0, 2, OLD_MILLIS);
      runAtTime(NEW_MILLIS, SECOND, 1);
    }
    assertThat(readWindow(OLD_MILLIS).row().version()).isEqualTo(30);

    runAtTime(NEW_MILLIS, 20 * SECOND, 1);
    assertThat(readWindow(OLD_MILLIS).isExpired()).isTrue();
    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void silenceOfTheWholeInputExpiresNothing(boolean restartsCluster) {
    produceHotWindow();
    if (restartsCluster) {
      job.faults.crashCluster();
      job.assertConverges();
    }
    job.simulation.runFor(4 * 60 * SECOND);
    produceEvents(0, 70, OLD_MILLIS);

    assertWindowIsLiveThenExpiresWhole();
  }

  @Test
  void silenceOfTheWholeInputDoesNotMakeTheSlowestPartitionIdle() {
    produceEvents(0, 5, OLD_MILLIS);
    runAtTime(NEW_MILLIS, SECOND, 1);
    job.simulation.runFor(60 * SECOND);
    runAtTime(NEW_MILLIS, 1, 1);
    job.simulation.runFor(60 * SECOND);
    produceEvents(0, 5, OLD_MILLIS);

    assertWindowIsLiveThenExpiresWhole();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10})
  void oneBadTimestampExpiresNothing(int precedingEventCount) {
    produceEvents(0, precedingEventCount, OLD_MILLIS);
    produceEvents(0, 1, NEW_MILLIS);
    // Only partition 0 holds the horizon back.
    runAtTime(NEW_MILLIS, 1, 1);
    job.simulation.runFor(20 * SECOND);
    produceEvents(0, 1, OLD_MILLIS);
    job.simulation.runFor(SECOND);

    assertWindowIsLiveThenExpiresWhole();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void wrongClockOfTheProducerOrOfAllWorkersExpiresNothing(boolean isProducerWrong) {
    long nowMillis = job.simulation.getContext().getWallMillis();
    produceEvents(0, 1, nowMillis);
    if (!isProducerWrong) {
      job.simulation
          .getCluster()
          .listWorkers()
          .forEach(worker -> worker.getProcess().getClock().shiftWallClock(HOUR_MILLIS));
    }
    runAtTime(nowMillis + (isProducerWrong ? HOUR_MILLIS : 0), 15 * SECOND, 0, 1);

    assertThat(readWindow(nowMillis).row().version()).isOne();
    assertThat(readWindow(OLD_MILLIS).isExpired()).isTrue();
    job.assertConverges();
  }

  @Test
  void futureEventsOfTheLeakCheckExpireNoLiveWindowAfterWorkerClocksWereAhead() {
    WindowShape window = new WindowShape(5000, 1, 20_000);
    job =
        new ScriptedJob(
            options -> {
              options.window = window;
              options.windowStartMillis = OLD_MILLIS;
            });
    job.simulation
        .getCluster()
        .listWorkers()
        .forEach(worker -> worker.getProcess().getClock().shiftWallClock(HOUR_MILLIS));
    long nowMillis = job.simulation.getContext().getWallMillis();
    runAtTime(nowMillis, 5 * SECOND, 0, 1);

    new LeakCheck(job.simulation).runUntilWindowsExpire(window);

    assertThat(readWindow(nowMillis).isExpired()).isTrue();
    assertThat(job.getMetric(job.owner, TaskMetric.EXPIRY_HORIZON_MILLIS))
        .isLessThanOrEqualTo(
            job.simulation.getContext().getWallMillis() - window.retentionMillis());
    job.assertConverges();
  }

  @Test
  void backlogWhoseOldestEventsComeLastLosesNone() {
    job = createJob(options -> options.maxFetchOffsetCount = 5);
    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
    job.restartTasks(ScriptedJob.SOURCE);
    long nowMillis = job.simulation.getContext().getWallMillis();
    produceEvents(0, 100, nowMillis + HOUR_MILLIS);
    produceEvents(0, 5, nowMillis);
    job.simulation.runFor(3 * 60 * SECOND);
    for (int round = 0; round < 15; round++) {
      fetches.releaseItems();
      fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
      job.simulation.runFor(SECOND);
    }
    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.POSITION)).isBetween(5L, 100L);
    fetches.releaseItems();

    runUntilExpired(nowMillis);
    job.assertConverges();
  }

  @Test
  void windowsThatTheLastEventsHavePassedExpireAfterARestartAndEveryCopyIsDeleted() {
    produceHotWindow();
    assertThat(listObjectsWithKey()).isNotEmpty();
    // A run is rewritten once half of it has expired, so only one row stays live.
    List<KeyHistory> liveKeys = List.of(job.simulation.getProducer().getEventKey(0, "live"));
    for (int index = 0; index < 6; index++) {
      job.simulation.getProducer().produceEvent(index % 2, liveKeys, false, NEW_MILLIS);
    }
    job.faults.crashCluster();
    job.assertConverges();

    job.simulation.runFor(3 * 60 * SECOND);

    assertThat(readWindow(OLD_MILLIS).isExpired()).isTrue();
    assertThat(job.getMetric(job.owner, TaskMetric.SPLIT_ROWS)).isZero();
    assertThat(job.partials)
        .allMatch(partial -> job.getMetric(partial, TaskMetric.SPLIT_ROWS) == 0);
    assertThat(listObjectsWithKey()).isEmpty();
    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void restoredOwnerKeepsItsHorizonAndCount(int lostPartialCount) {
    produceHotWindow();
    runWithLateEvents(20 * SECOND);
    job.assertConverges();
    long expiredCount = job.getMetric(job.owner, TaskMetric.EXPIRED_EVENTS);
    assertThat(expiredCount).isPositive();

    loseState(job.partials.subList(0, lostPartialCount));
    loseState(List.of(job.owner));
    startRepairing(false);
    job.simulation.runFor(10 * SECOND);
    assertThat(job.countPath("REBUILD of AGGREGATE after STATE_LOST")).isZero();
    produceEvents(0, 30, OLD_MILLIS);

    job.assertConverges();
    assertThat(readWindow(OLD_MILLIS).isExpired()).isTrue();
    assertThat(job.getMetric(job.owner, TaskMetric.EXPIRED_EVENTS)).isEqualTo(expiredCount + 30);
  }

  @Test
  void windowStaysExpiredIfTheClusterCrashesAtOnceAndItsOwnerLosesItsCheckpoints() {
    produceHotWindow();
    for (int round = 0; !readWindow(OLD_MILLIS).isExpired(); round++) {
      assertThat(round).as("rounds until the window has expired").isLessThan(300);
      runWithLateEvents(1);
    }

    loseState(List.of(job.owner));
    job.faults.crashCluster();
    produceEvents(1, 5, OLD_MILLIS);
    job.faults.healCluster();
    startRepairing(false);

    job.assertConverges();
    assertThat(job.countPath("REBUILD of AGGREGATE after STATE_LOST")).isZero();
    assertThat(readWindow(OLD_MILLIS).isExpired()).isTrue();
  }

  @Test
  void windowStaysExpiredIfThePartialTasksLoseTheirStateDuringItsOwnersRestore() {
    produceHotWindow();
    runUntilExpired(OLD_MILLIS);
    var frames = job.holdPackets(MessageType.ROW_FRAME, job.partials);
    loseState(List.of(job.owner));
    startRepairing(true);
    job.simulation.runFor(5 * SECOND);
    assertThat(job.countPath("REBUILD of AGGREGATE after STATE_LOST")).isZero();

    loseState(job.partials);
    job.simulation.runFor(5 * SECOND);
    frames.dropItems();

    assertWindowStaysExpiredWithoutALoss();
  }

  /** The sources lose their objects too, so that none remembers an acknowledgement. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void windowStaysExpiredIfTheCheckpointsOfAllTasksWereDeleted(
      boolean deletesOwnerObjects, boolean splitsKey) {
    if (splitsKey) {
      produceHotWindow();
      runUntilExpired(OLD_MILLIS);
    } else {
      produceEvents(0, 1, OLD_MILLIS);
      for (int second = 0; second < 30; second++) {
        job.produceColdEvents(0, 3);
        job.produceColdEvents(1, 3);
        job.simulation.runFor(SECOND);
      }
      assertThat(readWindow(OLD_MILLIS).isExpired()).isTrue();
    }

    job.faults.crashCluster();
    job.simulation.runFor(SECOND);
    for (TaskId task : job.simulation.getTopology().listTasks()) {
      if (task.kind() != TaskKind.AGGREGATE) {
        Damage.loseState(job.simulation, task, true);
      }
    }
    Damage.loseState(job.simulation, job.owner, deletesOwnerObjects);
    produceEvents(1, 5, OLD_MILLIS);
    job.faults.healCluster();
    job.simulation.runFor(20 * SECOND);

    startRepairing(false);
    assertWindowStaysExpiredWithoutALoss();
  }

  private void assertWindowStaysExpiredWithoutALoss() {
    job.assertConverges();
    assertThat(readWindow(OLD_MILLIS).isExpired()).isTrue();
    assertThat(job.simulation.getTopology().repairs().gaps()).isEmpty();
    assertThat(job.simulation.getTopology().repairs().countRebuilds(job.owner)).isZero();
  }

  /** The partial tasks never learn of the horizon, so only the cluster state reveals it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ownerStopsIfItLosesItsCheckpointsAndItsBackupAfterAnExpiry(boolean deletesObjects) {
    produceEvents(0, 1, OLD_MILLIS);
    job.simulation.runFor(SECOND);
    var statuses = job.holdPackets(MessageType.ROW_STATUS, List.of(job.owner));
    for (int round = 0; !readWindow(OLD_MILLIS).isExpired(); round++) {
      assertThat(round).as("rounds until the window has expired").isLessThan(600);
      job.produceColdEvents(0, 1);
      job.produceColdEvents(1, 1);
      job.simulation.runFor(100 * MILLISECOND);
    }

    job.faults.crashCluster();
    job.simulation.runFor(SECOND);
    statuses.dropItems();
    SimulatedBucket bucket = job.simulation.getBucket();
    bucket
        .listObjects(job.simulation.getTopology().getBackupPrefix(job.owner))
        .forEach(object -> bucket.deleteObject(object.name()));
    Damage.loseState(job.simulation, job.owner, deletesObjects);
    produceEvents(1, 1, OLD_MILLIS);
    job.faults.healCluster();
    startRepairing(true);

    assertOwnerStopsAndItsRepairIsRefused();
  }

  private void assertOwnerStopsAndItsRepairIsRefused() {
    job.simulation.runFor(30 * SECOND);
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.FAILED);
    assertThat(job.countPath("repair refused")).isPositive();
  }

  @Test
  void ownerThatHasExpiredNoWindowIsRebuiltWithoutTheStateOfItsPartialTasks() {
    // Partition 1 has no event time, so the horizon does not start. No partial task gets a row.
    produceEvents(0, ScriptedJob.BLOCK_SIZE, OLD_MILLIS);
    job.simulation.runFor(13 * SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.EXPIRY_HORIZON_MILLIS)).isNegative();

    job.faults.crashCluster();
    job.simulation.runFor(SECOND);
    job.simulation.getTopology().listTasks().stream()
        .filter(task -> task.kind() != TaskKind.AGGREGATE)
        .forEach(task -> Damage.loseState(job.simulation, task, true));
    Damage.loseState(job.simulation, job.owner, false);
    job.faults.healCluster();
    startRepairing(false);

    job.assertConverges();
    assertWindowIsLiveThenExpiresWhole();
  }

  @ParameterizedTest
  @ValueSource(strings = {".checkpoint", "manifest"})
  void horizonWaitsUntilTheOwnersBackupIsStored(String objectSuffix) {
    produceHotWindow();
    String prefix = job.simulation.getTopology().getBackupPrefix(job.owner);
    var puts =
        job.simulation
            .getBucket()
            .getService()
            .getInterceptor()
            .holdItems(
                request ->
                    request.target().startsWith(prefix) && request.target().endsWith(objectSuffix));
    runAtTime(NEW_MILLIS, 30 * SECOND, 0, 1);
    assertThat(readWindow(OLD_MILLIS).isExpired()).isFalse();

    puts.releaseItems();
    runUntilExpired(OLD_MILLIS);
  }

  /** No key is split, so only the missing counts open the edges of the partial tasks. */
  @Test
  void ownerThatRestartsBeforeItsHorizonGetsTheCountsOfItsPartialTasks() {
    var backups = job.holdBackupCheckpoints();
    produceEvents(0, 1, OLD_MILLIS);
    runAtTime(NEW_MILLIS, 1, 0, 1);
    job.simulation.runFor(20 * SECOND);
    backups.dropItems();
    var puts = holdOwnerPuts();
    job.restartTasks(job.owner);
    job.simulation.runFor(10 * SECOND);
    assertThat(readWindow(OLD_MILLIS).result().status()).isEqualTo(ReadResult.Status.UNAVAILABLE);

    puts.releaseItems();
    job.simulation.runFor(20 * SECOND);

    assertThat(readWindow(OLD_MILLIS).isExpired()).isTrue();
    assertThat(job.getMetric(job.owner, TaskMetric.EXPIRED_EVENTS)).isZero();
    job.assertConverges();
  }

  @Test
  void shortRetentionExpiresInTimeWithABoundedRateOfBackups() {
    job =
        new ScriptedJob(
            options -> {
              options.checkpointIntervalNanos = 30 * SECOND;
              options.window = new WindowShape(100, 1, 1000);
              options.windowStartMillis = OLD_MILLIS;
            });
    Set<Long> horizons = new HashSet<>();
    for (int round = 0; round < 400; round++) {
      long nowMillis = job.simulation.getContext().getWallMillis();
      // Late events make the owner checkpoint, and so seal, as often as it may.
      produceEvents(1, 1, nowMillis - 5000);
      runAtTime(nowMillis, 1, 0, 1);
      if (round >= 100) {
        long horizonMillis = job.getMetric(job.owner, TaskMetric.EXPIRY_HORIZON_MILLIS);
        assertThat(nowMillis - 1000 - horizonMillis)
            .as("lag of the horizon")
            .isBetween(0L, 17_000L);
        horizons.add(horizonMillis);
      }
    }

    assertThat(horizons).as("horizons in 60 s, with one backup each").hasSizeBetween(4, 13);
    job.assertConverges();
  }

  @Test
  void horizonWaitsUntilTheClusterStateRecordsTheOwnersCheckpoints() {
    var reports =
        job.simulation.getCluster().listCoordinatorMachines().stream()
            .map(machine -> job.holdControlMessages(ControlMessage.TaskReports.class, machine))
            .toList();
    produceHotWindow();
    runAtTime(NEW_MILLIS, 20 * SECOND, 0, 1);
    assertThat(readWindow(OLD_MILLIS).isExpired()).isFalse();

    reports.forEach(hold -> hold.releaseItems());
    assertWindowIsLiveThenExpiresWhole();
  }

  @Test
  void clusterThatCrashesBeforeItsFirstCheckpointsNeedsNoRepair() {
    job = createJob(options -> options.checkpointIntervalNanos = 600 * SECOND);
    assertThat(job.listStoreRequests(job.owner, "put")).isEmpty();

    job.faults.crashCluster();
    produceEvents(0, 5, OLD_MILLIS);
    job.assertConverges();
    assertWindowIsLiveThenExpiresWhole();
  }

  @Test
  void ownerThatHadTooManyWindowsIsRestoredExactlyOnceTheyHaveExpired() {
    produceManyWindows(-MINUTE_MILLIS);
    runUntilExpired(OLD_MILLIS);
    produceEvents(1, 3, OLD_MILLIS);
    job.assertConverges();

    assertRestoreKeepsTheExpiredCount();
  }

  private void assertRestoreKeepsTheExpiredCount() {
    long expiredCount = job.getMetric(job.owner, TaskMetric.EXPIRED_EVENTS);

    loseState(List.of(job.owner));
    startRepairing(false);
    job.simulation.runFor(10 * SECOND);

    job.assertConverges();
    assertThat(job.countPath("REBUILD of AGGREGATE after STATE_LOST")).isZero();
    assertThat(job.getMetric(job.owner, TaskMetric.EXPIRED_EVENTS))
        .isPositive()
        .isEqualTo(expiredCount);
    assertThat(readWindow(OLD_MILLIS).isExpired()).isTrue();
  }

  /** The retention holds 12,000 windows, so the limit on counters is exceeded at all times. */
  @Test
  void ownerWhoseRetentionHoldsManyWindowsIsRestoredExactly() {
    long slideMillis = 100;
    job =
        new ScriptedJob(
            options -> {
              options.window = new WindowShape(slideMillis, 1, 12_000 * slideMillis);
              options.windowStartMillis = OLD_MILLIS;
            });
    produceManyWindows(slideMillis);
    // The horizon stops among the first of those windows.
    runAtTime(OLD_MILLIS + 12_505 * slideMillis, 30 * SECOND, 0, 1);
    assertThat(readWindow(OLD_MILLIS).isExpired()).isTrue();
    produceEvents(1, 3, OLD_MILLIS);
    // A checkpoint that is still being written would survive the damage.
    job.simulation.runFor(5 * SECOND);

    assertRestoreKeepsTheExpiredCount();
  }

  @Test
  void ownerThatHasTooManyWindowsIsRestoredExactly() {
    produceManyWindows(MINUTE_MILLIS);
    runUntilExpired(OLD_MILLIS);
    produceEvents(1, 3, OLD_MILLIS);
    job.assertConverges();

    assertRestoreKeepsTheExpiredCount();
  }

  /** Appends events in 9,000 windows, which lie {@code stepMillis} apart. */
  private void produceManyWindows(long stepMillis) {
    EventProducer producer = job.simulation.getProducer();
    for (int index = 0; index < 9000; index++) {
      KeyHistory key = producer.getEventKey(0, "old-" + index);
      producer.produceEvent(0, List.of(key), false, OLD_MILLIS + index * stepMillis);
    }
  }

  private void loseState(List<TaskId> tasks) {
    tasks.forEach(task -> Damage.loseState(job.simulation, task, false));
  }

  private void startRepairing(boolean acceptsLoss) {
    new RepairOperator(job.simulation, job.simulation.getContext().random().split(), acceptsLoss)
        .startRepairing();
  }

  @Test
  void readOfAWithheldWindowCausesCheckpointsAtOnce() {
    job = createJob(options -> options.checkpointIntervalNanos = 600 * SECOND);
    produceHotWindow();
    var put = holdOwnerPuts();
    runAtTime(NEW_MILLIS, 1, 0, 1);
    // This checkpoint announces the window, and does not seal it.
    job.runUntilHeld(put);
    put.releaseItems();
    job.restartTasks(job.owner);
    job.runUntilRunning(job.owner);

    assertThat(readWindow(OLD_MILLIS).result().status()).isEqualTo(ReadResult.Status.UNAVAILABLE);
    job.simulation.runFor(300 * MILLISECOND);
    assertThat(readWindow(OLD_MILLIS).result().status()).isEqualTo(ReadResult.Status.OK);
    job.assertConverges();
  }

  /** The successor cannot know whether its predecessor has expired a sealed window. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void expiringWindowIsAvailableWithinASecondOfItsOwnersRestart(int checkpointCount) {
    produceHotWindow();
    var put = holdOwnerPuts();
    runWithLateEvents(4 * SECOND);
    for (int index = 0; index < checkpointCount; index++) {
      put.releaseItems();
      put = holdNextCheckpoint();
    }
    put.stopMatching();
    job.restartTasks(job.owner);
    put.dropItems();
    job.runUntilRunning(job.owner);
    assertThat(readWindow(OLD_MILLIS).result().status()).isEqualTo(ReadResult.Status.UNAVAILABLE);

    job.simulation.runFor(SECOND);

    assertThat(readWindow(OLD_MILLIS).result().status()).isEqualTo(ReadResult.Status.EXPIRED);
    job.assertConverges();
  }

  @Test
  void reportThatArrivesAfterALaterOneDoesNotLowerTheCount() {
    produceHotWindow();
    runUntilExpired(OLD_MILLIS);
    job.simulation.runFor(5 * SECOND);
    var earlierReports = job.holdPackets(MessageType.ROW_FRAME, job.partials);
    job.simulation.runFor(SECOND);
    earlierReports.stopMatching();
    produceEvents(0, 100, OLD_MILLIS);
    job.simulation.runFor(5 * SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.EXPIRED_EVENTS)).isEqualTo(100);

    assertThat(earlierReports.getHeldCount()).isPositive();
    earlierReports.releaseItems();
    var laterReports = job.holdPackets(MessageType.ROW_FRAME, job.partials);
    job.simulation.runFor(SECOND);

    assertThat(job.getMetric(job.owner, TaskMetric.EXPIRED_EVENTS)).isEqualTo(100);
    laterReports.releaseItems();
    job.assertConverges();
  }

  private static ScriptedJob createJob(Consumer<ScriptedJob.Options> configuration) {
    return new ScriptedJob(
        configuration.andThen(
            options -> {
              options.window = new WindowShape(MINUTE_MILLIS, 1, MINUTE_MILLIS);
              options.windowStartMillis = OLD_MILLIS;
            }));
  }

  private void produceHotWindow() {
    produceEvents(0, 3 * ScriptedJob.BLOCK_SIZE, OLD_MILLIS);
    runAtTime(OLD_MILLIS, 8 * SECOND, 0, 1);
    assertThat(readWindow(OLD_MILLIS).result().candidateMask()).isEqualTo(0b11);
  }

  private void produceEvents(int partition, int eventCount, long timeMillis) {
    for (int index = 0; index < eventCount; index++) {
      job.simulation.getProducer().produceEvent(partition, List.of(job.key), false, timeMillis);
    }
  }

  /** Keeps the event time of {@code partitions} at {@code timeMillis}, with other keys. */
  private void runAtTime(long timeMillis, long durationNanos, int... partitions) {
    EventProducer producer = job.simulation.getProducer();
    for (long endNanos = job.getNanos() + durationNanos; job.getNanos() < endNanos; ) {
      for (int partition : partitions) {
        for (int index = 0; index < 3; index++) {
          KeyHistory key = producer.getEventKey(0, "clock-" + partition + "-" + index);
          producer.produceEvent(partition, List.of(key), false, timeMillis);
        }
      }
      job.simulation.runFor(200 * MILLISECOND);
    }
  }

  /** The late events of partition 0 are hot, and those of partition 1 go to the owner. */
  private void runWithLateEvents(long durationNanos) {
    for (long endNanos = job.getNanos() + durationNanos; job.getNanos() < endNanos; ) {
      produceEvents(0, 5, OLD_MILLIS);
      produceEvents(1, 1, OLD_MILLIS);
      runAtTime(NEW_MILLIS, 1, 0, 1);
      readWindow(OLD_MILLIS);
    }
  }

  private Interceptor<RemoteService.Request>.Hold holdOwnerPuts() {
    return job.holdStoreRequests(job.owner, "put", ".checkpoint");
  }

  /** Lets the retries of the current checkpoint pass, and holds the PUT of the next. */
  private Interceptor<RemoteService.Request>.Hold holdNextCheckpoint() {
    List<String> knownNames = job.listStoreRequests(job.owner, "put");
    String prefix = job.simulation.getTopology().getStoragePrefix(job.owner);
    var hold =
        job.simulation
            .getBucket()
            .getService()
            .getInterceptor()
            .holdItems(
                request ->
                    request.target().startsWith(prefix)
                        && request.target().endsWith(".checkpoint")
                        && !knownNames.contains(request.target()));
    while (hold.getHeldCount() == 0) {
      runWithLateEvents(1);
    }
    return hold;
  }

  private Observation.Read readWindow(long timeMillis) {
    KeyHistory key =
        job.simulation.getProducer().getWindowKey(job.key, timeMillis - timeMillis % MINUTE_MILLIS);
    return job.readKey(job.getLoop(job.owner), key);
  }

  private void runUntilExpired(long timeMillis) {
    for (int round = 0; !readWindow(timeMillis).isExpired(); round++) {
      assertThat(round).as("seconds until the window has expired").isLessThan(60);
      runAtTime(timeMillis + HOUR_MILLIS, SECOND, 0, 1);
    }
  }

  private void assertWindowIsLiveThenExpiresWhole() {
    assertThat(readWindow(OLD_MILLIS).result().status())
        .isIn(ReadResult.Status.OK, ReadResult.Status.ABSENT);
    runUntilExpired(OLD_MILLIS);
    job.assertConverges();
    assertThat(job.getMetric(job.owner, TaskMetric.EXPIRED_EVENTS)).isZero();
  }

  private List<String> listObjectsWithKey() {
    SimulatedBucket bucket = job.simulation.getBucket();
    return bucket.listObjects("jobs/").stream()
        .map(object -> object.name())
        .filter(
            name ->
                new String(
                        bucket.findObject(name).orElseThrow().content(),
                        StandardCharsets.ISO_8859_1)
                    .contains(job.key.getName()))
        .toList();
  }
}
