package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.BLOCK_SIZE;
import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.MessageType;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.checker.TaskFailureChecker;
import dev.braid.simulation.fault.CheckpointFaults;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.simulation.workload.WindowShape;
import dev.braid.state.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tasks whose checkpoints are destroyed restore their automatic backups (R15). No operator acts.
 */
class RestoreScheduleTest {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long WINDOW_MILLIS =
      SimulationContext.START_WALL_MILLIS - 24 * 60 * MINUTE_MILLIS;

  private ScriptedJob job;

  @ParameterizedTest
  @CsvSource({
    "SOURCE, false",
    "SOURCE, true",
    "PARTIAL, false",
    "PARTIAL, true",
    "AGGREGATE, false",
    "AGGREGATE, true"
  })
  void taskRestoresItsPeriodicBackupAfterKafkaHasDeletedTheFirstRecords(
      TaskKind kind, boolean deletesObjects) {
    startJobWithRetention();
    TaskId task = selectTask(kind);
    job.startCheckingIsolation();

    destroyCheckpoints(deletesObjects, task);
    job.runWithLoad(5 * SECOND);

    assertExactResults();
    assertThat(job.getEpoch(task)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "SOURCE, false",
    "SOURCE, true",
    "PARTIAL, false",
    "PARTIAL, true",
    "AGGREGATE, false",
    "AGGREGATE, true"
  })
  void taskWithoutABackupReplaysAllInput(TaskKind kind, boolean deletesObjects) {
    job = new ScriptedJob();
    TaskId task = selectTask(kind);
    alternateHotSets(5);
    job.startCheckingIsolation();

    destroyCheckpoints(deletesObjects, task);
    job.runWithLoad(5 * SECOND);

    assertExactResults();
    assertThat(job.getEpoch(task)).isEqualTo(2);
  }

  /** No backup is requested, and the default interval has not passed. */
  @ParameterizedTest
  @ValueSource(ints = {0, 70})
  void ownerSurvivesACorruptSharedRunAndTheLossOfItsDiskCache(int jobAgeSeconds) {
    job =
        new ScriptedJob(
            options -> {
              options.store = new StoreSettings(64 << 20, 256, 64, SECOND);
              options.backupIntervalNanos = 600 * SECOND;
            });
    job.produceColdEvents(1, 200);
    job.simulation.getMonitor().enableRetention();
    job.runWithLoad((5 + jobAgeSeconds) * SECOND, jobAgeSeconds == 0 ? SECOND : 5 * SECOND);
    assertThat(new BackupOperator(job.simulation).findBackup(job.owner).isPresent())
        .isEqualTo(jobAgeSeconds > 0);
    List<String> segments =
        job.copyObjects(job.owner).keySet().stream().filter(name -> name.endsWith(".run")).toList();
    assertThat(segments).isNotEmpty();

    segments.forEach(job.simulation.getCheckers().getTaskFailure()::recordDestroyedObject);
    segments.forEach(job.simulation.getBucket()::corruptObject);
    job.getLoop(job.owner).getWorker().getDisk().eraseFiles();
    job.restartTasks(job.owner);

    job.runUntilEpoch(job.owner, 3);
    assertExactResults();
  }

  @Test
  void requestedBackupReplacesEveryCorruptCopy() {
    job = new ScriptedJob(options -> options.store = new StoreSettings(64 << 20, 256, 64, SECOND));
    job.produceColdEvents(1, 200);
    job.simulation.runFor(5 * SECOND);
    backUpJob();
    var bucket = job.simulation.getBucket();
    assertThat(bucket.listObjects(job.simulation.getTopology().getBackupPrefix(job.owner)))
        .filteredOn(object -> object.name().endsWith(".run"))
        .isNotEmpty()
        .allSatisfy(object -> bucket.corruptObject(object.name()));

    backUpJob();
    destroyCheckpoints(true, job.owner);

    assertExactResults();
  }

  @Test
  void restoredSourceNeedsNoRecordBelowItsEarlierMargin() {
    job = new ScriptedJob(options -> options.checkpointIntervalNanos = 30 * SECOND);
    alternateHotSets(3);
    new BackupOperator(job.simulation).backUpIdleJob();
    alternateHotSets(1);
    backUpJob();
    job.simulation.runFor(SECOND);
    long checkpointedOffset = job.getMetric(SOURCE, TaskMetric.CHECKPOINTED_OFFSET);

    destroyCheckpoints(true, SOURCE);
    job.simulation.runFor(3 * SECOND);

    assertThat(job.getMetric(SOURCE, TaskMetric.CHECKPOINTED_OFFSET))
        .isPositive()
        .isGreaterThanOrEqualTo(checkpointedOffset);
  }

  @Test
  void backupAgeRisesWhileCopiesHangAndFallsAfterARefresh() {
    startJobWithRetention();
    assertThat(job.getMetric(job.owner, TaskMetric.BACKUP_AGE_MILLIS)).isBetween(0L, 21_000L);
    var copies = holdBackupCopies();

    job.runWithLoad(50 * SECOND, SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.BACKUP_AGE_MILLIS)).isGreaterThan(49_000);
    assertThat(job.faults.listCheckpoints(job.owner)).hasSizeLessThan(20);

    copies.releaseItems();
    backUpJob();
    job.simulation.runFor(SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.BACKUP_AGE_MILLIS)).isBetween(0L, 3000L);
  }

  @Test
  void allTasksRestoreTheirBackupsAtOnce() {
    startJobWithRetention();

    destroyCheckpoints(
        true,
        job.simulation.getTopology().listTasks().stream()
            .filter(task -> task.kind() != TaskKind.SINK)
            .toArray(TaskId[]::new));

    assertExactResults();
  }

  @ParameterizedTest
  @CsvSource({
    "SOURCE, true",
    "PARTIAL, true",
    "AGGREGATE, true",
    "SOURCE, false",
    "PARTIAL, false",
    "AGGREGATE, false"
  })
  void taskStopsWithTheCauseIfKafkaLacksTheInputAfterItsBackup(TaskKind kind, boolean hasBackup) {
    job = new ScriptedJob();
    TaskId task = selectTask(kind);
    alternateHotSets(2);
    if (hasBackup) {
      backUpJob();
    }
    alternateHotSets(5);
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
    TaskFailureChecker failures = job.simulation.getCheckers().getTaskFailure();
    failures.permitFailures(task::equals);

    destroyCheckpoints(false, task);
    job.simulation.runFor(10 * SECOND);

    assertThat(job.getState(task)).isEqualTo(TaskState.FAILED);
    assertThat(failures.getPermittedFailures().get(0).cause())
        .contains("is corrupt", hasBackup ? "after its backup" : "has no backup");
  }

  @Test
  void ownerThatCrashesDuringItsRestoreContinuesIt() {
    startJobWithRetention();
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    destroyCheckpoints(true, job.owner);
    job.simulation.runFor(SECOND);
    // Only the first fetch of the replay completes.
    var laterFetches = job.holdKafkaRequests(SOURCE, "fetch");
    fetches.releaseItems();
    job.runUntilCheckpoint(job.owner);
    job.runUntilCheckpoint(job.owner);
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.CATCHING_UP);

    job.restartTasks(job.owner, SOURCE);
    laterFetches.releaseItems();

    assertExactResults();
  }

  @Test
  void retentionMarginKeepsTheRecordsOfDiscardedHotSets() {
    job = new ScriptedJob(options -> options.maxHotSetCount = 6);
    alternateHotSets(5);
    backUpJob();
    long backupOffset = job.getInputLog().getEndOffset();
    alternateHotSets(10);
    job.simulation.getMonitor().enableRetention();
    job.simulation.runFor(2 * SECOND);
    assertThat(job.getInputLog().getStartOffset()).isEqualTo(backupOffset - BLOCK_SIZE);
    job.restartTasks(SOURCE);

    destroyCheckpoints(true, job.owner);

    assertExactResults();
  }

  /** Workers commit {@code CHECKPOINTED_OFFSET} as the offset of the job's consumer group. */
  @Test
  void checkpointedOffsetAndMarginAdvanceWithoutARequestedBackup() {
    long intervalNanos = 20 * SECOND;
    job = new ScriptedJob(options -> options.backupIntervalNanos = intervalNanos);

    for (int round = 0; round < 3; round++) {
      alternateHotSets(2);
      long endOffset = job.getInputLog().getEndOffset();
      job.runWithLoad(2 * intervalNanos, SECOND / 2);

      assertThat(job.getMetric(SOURCE, TaskMetric.CHECKPOINTED_OFFSET)).isGreaterThan(endOffset);
      assertThat(job.getMetric(SOURCE, TaskMetric.RETENTION_MARGIN_OFFSETS))
          .isGreaterThan(endOffset);
    }

    // An idle job's backups become due too.
    job.simulation.runFor(4 * intervalNanos);
    long endOffset = job.getInputLog().getEndOffset();
    assertThat(job.getMetric(SOURCE, TaskMetric.CHECKPOINTED_OFFSET)).isEqualTo(endOffset);
    job.getInputLog().deleteRecordsBefore(endOffset);
    destroyCheckpoints(true, SOURCE, job.owner);
    assertExactResults();
  }

  @Test
  void completeStopLeavesBackupsThatNeedNoInput() {
    job = new ScriptedJob();
    alternateHotSets(5);
    List<Object> outcomes = new ArrayList<>();
    job.simulation.getCheckers().getScope().removeBound();
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator ->
                coordinator
                    .getCommands()
                    .cancelJob(
                        job.simulation.getTopology().name(),
                        CancelMode.CHECKPOINT,
                        Callback.of(outcomes::add, outcomes::add)));
    job.simulation.runFor(5 * SECOND);
    assertThat(outcomes).containsExactly(true);
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
    job.simulation
        .getTopology()
        .listTasks()
        .forEach(task -> CheckpointFaults.destroyCheckpoints(job.simulation, task, true));

    job.simulation.submitJob();
    job.runUntilEpoch(job.owner, 2);
    alternateHotSets(2);

    assertExactResults();
  }

  @Test
  void taskWithIntactCheckpointsRecoversWhileBackupRequestsAreRefused() {
    job = new ScriptedJob();
    job.produceKeyEvents(3);
    job.runUntilCheckpoint(job.owner);
    job.faults.disturbStore(
        "refuse the backup prefix",
        RemoteService.ServiceFault.ofOutage(request -> request.target().startsWith("backups/")),
        20 * SECOND);
    job.restartTasks(job.owner);
    job.simulation.runFor(15 * SECOND);
    TaskState state = job.getState(job.owner);

    expectFailure(
        "Recoveries wait while the store refuses `backups/`",
        "RESTORING",
        () -> assertThat(state).isEqualTo(TaskState.RUNNING));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedBackupRequestsAreReportedUntilTheySucceed(boolean restartsOwner) {
    job = new ScriptedJob(options -> options.backupIntervalNanos = SECOND);
    job.faults.disturbStore(
        "refuse the backup prefix",
        RemoteService.ServiceFault.ofOutage(request -> request.target().startsWith("backups/")),
        20 * SECOND);
    if (restartsOwner) {
      job.restartTasks(job.owner);
    }

    job.runWithLoad(15 * SECOND, SECOND);
    assertThat(listOwnerProblems())
        .singleElement()
        .satisfies(
            problem ->
                assertThat(problem.message()).contains("cannot access its backup", "backups/"));

    job.simulation.runFor(15 * SECOND);
    assertThat(listOwnerProblems()).isEmpty();
    assertExactResults();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateManifestWriteRemovesNoPublishedLateEvent(boolean landsBeforeBarrier) {
    KeyHistory windowKey = startJobWithBackupOfOpenWindow();
    String manifest = new BackupOperator(job.simulation).getManifestName(job.owner);
    var writes =
        job.simulation
            .getBucket()
            .getService()
            .getInterceptor()
            .holdItems(
                request ->
                    request.operation().equals("compareAndSwap")
                        && request.target().equals(manifest)
                        && job.getEpoch(job.owner) == 1);
    sealWindowAndProduceLateEvent();
    job.getLoop(job.owner).callHost(host -> host.pollBackups(job.simulation.getTopology().id(), 0));
    job.runUntilHeld(writes);
    holdBackupCopies();
    var frames = job.holdPackets(MessageType.DELTA_FRAME, List.of(SOURCE));
    destroyCheckpoints(true, job.owner);
    job.simulation.runFor(SECOND);
    if (landsBeforeBarrier) {
      writes.releaseItems();
      job.simulation.runFor(SECOND);
    }
    frames.releaseItems();
    assertWindowVersion(windowKey, 3);

    writes.releaseItems();
    job.simulation.runFor(SECOND);
    destroyCheckpoints(true, job.owner);

    assertWindowVersion(windowKey, 3);
  }

  @Test
  void skippedCheckpointThatBecomesReadableRemovesNoPublishedLateEvent() {
    KeyHistory windowKey = startJobWithBackupOfOpenWindow();
    holdBackupCopies();
    sealWindowAndProduceLateEvent();
    job.holdStoreRequests(job.owner, "put", "");
    job.simulation.runFor(SECOND);
    Map<String, byte[]> objects = job.copyObjects(job.owner);
    destroyCheckpoints(false, job.owner);
    assertWindowVersion(windowKey, 3);

    objects.forEach(job.simulation.getBucket()::putObject);
    job.restartTasks(job.owner);

    assertWindowVersion(windowKey, 3);
  }

  private KeyHistory startJobWithBackupOfOpenWindow() {
    job =
        new ScriptedJob(
            options -> {
              options.window = new WindowShape(MINUTE_MILLIS, 1, MINUTE_MILLIS);
              options.windowStartMillis = WINDOW_MILLIS;
            });
    EventProducer producer = job.simulation.getProducer();
    producer.produceEvent(0, List.of(job.key), false, WINDOW_MILLIS);
    producer.produceEvent(1, List.of(job.key), false, WINDOW_MILLIS);
    job.simulation.runFor(5 * SECOND);
    backUpJob();
    return producer.getWindowKey(job.key, WINDOW_MILLIS);
  }

  /** The window cannot expire unless the owner's backup is refreshed. */
  private void sealWindowAndProduceLateEvent() {
    for (int second = 0; second < 30; second++) {
      job.produceColdEvents(0, 3);
      job.produceColdEvents(1, 3);
      job.simulation.runFor(SECOND);
    }
    EventProducer producer = job.simulation.getProducer();
    producer.produceEvent(0, List.of(job.key), false, WINDOW_MILLIS);
    assertWindowVersion(producer.getWindowKey(job.key, WINDOW_MILLIS), 2);
  }

  private Interceptor<RemoteService.Request>.Hold holdBackupCopies() {
    String prefix = job.simulation.getTopology().getBackupPrefix(job.owner);
    return job.simulation
        .getBucket()
        .getService()
        .getInterceptor()
        .holdItems(
            request -> request.operation().equals("copy") && request.target().startsWith(prefix));
  }

  private List<DeliveryProblem> listOwnerProblems() {
    List<DeliveryProblem> problems = new ArrayList<>();
    job.getLoop(job.owner)
        .callHost(
            host ->
                host.collectStatistics().stream()
                    .filter(statistics -> statistics.task().equals(job.owner))
                    .forEach(statistics -> problems.addAll(statistics.problems())));
    job.simulation.runFor(SECOND / 10);
    return problems;
  }

  private void assertWindowVersion(KeyHistory windowKey, long expectedVersion) {
    job.simulation.runFor(5 * SECOND);
    assertThat(job.readKey(job.getLoop(job.owner), windowKey).row().version())
        .isEqualTo(expectedVersion);
  }

  /** Returns when the checkpoints are ahead of the backups, and Kafka has only what those need. */
  private void startJobWithRetention() {
    job =
        new ScriptedJob(
            options -> {
              options.backupIntervalNanos = 20 * SECOND;
              options.backfillRecords = BLOCK_SIZE;
            });
    job.simulation.getMonitor().enableRetention();
    for (int round = 0; round < 6; round++) {
      alternateHotSets(3);
    }
    job.produceKeyEvents(3 * BLOCK_SIZE);
    job.readUntilKeyIsCurrent();
    assertThat(job.getInputLog().getStartOffset()).isPositive();
  }

  private void alternateHotSets(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      job.produceKeyEvents(2 * BLOCK_SIZE);
      job.produceColdEvents(0, BLOCK_SIZE);
      job.produceColdEvents(1, BLOCK_SIZE);
    }
    job.simulation.runFor(5 * SECOND);
  }

  private TaskId selectTask(TaskKind kind) {
    return switch (kind) {
      case SOURCE -> SOURCE;
      case PARTIAL -> job.partials.get(0);
      default -> job.owner;
    };
  }

  private void backUpJob() {
    new BackupOperator(job.simulation).backUpJob();
  }

  private void destroyCheckpoints(boolean deletesObjects, TaskId... tasks) {
    for (TaskId task : tasks) {
      CheckpointFaults.destroyCheckpoints(job.simulation, task, deletesObjects);
    }
    job.restartTasks(tasks);
  }

  private void assertExactResults() {
    job.readUntilKeyIsCurrent();
    job.assertConverges();
    assertThat(job.simulation.getTopology().repairs()).isEqualTo(Repairs.NONE);
  }
}
