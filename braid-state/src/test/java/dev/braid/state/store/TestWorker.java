package dev.braid.state.store;

import dev.braid.state.BackupSpecification;
import dev.braid.state.ParentStore;
import dev.braid.state.table.RowMerger;
import java.util.ArrayList;
import java.util.List;

/** A worker's resources, and the reference content of every checkpoint that was begun. */
final class TestWorker {
  static final String PREFIX = "task/";
  static final StoreSettings SMALL_SEGMENTS =
      new StoreSettings(1L << 30, 4096, 128, 100 * TestLoop.MILLISECOND);

  /** The layout of the rows of tasks that are opened later. */
  RowMerger merger = TestTask.ADDITION;

  /** The number of periodic backups in each interval, for tasks that are opened later. */
  int backupRefreshCount;

  /** See {@link BackupSpecification#spreadNanos}. */
  long spreadNanos;

  BackupSpecification.Fallback fallback = BackupSpecification.Fallback.BACKUP;

  /** The parent of the tasks that are opened later, or null. */
  ParentStore parent;

  final TestLoop loop;
  final TestObjectStore objects;
  TestDiskCache disk;
  final List<TestTask.Reference> checkpoints = new ArrayList<>();
  StoreResources resources;
  private int lastEpoch;

  TestWorker(long seed, StoreSettings settings) {
    loop = new TestLoop(seed);
    objects = new TestObjectStore(loop);
    disk = new TestDiskCache(loop);
    resources = new StoreResources(settings, disk);
  }

  /** Moves to a machine with an empty disk. Tasks that are already open keep the old one. */
  void replaceMachine(StoreSettings settings) {
    disk = new TestDiskCache(loop);
    resources = new StoreResources(settings, disk);
  }

  /** Starts the next epoch without waiting for its restore. */
  TestTask openTask(String prefix) {
    return new TestTask(this, prefix, ++lastEpoch);
  }

  TestTask restoreTask() {
    TestTask task = openTask(PREFIX);
    task.awaitRestore();
    return task;
  }

  /** Runs an epoch that stores keys 0 to {@code keyCount} in one checkpoint. */
  void storeKeys(int keyCount) {
    TestTask task = restoreTask();
    task.mergeKeys(0, keyCount);
    task.completeCheckpoint();
    task.close();
  }

  long sumStoredBytes() {
    return objects.objects.values().stream().mapToLong(content -> content.length).sum();
  }
}
