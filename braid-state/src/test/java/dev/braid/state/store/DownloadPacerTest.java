package dev.braid.state.store;

import static dev.braid.state.store.TestLoop.MILLISECOND;
import static dev.braid.state.store.TestLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.state.StatePreloader;
import dev.braid.state.StoreSpecification;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DownloadPacerTest {
  private static final int KEY_COUNT = 100_000;
  private static final int MIN_BYTES_PER_SECOND = 16 << 10;
  private static final StoreSettings SETTINGS = new StoreSettings(1L << 30, 8 << 10, 256, SECOND);

  private final TestWorker worker = new TestWorker(1, SETTINGS);
  private final TestLoop loop = worker.loop;
  private double pressure;
  private final DownloadPacer pacer = new DownloadPacer(MIN_BYTES_PER_SECOND, now -> pressure);
  private long stateBytes;

  @BeforeEach
  void storeState() {
    worker.storeKeys(KEY_COUNT);
    stateBytes = worker.sumStoredBytes();
    worker.objects.latencyNanos = 30 * MILLISECOND;
    replaceMachine();
    worker.resources.setDownloadPacer(pacer);
  }

  @Test
  void downloadUnderPressureEndsAtTheMinimumRate() {
    pressure = 5;

    double seconds = (double) measureRestoreNanos() / SECOND;

    assertThat(stateBytes / seconds / MIN_BYTES_PER_SECOND).isBetween(0.9, 1.2);
  }

  @Test
  void downloadWithoutPressureTakesAtMostASecondLonger() {
    long pacedNanos = measureRestoreNanos();
    replaceMachine();

    assertThat(pacedNanos).isLessThan(measureRestoreNanos() + SECOND);
  }

  @Test
  void rateSettlesWhereTheDownloadCausesAPressureOfOne() {
    int spareBytesPerSecond = 100 * MIN_BYTES_PER_SECOND;
    long[] sampleBytes = {0};
    DownloadPacer loadedPacer =
        new DownloadPacer(
            MIN_BYTES_PER_SECOND,
            now -> {
              double byteRate = sampleBytes[0] * 1e9 / DownloadPacer.SAMPLE_INTERVAL_NANOS;
              sampleBytes[0] = 0;
              return byteRate / spareBytesPerSecond;
            });
    long totalBytes = 0;

    for (long nowNanos = 0; nowNanos < 30 * SECOND; nowNanos += FetchSlots.POLL_NANOS) {
      while (loadedPacer.canStartDownload(nowNanos)) {
        loadedPacer.recordStart(nowNanos, SETTINGS.segmentBytes());
        sampleBytes[0] += SETTINGS.segmentBytes();
        totalBytes += SETTINGS.segmentBytes();
      }
    }

    assertThat(totalBytes / 30.0 / spareBytesPerSecond).isBetween(0.9, 1.05);
  }

  @Test
  void pauseStopsOldRunsButNoLookup() {
    pacer.pauseUntil(loop.getNanos() + 3 * SECOND);
    TestTask task = worker.restoreTask();
    loop.runFor(SECOND);
    task.awaitKeys(List.of(30_001));
    loop.runFor(SECOND);
    assertThat(task.store.getRestoredBytes()).isLessThan(3L * SETTINGS.segmentBytes());

    waitForDownloads();

    assertThat(task.store.getRestoredBytes()).isGreaterThanOrEqualTo(stateBytes);
  }

  @Test
  void pausedStoreDoesNotDelayAStoreWhoseKeysWaitForItsDownload() {
    TestTask previous = worker.openTask("other/");
    previous.awaitRestore();
    previous.mergeKeys(0, KEY_COUNT / 10);
    previous.completeCheckpoint();
    previous.close();
    worker.disk.entries.clear();
    pacer.pauseUntil(Clock.NEVER);
    worker.restoreTask();
    loop.runFor(SECOND);
    long pausedBytes = worker.resources.getPendingRestoreBytes();

    worker.resources.setPreloadEnabled(true);
    worker.openTask("other/").awaitRestore();
    loop.runFor(5 * SECOND);

    assertThat(worker.resources.getPendingRestoreBytes()).isPositive().isEqualTo(pausedBytes);
  }

  @Test
  void pauseDoesNotStopAShortDownloadThatLookupsWaitFor() {
    worker.replaceMachine(new StoreSettings(1L << 30, (int) stateBytes, 256, SECOND));
    worker.resources.setPreloadEnabled(false);
    worker.resources.setDownloadPacer(pacer);
    pacer.pauseUntil(Clock.NEVER);

    assertThat(measureRestoreNanos()).isLessThan(10 * SECOND);
  }

  @Test
  void downloadThatABacklogOfChangedRowsWaitsForObservesOnlyThePause() {
    pressure = 5;
    pacer.pauseUntil(loop.getNanos() + SECOND);
    TestTask task = worker.restoreTask();
    for (int key = 0; key < 20_000; key++) {
      int row = task.mergeKey(key);
      task.store.getLazyTable().pinRow(row);
      task.store.getLazyTable().loadUnpublishedRow(row, key);
    }
    loop.runFor(500 * MILLISECOND);
    long pendingBytes = task.store.getPendingBytes();
    assertThat(pendingBytes).isGreaterThan(stateBytes - 3L * SETTINGS.segmentBytes());

    loop.runFor(5 * SECOND);

    assertThat(pendingBytes - task.store.getPendingBytes())
        .isGreaterThan(30L * MIN_BYTES_PER_SECOND);
  }

  @Test
  void preloadOfAPlannedMoveIsPaced() {
    pressure = 5;
    StatePreloader preloader =
        new LogStructuredStores(worker.objects, loop, loop.random, loop, worker.resources)
            .openPreloader(
                new StoreSpecification(
                    TestWorker.PREFIX, 0, TestTask.ADDITION, TestTask.RESIDENT_WIDTH),
                () -> {});
    List<Object> outcomes = new ArrayList<>();
    preloader.startRefresh(Callback.of(outcomes::add, outcomes::add));
    long startNanos = loop.getNanos();

    while (outcomes.isEmpty()) {
      preloader.step(loop.getNanos());
      loop.runFor(10 * MILLISECOND);
    }

    double seconds = (double) (loop.getNanos() - startNanos) / SECOND;
    assertThat(outcomes).containsExactly(stateBytes);
    assertThat(stateBytes / seconds / MIN_BYTES_PER_SECOND).isBetween(0.9, 1.2);
  }

  private void replaceMachine() {
    worker.replaceMachine(SETTINGS);
    worker.resources.setPreloadEnabled(false);
  }

  private long measureRestoreNanos() {
    long startNanos = loop.getNanos();
    TestTask task = worker.restoreTask();
    waitForDownloads();
    task.close();
    return loop.getNanos() - startNanos;
  }

  private void waitForDownloads() {
    loop.runUntil("all state is local", () -> worker.resources.getPendingRestoreBytes() == 0);
  }
}
