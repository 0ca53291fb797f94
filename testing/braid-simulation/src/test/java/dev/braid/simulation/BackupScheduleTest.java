package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.BLOCK_SIZE;
import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.MessageType;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.simulation.workload.WindowShape;
import dev.braid.state.CheckpointId;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores of a checkpoint other than the last one that the task has written. */
class BackupScheduleTest {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long WINDOW_MILLIS =
      SimulationContext.START_WALL_MILLIS - 24 * 60 * MINUTE_MILLIS;

  /** Why no source has a trim offset above a backup's cursor. */
  private enum MissingTrimOffset {
    SOURCES_FAILED,
    SOURCES_REBUILT,
    OTHER_RECEIVER_HELD
  }

  private ScriptedJob job = new ScriptedJob();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void ownerRecoversExactlySoonAfterAPartialTasksReset(int restartCount) {
    startJobWithLongCheckpointInterval();
    startRepairing(true);
    resetPartialTask();

    restartOwner(restartCount);

    assertThat(listGapEnds(job.owner)).isEmpty();
    assertKeyHasAllEvents();
  }

  @Test
  void ownerThatRestartsBeforeAPartialTasksResetKeepsTheEarlierSplitEvents() {
    startJobWithLongCheckpointInterval();
    resetPartialTask();
    assertThat(job.getState(job.partials.get(0))).isEqualTo(TaskState.FAILED);

    job.restartTasks(job.owner);
    job.simulation.runFor(2 * SECOND);
    startRepairing(true);
    job.simulation.runFor(10 * SECOND);

    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isPositive();
    assertKeyHasAllEvents();
  }

  @Test
  void backupsOfAnOwnerAndAllItsPartialTasksReturnNoExpiredWindow() {
    KeyHistory windowKey = startJobWithOldWindow();
    List<TaskId> tasks = List.of(job.owner, job.partials.get(0), job.partials.get(1));
    List<Map<String, byte[]>> backups = tasks.stream().map(job::copyObjects).toList();
    expireWindow(windowKey);

    tasks.forEach(task -> job.faults.restartTask(task, 3 * SECOND));
    job.simulation.runFor(SECOND);
    tasks.forEach(task -> replaceObjects(task, backups.get(tasks.indexOf(task))));
    startRepairing(true);

    for (int readCount = 0; readCount < 150; readCount++) {
      job.simulation.runFor(SECOND / 10);
      assertThat(job.readKey(job.getLoop(job.owner), windowKey).row().version()).isZero();
    }
    assertThat(job.readKey(job.getLoop(job.owner), windowKey).isExpired()).isTrue();
    assertThat(job.simulation.getTopology().repairs().gaps()).isEmpty();
    job.assertConverges();
  }

  @Test
  void backupNeedsNoRecordFromBeforeItsCursor() {
    job.produceKeyEvents(3);
    splitKeyAndCheckpoint();
    Map<String, byte[]> backup = job.copyObjects(job.owner);
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
    job.produceColdEvents(0, 5 * BLOCK_SIZE);
    splitKeyAndCheckpoint();
    job.restartTasks(SOURCE);

    restoreBackup(job.owner, backup);
    startRepairing(false);

    job.assertConverges();
  }

  @ParameterizedTest
  @EnumSource(names = {"SOURCE", "PARTIAL", "AGGREGATE"})
  void taskIgnoresAnotherTasksCheckpointOfAnEarlierRelease(TaskKind kind) {
    TaskId task = new TaskId(kind, 0, 0);
    job.produceColdEvents(1, 20);
    splitKeyAndCheckpoint();
    Map<String, byte[]> objects = job.copyObjects(new TaskId(kind, 0, 1));
    objects.replaceAll(
        (name, content) ->
            parseName(name).isCheckpoint() ? removeStateName(name, content) : content);

    restoreBackup(task, objects);
    splitKeyAndCheckpoint();

    job.readUntilKeyIsCurrent();
    job.assertConverges();
  }

  @Test
  void ownerOfAnOldViewRestoresItsOwnCheckpointWithoutAStateName() {
    restoreUnnamedCheckpoints(/* isOwnState= */ true);

    job.readUntilKeyIsCurrent();
    job.assertConverges();
  }

  @Test
  void ownerOfAnOldViewRefusesAnotherOwnersCheckpointOfThePrecedingEpoch() {
    restoreUnnamedCheckpoints(/* isOwnState= */ false);

    job.assertKeyStaysUnavailable(5 * SECOND);
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.FAILED);
  }

  @Test
  void backupFromBeforeAnAddedSinkRepeatsNoRow() {
    job = new ScriptedJob(options -> options.startsWithoutSink = true);
    job.produceColdEvents(1, 50);
    job.simulation.runFor(5 * SECOND);
    Map<String, byte[]> backup = job.copyObjects(job.owner);
    job.addSink();
    job.simulation.runFor(10 * SECOND);

    restoreBackup(job.owner, backup);

    job.simulation.runFor(5 * SECOND);
    job.assertConverges();
  }

  @Test
  void fillRepeatsNoRowAfterItsNewestCheckpointWasDeleted() {
    startFillAfterACheckpointWithoutLimit();
    int putCount = job.listStoreRequests(job.owner, "put").size();
    job.simulation.runUntil(
        "the limit is stored", () -> job.listStoreRequests(job.owner, "put").size() > putCount);
    var puts = job.holdStoreRequests(job.owner, "put", "");
    job.simulation.runFor(2 * SECOND);

    deleteNewestCheckpoint(job.owner);
    job.restartTasks(job.owner);
    puts.dropItems();

    job.simulation.runFor(5 * SECOND);
    job.assertConverges();
  }

  @Test
  void fillRepeatsNoRowAfterAFallbackBehindBothRetainedCheckpoints() {
    startFillAfterACheckpointWithoutLimit();
    String olderCheckpoint = findNewestCheckpoint(job.owner);
    job.holdStoreRequests(job.owner, "delete", "");
    job.simulation.runFor(3 * SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.FILLING_SINKS)).isZero();

    listObjectNames(job.owner, ".checkpoint").stream()
        .filter(name -> name.compareTo(olderCheckpoint) > 0)
        .forEach(job.simulation.getBucket()::corruptObject);
    job.restartTasks(job.owner);

    job.simulation.runFor(5 * SECOND);
    job.assertConverges();
    assertThat(job.countPath("fallback to an older checkpoint")).isPositive();
  }

  @Test
  void fillRepeatsNoRowAfterBothRetainedCheckpointsWereDeleted() {
    startFillAfterACheckpointWithoutLimit();
    String olderCheckpoint = findNewestCheckpoint(job.owner);
    job.holdStoreRequests(job.owner, "delete", "");
    job.simulation.runFor(3 * SECOND);
    var puts = job.holdStoreRequests(job.owner, "put", "");
    assertThat(job.getMetric(job.owner, TaskMetric.FILLING_SINKS)).isZero();

    deleteNewestCheckpoint(job.owner);
    deleteNewestCheckpoint(job.owner);
    assertThat(findNewestCheckpoint(job.owner)).isEqualTo(olderCheckpoint);
    job.restartTasks(job.owner);
    puts.dropItems();

    // The checkers assert each record of the result topic.
    job.simulation.runFor(5 * SECOND);
    job.assertConverges();
  }

  @Test
  void versionsDoNotFallAfterTheCheckpointThatRaisedTheEmitLimitWasDeleted() {
    job = EmitLimitScheduleTest.createLaggingJob();
    List<TaskId> receivers = List.of(job.owner, job.partials.get(0), job.partials.get(1));
    receivers.forEach(receiver -> job.holdStoreRequests(receiver, "put", ""));
    job.produceKeyEvents(600);
    job.runUntilCheckpoint(SOURCE);
    job.simulation.runUntil(
        "a higher limit is stored", () -> job.listStoreRequests(SOURCE, "put").size() > 1);
    var puts = job.holdStoreRequests(SOURCE, "put", "");
    job.simulation.runFor(5 * SECOND);
    long publishedVersion = job.readKey(job.getLoop(job.owner)).row().version();

    deleteNewestCheckpoint(SOURCE);
    job.restartTasks(SOURCE, job.owner, job.partials.get(0), job.partials.get(1));
    puts.dropItems();

    assertThat(publishedVersion).isPositive();
    job.readUntilKeyIsCurrent();
    job.assertConverges();
  }

  @Test
  void versionsDoNotFallAfterADeletionThatPrecedesTheReleaseOfTheEmitLimit() {
    job = EmitLimitScheduleTest.createLaggingJob();
    List<TaskId> receivers = List.of(job.owner, job.partials.get(0), job.partials.get(1));
    receivers.forEach(receiver -> job.holdStoreRequests(receiver, "put", ""));
    job.holdStoreRequests(SOURCE, "delete", "");
    var reports =
        job.simulation.getCluster().listCoordinatorMachines().stream()
            .map(machine -> job.holdControlMessages(ControlMessage.TaskReports.class, machine))
            .toList();
    job.produceKeyEvents(700);
    job.simulation.runFor(10 * SECOND);
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isPositive();

    job.faults.crashCluster();
    job.simulation.runFor(SECOND);
    reports.forEach(hold -> hold.dropItems());
    listObjectNames(SOURCE, ".checkpoint").stream()
        .skip(1)
        .forEach(job.simulation.getBucket()::deleteObject);
    job.faults.healCluster();

    job.runUntilEpoch(job.owner, 2);
    job.readUntilKeyIsCurrent();
  }

  @Test
  void versionsDoNotFallAfterAllObjectsSinceAnUnrecordedEmitLimitWereDeleted() {
    Map<String, byte[]> earlierObjects = crashAfterUnrecordedRelease();

    String prefix = job.simulation.getTopology().getStoragePrefix(SOURCE);
    var bucket = job.simulation.getBucket();
    bucket.deleteObject(new BackupOperator(job.simulation).getManifestName(SOURCE));
    // Without its slash, the prefix also matches any of the source's objects beside it.
    bucket.listObjects(prefix.substring(0, prefix.length() - 1)).stream()
        .map(summary -> summary.name())
        .filter(name -> !earlierObjects.containsKey(name))
        .forEach(bucket::deleteObject);

    readAfterClusterRestart();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void versionsDoNotFallAfterAFallbackToAnUnrecordedEmitLimit(boolean keepsBackup) {
    Map<String, byte[]> earlierObjects = crashAfterUnrecordedRelease();

    var bucket = job.simulation.getBucket();
    if (!keepsBackup) {
      bucket.deleteObject(new BackupOperator(job.simulation).getManifestName(SOURCE));
    }
    listObjectNames(SOURCE, ".checkpoint").forEach(bucket::corruptObject);
    earlierObjects.forEach(bucket::putObject);

    readAfterClusterRestart();
    assertThat(job.countPath("fallback to an older checkpoint")).isPositive();
  }

  @Test
  void versionsDoNotFallAfterABackupHasRestoredAnUnrecordedEmitLimit() {
    replaceObjects(SOURCE, crashAfterUnrecordedRelease());

    readAfterClusterRestart();
  }

  @Test
  void taskFallsBackFromACorruptSegmentThatItFindsAfterItsOwnCheckpoints() {
    job = new ScriptedJob(options -> options.store = new StoreSettings(64 << 20, 256, 64, SECOND));
    splitKeyAndCheckpoint();
    job.produceColdEvents(1, 200);
    job.simulation.runUntil(
        "a checkpoint has segments of its own",
        () -> !listObjectNames(job.owner, ".run").isEmpty());
    job.runUntilCheckpoint(job.owner);
    String segment = listObjectNames(job.owner, ".run").get(0);
    job.simulation.getCheckers().getTaskFailure().recordDestroyedObject(segment);
    job.simulation.getBucket().corruptObject(segment);
    job.getLoop(job.owner).getWorker().getDisk().eraseFiles();
    var downloads = job.holdStoreRequests(job.owner, "getRange", "");
    job.restartTasks(job.owner);
    job.runWithLoad(4 * SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.CHECKPOINTS)).isGreaterThan(2);

    downloads.releaseItems();

    job.runUntilEpoch(job.owner, 3);
    job.assertConverges();
  }

  @Test
  void cancellationDoesNotWaitForTheDownloadOfARestore() {
    job =
        new ScriptedJob(
            options -> {
              options.store = new StoreSettings(64 << 20, 256, 64, SECOND);
              // The delivery of changed rows would need the held segments.
              options.startsWithoutSink = true;
            });
    job.produceColdEvents(1, 200);
    job.simulation.runFor(5 * SECOND);
    job.getLoop(job.owner).getWorker().getDisk().eraseFiles();
    var downloads = job.holdStoreRequests(job.owner, "getRange", "");
    job.restartTasks(job.owner);
    job.runUntilHeld(downloads);
    job.runWithLoad(SECOND);
    List<Object> outcomes = new ArrayList<>();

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
  }

  @Test
  void checkpointOfALaterEpochInACopiedStoreHidesNoNewCheckpoint() {
    splitKeyAndCheckpoint();
    copyNewestCheckpointToEpoch(job.owner, 4);
    job.restartTasks(job.owner);
    splitKeyAndCheckpoint();

    job.restartTasks(job.owner);

    job.assertConverges();
    assertThat(job.getEpoch(job.owner)).isEqualTo(6);
  }

  @ParameterizedTest
  @EnumSource
  void backupThatNoSourceCanRefuseReturnsNoExpiredWindow(MissingTrimOffset cause) {
    restoreBackupOfExpiredWindow(cause, cause == MissingTrimOffset.OTHER_RECEIVER_HELD ? 1 : 2);
  }

  /** The state that is put back lacks the horizon's record, as that of an earlier release does. */
  @Test
  void backupReturnsNoExpiredWindowAfterOneReportOfAnUnrecordedHorizon() {
    KeyHistory windowKey = startJobWithOldWindow();
    Map<String, byte[]> backup = job.copyObjects(job.owner);
    job.faults.restartTask(new TaskId(job.owner.kind(), 0, 1 - job.owner.index()), 45 * SECOND);
    job.simulation.runFor(SECOND);
    var bucket = job.simulation.getBucket();
    byte[] stateWithoutHorizon = bucket.findObject("cluster/state").orElseThrow().content();
    expireWindow(windowKey);

    job.faults.crashCluster();
    job.simulation.runFor(SECOND);
    bucket.putObject("cluster/state", stateWithoutHorizon);
    replaceObjects(job.owner, backup);
    job.faults.healCluster();
    var reports = job.holdPackets(MessageType.ROW_FRAME, job.partials.subList(0, 1));
    job.runUntilEpoch(job.owner, 2);
    job.simulation.runFor(15 * SECOND);

    assertThat(job.readKey(job.getLoop(job.owner), windowKey).row().version()).isZero();
    reports.releaseItems();
    startRepairing(false);
    job.assertConverges();
    assertThat(job.readKey(job.getLoop(job.owner), windowKey).isExpired()).isTrue();
  }

  @Test
  void recentBackupReturnsNoExpiredWindowWhileAllPartialTasksAreSilent() {
    restoreBackupOfExpiredWindow(MissingTrimOffset.OTHER_RECEIVER_HELD, 2);
  }

  @Test
  void versionsDoNotFallAfterBothRetainedCheckpointsOfASourceWereDeleted() {
    job = EmitLimitScheduleTest.createLaggingJob();
    List<TaskId> receivers = List.of(job.owner, job.partials.get(0), job.partials.get(1));
    receivers.forEach(receiver -> job.holdStoreRequests(receiver, "put", ""));
    job.holdStoreRequests(SOURCE, "delete", "");
    job.produceKeyEvents(700);
    job.simulation.runUntil(
        "three limits are stored", () -> job.listStoreRequests(SOURCE, "put").size() > 2);
    var puts = job.holdStoreRequests(SOURCE, "put", "");
    job.simulation.runFor(5 * SECOND);
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isPositive();
    // A running sink could report the lower version before a read does.
    job.faults.restartTask(job.sink, 60 * SECOND);

    deleteNewestCheckpoint(SOURCE);
    deleteNewestCheckpoint(SOURCE);
    job.restartTasks(SOURCE, job.owner, job.partials.get(0), job.partials.get(1));
    puts.dropItems();

    job.readUntilKeyIsCurrent();
  }

  /** Returns the source's objects from when it had stored its first emit limit. */
  private Map<String, byte[]> crashAfterUnrecordedRelease() {
    job = EmitLimitScheduleTest.createLaggingJob(/* deletionGraceNanos= */ 10 * SECOND);
    List<TaskId> receivers = List.of(job.owner, job.partials.get(0), job.partials.get(1));
    receivers.forEach(receiver -> job.holdStoreRequests(receiver, "put", ""));
    var reports =
        job.simulation.getCluster().listCoordinatorMachines().stream()
            .map(machine -> job.holdControlMessages(ControlMessage.TaskReports.class, machine))
            .toList();
    job.produceKeyEvents(700);
    job.runUntilCheckpoint(SOURCE);
    Map<String, byte[]> objects = job.copyObjects(SOURCE);
    job.simulation.runFor(2 * SECOND);
    long versionAtLimit = job.readKey(job.getLoop(job.owner)).row().version();
    job.simulation.runFor(8 * SECOND);
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isGreaterThan(versionAtLimit);

    job.faults.crashCluster();
    job.simulation.runFor(SECOND);
    reports.forEach(hold -> hold.dropItems());
    return objects;
  }

  /** The checkers assert each read. */
  private void readAfterClusterRestart() {
    job.faults.healCluster();
    job.runUntilEpoch(job.owner, 2);
    job.readUntilKeyIsCurrent();
  }

  private KeyHistory startJobWithOldWindow() {
    job =
        new ScriptedJob(
            options -> {
              options.window = new WindowShape(MINUTE_MILLIS, 1, MINUTE_MILLIS);
              options.windowStartMillis = WINDOW_MILLIS;
            });
    EventProducer producer = job.simulation.getProducer();
    KeyHistory windowKey = producer.getWindowKey(job.key, WINDOW_MILLIS);
    producer.produceEvent(0, List.of(job.key), false, WINDOW_MILLIS);
    producer.produceEvent(1, List.of(job.key), false, WINDOW_MILLIS);
    job.simulation.runFor(5 * SECOND);
    return windowKey;
  }

  private void expireWindow(KeyHistory windowKey) {
    for (int second = 0; second < 30; second++) {
      job.produceColdEvents(0, 3);
      job.produceColdEvents(1, 3);
      job.simulation.runFor(SECOND);
    }
    assertThat(job.readKey(job.getLoop(job.owner), windowKey).isExpired()).isTrue();
  }

  private void restoreBackupOfExpiredWindow(MissingTrimOffset cause, int silentPartialCount) {
    KeyHistory windowKey = startJobWithOldWindow();
    Map<String, byte[]> backup = job.copyObjects(job.owner);
    TaskId otherOwner = new TaskId(job.owner.kind(), 0, 1 - job.owner.index());
    if (cause == MissingTrimOffset.OTHER_RECEIVER_HELD) {
      job.faults.restartTask(otherOwner, 45 * SECOND);
    }
    expireWindow(windowKey);
    if (cause != MissingTrimOffset.OTHER_RECEIVER_HELD) {
      Damage.loseState(job.simulation, SOURCE, false);
      Damage.loseState(job.simulation, TaskId.ofSource(1), false);
    }
    if (cause == MissingTrimOffset.SOURCES_REBUILT) {
      job.faults.restartTask(job.owner, 10 * SECOND);
      startRepairing(false);
    }
    job.simulation.runFor(3 * SECOND);
    var reports =
        job.partials.stream()
            .limit(silentPartialCount)
            .map(partial -> job.holdPackets(MessageType.ROW_FRAME, List.of(partial)))
            .toList();

    restoreBackup(job.owner, backup);

    for (var partialReports : reports) {
      job.simulation.runFor(3 * SECOND);
      assertThat(job.readKey(job.getLoop(job.owner), windowKey).row().version()).isZero();
      partialReports.releaseItems();
    }
    startRepairing(false);
    job.assertConverges();
    assertThat(job.readKey(job.getLoop(job.owner), windowKey).isExpired()).isTrue();
  }

  /** Returns once every task has a checkpoint, and the owner's next one is 60 s or more away. */
  private void startJobWithLongCheckpointInterval() {
    job = new ScriptedJob(options -> options.checkpointIntervalNanos = 60 * SECOND);
    job.produceKeyEvents(1);
    job.simulation.runFor(250 * SECOND);
    int putCount = job.listStoreRequests(job.owner, "put").size();
    job.produceKeyEvents(1);
    while (job.listStoreRequests(job.owner, "put").size() == putCount) {
      assertThat(job.getNanos()).isLessThan(400 * SECOND);
      job.simulation.runFor(SECOND);
    }
  }

  /** After an epoch without a checkpoint, the owner treats its checkpoint as a possible backup. */
  private void restartOwner(int restartCount) {
    for (int index = 0; index < restartCount; index++) {
      job.restartTasks(job.owner);
      job.simulation.runFor(5 * SECOND);
    }
  }

  private void assertKeyHasAllEvents() {
    assertThat(job.readKey(job.getLoop(job.owner)).row().version())
        .as("version of the split key")
        .isEqualTo(job.key.getEvents().size());
  }

  /** Starts the owner's epoch 2 with checkpoints of epoch 1, as after an upgrade from 0.3.0. */
  private void restoreUnnamedCheckpoints(boolean isOwnState) {
    job = new ScriptedJob(options -> options.firstViewEditor = view -> view.withLanguageVersion(0));
    job.produceColdEvents(1, 20);
    job.produceKeyEvents(3);
    job.simulation.runFor(5 * SECOND);
    job.readUntilKeyIsCurrent();
    Map<String, byte[]> objects =
        job.copyObjects(
            isOwnState ? job.owner : new TaskId(TaskKind.AGGREGATE, 0, 1 - job.owner.index()));
    objects.replaceAll(
        (name, content) ->
            parseName(name).isCheckpoint() ? removeStateName(name, content) : content);
    var bucket = job.simulation.getBucket();
    bucket
        .listObjects(job.simulation.getTopology().getBackupPrefix(job.owner))
        .forEach(object -> bucket.deleteObject(object.name()));

    restoreBackup(job.owner, objects);
    assertThat(job.getEpoch(job.owner)).isEqualTo(2);
  }

  private void splitKeyAndCheckpoint() {
    job.produceKeyEvents(5 * BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
  }

  /** Returns the offset of partition 0 at which the partial task continues. */
  private long resetPartialTask() {
    splitKeyAndCheckpoint();
    job.getInputLog().deleteRecordsBefore(1);
    rebuildTask(job.partials.get(0));
    return job.getInputLog().getEndOffset();
  }

  private void rebuildTask(TaskId task) {
    Damage.loseState(job.simulation, task, /* deletesObjects= */ false);
    job.simulation.runFor(5 * SECOND);
  }

  /** Replaces the objects under the task's current prefix, and restarts the task. */
  private void restoreBackup(TaskId task, Map<String, byte[]> backup) {
    replaceObjects(task, backup);
    job.restartTasks(task);
  }

  private void replaceObjects(TaskId task, Map<String, byte[]> backup) {
    var bucket = job.simulation.getBucket();
    String prefix = job.simulation.getTopology().getStoragePrefix(task);
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    job.copyObjects(task).keySet().forEach(bucket::deleteObject);
    backup.forEach((name, content) -> bucket.putObject(prefix + parseName(name), content));
  }

  private void startFillAfterACheckpointWithoutLimit() {
    job = new ScriptedJob(options -> options.startsWithoutSink = true);
    job.produceColdEvents(1, 50);
    job.simulation.runFor(5 * SECOND);
    job.addSink();
    job.runUntilEpoch(job.owner, 2);
    // The epoch's first checkpoint precedes its barrier, and so has no limit for the fill.
    var frames = job.holdPackets(MessageType.DELTA_FRAME, List.of(SOURCE));
    var notices = job.holdPackets(MessageType.DELTA_NOTICES, List.of(SOURCE));
    job.runUntilCheckpoint(job.owner);
    frames.releaseItems();
    notices.releaseItems();
  }

  private void deleteNewestCheckpoint(TaskId task) {
    job.simulation.getBucket().deleteObject(findNewestCheckpoint(task));
  }

  private void copyNewestCheckpointToEpoch(TaskId task, int epoch) {
    String name = findNewestCheckpoint(task);
    Manifest newest =
        CheckpointObject.decodeManifest(parseName(name), job.copyObjects(task).get(name));
    CheckpointId id = new CheckpointId(epoch, newest.id().sequence() + 1);
    Manifest copy =
        new Manifest(
            id,
            newest.lazyWidth(),
            newest.residentWidth(),
            newest.runs(),
            newest.residentSections(),
            newest.metadata(),
            newest.stateName());
    job.simulation
        .getBucket()
        .putObject(
            job.simulation.getTopology().getStoragePrefix(task) + ObjectName.ofCheckpoint(id),
            new CheckpointObject(id).encodeObject(copy));
  }

  /** Converts a checkpoint object to format version 1. */
  private static byte[] removeStateName(String name, byte[] content) {
    int nameBytes =
        1 + CheckpointObject.decodeManifest(parseName(name), content).stateName().length();
    int trailerOffset = content.length - 9;
    ByteWriter converted = new ByteWriter();
    converted.writeBytes(content, 0, trailerOffset - nameBytes);
    converted.writeBytes(content, trailerOffset, Integer.BYTES);
    converted.writeByte(1);
    CRC32C checksum = new CRC32C();
    checksum.update(converted.toByteArray());
    converted.writeInt((int) checksum.getValue());
    return converted.toByteArray();
  }

  private String findNewestCheckpoint(TaskId task) {
    List<String> names = listObjectNames(task, ".checkpoint");
    return names.get(names.size() - 1);
  }

  private List<String> listObjectNames(TaskId task, String suffix) {
    return job.copyObjects(task).keySet().stream().filter(name -> name.endsWith(suffix)).toList();
  }

  private static ObjectName parseName(String fullName) {
    return ObjectName.parseName(fullName.substring(fullName.lastIndexOf('/') + 1)).orElseThrow();
  }

  private List<Long> listGapEnds(TaskId task) {
    return job.simulation.getTopology().repairs().gaps().stream()
        .filter(gap -> gap.tasks().contains(task))
        .map(AcceptedGap::toOffset)
        .toList();
  }

  private void startRepairing(boolean acceptsLoss) {
    new RepairOperator(job.simulation, job.simulation.getContext().random(), acceptsLoss)
        .startRepairing();
  }
}
