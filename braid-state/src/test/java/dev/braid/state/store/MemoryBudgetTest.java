package dev.braid.state.store;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.state.KeyScan;
import dev.braid.state.LazyTable;
import dev.braid.state.RowPage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
  private static final long BUDGET_BYTES = 512 << 10;
  private static final int KEY_COUNT = 30_000;

  /** The segments of a worker's other stores, with about 60 GB of state on a heap of 512 MiB. */
  private static final int OTHER_SEGMENT_COUNT = 100_000;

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
    assertThat(worker.objects.listRequests("GET"))
        .extracting(TestObjectStore.Request::name)
        .containsExactly("backups/task/manifest");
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

  @Test
  void metadataOfManySegmentsCountsTowardTheBudget() {
    worker.storeKeys(1000);
    TestTask task = worker.restoreTask();
    loop.runFor(10 * TestLoop.SECOND);
    long usedBytes = worker.resources.getUsedMemoryBytes();

    long ownSegmentCount = worker.resources.segmentCount.getAndAdd(OTHER_SEGMENT_COUNT);
    task.store.step(loop.getNanos());

    assertThat(worker.resources.getUsedMemoryBytes() - usedBytes)
        .isPositive()
        .isEqualTo(ownSegmentCount * Segment.METADATA_BYTES);
    task.close();
    assertThat(worker.resources.segmentCount).hasValue(OTHER_SEGMENT_COUNT);
  }

  @Test
  void workerWithManySegmentsCompactsIntoLargerOnes() {
    worker.resources.segmentCount.addAndGet(OTHER_SEGMENT_COUNT);

    feedKeys(worker.restoreTask(), 0, KEY_COUNT);

    assertThat(worker.objects.objects)
        .anySatisfy(
            (name, content) -> {
              assertThat(name).endsWith(".run");
              assertThat(content).hasSizeGreaterThan(2 * SETTINGS.segmentBytes());
            });
  }

  @Test
  void readOfManyWideRowsLoadsOnlyAFewAtATime() {
    List<Integer> keys = IntStream.range(0, 200).boxed().toList();
    worker.merger = TestTask.CONCATENATION;
    TestTask task = worker.restoreTask();
    for (int round = 0; round < 100; round++) {
      keys.forEach(task::mergeKey);
    }
    task.completeCheckpoint();
    loop.runFor(10 * TestLoop.SECOND);

    keys.forEach(task::pollKey);
    loop.runFor(200 * TestLoop.MILLISECOND);

    assertThat(worker.sumStoredBytes()).isGreaterThan(15 * BUDGET_BYTES);
    assertThat(worker.resources.getUsedMemoryBytes()).isLessThan(2 * BUDGET_BYTES);
    task.awaitKeys(keys);
  }

  /** Each delta adds 500 bytes, and a block's length reveals only the wider rows. */
  @ParameterizedTest
  @ValueSource(ints = {2, 100})
  void pinnedWideRowsLoadWithinTheBudgetWhileOtherPinsAreNeverReleased(int deltaCount) {
    loadPinnedWideRows(deltaCount);

    assertThat(peakMemoryBytes).as("memory for 10 MB of changed rows").isLessThan(5 << 20);
  }

  @Test
  void pinnedWideRowsNeverExceedTheMemoryArea() {
    loadPinnedWideRows(20);

    expectFailure(
        "Wide rows can exceed the `state` area",
        "peak memory",
        () -> assertThat(peakMemoryBytes).as("peak memory").isLessThanOrEqualTo(BUDGET_BYTES));
  }

  @Test
  void deltasForAPinnedRowLeaveNoBacklogOfLookupRequests() {
    TestTask task = worker.restoreTask();
    feedKeys(task, 0, KEY_COUNT);
    loop.runFor(10 * TestLoop.SECOND);
    task.store.getLazyTable().pinRow(task.mergeKey(KEY_COUNT));
    for (int count = 0; count < 200_000; count++) {
      task.mergeKey(KEY_COUNT);
    }

    int stepCount = 0;
    while (stepCount < 100 && task.store.step(loop.getNanos()) <= loop.getNanos()) {
      stepCount++;
    }

    assertThat(stepCount).as("steps until no request is queued").isLessThan(5);
    task.awaitKeys(List.of(KEY_COUNT));
  }

  @Test
  void manySmallResidentTablesAreRestoredWithinTheBudget() {
    List<String> prefixes = IntStream.range(0, 20).mapToObj(index -> index + "/").toList();
    prefixes.forEach(prefix -> storeResidentTable(prefix, 2000));

    List<TestTask> tasks = prefixes.stream().map(worker::openTask).toList();
    loop.runFor(10 * TestLoop.SECOND);

    assertThat(worker.resources.getUsedMemoryBytes())
        .as("resident tables")
        .isLessThan(2 * BUDGET_BYTES);

    for (int round = 0; round < tasks.size(); round++) {
      tasks.stream()
          .filter(task -> task.store.isRestored())
          .forEach(task -> task.store.getResidentTable().removeRows(row -> true));
      loop.runFor(TestLoop.SECOND);
    }
    assertThat(tasks).allMatch(task -> task.store.isRestored());
  }

  @Test
  void spillsWaitForLaggingCompactionsOnlyWhileUploadsComplete() {
    while (worker.resources.smallCompactions.tryAcquirePermit()
        || worker.resources.largeCompactions.tryAcquirePermit()) {
      // Other stores hold all permits.
    }
    TestTask task = worker.restoreTask();
    task.repeatCheckpoints(40, 0, 10);
    worker.objects.latencyNanos = 2 * TestLoop.SECOND;
    worker.objects.holdCondition = request -> request.name().endsWith(".checkpoint");
    task.mergeKeys(0, KEY_COUNT);
    task.beginCheckpoint();

    loop.runFor(2 * TestLoop.SECOND);
    assertThat(task.store.trySpillRows(() -> {})).as("spills beside uploads").isFalse();

    worker.objects.holdCondition = request -> true;
    loop.runFor(2 * TestLoop.SECOND);
    assertThat(task.store.trySpillRows(() -> {})).as("spills during an outage").isTrue();
  }

  @Test
  void spillsContinueWhileTheRunsOfAnOutageAreUploaded() {
    while (worker.resources.smallCompactions.tryAcquirePermit()
        || worker.resources.largeCompactions.tryAcquirePermit()) {
      // Other stores hold all permits.
    }
    TestTask task = worker.restoreTask();
    task.repeatCheckpoints(40, 0, 10);
    worker.objects.holdCondition = request -> true;
    task.mergeKeys(0, KEY_COUNT);
    task.beginCheckpoint();
    loop.runFor(10 * TestLoop.SECOND);
    task.store.step(loop.getNanos());

    worker.objects.releaseRequests();
    worker.objects.holdCondition = request -> request.name().endsWith(".checkpoint");
    loop.runFor(TestLoop.SECOND / 10);

    assertThat(task.store.trySpillRows(() -> {})).isTrue();
  }

  private void loadPinnedWideRows(int deltaCount) {
    int keyCount = 20_000 / deltaCount;
    worker.merger = TestTask.CONCATENATION;
    TestTask task = worker.restoreTask();
    for (int round = 0; round < deltaCount; round++) {
      task.mergeKeys(0, keyCount);
    }
    task.completeCheckpoint();
    loop.runFor(10 * TestLoop.SECOND);
    LazyTable table = task.store.getLazyTable();
    Map<Integer, Integer> unsentRowsByKey = new TreeMap<>();
    for (int key = 0; key < keyCount; key++) {
      byte[] keyBytes = TestTask.encodeKey(key);
      int row = table.mergeRow(keyBytes, 0, keyBytes.length, new long[TestTask.WIDTH]);
      table.pinRow(row);
      unsentRowsByKey.put(key, row);
    }

    task.beginCheckpoint();
    for (int poll = 0; poll < 20_000 && !unsentRowsByKey.isEmpty(); poll++) {
      unsentRowsByKey.entrySet().removeIf(entry -> task.pollRow(entry.getKey(), entry.getValue()));
      if (task.isStored && task.store.isCheckpointNeeded()) {
        task.store.confirmCheckpoint();
        task.beginCheckpoint();
      }
      loop.runFor(5 * TestLoop.MILLISECOND);
      peakMemoryBytes = Math.max(peakMemoryBytes, worker.resources.getUsedMemoryBytes());
    }

    assertThat(unsentRowsByKey).isEmpty();
  }

  @Test
  void scanLoadsWideRowsWithinTheBudget() {
    worker.merger = TestTask.CONCATENATION;
    TestTask task = worker.restoreTask();
    for (int round = 0; round < 20; round++) {
      task.mergeKeys(0, 1000);
    }
    task.completeCheckpoint();
    loop.runFor(10 * TestLoop.SECOND);
    LazyTable table = task.store.getLazyTable();

    KeyScan scan = table.scanKeys(words -> true, Long.MIN_VALUE, RowPage.START);
    loop.runUntil(
        "the scan has finished",
        () -> {
          while (scan.pollKey() != null) {
            table.pinRow(scan.acquireRow());
          }
          peakMemoryBytes = Math.max(peakMemoryBytes, worker.resources.getUsedMemoryBytes());
          return scan.isFinished();
        });

    assertThat(peakMemoryBytes).isLessThan(4 * BUDGET_BYTES);
    task.verifyAllRows();
  }

  @Test
  void largeResidentTableIsRestoredOnlyOnceThePreviousOneHasLeftMemory() {
    List<String> prefixes = List.of("first/", "second/");
    prefixes.forEach(this::storeLargeResidentTable);

    List<TestTask> tasks = prefixes.stream().map(worker::openTask).toList();
    loop.runFor(10 * TestLoop.SECOND);
    List<TestTask> restoredTasks = tasks.stream().filter(task -> task.store.isRestored()).toList();
    assertThat(restoredTasks).hasSize(1);

    restoredTasks.get(0).store.getResidentTable().removeRows(row -> true);
    loop.runFor(5 * TestLoop.SECOND);
    assertThat(tasks).allMatch(task -> task.store.isRestored());
  }

  @Test
  void largeRestoreWhoseRequestsFailDelaysNoOther() {
    List.of("first/", "second/").forEach(this::storeLargeResidentTable);
    worker.objects.failureCondition =
        request -> request.method().equals("GET") && request.name().startsWith("first/");

    TestTask failing = worker.openTask("first/");
    loop.runFor(TestLoop.SECOND);
    TestTask healthy = worker.openTask("second/");
    loop.runFor(5 * TestLoop.SECOND);
    assertThat(failing.store.isRestored()).isFalse();
    assertThat(healthy.store.isRestored()).isTrue();

    worker.objects.failureCondition = request -> false;
    loop.runFor(10 * TestLoop.SECOND);
    assertThat(failing.store.isRestored()).as("restored while the pool is full").isFalse();
    healthy.close();
    loop.runFor(5 * TestLoop.SECOND);
    assertThat(failing.store.isRestored()).isTrue();
  }

  private void storeLargeResidentTable(String prefix) {
    storeResidentTable(prefix, 200_000);
  }

  private void storeResidentTable(String prefix, int rowCount) {
    TestTask writer = worker.openTask(prefix);
    writer.awaitRestore();
    IntStream.range(0, rowCount).forEach(writer::writeResidentKey);
    writer.completeCheckpoint();
    writer.close();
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
