package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Single requests to the object store get no reply. */
class SlowRequestTest {
  private final TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
  private final TestLoop loop = worker.loop;
  private final TestObjectStore objects = worker.objects;
  private final TestTask task = worker.restoreTask();

  @BeforeEach
  void storeCheckpoint() {
    task.mergeKeys(0, 5);
    task.completeCheckpoint();
  }

  @Test
  void restoreRepeatsItsListingAndItsSmallReads() {
    task.close();
    Set<String> requestedNames = new HashSet<>();
    objects.holdCondition = request -> requestedNames.add(request.name());
    long startNanos = loop.getNanos();

    TestTask restored = worker.restoreTask();

    assertThat(loop.getNanos() - startNanos).isLessThan(3 * HedgedRequest.HEDGE_DELAY_NANOS);
    assertThat(objects.getHeldCount()).isEqualTo(3);
    restored.verifyAllRows();
  }

  @Test
  void restoresOfOneWorkerAddAtMostFourRequestsToAnOutage() {
    task.close();
    objects.holdCondition = request -> true;

    for (int count = 0; count < 10; count++) {
      worker.openTask(TestWorker.PREFIX);
    }
    loop.runFor(10 * TestLoop.SECOND);

    assertThat(objects.getHeldCount()).isEqualTo(10 * 2 + 4);
  }

  @Test
  void scrubberDoesNotRewriteTheRunOfAnUnfinishedCheckpoint() {
    objects.holdCondition = request -> request.method().equals("PUT");
    task.mergeKeys(5, 10);
    task.beginCheckpoint();
    loop.runFor(TestLoop.SECOND);
    String unfinishedName =
        objects.listRequests("PUT").stream()
            .map(TestObjectStore.Request::name)
            .filter(name -> name.endsWith(".checkpoint"))
            .reduce((older, newer) -> newer)
            .orElseThrow();

    loop.runFor(600 * TestLoop.SECOND);

    assertThat(objects.listRequests("GET"))
        .anyMatch(request -> request.name().equals(objects.findNewestCheckpoint()))
        .noneMatch(request -> request.name().equals(unfinishedName));
  }
}
