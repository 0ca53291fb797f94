package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.state.StatePreloader;
import dev.braid.state.StoreSpecification;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CachePreloaderTest {
  private final TestWorker owner = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
  private final TestLoop loop = owner.loop;
  private final TestDiskCache disk = new TestDiskCache(loop);
  private final StoreResources resources = new StoreResources(TestWorker.SMALL_SEGMENTS, disk);
  private final StatePreloader preloader =
      new LogStructuredStores(owner.objects, loop, loop.random, loop, resources)
          .openPreloader(
              new StoreSpecification(
                  TestWorker.PREFIX, 0, TestTask.ADDITION, TestTask.RESIDENT_WIDTH),
              () -> {});

  @Test
  void refreshOnlyReadsAndAnUnchangedCheckpointCostsNoBytes() {
    owner.storeKeys(3000);
    owner.objects.requests.clear();

    assertThat(refreshCache()).isEqualTo(owner.sumStoredBytes());
    assertThat(refreshCache()).isEqualTo(0L);

    assertThat(disk.entries.keySet()).isEqualTo(owner.objects.objects.keySet());
    assertThat(owner.objects.requests)
        .noneMatch(request -> List.of("PUT", "DELETE").contains(request.method()));
    assertThat(resources.getPendingRestoreBytes()).isZero();
  }

  @Test
  void refreshDropsTheSegmentsThatCompactionsHaveReplaced() {
    TestTask task = owner.restoreTask();
    task.repeatCheckpoints(1, 0, 1000);
    refreshCache();
    List<String> firstEntries = List.copyOf(disk.entries.keySet());
    task.repeatCheckpoints(30, 0, 1000);
    loop.runFor(TestLoop.SECOND);

    refreshCache();

    assertThat(disk.entries.keySet())
        .isNotEmpty()
        .doesNotContainAnyElementsOf(firstEntries)
        .isSubsetOf(owner.objects.objects.keySet());
  }

  @Test
  void failedRefreshReleasesItsBudget() {
    owner.storeKeys(3000);
    String name = owner.objects.listNames(".run").get(1);
    owner.objects.objects.put(name, new byte[owner.objects.objects.get(name).length]);

    assertThat(refreshCache()).isInstanceOf(IllegalStateException.class);
    assertThat(resources.getPendingRestoreBytes()).isZero();
  }

  @Test
  void refreshKeepsToTheRestoreBudget() {
    owner.storeKeys(3000);
    long startNanos = loop.getNanos();
    resources.setRestoreBudget(owner.sumStoredBytes() / 10, 1);

    refreshCache();

    assertThat(loop.getNanos() - startNanos).isGreaterThan(7 * TestLoop.SECOND);
  }

  /** Returns the number of bytes read, or the failure. */
  private Object refreshCache() {
    List<Object> outcomes = new ArrayList<>();
    preloader.startRefresh(Callback.of(outcomes::add, outcomes::add));
    loop.runUntil(
        "the refresh has ended",
        () -> {
          preloader.step(loop.getNanos());
          return !outcomes.isEmpty();
        });
    return outcomes.get(0);
  }
}
