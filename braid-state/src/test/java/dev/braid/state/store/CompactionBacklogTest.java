package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A store with far too many runs takes no input, but only while its compactions make progress. */
class CompactionBacklogTest {
  private static final int RUN_COUNT = 100;
  private static final int KEYS_PER_RUN = 100;

  private final TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
  private final TestTask task = worker.restoreTask();

  @BeforeEach
  void startCompactionsOfManyRuns() {
    int smallPermitCount = acquireAllPermits(worker.resources.smallCompactions);
    int largePermitCount = acquireAllPermits(worker.resources.largeCompactions);
    for (int run = 0; run < RUN_COUNT; run++) {
      task.repeatCheckpoints(1, run * KEYS_PER_RUN, (run + 1) * KEYS_PER_RUN);
    }
    assertThat(task.store.isFull()).isFalse();
    worker.resources.smallCompactions.releasePermits(smallPermitCount);
    worker.resources.largeCompactions.releasePermits(largePermitCount);
    worker.loop.runUntil("the store is full", task.store::isFull);
  }

  @Test
  void inputResumesOnceTheCompactionsHaveCaughtUp() {
    worker.loop.runFor(60 * TestLoop.SECOND);

    assertThat(task.store.isFull()).isFalse();
    task.verifyAllRows();
  }

  @Test
  void inputResumesIfTheObjectStoreHangs() {
    worker.objects.holdCondition = request -> true;

    worker.loop.runFor(TestLoop.SECOND / 2);
    assertThat(task.store.isFull()).isTrue();
    worker.loop.runFor(TestLoop.SECOND);
    assertThat(task.store.isFull()).isFalse();
  }

  @Test
  void inputContinuesDuringAnOutageWhileOtherStoresCompact() {
    TestWorker busyWorker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
    acquireAllPermits(busyWorker.resources.smallCompactions);
    acquireAllPermits(busyWorker.resources.largeCompactions);
    TestTask waitingTask = busyWorker.restoreTask();
    waitingTask.repeatCheckpoints(RUN_COUNT, 0, KEYS_PER_RUN);
    busyWorker.objects.holdCondition = request -> true;
    waitingTask.mergeKeys(0, KEYS_PER_RUN);
    waitingTask.beginCheckpoint();
    busyWorker.loop.runFor(10 * TestLoop.SECOND);
    waitingTask.store.step(busyWorker.loop.getNanos());

    busyWorker.resources.compactionProgressNanos = busyWorker.loop.getNanos();

    assertThat(waitingTask.store.isFull()).isFalse();
  }

  private static int acquireAllPermits(Permits permits) {
    int permitCount = 0;
    while (permits.tryAcquirePermit()) {
      permitCount++;
    }
    return permitCount;
  }
}
