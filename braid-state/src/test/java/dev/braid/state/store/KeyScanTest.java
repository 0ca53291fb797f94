package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.state.RowPage;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scans of state that exceeds memory. {@link RandomScheduleTest} also scans, under faults. */
class KeyScanTest {
  private static final int KEY_COUNT = 20_000;

  private final TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
  private TestTask task;

  @BeforeEach
  void restoreKeys() {
    worker.storeKeys(KEY_COUNT);
    worker.replaceMachine(new StoreSettings(64 << 10, 4096, 128, TestLoop.SECOND));
    task = worker.restoreTask();
    worker.loop.runFor(10 * TestLoop.SECOND);
  }

  @Test
  void scanWithManyMatchesLoadsTheirRowsWithoutLookups() {
    long sinceNanos = worker.loop.getNanos();
    task.repeatCheckpoints(2, 0, KEY_COUNT / 2);
    worker.loop.runFor(10 * TestLoop.SECOND);

    TestKeyScan scan =
        finishScan(new TestKeyScan(task, words -> words[0] >= 2, sinceNanos, RowPage.START));

    assertThat(scan.keys).isEqualTo(listKeys(0, KEY_COUNT / 2));
    // The first pages start before the scan knows how many keys match.
    assertThat(scan.loadedRowCount).isGreaterThan(scan.keys.size() / 2);

    worker.loop.runFor(10 * TestLoop.SECOND);
    TestKeyScan nextScan =
        finishScan(new TestKeyScan(task, words -> words[0] >= 2, sinceNanos, RowPage.START));

    assertThat(nextScan.loadedRowCount).isGreaterThan(scan.loadedRowCount);
  }

  @Test
  void scanThatWaitedForTheDownloadDoesNotSlowLaterScans() {
    long expectedNanos = measureScanNanos();
    worker.replaceMachine(new StoreSettings(64 << 10, 4096, 128, TestLoop.SECOND));
    worker.resources.setRestoreBudget(1, 100);
    task = worker.restoreTask();
    var scan = task.store.getLazyTable().scanKeys(words -> true, Long.MIN_VALUE, RowPage.START);
    for (int pollCount = 0; pollCount < 1000; pollCount++) {
      assertThat(scan.pollKey()).isNull();
    }
    scan.close();
    worker.resources.setRestoreBudget(1 << 30, 100_000);
    worker.loop.runFor(60 * TestLoop.SECOND);

    assertThat(measureScanNanos()).isLessThan(2 * expectedNanos);
  }

  private long measureScanNanos() {
    long startNanos = worker.loop.getNanos();
    finishScan(new TestKeyScan(task, words -> false, Long.MIN_VALUE, RowPage.START));
    return worker.loop.getNanos() - startNanos;
  }

  @Test
  void filterSeesTheMergeOfMoreRunsThanOneCompactionTakes() {
    while (worker.resources.smallCompactions.tryAcquirePermit()
        || worker.resources.largeCompactions.tryAcquirePermit()) {
      // Without permits, each checkpoint's run remains.
    }
    task.repeatCheckpoints(40, 0, 100);
    task.repeatCheckpoints(1, 0, 50);

    TestKeyScan scan = finishScan(new TestKeyScan(task, words -> words[0] == 41, 0, RowPage.START));

    assertThat(scan.keys).isEqualTo(listKeys(50, 100));
  }

  @Test
  void rowThatHasChangedAndLeftMemorySinceItsPageWasReadGetsItsCurrentValue() {
    TestKeyScan scan = startScan(1);

    task.repeatCheckpoints(5, 0, KEY_COUNT);
    worker.loop.runFor(10 * TestLoop.SECOND);

    assertThat(finishScan(scan).keys).hasSize(KEY_COUNT);
  }

  @Test
  void rowWhoseDeltaIsOnlyInAnOpenSnapshotDoesNotTakeItsPagesValue() {
    TestKeyScan scan = startScan(1);
    task.mergeKeys(0, KEY_COUNT);
    task.beginCheckpoint();
    // A second change moves each row's first delta into the snapshot.
    task.mergeKeys(0, KEY_COUNT);
    int loadedRowCount = scan.loadedRowCount;

    scan.pollKeys(KEY_COUNT);

    assertThat(scan.keys).hasSizeGreaterThan(1);
    assertThat(scan.loadedRowCount).isEqualTo(loadedRowCount);
    assertThat(finishScan(scan).keys).hasSize(KEY_COUNT);
  }

  @Test
  void successorContinuesAtThePosition() {
    TestKeyScan first = startScan(KEY_COUNT / 2);
    task.close();

    TestKeyScan second =
        finishScan(
            new TestKeyScan(worker.restoreTask(), words -> true, 0, first.scan.getPosition()));

    assertThat(second.keys).hasSizeLessThanOrEqualTo(KEY_COUNT / 2 + 1);
    second.keys.addAll(first.keys);
    assertThat(second.keys).hasSize(KEY_COUNT);
  }

  private TestKeyScan startScan(int keyCount) {
    TestKeyScan scan = new TestKeyScan(task);
    worker.loop.runUntil(
        "the scan has returned " + keyCount + " keys",
        () -> scan.pollKeys(keyCount - scan.keys.size()) || scan.keys.size() == keyCount);
    return scan;
  }

  private TestKeyScan finishScan(TestKeyScan scan) {
    worker.loop.runUntil("the scan has finished", () -> scan.pollKeys(KEY_COUNT));
    return scan;
  }

  private static Set<Integer> listKeys(int firstKey, int endKey) {
    return IntStream.range(firstKey, endKey).boxed().collect(Collectors.toSet());
  }
}
