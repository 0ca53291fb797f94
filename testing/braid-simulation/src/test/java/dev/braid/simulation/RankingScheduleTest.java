package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.rank.TopRequest;
import dev.braid.core.rank.TopResult;
import dev.braid.core.read.ReadEviction;
import dev.braid.simulation.workload.WindowShape;
import dev.braid.state.store.StoreSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rankings with refunds, a hot key, windows and faults, against sums of the input. */
class RankingScheduleTest {
  private static final int LIMIT = 10;
  private static final String LONG_TEXT = "x".repeat(16_000);
  private static final String RANKING =
      "CREATE MATERIALIZED VIEW top AS SELECT * FROM sellers ORDER BY revenue DESC LIMIT 10;";
  private static final String SELLERS =
      "CREATE MATERIALIZED VIEW sellers AS SELECT seller, SUM(cents) AS revenue FROM events GROUP BY seller;";
  private static final String WINDOWED_SELLERS =
      """
      CREATE MATERIALIZED VIEW sellers %s AS SELECT seller, SUM(cents) AS revenue
      FROM TUMBLE(events, ts, INTERVAL '1' SECOND) GROUP BY seller, window_start;
      """;

  /** From this seed on, the job is also rescaled. */
  private static final int FIRST_RESCALE_SEED = 100;

  private SalesJob job;

  @Test
  void refundsBeyondAllCandidatesBringBackTheNextSellers() {
    startJob(600);
    waitUntilExact();

    for (int seller = 599; seller >= 100; seller--) {
      job.appendSale("s" + seller, "item", -1_000_000);
    }

    assertThat(waitUntilExact().get(0).getKey()).isEqualTo("s99");
  }

  @Test
  void erasuresBeyondAllCandidatesBringBackTheNextSellers() {
    job =
        new SalesJob(
            SELLERS.replace(" AS SELECT", " WITH (delete_when = 'cents = 0') AS SELECT") + RANKING);
    for (int seller = 0; seller < 600; seller++) {
      job.appendSale("s" + seller, "item", seller + 1);
    }
    waitUntilExact();

    for (int seller = 599; seller >= 100; seller--) {
      job.appendSale("s" + seller, "item", 0);
      job.appendSale("s" + seller, "item", 1_000_000);
    }
    job.sales.removeIf(sale -> Integer.parseInt(sale.seller().substring(1)) >= 100);
    job.appendSale("s0", "item", 1);

    assertThat(waitUntilExact().get(0).getKey()).isEqualTo("s99");
  }

  /** With this budget, the keys of one frame overflow an owner's set of changed keys. */
  @Test
  void salesRefundsAndErasuresBeyondTheChangedKeysAreRanked() {
    job =
        new SalesJob(
            SELLERS.replace(" AS SELECT", " WITH (delete_when = 'cents = 0') AS SELECT") + RANKING,
            options -> options.store = new StoreSettings(64 << 10, 2048, 128, 100 * MILLISECOND));
    Random random = new Random(1);
    String suffix = "x".repeat(6_000);
    for (int burst = 0; burst < 4; burst++) {
      for (int index = 0; index < 150; index++) {
        job.appendSale(
            burst + "-" + random.nextInt(100) + suffix, "item", 2 * random.nextInt(-999, 999) + 1);
      }
      List<String> erased = waitUntilExact().stream().limit(8).map(Map.Entry::getKey).toList();
      for (String seller : erased) {
        IntStream.range(0, 20)
            .forEach(index -> job.appendSale(random.nextInt() + suffix, "item", 1));
        job.appendSale(seller, "item", 0);
      }
      job.sales.removeIf(sale -> erased.contains(sale.seller()));
      job.appendSale("s0", "item", 1);
      waitUntilExact();
    }
  }

  @Test
  void hotKeyIsRankedByTheSumOfItsParts() {
    startJob(200);
    for (int index = 0; index < 400; index++) {
      job.appendSale("hot", "item", 3);
    }

    assertThat(waitUntilExact().get(0)).isEqualTo(Map.entry("hot", 1_200L));
    assertThat(Integer.bitCount(readTop(TopRequest.NO_WINDOW).rows().get(0).candidateMask()))
        .isEqualTo(2);

    job.script.restartTasks(job.findOwner("hot"));
    job.simulation.runFor(2 * SECOND);
    assertThat(waitUntilExact().get(0).getKey()).isEqualTo("hot");
  }

  @Test
  void recoveringLeaderMakesTheRankingUnavailable() {
    startJob(200);
    waitUntilExact();

    job.script.faults.restartTask(job.findOwner("s199"), 5 * SECOND);
    job.simulation.runFor(100 * MILLISECOND);

    for (long endNanos = job.script.getNanos() + 4 * SECOND; job.script.getNanos() < endNanos; ) {
      assertThat(readTop(TopRequest.NO_WINDOW).status()).isEqualTo(TopResult.Status.UNAVAILABLE);
    }
    assertThat(waitUntilExact().get(0).getKey()).isEqualTo("s199");
  }

  @Test
  void recoveringOwnerOfNoRankedKeyStopsOnlyTheTime() {
    startJob(0);
    TaskId owner = job.findOwner("late");
    List<String> others =
        IntStream.range(0, 100)
            .mapToObj(index -> "s" + index)
            .filter(seller -> !job.findOwner(seller).equals(owner))
            .toList();
    others.forEach(seller -> job.appendSale(seller, "item", 100 + others.indexOf(seller)));
    waitUntilExact();

    job.script.faults.restartTask(owner, 10 * SECOND);
    job.simulation.runFor(SECOND);
    long stopMillis = job.getWallMillis();
    job.appendSale("late", "item", 9_000);
    job.appendSale(others.get(0), "item", 5_000);
    job.simulation.runFor(3 * SECOND);

    TopResult result = readTop(TopRequest.NO_WINDOW);
    assertThat(decodeRows(result).get(0)).isEqualTo(Map.entry(others.get(0), 5_100L));
    assertThat(result.rankedThroughMillis()).isBetween(stopMillis - 3_000, stopMillis);
    assertThat(waitUntilExact().get(0).getKey()).isEqualTo("late");
  }

  @Test
  void readsAddNoQueriesForCandidatesAndPollingEndsWithoutThem() {
    startJob(200);
    waitUntilExact();
    AtomicInteger queryCount = job.countPackets(MessageType.CANDIDATE_QUERY);
    job.simulation.runFor(2 * SECOND);
    int idleQueryCount = queryCount.getAndSet(0);

    int readCount = 0;
    for (long endNanos = job.script.getNanos() + 2 * SECOND; job.script.getNanos() < endNanos; ) {
      readCount += readTop(TopRequest.NO_WINDOW).status() == TopResult.Status.OK ? 1 : 0;
    }

    assertThat(readCount).isGreaterThan(100);
    assertThat(queryCount.get()).isBetween(1, idleQueryCount + SalesJob.OWNER_COUNT);
    job.simulation.runFor(31 * SECOND);
    queryCount.set(0);
    job.simulation.runFor(2 * SECOND);
    assertThat(queryCount).hasValue(0);
  }

  @Test
  void readReservesItsKeysAndFailsWithoutRoomForThem() {
    startJob(0);
    IntStream.range(0, LIMIT).forEach(seller -> job.appendSale(seller + LONG_TEXT, "item", seller));
    waitUntilExact();

    assertThat(readTop(TopRequest.NO_WINDOW, LIMIT, new LimitedReservation(100_000)).status())
        .isEqualTo(TopResult.Status.UNAVAILABLE);
    assertThat(readTop(TopRequest.NO_WINDOW, 1, new LimitedReservation(100_000)).keys()).hasSize(1);
  }

  @Test
  void readWhoseRowsExceedHalfOfTheAreaIsOversized() {
    job =
        new SalesJob(
            SELLERS.replace(" FROM", ", MAX(item) AS item FROM")
                + RANKING.replace("LIMIT 10", "LIMIT 200"),
            options -> options.heapBytes = 64 << 20);
    IntStream.range(0, 200).forEach(seller -> job.appendSale("s" + seller, LONG_TEXT, seller));
    job.simulation.runFor(3 * SECOND);
    waitUntilExact();
    LimitedReservation reservation = new LimitedReservation(Long.MAX_VALUE);

    assertThat(readTop(TopRequest.NO_WINDOW, 200, reservation).status())
        .isEqualTo(TopResult.Status.UNAVAILABLE);

    assertThat(reservation.isOversized()).isTrue();
  }

  @Test
  void everyWindowHasItsOwnRankingAlsoBeyondThoseInMemory() {
    job = new SalesJob(WINDOWED_SELLERS.formatted("") + RANKING);
    long latestMillis = job.getWallMillis() / 1_000 * 1_000;
    Random random = new Random(1);
    for (int index = 0; index < 8_000; index++) {
      job.appendSale(
          "s" + random.nextInt(60),
          "item",
          random.nextInt(-500_000, 1_000_000),
          latestMillis - 2_000L * random.nextInt(150));
    }

    for (int age = -2; age < 303; age += 3) {
      waitUntilExact(latestMillis - 1_000L * age);
    }
  }

  @Test
  void expiredWindowIsNotEmpty() {
    job =
        new SalesJob(
            WINDOWED_SELLERS.formatted("WITH (retention = '2 seconds')") + RANKING,
            options -> options.window = new WindowShape(1_000, 1, 2_000));
    long startMillis = job.getWallMillis() / 1_000 * 1_000;
    job.appendSale("s1", "item", 5, startMillis);
    waitUntilExact(startMillis);

    for (int round = 0; readTop(startMillis).status() != TopResult.Status.EXPIRED; round++) {
      assertThat(round).isLessThan(600);
      job.appendSale("s" + round, "item", 5, job.getWallMillis() + 1_000);
      job.simulation.runFor(100 * MILLISECOND);
      assertThat(readTop(startMillis))
          .matches(result -> result.status() != TopResult.Status.OK || result.keys().size() == 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, FIRST_RESCALE_SEED, FIRST_RESCALE_SEED + 1})
  void everyReadUnderRandomFaultsIsJustifiedByItsTime(int seed) {
    long memoryBytes = seed % 2 == 0 ? 64 << 20 : 64 << 10;
    job =
        new SalesJob(
            SELLERS + RANKING,
            options ->
                options.store = new StoreSettings(memoryBytes, 2048, 128, 100 * MILLISECOND));
    Random random = new Random(seed);
    Map<String, Long> versions = new HashMap<>();
    int checkedCount = 0;
    for (int round = 0; round < 300; round++) {
      for (int index = 0; index < 10; index++) {
        job.appendSale("hot", "item", random.nextInt(-900, 1_000));
        job.appendSale("s" + random.nextInt(1_000), "item", random.nextInt(100_000));
      }
      Map.Entry<String, Long> leader =
          job.sumSales(sale -> true, SalesJob.Sale::seller).get(random.nextInt(3));
      job.appendSale(leader.getKey(), "item", -leader.getValue());
      if (round % 60 == 30) {
        job.injectRandomFault(random);
      }
      if (seed >= FIRST_RESCALE_SEED && round == 20) {
        new RescaleScript(job.script).beginRescale(2 * SalesJob.OWNER_COUNT);
      }
      job.simulation.runFor(100 * MILLISECOND);
      TopResult result = readTop(TopRequest.NO_WINDOW);
      if (result != null && result.status() == TopResult.Status.OK) {
        checkResult(result, versions);
        checkedCount++;
      }
    }
    job.script.faults.healCluster();
    job.simulation.runUntil("no rescale is in progress", new RescaleScript(job.script)::isComplete);

    waitUntilExact();
    assertThat(checkedCount).isGreaterThan(150);
  }

  /** A key's compared value has all sales before the result's time, and any of the later ones. */
  private void checkResult(TopResult result, Map<String, Long> versions) {
    List<Map.Entry<String, Long>> rows = decodeRows(result);
    assertThat(rows).isSortedAccordingTo(Map.Entry.<String, Long>comparingByValue().reversed());
    for (int index = 0; index < rows.size(); index++) {
      long version = result.rows().get(index).row()[RowLayout.VERSION];
      assertThat(version)
          .isGreaterThanOrEqualTo(versions.getOrDefault(rows.get(index).getKey(), 0L));
      versions.put(rows.get(index).getKey(), version);
    }
    Set<String> members = rows.stream().map(Map.Entry::getKey).collect(Collectors.toSet());
    long throughMillis = result.rankedThroughMillis();
    List<Map.Entry<String, Long>> memberMaxima =
        job.sumSales(
            sale ->
                members.contains(sale.seller())
                    && (sale.appendMillis() < throughMillis || sale.cents() > 0),
            SalesJob.Sale::seller);
    List<Map.Entry<String, Long>> otherMinima =
        job.sumSales(
            sale ->
                !members.contains(sale.seller())
                    && (sale.appendMillis() < throughMillis || sale.cents() < 0),
            SalesJob.Sale::seller);
    if (!otherMinima.isEmpty() && otherMinima.get(0).getValue() > 0) {
      assertThat(memberMaxima)
          .hasSize(LIMIT)
          .allMatch(member -> member.getValue() >= otherMinima.get(0).getValue());
    }
  }

  private void startJob(int sellerCount) {
    job = new SalesJob(SELLERS + RANKING);
    for (int seller = 0; seller < sellerCount; seller++) {
      job.appendSale("s" + seller, "item", seller + 1);
    }
  }

  private List<Map.Entry<String, Long>> waitUntilExact() {
    return waitUntilExact(TopRequest.NO_WINDOW);
  }

  /** The first result whose time follows the last sale must be exact. */
  private List<Map.Entry<String, Long>> waitUntilExact(long windowStartMillis) {
    long lastMillis = job.sales.get(job.sales.size() - 1).appendMillis();
    long deadlineNanos = job.script.getNanos() + 60 * SECOND;
    TopResult result;
    while ((result = readTop(windowStartMillis)) == null
        || result.rankedThroughMillis() <= lastMillis) {
      assertThat(job.script.getNanos()).as("time of %s", result).isLessThan(deadlineNanos);
      job.simulation.runFor(20 * MILLISECOND);
    }
    List<Map.Entry<String, Long>> expected =
        job.sumSales(
            sale ->
                windowStartMillis == TopRequest.NO_WINDOW
                    || sale.timeMillis() / 1_000 * 1_000 == windowStartMillis,
            SalesJob.Sale::seller);
    assertThat(decodeRows(result)).isEqualTo(expected.stream().limit(LIMIT).toList());
    return decodeRows(result);
  }

  private List<Map.Entry<String, Long>> decodeRows(TopResult result) {
    return job.decodeRows(result.keys(), result.rows(), 0);
  }

  private TopResult readTop(long windowStartMillis) {
    return readTop(windowStartMillis, LIMIT, () -> false);
  }

  private TopResult readTop(long windowStartMillis, int rowCount, ReadEviction eviction) {
    JobTopology topology = job.simulation.getTopology();
    TopRequest request =
        new TopRequest(
            topology,
            topology.plan().rankings().get(0),
            windowStartMillis,
            /* isDefaultWindow= */ false,
            rowCount,
            200 * MILLISECOND,
            eviction);
    return job.runRead((host, onResult) -> host.readTop(request, onResult));
  }
}
