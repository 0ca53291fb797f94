package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.state.Horizon;
import dev.braid.state.KeyTime;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryTest {
  /** A key's time is its number. */
  private static final KeyTime KEY_NUMBER =
      (key, offset, length) ->
          Long.parseLong(
              "0" + new String(key, offset, length, StandardCharsets.UTF_8).replaceAll("[kx]", ""));

  private final TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);

  @Test
  void memoryDiskAndObjectsFollowTheLiveRowsAcrossRestarts() {
    TestTask task = worker.restoreTask();
    task.mergeKeys(0, 2000);
    task.completeCheckpoint();
    long liveStoredBytes = worker.sumStoredBytes();
    long liveMemoryBytes = worker.resources.getUsedMemoryBytes();

    for (int firstKey = 2000; firstKey < 30_000; firstKey += 200) {
      task.mergeKeys(firstKey - 50, firstKey + 200);
      expireKeys(task, firstKey - 1800);
      task.completeCheckpoint();
      worker.loop.runFor(TestLoop.SECOND);
      task.verifyAllRows();
      assertThat(worker.sumStoredBytes()).isLessThan(5 * liveStoredBytes);
      assertThat(sumDiskBytes()).isLessThan(3 * liveStoredBytes);
      assertThat(worker.resources.getUsedMemoryBytes()).isLessThan(2 * liveMemoryBytes);
      if (firstKey % 5000 == 0) {
        task.close();
        worker.replaceMachine(TestWorker.SMALL_SEGMENTS);
        task = worker.restoreTask();
      }
    }
  }

  @Test
  void idleStoreDeletesAllExpiredRowsAfterTheCheckpointsThatItAsksFor() {
    TestTask task = worker.restoreTask();
    task.repeatCheckpoints(2, 0, 20_000);
    task.mergeKeys(0, 100);
    long initialMemoryBytes = worker.resources.getUsedMemoryBytes();

    expireKeys(task, 20_000);
    worker.loop.runFor(10 * TestLoop.SECOND);
    for (int count = 0; count < 2; count++) {
      assertThat(task.store.hasExpiredObjects()).isTrue();
      task.completeCheckpoint();
    }
    worker.loop.runFor(10 * TestLoop.SECOND);

    assertThat(task.store.hasExpiredObjects()).isFalse();
    assertThat(worker.sumStoredBytes()).isLessThan(200);
    assertThat(sumDiskBytes()).isZero();
    assertThat(worker.resources.getUsedMemoryBytes()).isLessThan(initialMemoryBytes / 20);
  }

  @Test
  void removedResidentRowsDoNotReturnFromTheBase() {
    TestTask task = worker.restoreTask();
    IntStream.range(0, 500).forEach(task::writeResidentKey);
    task.completeCheckpoint();

    int[] newNumbers = task.store.getResidentTable().removeRows(row -> row % 3 == 0);
    task.reference.residentRows().keySet().removeIf(key -> key % 3 == 0);
    task.completeCheckpoint();
    task.close();

    assertThat(newNumbers).startsWith(-1, 0, 1, -1, 2);
    worker.restoreTask().verifyAllRows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalDuringACheckpointAffectsOnlyTheNextOne(boolean writesBase) {
    TestTask task = worker.restoreTask();
    IntStream.range(0, 500).forEach(task::writeResidentKey);
    if (!writesBase) {
      task.completeCheckpoint();
    }

    task.beginCheckpoint();
    task.store.getResidentTable().removeRows(row -> row >= 10);
    task.reference.residentRows().keySet().removeIf(key -> key >= 10);
    worker.loop.runUntil("the checkpoint is stored", () -> task.isStored);
    task.store.confirmCheckpoint();
    if (writesBase) {
      task.completeCheckpoint();
    }
    task.close();

    worker.restoreTask().verifyAllRows();
  }

  private static void expireKeys(TestTask task, int lastKey) {
    task.store.expireRows(new Horizon(KEY_NUMBER, lastKey));
    task.reference.lazyRows().keySet().removeIf(key -> key <= lastKey);
  }

  private long sumDiskBytes() {
    return worker.disk.entries.values().stream().mapToLong(content -> content.length).sum();
  }
}
