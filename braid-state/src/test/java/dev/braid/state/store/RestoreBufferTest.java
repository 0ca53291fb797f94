package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.state.ParentStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The buffers of many children that restore one parent on one worker. */
class RestoreBufferTest {
  private static final int CHILD_COUNT = 200;
  private static final int SEGMENT_BYTES = 256 << 10;
  private static final int MAX_BUFFER_COUNT = 60;
  private static final StoreSettings SETTINGS =
      new StoreSettings(4 << 20, SEGMENT_BYTES, 4096, TestLoop.SECOND);

  private final TestWorker worker = new TestWorker(1, SETTINGS);
  private final TestLoop loop = worker.loop;

  @BeforeEach
  void storeParent() {
    worker.storeKeys(30_000);
    assertThat(worker.objects.objects.get(worker.objects.findNewestCheckpoint()).length)
        .isGreaterThan(SEGMENT_BYTES * 2 / 3);
    worker.parent =
        new ParentStore(
            TestWorker.PREFIX,
            "backups/" + TestWorker.PREFIX,
            TestWorker.PREFIX,
            2,
            (key, offset, length) -> length == 0);
  }

  @Test
  void checkpointObjectsWaitForMemoryBeforeTheyAreRequested() {
    worker.objects.holdCondition = request -> request.name().endsWith(".checkpoint");
    List<TestTask> children = openChildren();

    loop.runFor(TestLoop.SECOND / 10);

    assertThat(worker.objects.getHeldCount()).isBetween(1, MAX_BUFFER_COUNT);
    worker.objects.releaseRequests();
    runUntilDownloaded(children);
  }

  @Test
  void cachedSegmentsWaitForMemoryBeforeTheyAreRead() {
    loop.maxBackgroundNanos = 200 * TestLoop.MILLISECOND;
    int[] maxBufferCount = {0};
    int[] bufferCount = {0};
    worker.disk.readListener =
        bytes -> {
          if (bytes.length > SEGMENT_BYTES / 2) {
            maxBufferCount[0] = Math.max(maxBufferCount[0], ++bufferCount[0]);
            loop.completionActions.add(() -> bufferCount[0]--);
          }
        };

    runUntilDownloaded(openChildren());

    assertThat(maxBufferCount[0]).isBetween(1, MAX_BUFFER_COUNT);
  }

  @Test
  void childrenKeepNoSegmentOfTheCheckpointObjectBeyondTheBudget() {
    worker.replaceMachine(SETTINGS);
    worker.objects.holdCondition = request -> request.name().endsWith(".run");
    List<TestTask> children = openChildren();

    loop.runUntil(
        "all are restored", () -> children.stream().allMatch(child -> child.store.isRestored()));

    assertThat(worker.resources.getUsedMemoryBytes()).isLessThan(2 * SETTINGS.memoryBudgetBytes());
    worker.objects.releaseRequests();
    runUntilDownloaded(children);
  }

  @Test
  void closedChildrenReleaseTheirReservations() {
    worker.objects.holdCondition = request -> request.name().endsWith(".checkpoint");
    List<TestTask> children = openChildren();
    loop.runFor(TestLoop.SECOND / 10);
    children.forEach(TestTask::close);
    worker.objects.releaseRequests();

    TestTask child = worker.openTask("last/");
    loop.runFor(TestLoop.SECOND / 10);

    assertThat(child.store.isRestored()).isTrue();
  }

  private List<TestTask> openChildren() {
    return IntStream.range(0, CHILD_COUNT).mapToObj(index -> worker.openTask(index + "/")).toList();
  }

  private void runUntilDownloaded(List<TestTask> children) {
    loop.runUntil(
        "all segments are verified",
        () ->
            children.stream()
                .allMatch(child -> child.store.isRestored() && child.store.getPendingBytes() == 0));
  }
}
