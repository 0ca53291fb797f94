package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskMetric;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.read.ReadResult;
import dev.braid.state.store.StoreSettings;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges of windows whose rows exceed their owner's memory. */
class MergedReadScheduleTest {
  private static final int WINDOW_COUNT = 1_500;
  private static final String WIDE_ITEM = "x".repeat(16_000);
  private static final String SELLERS =
      """
      CREATE MATERIALIZED VIEW sellers AS SELECT seller, SUM(cents) AS revenue, MAX(item) AS item
      FROM TUMBLE(events, ts, INTERVAL '1' SECOND) GROUP BY seller, window_start;
      """;

  private final SalesJob job =
      new SalesJob(
          SELLERS,
          options -> options.store = new StoreSettings(4 << 20, 64 << 10, 4096, 100 * MILLISECOND));
  private final long oldestStartMillis = (job.getWallMillis() / 1000 - WINDOW_COUNT) * 1000;

  @Test
  void rangeBeyondTheMemoryIsMerged() {
    fillWindows();

    assertThat(getVersion(readMerge())).isEqualTo(WINDOW_COUNT);
  }

  /** The amounts are random, so only prefixes of the partitions have the expected sum. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void mergeCoversPrefixesWhileOldAndSplitWindowsChange(int seed) {
    fillWindows();
    Random random = new Random(seed);
    appendChanges(random, job.script.getNanos() + 12 * SECOND);

    long previousVersion = 0;
    for (int readCount = 0; readCount < 4; readCount++) {
      ReadResult result = readMerge();
      assertThat(getVersion(result)).isGreaterThan(previousVersion);
      assertThat(hasPrefixSum(getVersion(result), getRevenue(result))).isTrue();
      previousVersion = getVersion(result);
      job.simulation.runFor(random.nextBoolean() ? 500 * MILLISECOND : 2_100 * MILLISECOND);
    }
    assertThat(
            job.simulation.getMonitor().getMetric(job.findOwner("a", "0"), TaskMetric.SPLIT_ROWS))
        .isPositive();
  }

  private void fillWindows() {
    for (int window = 0; window < WINDOW_COUNT; window++) {
      job.appendSale("a", WIDE_ITEM, 0, oldestStartMillis + 1000L * window);
    }
    job.waitUntilComplete();
  }

  /** Every 10 ms, events change the newest window, and sometimes one changes any other. */
  private void appendChanges(Random random, long endNanos) {
    for (int index = 0; index < 4; index++) {
      int window = random.nextInt(100) == 0 ? random.nextInt(WINDOW_COUNT) : WINDOW_COUNT - 1;
      job.appendSale("a", "item", random.nextInt(1 << 30), oldestStartMillis + 1000L * window);
    }
    if (job.script.getNanos() < endNanos) {
      job.simulation
          .getContext()
          .scheduler()
          .schedule(10 * MILLISECOND, () -> appendChanges(random, endNanos));
    }
  }

  /** The sales alternate between two partitions. */
  private boolean hasPrefixSum(long eventCount, long revenue) {
    int saleCount = job.sales.size();
    long[][] sums = new long[2][saleCount / 2 + 1];
    for (int index = 0; index < saleCount; index++) {
      sums[index % 2][index / 2 + 1] = sums[index % 2][index / 2] + job.sales.get(index).cents();
    }
    for (int firstCount = 0; firstCount <= Math.min(eventCount, saleCount / 2); firstCount++) {
      long secondCount = eventCount - firstCount;
      if (secondCount <= saleCount / 2
          && sums[0][firstCount] + sums[1][(int) secondCount] == revenue) {
        return true;
      }
    }
    return false;
  }

  private ReadResult readMerge() {
    List<ReadResult> results =
        job.runRead(
            (host, onResults) ->
                host.read(job.createMergeRequest("a", oldestStartMillis, WINDOW_COUNT), onResults));
    return results.get(0);
  }

  private static long getVersion(ReadResult result) {
    assertThat(result.status()).isEqualTo(ReadResult.Status.OK);
    return result.row()[RowLayout.VERSION];
  }

  private long getRevenue(ReadResult result) {
    List<Map.Entry<String, Long>> rows =
        job.decodeRows(List.of(job.encodeKey("a", "0")), List.of(result), 0);
    return rows.get(0).getValue();
  }
}
