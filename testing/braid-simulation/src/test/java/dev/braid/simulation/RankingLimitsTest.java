package dev.braid.simulation;

import static dev.braid.simulation.RankingFixture.START_MILLIS;
import static dev.braid.simulation.RankingFixture.listVersions;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.rank.TopRequest;
import dev.braid.core.rank.TopResult;
import dev.braid.testsupport.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rankings with more changes, windows, readers or key bytes than their budgets hold. */
class RankingLimitsTest {
  private static final String SELLERS =
      "CREATE MATERIALIZED VIEW v AS SELECT seller, COUNT(*) AS n FROM events GROUP BY seller;";
  private static final String WINDOWED_SELLERS =
      """
      CREATE MATERIALIZED VIEW v AS SELECT seller, COUNT(*) AS n
      FROM TUMBLE(events, ts, INTERVAL '1' SECOND) GROUP BY seller, window_start;
      """;
  private static final String KEY_SUFFIX = "x".repeat(2_000);
  private static final long AREA_BYTES = 8 << 20;

  private RankingFixture fixture;

  @Test
  void changedKeysOfAllOwnersFitTheAreaWhileRowsDoNotLoad() {
    fixture = new RankingFixture(SELLERS + defineRankings(1, 3), 8, AREA_BYTES);
    fixture.runFor(SECOND);
    fixture.loadLatencyNanos = 100 * SECOND;

    for (int seller = 1; seller <= 10_000; seller++) {
      fixture.setVersion(seller, seller + KEY_SUFFIX);
      fixture.runFor(seller % 200 == 0 ? 10 * MILLISECOND : 0);
    }

    assertThat(fixture.maxStateBytes).isLessThan(AREA_BYTES / 2);
    assertThat(listVersions(waitUntilCurrent(0, TopRequest.NO_WINDOW, 3)))
        .containsExactly(10_000L, 9_999L, 9_998L);
  }

  /** A page takes 100 ms, so 10 s have time for 100 pages. */
  @ParameterizedTest
  @CsvSource({"500, false, 40, 60", "5000, false, 0, 0", "500, true, 40, 60", "5000, true, 8, 20"})
  void scansYieldToLateInput(long inputAgeMillis, boolean isRead, int minPages, int maxPages) {
    fixture = new RankingFixture(SELLERS + defineRankings(1, 1), 4, AREA_BYTES);
    fixture.pageWorkNanos = 100 * MILLISECOND;
    IntStream.rangeClosed(1, 50_000).forEach(seller -> fixture.setVersion(seller, "s" + seller));
    if (isRead) {
      fixture.startRead(0, TopRequest.NO_WINDOW, 1, result -> {});
    }

    while (fixture.getNanos() < 10 * SECOND) {
      fixture.applyInput(inputAgeMillis);
      fixture.runFor(10 * MILLISECOND);
    }

    // Each owner has also started the read of its next page.
    assertThat(fixture.owners.stream().mapToInt(owner -> owner.pageCount - 1).sum())
        .isBetween(minPages, maxPages);
    fixture.pageWorkNanos = 0;
    assertThat(listVersions(waitUntilCurrent(0, TopRequest.NO_WINDOW, 1))).containsExactly(50_000L);
  }

  /** By the time that input counts as late, a source's small buffer may have lost it. */
  @Test
  void scansOfAReadRankingYieldBeforeTheInputIsLate() {
    fixture = new RankingFixture(SELLERS + defineRankings(1, 1), 4, AREA_BYTES);
    fixture.pageWorkNanos = 100 * MILLISECOND;
    IntStream.rangeClosed(1, 50_000).forEach(seller -> fixture.setVersion(seller, "s" + seller));
    fixture.startRead(0, TopRequest.NO_WINDOW, 1, result -> {});

    // The input's age grows by a fifth of the time, as it does on a saturated loop.
    while (fixture.getNanos() < 8 * SECOND) {
      fixture.applyInput(fixture.getNanos() / MILLISECOND / 5);
      fixture.runFor(10 * MILLISECOND);
    }

    int pageCount = fixture.owners.stream().mapToInt(owner -> owner.pageCount - 1).sum();
    ExpectedFailure.expectFailure(
        "A ranking that is being read slows its job in a flash sale",
        "scanned pages",
        () -> assertThat(pageCount).as("scanned pages").isLessThan(20));
  }

  @Test
  void passAfterAnOverflowIsSlowUntilTheRankingIsRead() {
    fixture = new RankingFixture(SELLERS + defineRankings(1, 1), 1, 1 << 20);
    fixture.runFor(SECOND);
    IntStream.rangeClosed(1, 50_000).forEach(seller -> fixture.setVersion(seller, "s" + seller));
    fixture.pageWorkNanos = 10 * MILLISECOND;
    int previousPageCount = fixture.owners.get(0).pageCount;

    fixture.runFor(40 * SECOND);

    // The last 10 s have time for 1,000 pages.
    assertThat(fixture.owners.get(0).pageCount - previousPageCount).isBetween(25, 35);
    assertThat(listVersions(waitUntilCurrent(0, TopRequest.NO_WINDOW, 1))).containsExactly(50_000L);
  }

  @Test
  void burstsNeitherRestartAScanNorClaimATimeThatItHasNotReached() {
    fixture = new RankingFixture(SELLERS + defineRankings(1, 1), 1, AREA_BYTES);
    fixture.pageLatencyNanos = 500 * MILLISECOND;
    fixture.loadLatencyNanos = 10 * MILLISECOND;
    List<Long> burstMillis = new ArrayList<>();
    long rankedThroughMillis = 0;

    // A scan takes 5 s, and each burst has 10 MB of keys.
    for (int burst = 0; burst < 12; burst++) {
      burstMillis.add(fixture.getWallMillis());
      for (int seller = 0; seller < 5_000; seller++) {
        fixture.setVersion(seller == burst ? 2 : 1, seller + KEY_SUFFIX);
      }
      for (int read = 0; read < 10; read++) {
        TopResult result = fixture.readTop(0, TopRequest.NO_WINDOW, 1);
        rankedThroughMillis = Math.max(rankedThroughMillis, result.rankedThroughMillis());
        if (result.rankedThroughMillis() > burstMillis.get(burst)) {
          assertThat(listVersions(result)).containsExactly(2L);
        }
        fixture.runFor(300 * MILLISECOND);
      }
    }

    assertThat(rankedThroughMillis).isGreaterThan(fixture.getWallMillis() - 12_000);
    assertThat(fixture.owners.get(0).fullScanCount).isOne();
    assertThat(listVersions(waitUntilCurrent(0, TopRequest.NO_WINDOW, 1))).containsExactly(2L);
  }

  @Test
  void rankingThatStandsStillIsAProblemOnlyWhileItIsRead() {
    fixture = new RankingFixture(SELLERS + defineRankings(1, 1), 1, AREA_BYTES);
    fixture.pageLatencyNanos = 80 * SECOND;
    fixture.runFor(40 * SECOND);
    assertThat(fixture.listProblems()).isEmpty();

    IntStream.range(0, 16).forEach(read -> fixture.readTop(0, TopRequest.NO_WINDOW, 1));

    assertThat(fixture.listProblems())
        .extracting(DeliveryProblem::cause)
        .containsExactly(DeliveryProblem.Cause.RANKING_STALLED);
    fixture.runFor(10 * SECOND);
    assertThat(fixture.listProblems()).isEmpty();
  }

  @Test
  void removedRankingsLeaveNeitherARunningNorAWaitingScanAsAProblem() {
    fixture = new RankingFixture(SELLERS + defineRankings(1, 1), 1, AREA_BYTES);
    fixture.runFor(SECOND);
    fixture.pageLatencyNanos = 80 * SECOND;
    for (int rankingCount : new int[] {2, 3, 1}) {
      fixture.updateJob(SELLERS + defineRankings(rankingCount, 1));
      fixture.runFor(SECOND);
    }

    for (int read = 0; read < 10; read++) {
      assertThat(fixture.readTop(0, TopRequest.NO_WINDOW, 1).rankedThroughMillis()).isPositive();
      fixture.runFor(10 * SECOND);
      assertThat(fixture.listProblems()).isEmpty();
    }
  }

  @Test
  void candidatesOfManyWindowsAndRankingsFitTheAreaAndStayExact() {
    fixture = new RankingFixture(WINDOWED_SELLERS + defineRankings(3, 1_000), 4, AREA_BYTES);
    fixture.runFor(SECOND);

    fillPastWindows(20, 2_000);

    for (int age = 1; age <= 20; age += 3) {
      assertThat(listVersions(waitUntilCurrent(age % 3, START_MILLIS - age * 1_000L, 1_000)))
          .isEqualTo(LongStream.range(0, 1_000).mapToObj(rank -> 2_000 - rank).toList());
    }
    assertThat(fixture.maxStateBytes).isLessThan(AREA_BYTES * 5 / 4);
  }

  @Test
  void queriedRankingsThatExceedTheAreaAreAnsweredInTurn() {
    fixture = new RankingFixture(SELLERS + defineRankings(16, 300), 1, AREA_BYTES);
    IntStream.rangeClosed(1, 600)
        .forEach(seller -> fixture.setVersion(seller, seller + KEY_SUFFIX));

    for (int ranking = 0; ranking < 16; ranking++) {
      assertThat(listVersions(waitUntilCurrent(ranking, TopRequest.NO_WINDOW, 2)))
          .containsExactly(600L, 599L);
    }

    assertThat(fixture.maxStateBytes).isLessThan(AREA_BYTES * 5 / 4);
  }

  @Test
  void eachOfManyPastWindowsIsAnsweredAfterOneScan() {
    fixture = new RankingFixture(WINDOWED_SELLERS + defineRankings(1, 1), 2, AREA_BYTES);
    fixture.runFor(SECOND);
    fillPastWindows(60, 20);

    for (int age = 1; age <= 60; age++) {
      assertThat(listVersions(fixture.readTop(0, START_MILLIS - age * 1_000L, 1)))
          .as("age %s", age)
          .containsExactly(20L);
    }
  }

  @Test
  void repliesToManyWaitingReadsLeaveInSmallStepsAndHaveOnlyTheRequestedKeys() {
    fixture = new RankingFixture(SELLERS + defineRankings(1, 500), 1, AREA_BYTES);
    IntStream.rangeClosed(1, 500)
        .forEach(seller -> fixture.setVersion(seller, seller + KEY_SUFFIX));
    List<TopResult> results = new ArrayList<>();

    for (int read = 0; read < 300; read++) {
      fixture.startRead(0, TopRequest.NO_WINDOW, read % 20 == 0 ? 500 : 1, results::add);
    }
    fixture.runFor(SECOND);

    assertThat(results).hasSize(300).allMatch(result -> result.status() == TopResult.Status.OK);
    assertThat(fixture.maxStepBytes).isLessThan(4 << 20);
  }

  @Test
  void allPollsShareOneRateOfQueriesAndTheOneThatIsReadStaysCurrent() {
    fixture = new RankingFixture(WINDOWED_SELLERS + defineRankings(2, 1), 200, 64 << 20);
    for (int index = 0; index < 60; index++) {
      fixture.startRead(index % 2, START_MILLIS - index * 1_000L, 1, result -> {});
    }

    for (int read = 0; read < 40; read++) {
      fixture.readTop(0, START_MILLIS, 1);
      fixture.runFor(100 * MILLISECOND);
    }

    assertThat(fixture.queryCount).isLessThan(10 * (fixture.getWallMillis() - START_MILLIS) + 256);
    assertThat(fixture.readTop(0, START_MILLIS, 1).rankedThroughMillis())
        .isGreaterThan(fixture.getWallMillis() - 1_000);
  }

  @Test
  void defaultWindowNeedsASilentOwnerOnlyForAListedKey() {
    fixture = new RankingFixture(WINDOWED_SELLERS + defineRankings(1, 1), 32, AREA_BYTES);
    List<String> starts =
        LongStream.range(0, 12).mapToObj(index -> START_MILLIS + index * 1_000 + "").toList();
    starts.forEach(start -> fixture.setVersion(5, "best", start));
    starts.forEach(start -> fixture.setVersion(1, "other", start));
    List<RankingFixture.Owner> otherOwners = new ArrayList<>(fixture.owners);
    starts.forEach(start -> otherOwners.remove(fixture.findOwner("best", start)));
    assertThat(fixture.readTop(0, null, 1).rankedThroughMillis()).isPositive();

    otherOwners.get(0).isDown = true;
    for (int slide = 0; slide < 3; slide++) {
      fixture.runFor(SECOND);
      TopResult result = fixture.readTop(0, null, 1);
      assertThat(listVersions(result)).containsExactly(5L);
      assertThat(result.rankedThroughMillis()).isZero();
    }

    assertThat(fixture.readTop(0, Long.valueOf(starts.get(11)), 1).status())
        .as("a named window")
        .isEqualTo(TopResult.Status.UNAVAILABLE);
    starts.forEach(start -> fixture.findOwner("best", start).isDown = true);
    assertThat(fixture.readTop(0, null, 1).status()).isEqualTo(TopResult.Status.UNAVAILABLE);
    fixture.owners.forEach(owner -> owner.isDown = false);
    assertThat(fixture.readTop(0, null, 1).rankedThroughMillis()).isPositive();
  }

  private static String defineRankings(int rankingCount, int limit) {
    return IntStream.range(0, rankingCount)
        .mapToObj(
            index ->
                "CREATE MATERIALIZED VIEW top_%s AS SELECT * FROM v ORDER BY version DESC LIMIT %s;"
                    .formatted(index, limit))
        .collect(Collectors.joining());
  }

  private void fillPastWindows(int windowCount, int sellerCount) {
    for (int age = windowCount; age > 0; age--) {
      for (int seller = 1; seller <= sellerCount; seller++) {
        fixture.setVersion(seller, "s" + seller, Long.toString(START_MILLIS - age * 1_000L));
      }
      fixture.runFor(20 * MILLISECOND);
    }
  }

  /** Returns the first result whose time follows this call. */
  private TopResult waitUntilCurrent(int ranking, long windowStartMillis, int rowCount) {
    long startMillis = fixture.getWallMillis();
    while (true) {
      TopResult result = fixture.readTop(ranking, windowStartMillis, rowCount);
      if (result.rankedThroughMillis() > startMillis) {
        return result;
      }
      assertThat(fixture.getWallMillis()).isLessThan(startMillis + 20_000);
    }
  }
}
