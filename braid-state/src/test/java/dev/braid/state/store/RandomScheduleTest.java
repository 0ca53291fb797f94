package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.state.LazyTable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs a task through many epochs under random settings and faults. Every value read equals the
 * reference map's, and no confirmed checkpoint is lost.
 */
class RandomScheduleTest {
  private static final int EPOCH_COUNT = 6;

  private TestWorker worker;
  private TestLoop loop;
  private int keyCount;
  private boolean hasOutages;
  private TestTask task;
  private final TestScan scan = new TestScan(100);
  private TestKeyScan keyScan;
  private final Map<Integer, Integer> pinnedRows = new TreeMap<>();

  /** The checkpoint that the current epoch has begun and not confirmed, or -1. */
  private int pendingIndex = -1;

  private int confirmedIndex = -1;
  private int fallbackIndex = -1;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("braid.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyReadMatchesTheReferenceAcrossCrashes(long seed) {
    runSchedule(seed);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyReadMatchesTheReferenceAcrossCrashesAndOutages(long seed) {
    hasOutages = true;
    runSchedule(seed);
  }

  @Test
  void oneSeedAlwaysSendsTheSameRequests() {
    RandomScheduleTest repetition = new RandomScheduleTest();
    runSchedule(7);
    repetition.runSchedule(7);
    assertThat(repetition.worker.objects.requests).isEqualTo(worker.objects.requests);
  }

  private void runSchedule(long seed) {
    worker = new TestWorker(seed, TestWorker.SMALL_SEGMENTS);
    loop = worker.loop;
    keyCount = drawOne(20, 500, 6000);
    drawEnvironment();
    task = worker.restoreTask();
    for (int epoch = 0; epoch < EPOCH_COUNT; epoch++) {
      for (int round = loop.random.nextInt(drawOne(5, 60, 200)); round > 0; round--) {
        runRound();
      }
      if (loop.drawChance(0.3)) {
        task.verifyAllRows();
      }
      replaceTask();
    }
    task.verifyAllRows();
    task.close();
    loop.runFor(5 * TestLoop.SECOND);
    assertThat(worker.resources.getUsedMemoryBytes()).isZero();
  }

  private void drawEnvironment() {
    worker.replaceMachine(
        new StoreSettings(
            drawOne(1, 16 << 10, 128 << 10, 1 << 30, 1 << 30),
            drawOne(512, 4096, 1 << 20),
            drawOne(16, 128, 1024),
            drawOne(0, 50, 1000) * TestLoop.MILLISECOND));
    worker.resources.setRestoreBudget(drawOne(100_000, 1 << 30), drawOne(500, 100_000));
    worker.objects.failureProbability = drawOne(0, 2, 20) / 100.0;
    worker.objects.latencyNanos = drawOne(1, 30) * TestLoop.MILLISECOND;
    worker.disk.faultProbability = drawOne(0, 0, 5, 100) / 100.0;
    loop.maxBackgroundNanos = drawOne(10, 1000, 20_000) * 1000L;
  }

  private void runRound() {
    LazyTable table = task.store.getLazyTable();
    scan.pollPage(task);
    if (keyScan == null || !keyScan.task.equals(task) || keyScan.pollKeys(20)) {
      keyScan = new TestKeyScan(task);
    }
    if (hasOutages && loop.drawChance(0.02)) {
      worker.objects.holdCondition = TestObjectStore.Request::isWrite;
      loop.scheduleAction(
          drawOne(1500, 5000) * TestLoop.MILLISECOND, worker.objects::releaseRequests);
    }
    for (int count = loop.random.nextInt(drawOne(4, 300)); count > 0; count--) {
      int key = (int) (keyCount * Math.pow(loop.random.nextDouble(), 2));
      switch (loop.random.nextInt(8)) {
        case 0 -> task.pollKey(key);
        case 1 -> task.writeResidentKey(key % 300);
        case 2 -> {
          byte[] bytes = TestTask.encodeKey(key);
          pinRow(key, table.acquireRow(bytes, 0, bytes.length));
        }
        case 3 -> pinRow(key, task.mergeKey(key));
        case 4 -> task.pollRow(key, task.mergeKey(key));
        default -> task.mergeKey(key);
      }
    }
    for (int key : List.copyOf(pinnedRows.keySet())) {
      if (loop.drawChance(0.5) && task.pollRow(key, pinnedRows.get(key))) {
        table.unpinRow(pinnedRows.remove(key));
      }
    }
    if (pendingIndex >= 0 && task.isStored && loop.drawChance(0.7)) {
      task.store.confirmCheckpoint();
      fallbackIndex = confirmedIndex;
      confirmedIndex = pendingIndex;
      pendingIndex = -1;
    }
    if (pendingIndex < 0 && (task.store.isCheckpointNeeded() || loop.drawChance(0.5))) {
      pendingIndex = task.beginCheckpoint();
    }
    loop.runFor(loop.random.nextInt(drawOne(1, 20, 200)) * TestLoop.MILLISECOND);
  }

  private void pinRow(int key, int row) {
    if (pinnedRows.putIfAbsent(key, row) == null) {
      task.store.getLazyTable().pinRow(row);
    }
    assertThat(row).isEqualTo(pinnedRows.get(key));
  }

  /** Opens a successor, perhaps before the fence, while the predecessor may live on as a zombie. */
  private void replaceTask() {
    TestTask predecessor = task;
    if (loop.drawChance(0.5)) {
      drawEnvironment();
    }
    TestTask successor = openSuccessor();
    if (loop.drawChance(0.5)) {
      for (int round = loop.random.nextInt(30); round > 0; round--) {
        runRound();
      }
    }
    predecessor.isFailureExpected = true;
    loop.scheduleAction(drawOne(0, 0, 3000) * TestLoop.MILLISECOND, predecessor::close);
    int oldestAllowedIndex = confirmedIndex;
    if (canCorruptNewestCheckpoint() && loop.drawChance(0.3)) {
      String name = worker.objects.findNewestCheckpoint();
      worker.objects.corruptObject(
          name, loop.random.nextInt(worker.objects.objects.get(name).length));
      oldestAllowedIndex = fallbackIndex;
      successor.close();
      successor = openSuccessor();
    }

    successor.awaitRestore();
    while (successor.failure != null || !successor.checkNoNewerCheckpoint()) {
      assertThat(successor.failure instanceof PermanentFailureException).isFalse();
      successor.close();
      successor = openSuccessor();
      successor.awaitRestore();
    }
    assertThat(successor.restoredIndex).isGreaterThanOrEqualTo(oldestAllowedIndex);
    successor.isFailureExpected = false;
    task = successor;
    confirmedIndex = successor.restoredIndex;
    fallbackIndex = -1;
    pendingIndex = -1;
    pinnedRows.clear();
  }

  /** A checkpoint in flight would reference the corrupt object, which is a second fault. */
  private boolean canCorruptNewestCheckpoint() {
    return fallbackIndex >= 0 && (pendingIndex < 0 || task.isStored);
  }

  private TestTask openSuccessor() {
    TestTask successor = worker.openTask(TestWorker.PREFIX);
    successor.isFailureExpected = true;
    return successor;
  }

  private int drawOne(int... values) {
    return values[loop.random.nextInt(values.length)];
  }
}
