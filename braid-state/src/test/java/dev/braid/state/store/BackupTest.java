package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.state.BackupSpecification.Fallback;
import dev.braid.state.CheckpointId;
import dev.braid.state.format.BackupManifest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
  private static final String BACKUP_PREFIX = "backups/" + TestWorker.PREFIX;
  private static final String MANIFEST = BACKUP_PREFIX + BackupManifest.OBJECT_NAME;
  private static final long INTERVAL_NANOS = TestWorker.SMALL_SEGMENTS.backupIntervalNanos();

  private final TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
  private final TestLoop loop = worker.loop;
  private final TestObjectStore objects = worker.objects;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTaskWhoseObjectsAreAllDestroyedRestoresItsBackup(boolean isDeleted) {
    TestTask task = createFilledTask();
    int backupIndex = completeBackup(task);
    task.repeatCheckpoints(12, 500, 1500);
    task.close();
    destroyObjects(TestWorker.PREFIX, isDeleted);

    TestTask successor = restoreOnNewMachine();

    assertThat(successor.restoredIndex).isEqualTo(backupIndex);
    assertThat(successor.store.isRestoredFromPredecessor()).isFalse();
    assertThat(successor.store.describeDamage()).isPresent();
    successor.verifyAllRows();
  }

  @Test
  void theBackupIsTheOlderOfTwoConfirmedCheckpointsOfTheEpoch() {
    worker.storeKeys(10);
    TestTask task = worker.restoreTask();
    task.store.getBackup().requestBackup();
    task.completeCheckpoint();
    loop.runFor(TestLoop.SECOND);
    assertThat(listObjects(BACKUP_PREFIX)).isEmpty();
    assertThat(task.store.isCheckpointNeeded()).isTrue();

    task.completeCheckpoint();
    loop.runFor(TestLoop.SECOND);

    assertThat(readManifest().checkpoint().id()).isEqualTo(new CheckpointId(2, 2));
    assertThat(task.store.isCheckpointNeeded()).isFalse();
  }

  @Test
  void aRefreshCopiesEachObjectOnceAndDeletesUnreferencedOnes() {
    TestTask task = createFilledTask();
    for (int round = 0; round < 6; round++) {
      task.mergeKeys(0, 10);
      completeBackup(task);
    }
    loop.runFor(TestLoop.SECOND);

    assertThat(objects.listRequests("PUT"))
        .extracting(TestObjectStore.Request::name)
        .filteredOn(name -> !name.equals(MANIFEST))
        .doesNotHaveDuplicates();
    assertThat(listObjects(BACKUP_PREFIX))
        .hasSize(readManifest().checkpoint().collectObjects().size() + 1);
  }

  @Test
  void aSlowCopyKeepsItsSourceObjectsUntilItEnds() {
    TestTask task = createFilledTask();
    objects.holdCondition = request -> request.name().startsWith(BACKUP_PREFIX);
    long sequence = task.store.getBackup().requestFreshBackup();
    task.repeatCheckpoints(20, 0, 1000);
    String oldestSegment = objects.listNames(".run").get(0);

    objects.releaseRequests();
    loop.runFor(TestLoop.SECOND);

    assertThat(readManifest().checkpoint().id().sequence()).isEqualTo(sequence);
    assertThat(objects.objects).doesNotContainKey(oldestSegment);
  }

  @Test
  void aFenceMakesALateManifestWriteFail() {
    TestTask zombie = createTaskWithHeldManifestWrite();
    CheckpointId backupId = readManifest().checkpoint().id();
    assertThat(fenceManifest(worker.restoreTask())).isTrue();

    objects.releaseRequests();
    loop.runFor(TestLoop.SECOND);

    assertThat(readManifest().checkpoint().id()).isEqualTo(backupId);
    assertThat(zombie.store.getBackup().getCheckpoint().orElseThrow().id()).isEqualTo(backupId);
  }

  @Test
  void aFenceReportsABackupThatHasReplacedTheRestoredOne() {
    createTaskWithHeldManifestWrite().close();
    destroyObjects(TestWorker.PREFIX, true);
    TestTask successor = worker.restoreTask();
    objects.releaseRequests();
    loop.runFor(TestLoop.SECOND);

    assertThat(fenceManifest(successor)).isFalse();
  }

  @Test
  void anAbandonedCheckpointIsNotRestoredWhenItBecomesReadable() {
    TestTask task = createFilledTask();
    int olderIndex = task.completeCheckpoint();
    task.completeCheckpoint();
    task.close();
    String newest = objects.findNewestCheckpoint();
    byte[] content = objects.objects.get(newest);
    objects.corruptObject(newest, 3);
    TestTask second = worker.restoreTask();
    loop.runUntil("the manifest is written", second.store.getBackup()::abandonSkippedCheckpoints);
    second.close();
    objects.objects.put(newest, content);

    assertThat(worker.restoreTask().restoredIndex).isEqualTo(olderIndex);
  }

  @Test
  void aCorruptSourceObjectIsRewrittenBeforeItEntersTheBackup() {
    TestTask task = createFilledTask();
    task.completeCheckpoint();
    loop.runFor(TestLoop.SECOND);
    objects.corruptObject(objects.listNames(".run").get(0), 3);
    completeBackup(task);
    task.close();
    destroyObjects(TestWorker.PREFIX, true);

    TestTask successor = restoreOnNewMachine();
    successor.verifyAllRows();
    assertThat(successor.failure).isNull();
    assertThat(successor.reference.lazyRows()).hasSize(1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void periodicRefreshesOfAnIdleTaskRepairItsBackup(boolean isDeleted) {
    worker.backupRefreshCount = 1;
    TestTask task = createFilledTask();
    int backupIndex = completeBackup(task);
    destroyObjects(BACKUP_PREFIX, isDeleted);
    loop.runFor(2 * INTERVAL_NANOS);
    assertThat(task.store.getBackup().getAgeNanos()).isLessThan(INTERVAL_NANOS);
    task.close();
    destroyObjects(TestWorker.PREFIX, true);

    TestTask successor = restoreOnNewMachine();

    assertThat(successor.restoredIndex).isEqualTo(backupIndex);
    successor.verifyAllRows();
  }

  @Test
  void refreshThatWasDueDuringAnOutageFollowsTheRestart() {
    worker.backupRefreshCount = 1;
    TestTask task = createFilledTask();
    completeBackup(task);
    // After these steps, the last periodic refresh is at most a step old.
    long stepNanos = INTERVAL_NANOS / 100;
    loop.runFor(2 * INTERVAL_NANOS);
    do {
      loop.runFor(stepNanos);
    } while (task.store.getBackup().getAgeNanos() > stepNanos);
    task.close();
    loop.runFor(INTERVAL_NANOS + INTERVAL_NANOS / 10);

    TestTask successor = worker.restoreTask();
    successor.repeatCheckpoints(2, 0, 10);
    loop.runFor(INTERVAL_NANOS / 10);

    assertThat(successor.store.getBackup().getAgeNanos()).isLessThan(INTERVAL_NANOS / 5);
  }

  @Test
  void aTaskThatRestartsEveryMinuteGetsAPeriodicBackup() {
    worker.backupRefreshCount = 1;
    for (int minute = 0; minute < 11; minute++) {
      TestTask task = worker.restoreTask();
      task.repeatCheckpoints(2, 0, 10);
      loop.runFor(INTERVAL_NANOS / 10);
      task.close();
    }

    assertThat(readManifest().checkpoint()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {".run", ".checkpoint", BackupManifest.OBJECT_NAME})
  void aCorruptBackupStopsTheTaskAndNamesTheObject(String suffix) {
    TestTask task = createFilledTask();
    completeBackup(task);
    task.close();
    destroyObjects(TestWorker.PREFIX, true);
    String name =
        listObjects(BACKUP_PREFIX).stream()
            .filter(each -> each.endsWith(suffix))
            .findFirst()
            .orElseThrow();
    objects.corruptObject(name, 3);
    worker.fallback = Fallback.BACKUP_OR_EMPTY;

    assertThat(restoreOnNewMachine().failure)
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContaining(name);
  }

  @Test
  void theBackupOfAnotherTaskIsNotRestored() {
    completeBackup(createFilledTask());
    for (String name : listObjects(BACKUP_PREFIX)) {
      objects.objects.put(name.replace(TestWorker.PREFIX, "other/"), objects.objects.get(name));
    }
    TestTask other = worker.openTask("other/");
    other.isFailureExpected = true;
    other.awaitRestore();

    assertThat(other.failure).hasMessageContaining("belongs to task/, not to other/");
  }

  @Test
  void aLoadBeforeTheFenceWritesNoObject() {
    TestTask task = createFilledTask();
    completeBackup(task);
    task.close();
    destroyObjects(TestWorker.PREFIX, true);
    objects.requests.clear();
    worker.fallback = Fallback.NONE;

    assertThat(restoreOnNewMachine().failure).isInstanceOf(PermanentFailureException.class);
    assertThat(objects.requests).noneMatch(TestObjectStore.Request::isWrite);
  }

  /** Leaves a complete backup, and a newer one whose manifest write is held. */
  private TestTask createTaskWithHeldManifestWrite() {
    TestTask task = createFilledTask();
    completeBackup(task);
    objects.holdCondition = request -> request.isWrite() && request.name().equals(MANIFEST);
    task.repeatCheckpoints(2, 0, 10);
    task.store.getBackup().requestBackup();
    loop.runUntil("the manifest write is held", () -> objects.getHeldCount() == 1);
    objects.holdCondition = request -> false;
    return task;
  }

  private TestTask createFilledTask() {
    TestTask task = worker.restoreTask();
    task.mergeKeys(0, 1000);
    return task;
  }

  /** Returns the index of the first checkpoint after the request. */
  private int completeBackup(TestTask task) {
    int index = worker.checkpoints.size();
    long sequence = task.store.getBackup().requestFreshBackup();
    for (int round = 0; !task.store.getBackup().hasBackup(sequence); round++) {
      assertThat(round).as("rounds until the backup is complete").isLessThan(100);
      if (task.store.isCheckpointNeeded()) {
        task.completeCheckpoint();
      }
      loop.runFor(100 * TestLoop.MILLISECOND);
    }
    return index;
  }

  private boolean fenceManifest(TestTask task) {
    List<Boolean> results = new ArrayList<>();
    task.store.getBackup().fenceManifest(results::add);
    loop.runUntil("the manifest is fenced", () -> !results.isEmpty());
    return results.get(0);
  }

  private TestTask restoreOnNewMachine() {
    worker.replaceMachine(TestWorker.SMALL_SEGMENTS);
    TestTask task = worker.openTask(TestWorker.PREFIX);
    task.isFailureExpected = true;
    task.awaitRestore();
    return task;
  }

  private void destroyObjects(String prefix, boolean isDeleted) {
    for (String name : listObjects(prefix)) {
      if (isDeleted) {
        objects.objects.remove(name);
      } else {
        objects.corruptObject(name, 3);
      }
    }
  }

  private List<String> listObjects(String prefix) {
    return objects.objects.keySet().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  private BackupManifest readManifest() {
    return BackupManifest.decode(objects.objects.get(MANIFEST));
  }
}
