package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LazyRestoreTest {
  private static final int KEY_COUNT = 40_000;
  private static final int ACTIVE_KEY_COUNT = 200;
  private static final long SLOW_BYTES_PER_SECOND = 50_000;
  private static final StoreSettings SETTINGS =
      new StoreSettings(1L << 30, 32 << 10, 256, TestLoop.SECOND);

  private final TestWorker worker = new TestWorker(1, SETTINGS);
  private final TestLoop loop = worker.loop;
  private final TestObjectStore objects = worker.objects;
  private long stateBytes;

  @BeforeEach
  void storeState() {
    TestTask task = worker.restoreTask();
    task.mergeKeys(0, KEY_COUNT);
    task.completeCheckpoint();
    task.repeatCheckpoints(1, 0, ACTIVE_KEY_COUNT);
    task.close();
    stateBytes = worker.sumStoredBytes();
    worker.replaceMachine(SETTINGS);
    objects.latencyNanos = 30 * TestLoop.MILLISECOND;
    objects.requests.clear();
  }

  @Test
  void activeKeysAreReadableBeforeAnySegmentObjectArrives() {
    objects.holdCondition = request -> request.name().endsWith(".run");

    TestTask task = worker.restoreTask();
    task.mergeKeys(0, ACTIVE_KEY_COUNT);

    assertThat(IntStream.range(0, ACTIVE_KEY_COUNT)).allMatch(task::pollKey);
    assertThat(task.pollKey(KEY_COUNT - 1)).isFalse();
  }

  @Test
  void smallRecentRunsDoNotQueueBehindOtherDownloads() {
    TestTask first = worker.restoreTask();
    first.repeatCheckpoints(1, KEY_COUNT, KEY_COUNT + 50);
    first.repeatCheckpoints(1, 0, 1);
    first.close();
    worker.replaceMachine(SETTINGS);
    worker.resources.setRestoreBudget(SLOW_BYTES_PER_SECOND, 1);
    TestTask other = worker.openTask("other/");
    other.awaitRestore();
    other.mergeKeys(0, KEY_COUNT);
    other.completeCheckpoint();
    other.close();
    worker.disk.entries.clear();
    worker.openTask("other/").awaitRestore();
    loop.runFor(TestLoop.SECOND);

    TestTask task = worker.restoreTask();
    loop.runFor(300 * TestLoop.MILLISECOND);

    assertThat(worker.disk.entries.keySet())
        .filteredOn(name -> name.startsWith(TestWorker.PREFIX) && name.endsWith(".checkpoint"))
        .hasSizeGreaterThanOrEqualTo(2);
    assertThat(task.store.getRestoredBytes()).isLessThan(stateBytes / 10);
  }

  @Test
  void aColdKeyIsFetchedAheadOfTheDownloadAndContinuesFromItsOldTotals() {
    worker.resources.setRestoreBudget(SLOW_BYTES_PER_SECOND, 100);
    TestTask task = worker.restoreTask();
    long startNanos = loop.getNanos();

    task.mergeKey(30_001);
    task.awaitKeys(List.of(30_001));

    assertThat(loop.getNanos() - startNanos).isLessThan(100 * TestLoop.MILLISECOND);
    assertThat(task.store.getRestoredBytes()).isLessThan(stateBytes / 5);
  }

  @Test
  void aKeyThatChangesAgainGoesBeforeTheKeysThatChangedOnce() {
    worker.resources.setRestoreBudget(1, 20);
    TestTask task = worker.restoreTask();
    IntStream.range(1000, 3000).forEach(key -> task.pollRow(key, task.mergeKey(key)));
    loop.runFor(TestLoop.SECOND);

    int row = task.mergeKey(2999);
    task.pollRow(2999, row);
    loop.runFor(100 * TestLoop.MILLISECOND);

    assertThat(task.pollRow(2999, row)).isTrue();
  }

  @Test
  void unpublishedRowsAreLoadedTogetherAndBeforeTheOtherChangedRows() {
    worker.resources.setRestoreBudget(1, 2000);
    TestTask task = worker.restoreTask();
    IntStream.range(1000, 3000).forEach(key -> task.pollRow(key, task.mergeKey(key)));

    int[] rows = mergeUnpublishedKeys(task, 3000, 3075);
    loop.runFor(200 * TestLoop.MILLISECOND);

    assertThat(IntStream.range(0, rows.length))
        .allMatch(index -> task.pollRow(3000 + index, rows[index]));
  }

  @Test
  void theLatestUnpublishedRowsGetTheRequestBudget() {
    worker.resources.setRestoreBudget(1, 20);
    TestTask task = worker.restoreTask();

    int[] rows = mergeUnpublishedKeys(task, 3000, 3100);
    loop.runFor(TestLoop.SECOND);

    assertThat(IntStream.range(0, rows.length).filter(i -> task.pollRow(3000 + i, rows[i])))
        .hasSizeBetween(15, 30)
        .contains(90, 91, 92, 93, 94, 95, 96, 97, 98, 99);
  }

  @Test
  void aBacklogOfUnpublishedRowsIsLeftToTheDownload() {
    worker.resources.setRestoreBudget(1, 2000);
    TestTask task = worker.restoreTask();
    objects.holdCondition = request -> true;

    mergeUnpublishedKeys(task, 1000, 13_000);
    loop.runFor(TestLoop.SECOND);

    assertThat(objects.getHeldCount()).isBetween(1, 4);
  }

  @Test
  void changedKeysSendNoRequestAheadOfAShortDownload() {
    StoreSettings largeSegments = new StoreSettings(1L << 30, 8 << 20, 256, TestLoop.SECOND);
    worker.replaceMachine(largeSegments);
    TestTask task = worker.restoreTask();
    int[] rows = IntStream.range(1000, 1500).map(task::mergeKey).toArray();
    IntStream.range(0, rows.length).forEach(index -> task.pollRow(1000 + index, rows[index]));
    loop.runFor(5 * TestLoop.SECOND);

    assertThat(IntStream.range(0, rows.length))
        .allMatch(index -> task.pollRow(1000 + index, rows[index]));
    assertThat(objects.listRequests("GET"))
        .extracting(TestObjectStore.Request::name)
        .doesNotHaveDuplicates();
  }

  @Test
  void aReaderFetchesTheIndexesOfAllRunsInOneRoundTrip() {
    TestTask first = worker.restoreTask();
    for (int keyCount = 9000; keyCount > 0; keyCount /= 5) {
      first.repeatCheckpoints(1, 0, keyCount);
    }
    first.close();
    worker.replaceMachine(SETTINGS);
    worker.resources.setRestoreBudget(1, 100);
    TestTask task = worker.restoreTask();
    loop.runFor(TestLoop.SECOND);
    objects.holdCondition = request -> true;
    objects.requests.clear();

    // The small recent runs have arrived, and no further reply will.
    task.pollKey(KEY_COUNT - 1);
    loop.runFor(10 * TestLoop.MILLISECOND);

    assertThat(objects.listRequests("GET"))
        .anyMatch(
            request -> request.name().startsWith(TestWorker.PREFIX + "0000000001-000000000001"));
  }

  @Test
  void activeKeysFetchNoIndexBeyondTheRunThatHoldsThem() {
    TestTask first = worker.restoreTask();
    first.verifyAllRows();
    first.repeatCheckpoints(1, 1000, 10_000);
    first.repeatCheckpoints(1, 0, 1);
    first.close();
    worker.replaceMachine(SETTINGS);
    worker.resources.setRestoreBudget(1, 1000);
    TestTask task = worker.restoreTask();
    objects.requests.clear();

    task.mergeKeys(1000, 1100);
    int[] rows = IntStream.range(1000, 1100).map(task::mergeKey).toArray();
    IntStream.range(0, rows.length).forEach(index -> task.pollRow(1000 + index, rows[index]));
    loop.runFor(500 * TestLoop.MILLISECOND);

    assertThat(IntStream.range(0, rows.length))
        .allMatch(index -> task.pollRow(1000 + index, rows[index]));
    assertThat(objects.listRequests("GET"))
        .noneMatch(
            request -> request.name().startsWith(TestWorker.PREFIX + "0000000001-000000000001"));
  }

  @Test
  void runsBeyondTheMemoryShareAreDownloadedButNotPreloaded() {
    worker.replaceMachine(new StoreSettings(2 * stateBytes, 32 << 10, 256, TestLoop.SECOND));
    TestTask task = worker.restoreTask();

    loop.runFor(2 * TestLoop.SECOND);
    assertThat(task.store.getPendingBytes()).isZero();
    assertThat(IntStream.range(0, ACTIVE_KEY_COUNT)).allMatch(task::pollKey);

    loop.runFor(5 * TestLoop.SECOND);
    assertThat(worker.resources.getUsedMemoryBytes()).isLessThan(stateBytes / 4);
    assertThat(IntStream.range(0, ACTIVE_KEY_COUNT)).allMatch(task::pollKey);
  }

  @Test
  void filtersAnswerForNewKeys() {
    worker.resources.setRestoreBudget(1, 1);
    TestTask task = worker.restoreTask();
    List<Integer> newKeys = IntStream.range(KEY_COUNT, KEY_COUNT + 2000).boxed().toList();
    newKeys.forEach(task::pollKey);

    loop.runFor(200 * TestLoop.MILLISECOND);

    assertThat(newKeys.stream().filter(task::pollKey).count()).isGreaterThan(1900);
  }

  @Test
  void waitingLookupsAreBoundedAndHoldUpNeitherNewKeysNorReaders() {
    long budgetBytes = 8 << 20;
    worker.replaceMachine(new StoreSettings(budgetBytes, 32 << 10, 256, TestLoop.SECOND));
    worker.resources.setRestoreBudget(1, 20);
    TestTask task = worker.restoreTask();
    IntStream.range(0, KEY_COUNT).forEach(key -> task.pollRow(key, task.mergeKey(key)));
    loop.runFor(TestLoop.SECOND);
    IntStream.range(0, KEY_COUNT).forEach(key -> task.pollRow(key, task.mergeKey(key)));
    loop.runFor(TestLoop.MILLISECOND);

    assertThat(worker.resources.getUsedMemoryBytes()).isLessThan(budgetBytes);
    assertThat(
            IntStream.range(KEY_COUNT, KEY_COUNT + 100)
                .filter(key -> task.pollRow(key, task.mergeKey(key))))
        .hasSizeGreaterThan(90);
    task.awaitKeys(List.of(KEY_COUNT - 1));
    assertThat(task.store.getRestoredBytes()).isLessThan(stateBytes / 2);
  }

  @Test
  void waitingReadersGoBeforeOtherLoadsWithinTheRequestBudget() {
    worker.resources.setRestoreBudget(1, 20);
    TestTask task = worker.restoreTask();
    IntStream.range(1000, 3000).forEach(key -> task.pollRow(key, task.mergeKey(key)));
    loop.runFor(TestLoop.SECOND);
    objects.requests.clear();
    long startNanos = loop.getNanos();

    task.awaitKeys(List.of(2999, 30_001));
    assertThat(loop.getNanos() - startNanos).isLessThan(50 * TestLoop.MILLISECOND);

    loop.runFor(2 * TestLoop.SECOND);
    assertThat(objects.listRequests("GET")).hasSizeBetween(30, 45);
  }

  @Test
  void aRestoreReadsAtMostATenthMoreThanTheState() {
    worker.resources.setRestoreBudget(SLOW_BYTES_PER_SECOND, 100_000);
    TestTask task = worker.restoreTask();

    task.verifyAllRows();
    loop.runFor(60 * TestLoop.SECOND);

    assertThat(objects.sumRequestBytes("GET"))
        .isEqualTo(task.store.getRestoredBytes())
        .isBetween(stateBytes, stateBytes * 11 / 10);
    assertThat(objects.requests)
        .allMatch(request -> request.name().matches("(backups/)?" + TestWorker.PREFIX + ".*"));
  }

  @Test
  void theDownloadFollowsTheByteBudgetAsItChanges() {
    worker.resources.setRestoreBudget(stateBytes / 20, 1);
    TestTask task = worker.restoreTask();

    loop.runFor(10 * TestLoop.SECOND);
    assertThat(task.store.getRestoredBytes()).isBetween(stateBytes * 4 / 10, stateBytes * 6 / 10);

    worker.resources.setRestoreBudget(1L << 30, 1);
    loop.runFor(TestLoop.SECOND);
    assertThat(task.store.getRestoredBytes()).isGreaterThan(stateBytes * 99 / 100);
  }

  @Test
  void stateThatFitsInMemoryNeedsNoLookupAfterTheDownload() {
    TestTask task = worker.restoreTask();
    loop.runFor(5 * TestLoop.SECOND);
    objects.requests.clear();
    worker.disk.readCount = 0;

    assertThat(IntStream.range(0, 2 * KEY_COUNT))
        .allMatch(key -> task.pollRow(key, task.mergeKey(key)));
    loop.runFor(TestLoop.SECOND);

    assertThat(objects.requests).isEmpty();
    assertThat(worker.disk.readCount).isZero();
  }

  @Test
  void deltasWhoseBaseIsUnknownSurviveCheckpointsAndCompactions() {
    objects.holdCondition =
        request -> request.method().equals("GET") && request.name().endsWith(".run");
    for (int epoch = 0; epoch < 3; epoch++) {
      TestTask task = worker.restoreTask();
      task.pollKey(5000);
      task.repeatCheckpoints(6, 5000, 5100);
      task.close();
    }

    objects.releaseRequests();

    worker.restoreTask().verifyAllRows();
  }

  @Test
  void aRestartOnTheSameWorkerReadsOnlyTheCheckpointObject() {
    TestTask first = worker.restoreTask();
    loop.runFor(5 * TestLoop.SECOND);
    first.close();
    objects.requests.clear();

    worker.restoreTask().verifyAllRows();

    assertThat(objects.listRequests("GET"))
        .extracting(TestObjectStore.Request::name)
        .containsExactly("backups/task/manifest", objects.findNewestCheckpoint());
  }

  /** Returns the keys' rows. A higher key has a later change. */
  private static int[] mergeUnpublishedKeys(TestTask task, int firstKey, int endKey) {
    int[] rows = IntStream.range(firstKey, endKey).map(task::mergeKey).toArray();
    for (int index = 0; index < rows.length; index++) {
      task.store.getLazyTable().pinRow(rows[index]);
      task.store.getLazyTable().loadUnpublishedRow(rows[index], index);
    }
    return rows;
  }
}
