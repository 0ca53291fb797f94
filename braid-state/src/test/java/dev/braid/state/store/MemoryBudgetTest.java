package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
  private static final long BUDGET_BYTES = 512 << 10;
  private static final int KEY_COUNT = 30_000;
  private static final StoreSettings SETTINGS =
      new StoreSettings(BUDGET_BYTES, 4096, 256, TestLoop.SECOND);

  private final TestWorker worker = new TestWorker(1, SETTINGS);
  private final TestLoop loop = worker.loop;
  private long peakMemoryBytes;

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.05, 1})
  void stateSeveralTimesTheBudgetRunsWithinItWhateverTheDiskDoes(double diskFaultProbability) {
    worker.disk.faultProbability = diskFaultProbability;
    worker.resources.setRestoreBudget(1L << 30, 100_000);
    TestTask task = worker.restoreTask();

    feedKeys(task, 0, KEY_COUNT);
    feedKeys(task, 0, KEY_COUNT);

    assertThat(worker.sumStoredBytes()).isGreaterThan(BUDGET_BYTES);
    assertThat(peakMemoryBytes).isLessThan(BUDGET_BYTES * 11 / 10);
    task.verifyAllRows();
  }

  @Test
  void blobsCountTowardTheBudgetAndSurviveEvictionAndRestore() {
    worker.merger = TestTask.CONCATENATION;
    TestTask task = worker.restoreTask();
    for (int round = 0; round < 2; round++) {
      feedKeys(task, 0, 4000);
    }

    assertThat(worker.sumStoredBytes()).isGreaterThan(5 * BUDGET_BYTES);
    assertThat(peakMemoryBytes).isBetween(BUDGET_BYTES / 2, BUDGET_BYTES * 11 / 10);
    task.completeCheckpoint();
    task.close();
    worker.restoreTask().verifyAllRows();
  }

  @Test
  void longKeysAskForACheckpointWhileItsCopiesOfThemStillFit() {
    TestTask task = worker.restoreTask();
    byte[] key = new byte[4096];
    int keyCount = 0;
    while (!task.store.isCheckpointNeeded()) {
      key[keyCount++] = 1;
      task.store.getLazyTable().mergeRow(key, 0, key.length, new long[] {1, 0, 0});
    }

    assertThat((long) keyCount * key.length).isLessThan(BUDGET_BYTES / 5);
  }

  @Test
  void blobsFollowTheirRowsWhenEvictionMovesThem() {
    worker.merger = TestTask.CONCATENATION;
    TestTask task = worker.restoreTask();
    task.mergeKeys(0, 6000);
    task.beginCheckpoint();
    // Changed rows stay in memory, and keep every page from becoming empty.
    IntStream.range(0, 60).forEach(index -> task.mergeKey(100 * index));

    loop.runFor(TestLoop.SECOND);

    assertThat(worker.resources.getUsedMemoryBytes()).isLessThan(BUDGET_BYTES);

    task.verifyAllRows();
  }

  @Test
  void evictedRowsAreReadFromTheDiskCache() {
    TestTask task = worker.restoreTask();
    feedKeys(task, 0, KEY_COUNT);

    task.verifyAllRows();

    assertThat(worker.disk.readCount).isPositive();
    assertThat(worker.objects.listRequests("GET")).isEmpty();
  }

  @Test
  void anIdleStoreGivesUpMemoryToABusyOne() {
    TestTask idle = worker.restoreTask();
    feedKeys(idle, 0, KEY_COUNT);
    loop.runFor(5 * TestLoop.SECOND);
    TestTask busy = worker.openTask("other/");
    busy.awaitRestore();

    feedKeys(busy, 0, KEY_COUNT);
    busy.close();

    assertThat(worker.resources.getUsedMemoryBytes()).isLessThan(BUDGET_BYTES * 6 / 10);
    idle.verifyAllRows();
  }

  @Test
  void changedRowsFillTheStoreUntilACheckpointMakesThemEvictable() {
    TestTask task = worker.restoreTask();
    task.mergeKeys(0, KEY_COUNT);
    loop.runFor(TestLoop.SECOND);
    assertThat(task.store.isFull()).isTrue();
    assertThat(task.store.isCheckpointNeeded()).isTrue();

    task.completeCheckpoint();
    loop.runFor(TestLoop.SECOND);

    assertThat(task.store.isFull()).isFalse();
    assertThat(task.store.isCheckpointNeeded()).isFalse();
    assertThat(worker.resources.getUsedMemoryBytes()).isLessThan(BUDGET_BYTES);
  }

  @Test
  void pinnedRowsKeepTheirNumbersAndDoNotStopTheInput() {
    TestTask task = worker.restoreTask();
    int[] rows = IntStream.range(0, KEY_COUNT).map(task::mergeKey).toArray();
    Arrays.stream(rows).forEach(task.store.getLazyTable()::pinRow);

    task.completeCheckpoint();
    loop.runFor(TestLoop.SECOND);

    assertThat(task.store.isFull()).isFalse();
    assertThat(IntStream.range(0, KEY_COUNT)).allMatch(key -> task.pollRow(key, rows[key]));
  }

  @Test
  void storeStaysFullUntilItsUnchangedRowsAreEvicted() {
    TestTask task = worker.restoreTask();
    int[] rows = IntStream.range(0, 50_000).map(task::mergeKey).toArray();
    Arrays.stream(rows).forEach(task.store.getLazyTable()::pinRow);
    task.completeCheckpoint();
    Arrays.stream(rows).forEach(task.store.getLazyTable()::unpinRow);

    task.store.step(loop.getNanos() + TestLoop.SECOND);
    assertThat(task.store.isOverBudget()).isTrue();
    assertThat(task.store.isFull()).isTrue();

    loop.runFor(2 * TestLoop.SECOND);
    assertThat(task.store.isFull()).isFalse();
  }

  @Test
  void rowNumbersStayDense() {
    TestTask task = worker.restoreTask();
    feedKeys(task, 0, KEY_COUNT);

    assertThat(IntStream.range(0, 500).map(task::mergeKey)).allMatch(row -> row < KEY_COUNT / 3);
  }

  /** Feeds input as a task does: it pauses while the store is full, and checkpoints when asked. */
  private void feedKeys(TestTask task, int firstKey, int endKey) {
    boolean isWriting = false;
    int key = firstKey;
    while (key < endKey || isWriting) {
      if (key < endKey && !task.store.isFull()) {
        task.mergeKeys(key, key + 100);
        key += 100;
      }
      if (isWriting && task.isStored) {
        task.store.confirmCheckpoint();
        isWriting = false;
      }
      if (!isWriting && task.store.isCheckpointNeeded()) {
        task.beginCheckpoint();
        isWriting = true;
        // The step reports the snapshot, which may be gone again by the next sample.
        task.store.step(loop.getNanos());
      }
      peakMemoryBytes = Math.max(peakMemoryBytes, worker.resources.getUsedMemoryBytes());
      loop.runFor(2 * TestLoop.MILLISECOND);
    }
  }
}
