package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.state.LazyTable;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CheckpointTest {
  private final TestWorker worker = new TestWorker(1, StoreSettings.forMemoryBudget(1L << 30));
  private final TestLoop loop = worker.loop;
  private final TestObjectStore objects = worker.objects;

  @Test
  void aNewTaskHasNoCheckpointAndReadsZeros() {
    TestTask task = worker.restoreTask();

    assertThat(task.store.getRestoredCheckpoint()).isEmpty();
    assertThat(task.pollKey(5)).isTrue();
  }

  @Test
  void aCheckpointHoldsTheTablesAsTheyWereDuringTheCall() {
    TestTask task = worker.restoreTask();
    task.mergeKeys(0, 20_000);
    task.writeResidentKey(1);
    int index = task.beginCheckpoint();
    task.mergeKeys(10_000, 30_000);
    task.writeResidentKey(1);
    loop.runUntil("the checkpoint is stored", () -> task.isStored);
    task.close();

    TestTask successor = worker.restoreTask();

    assertThat(successor.restoredIndex).isEqualTo(index);
    assertThat(successor.getCheckpoint().isNewest()).isTrue();
    successor.verifyAllRows();
    successor.awaitKeys(List.of(25_000));
  }

  @Test
  void aCheckpointIsOnePutWhoseSizeFollowsTheChangedKeys() {
    TestTask task = worker.restoreTask();
    task.mergeKeys(0, 50_000);
    IntStream.range(0, 20_000).forEach(task::writeResidentKey);
    task.completeCheckpoint();
    objects.requests.clear();

    task.mergeKeys(0, 100);
    task.writeResidentKey(7);
    task.completeCheckpoint();

    assertThat(objects.listRequests("PUT")).hasSize(1);
    assertThat(objects.sumRequestBytes("PUT")).isLessThan(100 * 50);
    task.close();
    worker.restoreTask().verifyAllRows();
  }

  @Test
  void aLargeResidentTableSurvivesManyBases() {
    for (int epoch = 0; epoch < 4; epoch++) {
      TestTask task = worker.restoreTask();
      task.verifyAllRows();
      for (int checkpoint = 0; checkpoint < 7; checkpoint++) {
        loop.random.ints(500, 0, 4000).forEach(task::writeResidentKey);
        task.completeCheckpoint();
        loop.runFor(20 * TestLoop.SECOND);
      }
      task.close();
    }

    assertThat(objects.objects).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void aSuccessorWritesNothingBeforeItsFirstCheckpoint() {
    for (int epoch = 0; epoch < 6; epoch++) {
      worker.storeKeys(100);
    }
    objects.requests.clear();

    TestTask task = worker.restoreTask();
    task.mergeKeys(0, 200);
    loop.runFor(600 * TestLoop.SECOND);

    assertThat(objects.requests).isNotEmpty().noneMatch(TestObjectStore.Request::isWrite);
  }

  @Test
  void aSuccessorNoticesACheckpointThatItsPredecessorWroteMeanwhile() {
    TestTask predecessor = worker.restoreTask();
    TestTask successor = worker.restoreTask();
    assertThat(successor.checkNoNewerCheckpoint()).isTrue();

    predecessor.completeCheckpoint();

    assertThat(successor.checkNoNewerCheckpoint()).isFalse();
  }

  /** A PUT hangs, the task restarts and checkpoints, and then the old PUT lands. */
  @Test
  void aLatePutOfAnEarlierEpochReplacesNothing() {
    worker.storeKeys(100);
    TestTask predecessor = worker.restoreTask();
    predecessor.mergeKeys(0, 100);
    objects.holdCondition = request -> request.method().equals("PUT");
    predecessor.beginCheckpoint();
    loop.runUntil("the PUT hangs", () -> objects.getHeldCount() == 1);
    predecessor.close();
    objects.holdCondition = request -> false;
    TestTask successor = worker.restoreTask();
    successor.mergeKeys(50, 150);
    int index = successor.completeCheckpoint();
    successor.close();

    objects.releaseRequests();
    loop.runFor(TestLoop.SECOND);

    assertThat(objects.listNames(".checkpoint")).hasSize(3);
    TestTask third = worker.restoreTask();
    assertThat(third.restoredIndex).isEqualTo(index);
    third.verifyAllRows();
  }

  @Test
  void anOutageIsRetriedWithGrowingIntervals() {
    TestTask task = worker.restoreTask();
    objects.failureProbability = 1;
    task.beginCheckpoint();
    loop.runFor(60 * TestLoop.SECOND);
    assertThat(task.isStored).isFalse();
    assertThat(objects.listRequests("PUT")).hasSizeBetween(20, 60);

    objects.failureProbability = 0;
    loop.runFor(3 * TestLoop.SECOND);

    assertThat(task.isStored).isTrue();
  }

  @Test
  void noCallbackRunsAfterClosing() {
    TestTask task = worker.restoreTask();
    task.beginCheckpoint();
    loop.runUntil("the PUT is sent", () -> !objects.listRequests("PUT").isEmpty());

    task.close();
    loop.runFor(TestLoop.SECOND);

    assertThat(task.isStored).isFalse();
  }

  @Test
  void callsOutOfOrderAreRefused() {
    TestTask task = worker.openTask(TestWorker.PREFIX);
    assertThatThrownBy(task.store::getLazyTable).hasMessageContaining("is loading");
    task.awaitRestore();
    assertThatThrownBy(task.store::confirmCheckpoint).hasMessageContaining("no stored checkpoint");
    task.beginCheckpoint();
    assertThatThrownBy(task::beginCheckpoint).hasMessageContaining("is not confirmed");
    LazyTable table = task.store.getLazyTable();
    int row = task.mergeKey(1);
    assertThatThrownBy(() -> table.unpinRow(row)).hasMessageContaining("is not pinned");
    IntStream.range(0, 255).forEach(pin -> table.pinRow(row));
    assertThatThrownBy(() -> table.pinRow(row)).hasMessageContaining("255 pins");
  }
}
