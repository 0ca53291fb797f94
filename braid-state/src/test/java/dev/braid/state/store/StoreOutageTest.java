package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.state.KeyScan;
import dev.braid.state.RowPage;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The object store answers no request while far more rows change than fit in memory. */
class StoreOutageTest {
  private static final long BUDGET_BYTES = 512 << 10;
  private static final int KEY_COUNT = 30_000;
  private static final int KEYS_PER_STEP = 100;
  private static final long INPUT_TIMEOUT_NANOS = 30 * TestLoop.SECOND;
  private static final StoreSettings SETTINGS =
      new StoreSettings(BUDGET_BYTES, 4096, 256, TestLoop.SECOND);

  private final TestWorker worker = new TestWorker(1, SETTINGS);
  private final TestLoop loop = worker.loop;
  private final TestTask task = worker.restoreTask();
  private int delayedCheckpointIndex;
  private long peakMemoryBytes;

  @BeforeEach
  void beginOutageDuringCheckpoint() {
    task.mergeKeys(0, 1000);
    task.completeCheckpoint();
    worker.objects.holdCondition = request -> true;
    task.mergeKeys(0, 2000);
    delayedCheckpointIndex = task.beginCheckpoint();
  }

  @Test
  void inputAndReadsContinueWithinTheMemoryBudget() {
    for (int round = 0; round < 3; round++) {
      assertThat(feedKeys()).isEqualTo(KEY_COUNT);
    }

    assertThat(peakMemoryBytes).isLessThan(BUDGET_BYTES * 11 / 10);
    task.verifyAllRows();
    assertThat(task.isStored).isFalse();
  }

  @Test
  void scanFindsTheRowsOfTheDelayedCheckpointAndOfARequestedSpill() {
    assertThat(task.store.trySpillRows(() -> {})).isFalse();
    loop.runFor(2 * TestLoop.SECOND);
    task.mergeKeys(2000, 2010);
    AtomicBoolean isSpilled = new AtomicBoolean();

    assertThat(task.store.trySpillRows(() -> isSpilled.set(true))).isTrue();
    loop.runUntil("the rows are spilled", isSpilled::get);

    KeyScan scan = task.store.getLazyTable().scanKeys(words -> words[0] != 0, 0, RowPage.START);
    Set<ByteBuffer> keys = new HashSet<>();
    loop.runUntil(
        "the scan has finished",
        () -> {
          for (byte[] key; (key = scan.pollKey()) != null; ) {
            keys.add(ByteBuffer.wrap(key));
          }
          return scan.isFinished();
        });
    assertThat(keys).hasSize(2010);
  }

  @Test
  void delayedCheckpointHoldsNoRowThatWasSpilledAfterIt() {
    feedKeys();

    endOutage();

    assertThat(restoreOnEmptyDisk()).isEqualTo(delayedCheckpointIndex);
  }

  @Test
  void nextCheckpointHoldsAllSpilledRowsAndSkipsReplacedSegments() {
    for (int round = 0; round < 20; round++) {
      feedKeys();
    }
    long localBytes = worker.disk.entries.values().stream().mapToLong(file -> file.length).sum();

    endOutage();
    int nextCheckpointIndex = task.completeCheckpoint();

    assertThat(worker.objects.sumRequestBytes("PUT")).isLessThan(2 * localBytes);
    assertThat(restoreOnEmptyDisk()).isEqualTo(nextCheckpointIndex);
  }

  @Test
  void spillsDuringTheFirstCheckpointDoNotMakeItLookLost() {
    worker.objects.holdCondition = request -> request.name().endsWith(".checkpoint");
    TestTask first = worker.openTask("other/");
    first.awaitRestore();
    first.beginCheckpoint();
    first.mergeKeys(0, KEY_COUNT);
    loop.runFor(5 * TestLoop.SECOND);
    assertThat(first.store.isFull()).isFalse();
    first.close();

    TestTask successor = worker.openTask("other/");
    successor.awaitRestore();

    assertThat(successor.store.getRestoredCheckpoint()).isEmpty();
  }

  @Test
  void fullDiskStopsTheInputUntilTheObjectStoreReturns() {
    worker.disk.faultProbability = 1;

    assertThat(feedKeys()).isLessThan(KEY_COUNT);
    assertThat(peakMemoryBytes).isLessThan(BUDGET_BYTES * 11 / 10);

    endOutage();
    int nextCheckpointIndex = task.completeCheckpoint();
    assertThat(restoreOnEmptyDisk()).isEqualTo(nextCheckpointIndex);
  }

  @Test
  void lossOfSpilledRowsFailsTheEpochBeforeACheckpointReferencesThem() {
    feedKeys();
    loop.runFor(10 * TestLoop.SECOND);
    worker.disk.entries.clear();
    task.isFailureExpected = true;

    endOutage();
    task.beginCheckpoint();
    loop.runUntil("the epoch has failed", () -> task.failure != null);

    assertThat(task.failure).isInstanceOf(LostSegmentException.class);
    assertThat(restoreOnEmptyDisk()).isEqualTo(delayedCheckpointIndex);
  }

  /** Changes each key once, pausing while the store is full. Returns the count before a timeout. */
  private int feedKeys() {
    long deadlineNanos = loop.getNanos() + INPUT_TIMEOUT_NANOS;
    int keyCount = 0;
    while (keyCount < KEY_COUNT && loop.getNanos() < deadlineNanos) {
      if (!task.store.isFull()) {
        task.mergeKeys(keyCount, keyCount + KEYS_PER_STEP);
        keyCount += KEYS_PER_STEP;
      }
      peakMemoryBytes = Math.max(peakMemoryBytes, worker.resources.getUsedMemoryBytes());
      loop.runFor(2 * TestLoop.MILLISECOND);
    }
    return keyCount;
  }

  private void endOutage() {
    worker.objects.releaseRequests();
    loop.runUntil("the checkpoint is stored", () -> task.isStored);
    task.store.confirmCheckpoint();
  }

  /** Verifies every row of the restored checkpoint, and returns the checkpoint's index. */
  private int restoreOnEmptyDisk() {
    task.close();
    worker.replaceMachine(SETTINGS);
    TestTask successor = worker.restoreTask();
    successor.verifyAllRows();
    return successor.restoredIndex;
  }
}
