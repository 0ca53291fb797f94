package dev.braid.server.api;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.connectors.kafka.LiveRowOffsets;
import dev.braid.core.placement.TopicRetention;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RetentionPlannerTest {
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);
  private static final long WEEK_MILLIS = 7 * DAY_MILLIS;
  private static final long NOW_MILLIS = 1000 * DAY_MILLIS;
  private static final TopicRetention INITIAL = new TopicRetention("id", 0, 0, 0, List.of());

  @Test
  void retentionStaysADayAheadOfTheOldestLiveRow() {
    assertThat(RetentionPlanner.computeRetentionMillis(WEEK_MILLIS, 5 * DAY_MILLIS))
        .isEqualTo(WEEK_MILLIS);
    for (int ageDays = 6; ageDays <= 900; ageDays++) {
      long retentionMillis =
          RetentionPlanner.computeRetentionMillis(WEEK_MILLIS, ageDays * DAY_MILLIS);
      assertThat(retentionMillis).isGreaterThan((ageDays + 1) * DAY_MILLIS);
      assertThat(
              RetentionPlanner.findConfiguredMillis(
                  INITIAL.withConfiguredMillis(WEEK_MILLIS), retentionMillis))
          .isEqualTo(WEEK_MILLIS);
    }
  }

  @Test
  void retentionCoversAWindowInTheFarFuture() {
    long retentionMillis = RetentionPlanner.computeRetentionMillis(WEEK_MILLIS, 40 * DAY_MILLIS);

    assertThat(retentionMillis).as("retention.ms").isGreaterThan(40 * DAY_MILLIS);
  }

  /** The last check precedes a month in which no coordinator runs, and no window expires. */
  @Test
  void retentionOutlastsAStopOfTheJob() {
    long retentionMillis = RetentionPlanner.computeRetentionMillis(WEEK_MILLIS, DAY_MILLIS);

    expectFailure(
        "A very old row of an unexpired window is deleted and repeated",
        "retention.ms",
        () -> assertThat(retentionMillis).as("retention.ms").isGreaterThan(31 * DAY_MILLIS));
  }

  @Test
  void everyRowCountsAsLiveOnceAnOwnerIsSilentInTwoChecks() {
    assertThat(RetentionPlanner.assumeOldestLiveRowMillis(0)).isEmpty();
    assertThat(RetentionPlanner.assumeOldestLiveRowMillis(30_000)).contains(0L);
  }

  @Test
  void operatorsChangeReplacesTheConfiguredRetention() {
    assertThat(
            RetentionPlanner.findConfiguredMillis(
                INITIAL.withConfiguredMillis(WEEK_MILLIS), 2 * WEEK_MILLIS))
        .isEqualTo(2 * WEEK_MILLIS);
  }

  @Test
  void storedSampleRevealsADeletionAfterARestart() {
    TopicRetention stored = RetentionPlanner.updateSample(INITIAL, createSample(NOW_MILLIS, 0, 10));
    LiveRowOffsets earlier = LiveRowOffsets.ofStoredSample(stored);

    assertThat(
            createSample(NOW_MILLIS + DAY_MILLIS, 11, 20)
                .listPrematureDeletions(earlier, List.of(0L)))
        .containsExactly(0);
    assertThat(
            createSample(NOW_MILLIS + WEEK_MILLIS, 11, 20)
                .listPrematureDeletions(earlier, List.of(0L)))
        .isEmpty();
  }

  @Test
  void sampleIsStoredAgainOnlyIfItIsOldOrADeletionHasPassedIt() {
    TopicRetention stored = RetentionPlanner.updateSample(INITIAL, createSample(NOW_MILLIS, 0, 10));

    assertThat(RetentionPlanner.updateSample(stored, createSample(NOW_MILLIS + 10_000, 10, 20)))
        .isEqualTo(stored);
    assertThat(RetentionPlanner.updateSample(stored, createSample(NOW_MILLIS + 30_000, 10, 10)))
        .isEqualTo(stored);
    assertThat(
            RetentionPlanner.updateSample(stored, createSample(NOW_MILLIS + 10_000, 11, 20))
                .liveOffsets())
        .containsExactly(20L);
    assertThat(
            RetentionPlanner.updateSample(stored, createSample(NOW_MILLIS + DAY_MILLIS, 0, 20))
                .liveOffsets())
        .containsExactly(20L);
  }

  @Test
  void onlyRowsThatWereLiveAtTheLastCheckCountAsLostAfterARestart() {
    TopicRetention stored = INITIAL;
    for (long check = 0; check <= 4; check++) {
      stored =
          RetentionPlanner.updateSample(
              stored, createSample(NOW_MILLIS + check * 30_000, 0, check * 100));
    }
    LiveRowOffsets earlier = LiveRowOffsets.ofStoredSample(stored);

    assertThat(
            createSample(NOW_MILLIS + DAY_MILLIS, 400, 500)
                .listPrematureDeletions(earlier, List.of(0L)))
        .isEmpty();
    assertThat(
            createSample(NOW_MILLIS + DAY_MILLIS, 401, 500)
                .listPrematureDeletions(earlier, List.of(0L)))
        .containsExactly(0);
  }

  /** The windows of offsets 10 to 19 expire 5 s after the sample, and are deleted after that. */
  @Test
  void rowsThatExpiredAfterTheLastSampleDoNotCountAsLost() {
    TopicRetention stored = RetentionPlanner.updateSample(INITIAL, createSample(NOW_MILLIS, 0, 10));
    stored = RetentionPlanner.updateSample(stored, createSample(NOW_MILLIS + 5000, 0, 20));

    List<Integer> partitions =
        createSample(NOW_MILLIS + DAY_MILLIS, 20, 30)
            .listPrematureDeletions(LiveRowOffsets.ofStoredSample(stored), List.of(0L));

    expectFailure(
        "A deletion of rows that have just expired is reported as a loss",
        "Expecting empty but was: [0]",
        () -> assertThat(partitions).isEmpty());
  }

  @Test
  void deletionBeforeAnExtensionIsNotPremature() {
    LiveRowOffsets earlier =
        new LiveRowOffsets(List.of(0L), NOW_MILLIS, 10_000, NOW_MILLIS - 5000, List.of(10L));

    assertThat(
            createSample(NOW_MILLIS + 30_000, 11, 20).listPrematureDeletions(earlier, List.of(0L)))
        .isEmpty();
  }

  private static LiveRowOffsets createSample(
      long timeMillis, long logStartOffset, long liveOffset) {
    return new LiveRowOffsets(
        List.of(logStartOffset), timeMillis, WEEK_MILLIS, timeMillis - 5000, List.of(liveOffset));
  }
}
