package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.RowOrder;
import dev.braid.core.read.PageRequest;
import dev.braid.core.read.PageResult;
import dev.braid.core.read.PrefixRanking;
import dev.braid.core.read.ReadEviction;
import dev.braid.core.read.RowSelection;
import dev.braid.core.record.KeyCodec;
import dev.braid.core.record.RankedKey;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.state.RowPage;
import dev.braid.state.store.StoreSettings;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One seller's items, listed and ranked, with refunds, a hot key and faults. */
class PrefixScheduleTest {
  private static final String ITEMS =
      """
      CREATE MATERIALIZED VIEW items DISTRIBUTED BY (seller) INTO 3 BUCKETS AS
      SELECT seller, item, SUM(cents) AS revenue FROM events GROUP BY seller, item;
      """;
  private static final RowOrder ORDER = new RowOrder("revenue", true);

  /** From this seed on, the job is also rescaled. */
  private static final int FIRST_RESCALE_SEED = 100;

  private SalesJob job;

  @Test
  void readAsksOnlyTheBucketsAndWaitsOnlyForThem() {
    job = new SalesJob(ITEMS);
    for (int item = 0; item < 300; item++) {
      job.appendSale("s" + item % 3, "i" + item, item);
    }
    waitUntilExact("s1");
    Set<TaskId> owners =
        IntStream.range(0, 300)
            .mapToObj(item -> job.findOwner("s1", "i" + item))
            .collect(Collectors.toSet());
    assertThat(owners).hasSize(3);

    for (int index = 0; index < SalesJob.OWNER_COUNT; index++) {
      TaskId task = new TaskId(TaskKind.AGGREGATE, 0, index);
      if (!owners.contains(task)) {
        job.script.faults.restartTask(task, 20 * SECOND);
      }
    }
    job.simulation.runFor(SECOND);
    assertThat(rankItems("s1")).isEqualTo(sumItems("s1").subList(0, 10));

    job.script.faults.restartTask(job.findOwner("s1", "i298"), 3 * SECOND);
    job.simulation.runFor(100 * MILLISECOND);
    assertThat(rankItems("s1")).isNull();
    waitUntilExact("s1");
  }

  @Test
  void tiesAreInTheOrderOfTheEncodedKeysForPrefixesOfAnyLength() {
    job = new SalesJob(ITEMS);
    KeyCodec codec = new KeyCodec(job.simulation.getTopology().plan().views().get(0));

    assertThat(
            Stream.of("cy", "anna", "bo")
                .map(seller -> new RankedKey(codec.encodeKey(List.of(seller, "i")), null))
                .sorted()
                .map(ranked -> codec.decodeKey(ranked.key()).get(0)))
        .containsExactly("anna", "bo", "cy");
  }

  @Test
  void rankedReadReservesItsRowsAndFailsWithoutRoomForThem() {
    job = new SalesJob(ITEMS);
    for (int item = 0; item < 30; item++) {
      job.appendSale("s1", item + "x".repeat(8_000), item);
    }
    waitUntilExact("s1");

    assertThat(rankItems("s1", new LimitedReservation(90_000))).hasSize(10);
    assertThat(rankItems("s1", new LimitedReservation(70_000))).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, FIRST_RESCALE_SEED, FIRST_RESCALE_SEED + 1})
  void listsNeverLoseAnItemUnderRandomFaults(int seed) {
    long memoryBytes = seed % 2 == 0 ? 64 << 20 : 64 << 10;
    job =
        new SalesJob(
            ITEMS,
            options -> {
              options.store = new StoreSettings(memoryBytes, 2048, 128, 100 * MILLISECOND);
              options.maxDirectReadWorkerCount = seed > 3 ? 0 : options.maxDirectReadWorkerCount;
            });
    Random random = new Random(seed);
    Set<String> listedItems = new HashSet<>();
    for (int round = 0; round < 200; round++) {
      for (int index = 0; index < 10; index++) {
        job.appendSale("big", "hot", random.nextInt(-900, 1_000));
        job.appendSale("big", "i" + random.nextInt(1_000), random.nextInt(-50_000, 100_000));
        job.appendSale("s" + random.nextInt(20_000), "i" + index, random.nextInt(100_000));
      }
      if (round % 50 == 25) {
        job.injectRandomFault(random);
      }
      if (seed >= FIRST_RESCALE_SEED && round == 20) {
        new RescaleScript(job.script).beginRescale(2 * SalesJob.OWNER_COUNT);
      }
      job.simulation.runFor(100 * MILLISECOND);
      List<Map.Entry<String, Long>> rows = listItems("big", 1 + random.nextInt(300));
      if (rows != null) {
        List<String> items = rows.stream().map(Map.Entry::getKey).toList();
        assertThat(new HashSet<>(items))
            .hasSameSizeAs(items)
            .matches(set -> set.containsAll(listedItems));
        listedItems.addAll(items);
      }
    }
    job.script.faults.healCluster();
    job.simulation.runUntil("no rescale is in progress", new RescaleScript(job.script)::isComplete);

    assertThat(listedItems).hasSizeGreaterThan(500);
    waitUntilExact("big");
    // With 4,096 ranges, most of these sellers share theirs with another one.
    IntStream.range(0, 300).forEach(seller -> waitUntilExact("s" + seller));
  }

  private void waitUntilExact(String seller) {
    List<Map.Entry<String, Long>> expected = sumItems(seller);
    long deadlineNanos = job.script.getNanos() + 60 * SECOND;
    List<Map.Entry<String, Long>> rows;
    while ((rows = listItems(seller, 100)) == null
        || !Set.copyOf(rows).equals(Set.copyOf(expected))) {
      assertThat(job.script.getNanos()).as("time of %s", rows).isLessThan(deadlineNanos);
      job.simulation.runFor(100 * MILLISECOND);
    }
    assertThat(rankItems(seller)).isEqualTo(expected.stream().limit(10).toList());
  }

  private List<Map.Entry<String, Long>> sumItems(String seller) {
    return job.sumSales(sale -> sale.seller().equals(seller), SalesJob.Sale::item);
  }

  /** Returns null if an owner does not answer. */
  private List<Map.Entry<String, Long>> listItems(String seller, int pageRowCount) {
    JobTopology topology = job.simulation.getTopology();
    RowSelection selection = new RowSelection(encodePrefix(seller), null, null);
    List<Map.Entry<String, Long>> rows = new ArrayList<>();
    for (int owner : new KeyRouter(topology).listPrefixOwners(selection.prefix())) {
      for (long hash = RowPage.START; hash != RowPage.END; ) {
        PageRequest request =
            new PageRequest(
                topology.id(),
                topology.parallelism(),
                new TaskId(TaskKind.AGGREGATE, 0, owner),
                hash,
                pageRowCount,
                SECOND,
                () -> false,
                selection);
        Optional<PageResult> page = job.runRead((host, onPage) -> host.readPage(request, onPage));
        if (page == null || page.isEmpty()) {
          return null;
        }
        assertThat(page.get().keys()).hasSizeLessThanOrEqualTo(pageRowCount);
        rows.addAll(job.decodeRows(page.get().keys(), page.get().rows(), 1));
        hash = page.get().endHash();
      }
    }
    return rows;
  }

  /** Returns null if an owner does not answer. */
  private List<Map.Entry<String, Long>> rankItems(String seller) {
    return rankItems(seller, () -> false);
  }

  private List<Map.Entry<String, Long>> rankItems(String seller, ReadEviction eviction) {
    RowSelection selection = new RowSelection(encodePrefix(seller), null, ORDER);
    WorkerLoop loop = job.simulation.getClient().drawLoop();
    List<Optional<PageResult>> results = new ArrayList<>();
    PrefixRanking ranking =
        new PrefixRanking(
            loop.getWorker().getProcess().getClock(),
            loop.getHost()::readPage,
            job.simulation.getTopology(),
            0,
            selection,
            10);
    loop.callHost(host -> ranking.startRead(SECOND, eviction, results::add));
    job.simulation.runUntil("the ranking completes", () -> !results.isEmpty());
    return results.get(0).map(page -> job.decodeRows(page.keys(), page.rows(), 1)).orElse(null);
  }

  private byte[] encodePrefix(String seller) {
    return new KeyCodec(job.simulation.getTopology().plan().views().get(0))
        .encodePrefix(List.of(seller));
  }
}
