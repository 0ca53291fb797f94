package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The requests that the stores of a large job spread over time. */
class LargeJobScheduleTest {
  private static final int TASK_COUNT = 200;
  private static final long INTERVAL_NANOS = TestWorker.SMALL_SEGMENTS.backupIntervalNanos();

  private final TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
  private final TestLoop loop = worker.loop;

  @Test
  void backupsThatWereDueBeforeTheSecondCheckpointDoNotStartTogether() {
    worker.backupRefreshCount = 1;
    worker.spreadNanos = 2 * INTERVAL_NANOS;
    List<TestTask> tasks = openTasks();
    loop.runFor(INTERVAL_NANOS * 2 / 5);

    tasks.forEach(task -> task.repeatCheckpoints(2, 5, 5));

    // A fifth of the backups were due.
    assertThat(countBackups(tasks)).isLessThan(TASK_COUNT / 20);
    loop.runFor(INTERVAL_NANOS * 3 / 5);
    assertThat(countBackups(tasks)).isBetween(TASK_COUNT * 4L / 10, TASK_COUNT * 6L / 10);
    loop.runFor(INTERVAL_NANOS + TestLoop.SECOND);
    assertThat(countBackups(tasks)).isEqualTo(TASK_COUNT);
  }

  @Test
  void firstCheckpointsCauseFewListings() {
    worker.spreadNanos = 2 * INTERVAL_NANOS;
    List<TestTask> tasks = openTasks();
    int listingCount = worker.objects.listRequests("LIST").size();

    tasks.forEach(task -> task.repeatCheckpoints(2, 5, 5));

    assertThat(worker.objects.listRequests("LIST").size() - listingCount)
        .isLessThan(TASK_COUNT / 10);
  }

  @Test
  void retriesDuringAnOutageAreRarerThanCheckpointsAndAllSucceedAfterIt() {
    worker.spreadNanos = 1200 * TestLoop.SECOND;
    List<TestTask> tasks = openTasks();
    worker.objects.failureCondition = TestObjectStore.Request::isWrite;
    tasks.forEach(task -> task.store.writeCheckpoint(new byte[1], () -> {}));
    loop.runFor(120 * TestLoop.SECOND);
    worker.objects.requests.clear();

    loop.runFor(120 * TestLoop.SECOND);

    assertThat(worker.objects.listRequests("PUT")).hasSizeBetween(TASK_COUNT, 4 * TASK_COUNT);
    worker.objects.failureCondition = request -> false;
    loop.runFor(125 * TestLoop.SECOND);
    assertThat(tasks).noneMatch(task -> task.store.isWritingCheckpoint());
  }

  @Test
  void workerHasAtMostTwoRetriesInFlight() {
    worker.spreadNanos = 1200 * TestLoop.SECOND;
    List<TestTask> tasks = openTasks();
    worker.objects.failureCondition = TestObjectStore.Request::isWrite;
    tasks.forEach(task -> task.store.writeCheckpoint(new byte[1], () -> {}));
    loop.runFor(10 * TestLoop.SECOND);
    worker.objects.failureCondition = request -> false;
    worker.objects.holdCondition = TestObjectStore.Request::isWrite;
    worker.objects.requests.clear();

    loop.runFor(60 * TestLoop.SECOND);

    assertThat(worker.objects.listRequests("PUT")).hasSize(2);
  }

  @Test
  void storeIsSlowFromASlowSmallWriteUntilAFastOneOrATimeout() {
    WriteLatency latency = new WriteLatency();
    latency.recordWrite(8 << 20, 0, 2 * TestLoop.SECOND);
    assertThat(latency.isSlow(2 * TestLoop.SECOND)).isFalse();

    latency.recordWrite(100, 0, 2 * TestLoop.SECOND);
    assertThat(latency.isSlow(11 * TestLoop.SECOND)).isTrue();
    assertThat(latency.isSlow(12 * TestLoop.SECOND)).isFalse();

    latency.recordWrite(100, 2 * TestLoop.SECOND, 3 * TestLoop.SECOND);
    assertThat(latency.isSlow(3 * TestLoop.SECOND)).isFalse();
  }

  private List<TestTask> openTasks() {
    List<TestTask> tasks =
        IntStream.range(0, TASK_COUNT).mapToObj(index -> worker.openTask(index + "/")).toList();
    tasks.forEach(TestTask::awaitRestore);
    return tasks;
  }

  private static long countBackups(List<TestTask> tasks) {
    return tasks.stream()
        .filter(task -> task.store.getBackup().getCheckpoint().isPresent())
        .count();
  }
}
