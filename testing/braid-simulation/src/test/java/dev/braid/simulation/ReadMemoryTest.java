package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.memory.MemoryBudget;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.rank.TopRequest;
import dev.braid.core.read.PageRequest;
import dev.braid.core.read.ReadResult;
import dev.braid.core.read.RowSelection;
import dev.braid.core.record.KeyCodec;
import dev.braid.simulation.checker.MemoryChecker;
import dev.braid.simulation.cluster.NodeLimits;
import dev.braid.state.RowPage;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

/** Measures the workers' objects during reads and a rescale of a state beyond their budget. */
class ReadMemoryTest {
  private static final long HEAP_BYTES = 64 << 20;
  private static final long BUDGET_BYTES = MemoryBudget.forHeap(HEAP_BYTES).getTotalLimitBytes();
  private static final int OWNER_COUNT = 10;
  private static final int SALE_COUNT = 2_000;
  private static final int READER_COUNT = 40;
  private static final long START_MILLIS = 1_700_000_000_000L;
  private static final String LONG_TEXT = "x".repeat(16_000);

  private SalesJob job;
  private long maxMeasuredBytes;
  private int answerCount;

  @Test
  void manyRankingsOfLongKeysAreRead() {
    StringBuilder views =
        new StringBuilder(
            "CREATE MATERIALIZED VIEW v AS SELECT seller, SUM(cents) AS revenue FROM events GROUP BY seller;");
    for (int index = 0; index < 8; index++) {
      views.append(
          "CREATE MATERIALIZED VIEW top%d AS SELECT * FROM v ORDER BY revenue DESC LIMIT %d;"
              .formatted(index, 10 + index));
    }
    startJob(views.toString(), sale -> job.appendSale(sale + LONG_TEXT, "item", sale));

    assertReadsFitTheBudget(this::startTopRead);
  }

  @Test
  void prefixOfWideRowsIsListed() {
    startJob(
        """
        CREATE MATERIALIZED VIEW v DISTRIBUTED BY (seller) INTO 10 BUCKETS AS
        SELECT seller, cents, MAX(item) AS item FROM events GROUP BY seller, cents;""",
        sale -> job.appendSale("a", LONG_TEXT, sale));

    assertReadsFitTheBudget(this::startPrefixRead);
  }

  @Test
  void differentRangesOfWideRowsAreMerged() {
    startJob(
        """
        CREATE MATERIALIZED VIEW v AS SELECT seller, MAX(item) AS item
        FROM TUMBLE(events, ts, INTERVAL '1' SECOND) GROUP BY seller, window_start;""",
        sale -> job.appendSale("s" + sale % 4, LONG_TEXT, 1, START_MILLIS + 1000L * (sale / 4)));

    assertReadsFitTheBudget(this::startMergedRead);
  }

  @Test
  void ownersOfLongKeysAreSplit() {
    startJob(
        "CREATE MATERIALIZED VIEW v AS SELECT seller, COUNT(*) AS n FROM events GROUP BY seller;",
        sale -> job.appendSale(sale + LONG_TEXT, "item", 1));
    RescaleScript script = new RescaleScript(job.script);

    script.beginRescale(4 * OWNER_COUNT);
    measureUntil(script::isComplete);

    assertThat(maxMeasuredBytes).isGreaterThan(BUDGET_BYTES / 5);
  }

  private void startJob(String views, IntConsumer saleAppender) {
    job =
        new SalesJob(
            views,
            options -> {
              options.workerCount = 1;
              options.rackCount = 1;
              options.aggregateCount = OWNER_COUNT;
              options.heapBytes = HEAP_BYTES;
              options.store = NodeLimits.forHeap(HEAP_BYTES).store();
              options.creditBytes = NodeLimits.forHeap(HEAP_BYTES).task().creditBytes();
            });
    for (int sale = 0; sale < SALE_COUNT; sale++) {
      saleAppender.accept(sale);
    }
    long endMillis = job.getWallMillis();
    measureUntil(() -> job.isCompleteThrough(endMillis));
    maxMeasuredBytes = 0;
  }

  /** Each reader repeats its read until it has an answer. */
  private void assertReadsFitTheBudget(IntConsumer readStarter) {
    for (int reader = 0; reader < READER_COUNT; reader++) {
      readStarter.accept(reader);
    }
    measureUntil(() -> answerCount == READER_COUNT);

    assertThat(maxMeasuredBytes).isGreaterThan(BUDGET_BYTES / 5);
  }

  private void startTopRead(int reader) {
    JobTopology topology = job.simulation.getTopology();
    TopRequest request =
        new TopRequest(
            topology,
            topology.plan().rankings().get(reader % 8),
            TopRequest.NO_WINDOW,
            false,
            10,
            2 * SECOND,
            () -> false);
    job.startRead(
        host ->
            host.readTop(
                request,
                result -> handleReply(result.rows().size() == 10, () -> startTopRead(reader))));
  }

  private void startPrefixRead(int reader) {
    JobTopology topology = job.simulation.getTopology();
    byte[] prefix = new KeyCodec(topology.plan().views().get(0)).encodePrefix(List.of("a"));
    PageRequest request =
        new PageRequest(
            topology.id(),
            topology.parallelism(),
            new TaskId(TaskKind.AGGREGATE, 0, reader % OWNER_COUNT),
            RowPage.START,
            10_000,
            2 * SECOND,
            () -> false,
            new RowSelection(prefix, null, null));
    job.startRead(
        host ->
            host.readPage(
                request, page -> handleReply(page.isPresent(), () -> startPrefixRead(reader))));
  }

  private void startMergedRead(int reader) {
    job.startRead(
        host ->
            host.read(
                job.createMergeRequest("s" + reader % 4, START_MILLIS, SALE_COUNT / 4 - reader),
                results ->
                    handleReply(
                        results.get(0).status() == ReadResult.Status.OK,
                        () -> startMergedRead(reader))));
  }

  private void handleReply(boolean isAnswer, Runnable repetition) {
    if (isAnswer) {
      answerCount++;
    } else {
      job.simulation.getContext().scheduler().schedule(50 * MILLISECOND, repetition);
    }
  }

  private void measureUntil(BooleanSupplier condition) {
    long deadlineNanos = job.script.getNanos() + 120 * SECOND;
    while (!condition.getAsBoolean()) {
      assertThat(job.script.getNanos())
          .as("time of %d answers", answerCount)
          .isLessThan(deadlineNanos);
      job.simulation.runFor(20 * MILLISECOND);
      maxMeasuredBytes =
          Math.max(maxMeasuredBytes, MemoryChecker.checkWorkers(job.simulation.getCluster()));
    }
  }
}
