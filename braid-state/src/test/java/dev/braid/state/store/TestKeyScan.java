package dev.braid.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.state.KeyScan;
import dev.braid.state.RowPage;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** One pass over a task's keys. It compares each row that it loads with the reference map. */
final class TestKeyScan {
  final TestTask task;
  final KeyScan scan;
  final Set<Integer> keys = new HashSet<>();
  int loadedRowCount;

  TestKeyScan(TestTask task) {
    this(task, words -> true, Long.MIN_VALUE, RowPage.START);
  }

  TestKeyScan(TestTask task, Predicate<long[]> filter, long sinceNanos, long fromHash) {
    this.task = task;
    this.scan = task.store.getLazyTable().scanKeys(filter, sinceNanos, fromHash);
  }

  /** Returns whether the scan has finished. */
  boolean pollKeys(int maxKeyCount) {
    byte[] bytes;
    for (int count = 0; count < maxKeyCount && (bytes = scan.pollKey()) != null; count++) {
      int key = Integer.parseInt("0" + new String(bytes, UTF_8).replaceAll("[kx]", ""));
      assertThat(keys.add(key)).as("key %d is returned once", key).isTrue();
      loadedRowCount += task.pollRow(key, scan.acquireRow()) ? 1 : 0;
    }
    return scan.isFinished();
  }
}
