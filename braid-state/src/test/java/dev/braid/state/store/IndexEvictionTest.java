package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class IndexEvictionTest {
  private static final int KEY_COUNT = 20_000;
  private static final int RECENT_KEY_COUNT = 50;

  @Test
  void lookupEndsIfItsIndexIsEvictedBetweenTheDownloadAndTheDiskWrite() {
    TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
    worker.storeKeys(KEY_COUNT);
    TestTask first = worker.restoreTask();
    first.repeatCheckpoints(1, KEY_COUNT, KEY_COUNT + RECENT_KEY_COUNT);
    String recentObject = worker.objects.findNewestCheckpoint();
    first.repeatCheckpoints(1, 0, 1);
    first.close();
    // With one byte of memory, every index is evicted as soon as it has arrived.
    worker.replaceMachine(new StoreSettings(1, 4096, 128, 100 * TestLoop.MILLISECOND));
    worker.objects.holdCondition = request -> request.name().equals(recentObject);
    TestTask task = worker.restoreTask();
    worker.loop.runUntil("the download starts", () -> worker.objects.getHeldCount() > 0);

    worker.loop.maxBackgroundNanos = 20 * TestLoop.SECOND;
    worker.objects.holdCondition = request -> false;
    worker.objects.releaseRequests();
    worker.loop.runFor(20 * TestLoop.MILLISECOND);
    worker.loop.maxBackgroundNanos = TestLoop.MILLISECOND;
    worker.objects.requests.clear();
    task.awaitKeys(List.of(KEY_COUNT));

    assertThat(worker.objects.requests)
        .as("the second fetch of the evicted index")
        .anyMatch(request -> request.name().equals(recentObject));
  }
}
