package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.state.PageRead;
import dev.braid.state.RowPage;
import org.junit.jupiter.api.Test;

/** {@link RandomScheduleTest} also reads pages, under faults. */
class PageReadTest {
  private final TestWorker worker =
      new TestWorker(1, new StoreSettings(1L << 30, 1 << 18, 4096, TestLoop.SECOND));

  @Test
  void pagesCoverATableWithSeveralIndexShards() {
    TestTask task = worker.restoreTask();
    task.mergeKeys(0, 60_000);
    TestScan scan = new TestScan(5_000);

    worker.loop.runUntil("the scan ends", () -> scan.pollPage(task));
  }

  @Test
  void scanOfStateBeyondMemoryLoadsNoRow() {
    worker.storeKeys(60_000);
    worker.replaceMachine(new StoreSettings(1 << 20, 1 << 18, 4096, TestLoop.SECOND));
    TestTask task = worker.restoreTask();
    worker.loop.runFor(10 * TestLoop.SECOND);
    long usedBytes = worker.resources.getUsedMemoryBytes();
    TestScan scan = new TestScan(2_000);

    worker.loop.runUntil("the scan ends", () -> scan.pollPage(task));

    assertThat(worker.resources.getUsedMemoryBytes()).isEqualTo(usedBytes).isLessThan(1 << 20);
  }

  @Test
  void filteredPagesHaveTheMatchingRowsOfRunsAndOfMemory() {
    worker.storeKeys(20_000);
    worker.replaceMachine(new StoreSettings(1 << 20, 1 << 18, 4096, TestLoop.SECOND));
    TestTask task = worker.restoreTask();
    task.mergeKeys(19_000, 21_000);
    TestScan scan = new TestScan(2_000, upperHash -> upperHash % 7 == 0);

    worker.loop.runUntil("the scan ends", () -> scan.pollPage(task));
  }

  @Test
  void sampleOfKeysDoesNotWaitForTheDownload() {
    TestTask predecessor = worker.restoreTask();
    predecessor.repeatCheckpoints(1, 0, 60_000);
    predecessor.repeatCheckpoints(1, 0, 10_000);
    worker.replaceMachine(TestWorker.SMALL_SEGMENTS);
    worker.resources.setRestoreBudget(1, 100);
    TestTask task = worker.restoreTask();
    long pendingBytes = task.store.getPendingBytes();
    PageRead sample = task.store.getLazyTable().sampleKeys(64);
    assertThat(sample.pollPage()).isNull();

    worker.loop.runFor(TestLoop.SECOND);

    RowPage page = sample.pollPage();
    assertThat(page).isNotNull();
    assertThat(page.rows()).hasSize(64);
    assertThat(task.store.getPendingBytes()).isGreaterThan(pendingBytes / 2);
  }

  @Test
  void pageOfWideRowsEndsAtOneMebibyte() {
    worker.merger = TestTask.CONCATENATION;
    TestTask task = worker.restoreTask();
    task.mergeKeys(0, 5_000);

    RowPage page = task.store.getLazyTable().readPage(RowPage.START, 5_000).pollPage();

    assertThat(page.rows()).hasSizeBetween(1_800, 2_100);
  }
}
