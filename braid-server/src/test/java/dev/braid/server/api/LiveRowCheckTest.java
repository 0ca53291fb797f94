package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LiveRowCheckTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  /** The topic's {@code retention.ms} is the minimum, {@code lifetimeMillis}. */
  @ParameterizedTest
  @CsvSource({
    "6000, 20000, false",
    "6000, 50000, true",
    "3600000, 4510000, false",
    "3600000, 5000000, true"
  })
  void deletedRowIsRewrittenOnlyIfItOutlivesTheNormalLagOfExpiry(
      long lifetimeMillis, long rowAgeMillis, boolean isRewritten) {
    long throughMillis =
        LiveRowCheck.computeRewriteThroughMillis(
            lifetimeMillis, NOW_MILLIS - lifetimeMillis, NOW_MILLIS);

    assertThat(NOW_MILLIS - rowAgeMillis <= throughMillis).isEqualTo(isRewritten);
  }
}
