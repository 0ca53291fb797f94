package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.state.KeyScan;
import dev.braid.state.PageRead;
import dev.braid.state.RowPage;
import dev.braid.state.store.TestObjectStore.Request;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads that lose their caller during an outage, while one of their runs is not on the disk. */
class AbandonedReadTest {
  private static final int KEY_COUNT = 1000;
  private static final int RUN_COUNT = 6;
  private static final long READ_NANOS = 100 * TestLoop.MILLISECOND;

  private final TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
  private final TestLoop loop = worker.loop;
  private final TestTask task = worker.restoreTask();
  private final List<WeakReference<byte[]>> readBuffers = new ArrayList<>();
  private Set<String> oldestRunEntries;

  @BeforeEach
  void storeRunsWithoutCompaction() {
    while (worker.resources.smallCompactions.tryAcquirePermit()
        || worker.resources.largeCompactions.tryAcquirePermit()) {
      // Without permits, each checkpoint's run remains.
    }
    task.repeatCheckpoints(1, 0, KEY_COUNT);
    oldestRunEntries = Set.copyOf(worker.disk.entries.keySet());
    task.repeatCheckpoints(RUN_COUNT - 1, 0, KEY_COUNT);
    worker.disk.readListener = bytes -> readBuffers.add(new WeakReference<>(bytes));
  }

  @Test
  void closedScanReleasesItsBlocksWhileAGetIsPending() {
    worker.disk.entries.keySet().removeAll(oldestRunEntries);
    worker.objects.holdCondition = request -> true;

    startBlockedScan().close();

    assertThat(worker.objects.getHeldCount()).isPositive();
    assertThat(measureRetainedBytes()).isZero();
  }

  @Test
  void droppedPageReadReleasesItsBlocksWhileAGetIsPending() {
    worker.disk.entries.keySet().removeAll(oldestRunEntries);
    worker.objects.holdCondition = request -> true;

    startBlockedPageRead();

    assertThat(worker.objects.getHeldCount()).isPositive();
    assertThat(measureRetainedBytes()).isZero();
  }

  @Test
  void closedScanRetriesNoGet() {
    // A refill of the disk cache would send GETs of its own.
    worker.disk.isFull = true;
    worker.disk.entries.keySet().removeAll(oldestRunEntries);
    worker.objects.failureCondition = request -> true;

    startBlockedScan().close();

    assertThat(worker.objects.listRequests("GET")).isNotEmpty();
    assertThat(countLaterGets()).isZero();
  }

  @Test
  void retriesEndWhenACompactionReplacesTheSegment() {
    worker.disk.entries.keySet().removeAll(oldestRunEntries);
    worker.objects.failureCondition = request -> true;
    startBlockedPageRead();
    Set<Integer> blockedGetSizes =
        worker.objects.listRequests("GET").stream()
            .map(Request::byteCount)
            .collect(Collectors.toSet());
    worker.objects.failureCondition =
        request -> request.method().equals("GET") && blockedGetSizes.contains(request.byteCount());
    assertThat(countLaterGets()).isPositive();
    long stateBytes = task.store.getStateBytes();

    worker.resources.largeCompactions.releasePermits(1);
    loop.runUntil("the runs are compacted", () -> task.store.getStateBytes() < stateBytes / 2);

    assertThat(countLaterGets()).isZero();
  }

  private KeyScan startBlockedScan() {
    KeyScan scan = task.store.getLazyTable().scanKeys(words -> true, Long.MIN_VALUE, RowPage.START);
    assertThat(scan.pollKey()).isNull();
    loop.runFor(READ_NANOS);
    assertThat(scan.pollKey()).isNull();
    return scan;
  }

  private void startBlockedPageRead() {
    PageRead read = task.store.getLazyTable().readPage(RowPage.START, KEY_COUNT);
    assertThat(read.pollPage()).isNull();
    loop.runFor(READ_NANOS);
    assertThat(read.pollPage()).isNull();
  }

  /** Returns the size of the arrays from the disk cache that are still strongly reachable. */
  private long measureRetainedBytes() {
    assertThat(readBuffers).hasSizeGreaterThanOrEqualTo(RUN_COUNT - 1);
    System.gc();
    return readBuffers.stream()
        .map(WeakReference::get)
        .mapToLong(bytes -> bytes == null ? 0 : bytes.length)
        .sum();
  }

  private int countLaterGets() {
    worker.objects.requests.clear();
    loop.runFor(10 * TestLoop.SECOND);
    return worker.objects.listRequests("GET").size();
  }
}
