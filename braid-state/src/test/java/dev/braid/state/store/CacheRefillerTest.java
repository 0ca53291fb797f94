package dev.braid.state.store;

import static dev.braid.state.store.TestLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CacheRefillerTest {
  private final TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
  private TestTask task;

  @BeforeEach
  void storeKeysOnAFullDisk() {
    worker.disk.isFull = true;
    task = worker.restoreTask();
    task.mergeKeys(0, 3000);
    task.completeCheckpoint();
    worker.loop.runFor(SECOND);
    worker.objects.requests.clear();
  }

  @Test
  void eachSegmentIsDownloadedOnceWhenTheDiskHasRoomAgain() {
    worker.loop.runFor(20 * SECOND);
    assertThat(countGets()).isZero();
    assertThat(task.store.getUncachedBytes()).isEqualTo(task.store.getStateBytes());

    worker.disk.isFull = false;
    worker.loop.runFor(10 * SECOND);

    assertThat(worker.disk.entries.keySet()).isEqualTo(worker.objects.objects.keySet());
    assertThat(countGets()).isEqualTo(worker.disk.entries.size());
    assertThat(task.store.getUncachedBytes()).isZero();
  }

  @Test
  void diskThatReportsRoomButFailsCostsFewGets() {
    worker.disk.isFull = false;
    worker.disk.faultProbability = 1;

    worker.loop.runFor(50 * SECOND);

    assertThat(countGets()).isBetween(2L, 6L);
  }

  @Test
  void refillContinuesAfterCompactionsHaveReplacedItsSegments() {
    worker.resources.setRestoreBudget(4096, 1);
    worker.disk.isFull = false;
    worker.loop.runFor(3 * SECOND);
    task.repeatCheckpoints(12, 0, 3000);
    worker.disk.isFull = true;
    task.repeatCheckpoints(1, 0, 3000);
    worker.loop.runFor(5 * SECOND);
    assertThat(task.store.getUncachedBytes()).isPositive();

    worker.resources.setRestoreBudget(1 << 30, 1);
    worker.disk.isFull = false;
    worker.loop.runFor(20 * SECOND);

    assertThat(task.store.getUncachedBytes()).isZero();
    task.verifyAllRows();
  }

  private long countGets() {
    return worker.objects.requests.stream()
        .filter(request -> request.method().equals("GET"))
        .count();
  }
}
