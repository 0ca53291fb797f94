package dev.braid.state.store;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many tasks restore on one worker, as after the loss of a rack. */
class ConcurrentRestoreTest {
  private static final int TASK_COUNT = 12;
  private static final int KEY_COUNT = 10_000;
  private static final StoreSettings SETTINGS =
      new StoreSettings(8 << 20, 32 << 10, 256, TestLoop.SECOND);

  private final TestWorker worker = new TestWorker(1, SETTINGS);
  private final TestLoop loop = worker.loop;
  private final TestObjectStore objects = worker.objects;

  @BeforeEach
  void storeState() {
    for (int index = 0; index < TASK_COUNT; index++) {
      worker.replaceMachine(SETTINGS);
      TestTask task = restoreTask(index);
      for (int keyCount : new int[] {KEY_COUNT, 100, 1}) {
        task.repeatCheckpoints(1, 0, keyCount);
      }
      task.close();
    }
    worker.replaceMachine(SETTINGS);
    objects.latencyNanos = 30 * TestLoop.MILLISECOND;
    objects.requests.clear();
  }

  @Test
  void theLastTasksRecentRunGoesBeforeTheEarlierTasksOldRuns() {
    worker.resources.setRestoreBudget(100_000, 1);
    List<TestTask> tasks = restoreTasks();

    loop.runFor(TestLoop.SECOND);

    assertThat(tasks)
        .allMatch(task -> task.store.getPendingBytes() > 0)
        .allMatch(task -> IntStream.range(0, 100).allMatch(task::pollKey));
  }

  @Test
  void theWindowBoundsTheGetsOfAllTasksTogether() {
    objects.holdCondition = request -> request.name().endsWith(".run");
    for (TestTask task : restoreTasks()) {
      IntStream.range(0, KEY_COUNT).forEach(key -> task.pollRow(key, task.mergeKey(key)));
    }

    loop.runFor(TestLoop.SECOND);

    assertThat(objects.getHeldCount()).isBetween(1, TASK_COUNT);
  }

  @Test
  void slowDownloadsAdmitNoFurtherOnes() {
    objects.holdCondition = request -> request.name().endsWith(".run");
    restoreTasks();
    loop.runFor(TestLoop.SECOND);
    int initialCount = objects.getHeldCount();
    assertThat(initialCount).isPositive();

    loop.runFor(20 * TestLoop.SECOND);

    expectFailure(
        "A restore repeats its downloads on a very slow store",
        "GETs in flight",
        () ->
            assertThat(objects.getHeldCount())
                .as("GETs in flight")
                .isLessThanOrEqualTo(initialCount));
  }

  @Test
  void aTaskWhoseGetsHangDoesNotStopAnotherTasksDownload() {
    objects.holdCondition =
        request -> request.name().startsWith("0/") && request.name().endsWith(".run");
    restoreTask(0);
    loop.runFor(TestLoop.SECOND);
    TestTask other = restoreTask(1);

    loop.runFor(60 * TestLoop.SECOND);

    assertThat(other.store.getPendingBytes()).isZero();
  }

  @Test
  void aClosedTaskLeavesTheWindowAndTheOrder() {
    objects.holdCondition = request -> request.name().endsWith(".run");
    restoreTasks().forEach(TestTask::close);
    objects.releaseRequests();
    TestTask task = restoreTask(0);

    loop.runFor(TestLoop.SECOND);

    assertThat(task.store.getPendingBytes()).isZero();
  }

  @Test
  void aPinnedRowIsLoadedBeforeItIsRead() {
    worker.replaceMachine(new StoreSettings(256 << 10, 32 << 10, 256, TestLoop.SECOND));
    TestTask task = restoreTask(0);
    int row = task.mergeKey(KEY_COUNT - 1);
    task.store.getLazyTable().pinRow(row);

    loop.runFor(TestLoop.SECOND);

    assertThat(task.pollRow(KEY_COUNT - 1, row)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderDoesNotQueueBehindOtherLookupsDiskReads(boolean isCached) {
    StoreSettings settings = new StoreSettings(1L << 30, 256, 64, TestLoop.SECOND);
    worker.replaceMachine(settings);
    TestTask writer = worker.restoreTask();
    writer.repeatCheckpoints(1, 0, 4 * KEY_COUNT);
    writer.close();
    if (!isCached) {
      worker.replaceMachine(settings);
    }
    loop.maxBackgroundNanos = 100 * TestLoop.MILLISECOND;
    TestTask task = worker.restoreTask();
    IntStream.range(0, 8_000).forEach(key -> task.pollRow(key, task.mergeKey(key)));
    long startNanos = loop.getNanos();

    task.awaitKeys(List.of(4 * KEY_COUNT - 1));

    assertThat(loop.getNanos() - startNanos).isLessThan(400 * TestLoop.MILLISECOND);
  }

  private List<TestTask> restoreTasks() {
    return IntStream.range(0, TASK_COUNT).mapToObj(this::restoreTask).toList();
  }

  private TestTask restoreTask(int index) {
    TestTask task = worker.openTask(index + "/");
    task.awaitRestore();
    return task;
  }
}
