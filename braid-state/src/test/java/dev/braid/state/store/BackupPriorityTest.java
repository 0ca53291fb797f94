package dev.braid.state.store;

import static dev.braid.state.store.TestLoop.MILLISECOND;
import static dev.braid.state.store.TestLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** How the reads of a large backup share a worker's downloads with those of another task. */
class BackupPriorityTest {
  private static final int LARGE_KEY_COUNT = 100_000;
  private static final int SMALL_KEY_COUNT = 10_000;
  private static final StoreSettings SETTINGS = new StoreSettings(1L << 30, 8 << 10, 256, SECOND);

  private final TestWorker worker = new TestWorker(1, SETTINGS);
  private final TestLoop loop = worker.loop;

  @Test
  void pacedRestoreEndsBeforeTheBackupOfAHealthyTask() {
    storeKeys("small/", SMALL_KEY_COUNT);
    worker.replaceMachine(SETTINGS);
    worker.resources.setPreloadEnabled(false);
    worker.resources.setDownloadPacer(new DownloadPacer(1 << 20, now -> 0));
    TestTask healthy = restoreTask("large/");
    healthy.mergeKeys(0, LARGE_KEY_COUNT);
    BooleanSupplier hasBackup = startBackup(healthy);
    // The verification is slower than the copies, so some of its reads always wait.
    loop.maxBackgroundNanos = 100 * MILLISECOND;

    TestTask restored = restoreTask("small/");
    assertThat(restored.store.getPendingBytes()).isPositive();
    loop.runUntil("the state is local", () -> restored.store.getPendingBytes() == 0);

    assertThat(hasBackup.getAsBoolean()).isFalse();
  }

  @Test
  void backupContinuesWhileARestoreWaitsForThePacer() {
    storeKeys("large/", LARGE_KEY_COUNT);
    worker.replaceMachine(SETTINGS);
    worker.resources.setPreloadEnabled(false);
    worker.resources.setDownloadPacer(new DownloadPacer(16 << 10, now -> 5));
    TestTask healthy = restoreTask("small/");
    healthy.mergeKeys(0, SMALL_KEY_COUNT);
    TestTask restored = restoreTask("large/");

    loop.runUntil("the backup is complete", startBackup(healthy));

    assertThat(restored.store.getPendingBytes()).isPositive();
  }

  @Test
  void backupOfAnIdleTaskSharesASmallBudgetWithThatOfABusyOne() {
    storeKeys("large/", LARGE_KEY_COUNT);
    storeKeys("small/", SMALL_KEY_COUNT);
    TestTask large = restoreTask("large/");
    TestTask small = restoreTask("small/");
    loop.runFor(10 * SECOND);
    worker.resources.setRestoreBudget(20 << 10, 1000);
    BooleanSupplier hasLargeBackup = startBackup(large);
    BooleanSupplier hasSmallBackup = startBackup(small);

    // Half of the budget covers the small backup after 28 s.
    for (int millis = 0; millis < 35_000; millis++) {
      large.store.step(loop.getNanos());
      loop.runFor(MILLISECOND);
    }

    assertThat(hasSmallBackup.getAsBoolean()).isTrue();
    assertThat(hasLargeBackup.getAsBoolean()).isFalse();
  }

  private void storeKeys(String prefix, int keyCount) {
    TestTask task = restoreTask(prefix);
    task.mergeKeys(0, keyCount);
    task.completeCheckpoint();
    task.close();
  }

  private TestTask restoreTask(String prefix) {
    TestTask task = worker.openTask(prefix);
    task.awaitRestore();
    return task;
  }

  /** Returns whether the backup is complete. */
  private static BooleanSupplier startBackup(TestTask task) {
    long sequence = task.store.getBackup().requestFreshBackup();
    task.completeCheckpoint();
    task.completeCheckpoint();
    return () -> task.store.getBackup().hasBackup(sequence);
  }
}
