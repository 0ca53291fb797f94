package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.state.StoreSpecification;
import dev.braid.state.TaskStore;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorruptionTest {
  private final TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
  private final TestLoop loop = worker.loop;
  private final TestObjectStore objects = worker.objects;
  private int previousIndex;
  private int newestIndex;
  private String newestSegment;

  /** Leaves two confirmed checkpoints, the newer with segments of its own, and an empty disk. */
  @BeforeEach
  void storeCheckpoints() {
    TestTask task = worker.restoreTask();
    task.repeatCheckpoints(9, 0, 1000);
    previousIndex = task.completeCheckpoint();
    task.mergeKeys(500, 1500);
    newestIndex = task.completeCheckpoint();
    List<String> segments = objects.listNames(".run");
    newestSegment = segments.get(segments.size() - 1);
    loop.runFor(TestLoop.SECOND);
    task.close();
    worker.replaceMachine(TestWorker.SMALL_SEGMENTS);
  }

  @Test
  void aCorruptNewestCheckpointFallsBackToThePreviousOne() {
    objects.corruptObject(objects.findNewestCheckpoint(), 3);

    verifyFallback(worker.restoreTask());
  }

  @Test
  void aMissingSegmentFallsBackToThePreviousCheckpoint() {
    objects.objects.remove(newestSegment);

    verifyFallback(worker.restoreTask());
  }

  @Test
  void aTruncatedSegmentFallsBackToThePreviousCheckpoint() {
    objects.objects.put(newestSegment, new byte[10]);

    verifyFallback(worker.restoreTask());
  }

  @Test
  void corruptionThatTheDownloadFindsRestartsTheTaskFromAnIntactCheckpoint() {
    objects.corruptObject(newestSegment, 3);
    objects.holdCondition = request -> request.name().equals(newestSegment);
    TestTask task = openFailingTask();
    assertThat(task.restoredIndex).isEqualTo(newestIndex);
    task.repeatCheckpoints(10, 2000, 2010);
    loop.runFor(TestLoop.SECOND);

    objects.releaseRequests();
    loop.runUntil("the task has failed", () -> task.failure != null);

    assertThat(task.failure)
        .isNotInstanceOf(PermanentFailureException.class)
        .hasMessageContaining(newestSegment);
    verifyFallback(worker.restoreTask());
  }

  @Test
  void aCorruptSegmentThatABackupHasReplacedIsRestoredOnTheSameWorker() {
    byte[] backup = objects.objects.get(newestSegment).clone();
    objects.corruptObject(newestSegment, 3);
    TestTask failedTask = openFailingTask();
    loop.runUntil("the task has failed", () -> failedTask.failure != null);
    objects.objects.put(newestSegment, backup);

    TestTask task = worker.restoreTask();

    assertThat(task.restoredIndex).isEqualTo(newestIndex);
    task.verifyAllRows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunThatBothCheckpointsReferenceIsRewrittenFromTheDiskCache(boolean isDeleted) {
    TestTask task = worker.restoreTask();
    loop.runFor(TestLoop.SECOND);
    task.completeCheckpoint();
    task.completeCheckpoint();
    loop.runFor(TestLoop.SECOND);
    for (String name : objects.listNames(".run")) {
      if (isDeleted) {
        objects.objects.remove(name);
      } else {
        objects.corruptObject(name, 3);
      }
    }

    for (int minute = 0; minute < 120; minute++) {
      loop.runFor(60 * TestLoop.SECOND);
      while (task.store.isCheckpointNeeded()) {
        task.completeCheckpoint();
      }
    }

    task.close();
    worker.replaceMachine(TestWorker.SMALL_SEGMENTS);
    objects.corruptObject(objects.findNewestCheckpoint(), 3);
    worker.restoreTask().verifyAllRows();
  }

  @Test
  void theFallbackCheckpointSurvivesManyEpochsThatVerifyNothing() {
    objects.corruptObject(newestSegment, 3);
    objects.holdCondition = request -> request.name().equals(newestSegment);
    for (int restart = 0; restart < 5; restart++) {
      TestTask task = worker.restoreTask();
      for (int checkpoint = 0; checkpoint < 4; checkpoint++) {
        task.repeatCheckpoints(1, 2000, 2010);
        loop.runFor(15 * TestLoop.SECOND);
      }
      task.close();
      worker.replaceMachine(TestWorker.SMALL_SEGMENTS);
    }

    objects.releaseRequests();
    TestTask failedTask = openFailingTask();
    loop.runUntil("the task has failed", () -> failedTask.failure != null);

    verifyFallback(worker.restoreTask());
  }

  @Test
  void aTaskThatRestartsEveryTenMinutesRewritesACorruptRun() {
    TestTask task = worker.restoreTask();
    loop.runFor(TestLoop.SECOND);
    task.completeCheckpoint();
    task.completeCheckpoint();
    loop.runFor(TestLoop.SECOND);
    objects.listNames(".run").forEach(name -> objects.corruptObject(name, 3));

    for (int minute = 0; minute < 120; minute++) {
      if (minute % 10 == 0) {
        task.close();
        task = worker.restoreTask();
      }
      task.completeCheckpoint();
      loop.runFor(60 * TestLoop.SECOND);
    }

    task.close();
    worker.replaceMachine(TestWorker.SMALL_SEGMENTS);
    worker.restoreTask().verifyAllRows();
  }

  @Test
  void aCorruptRunThatBothCheckpointsReferenceLosesNoRow() {
    TestTask task = worker.restoreTask();
    loop.runFor(TestLoop.SECOND);
    task.repeatCheckpoints(3, 0, 1);
    task.store.getBackup().requestBackup();
    loop.runFor(TestLoop.SECOND);
    task.close();
    objects.listNames(".run").forEach(name -> objects.objects.put(name, new byte[10]));
    worker.replaceMachine(TestWorker.SMALL_SEGMENTS);

    TestTask successor = openFailingTask();

    assertThat(successor.failure).isNull();
    assertThat(successor.restoredIndex).isEqualTo(worker.checkpoints.size() - 1);
    successor.verifyAllRows();
  }

  @Test
  void checkpointsOfAnotherTaskStopTheTask() {
    for (String name : objects.listNames("")) {
      objects.objects.put(name.replace(TestWorker.PREFIX, "other/"), objects.objects.get(name));
    }

    TestTask task = worker.openTask("other/");
    task.isFailureExpected = true;
    task.awaitRestore();

    assertThat(task.failure)
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContaining("belongs to task/, not to other/");
  }

  @Test
  void corruptionInTransitCostsOnlyAnotherRead() {
    Set<Integer> seenContents = new HashSet<>();
    objects.readFilter =
        bytes -> seenContents.add(Arrays.hashCode(bytes)) ? new byte[bytes.length] : bytes;

    TestTask task = worker.restoreTask();

    assertThat(task.restoredIndex).isEqualTo(newestIndex);
    task.verifyAllRows();
  }

  @Test
  void aTaskWithoutAReadableCheckpointStopsAndNamesTheObjects() {
    List<String> checkpoints = objects.listNames(".checkpoint");
    checkpoints.forEach(name -> objects.corruptObject(name, 3));

    TestTask task = openFailingTask();

    assertThat(task.failure).isInstanceOf(PermanentFailureException.class);
    checkpoints.forEach(
        name ->
            assertThat(task.failure).hasMessageContaining(name.substring(name.indexOf('/') + 1)));
  }

  @Test
  void aTaskWhoseCheckpointObjectsAreGoneDoesNotStartFromZero() {
    objects.listNames(".checkpoint").forEach(objects.objects::remove);

    assertThat(openFailingTask().failure)
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContaining(".run exists");
  }

  @Test
  void segmentsOfAnUnfinishedFirstCheckpointAreIgnored() {
    TestTask first = worker.openTask("other/");
    first.awaitRestore();
    first.mergeKeys(0, 1000);
    objects.holdCondition = request -> request.name().endsWith(".checkpoint");
    first.beginCheckpoint();
    loop.runUntil("only the checkpoint object is missing", () -> objects.getHeldCount() == 1);
    first.close();

    TestTask second = worker.openTask("other/");
    second.awaitRestore();

    assertThat(second.store.getRestoredCheckpoint()).isEmpty();
  }

  @Test
  void anotherRowWidthStopsTheTask() {
    TaskStore store =
        new LogStructuredStores(objects, loop, loop.random, loop, worker.resources)
            .openStore(
                new StoreSpecification(TestWorker.PREFIX, 9, TestTask.ADDITION, 5), () -> {});
    loop.runFor(TestLoop.SECOND);

    assertThatThrownBy(() -> store.step(loop.getNanos()))
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContaining("resident rows of 2 words, but the job needs 5");
  }

  private TestTask openFailingTask() {
    TestTask task = worker.openTask(TestWorker.PREFIX);
    task.isFailureExpected = true;
    task.awaitRestore();
    return task;
  }

  private void verifyFallback(TestTask task) {
    assertThat(task.restoredIndex).isEqualTo(previousIndex);
    assertThat(task.getCheckpoint().isNewest()).isFalse();
    assertThat(task.checkNoNewerCheckpoint()).isTrue();
    task.verifyAllRows();
  }
}
