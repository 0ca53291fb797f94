package dev.braid.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecodingLimitsTest {
  @ParameterizedTest
  @CsvSource({"1, 2000, 1", "25, 20, 1", "25, 250, 2", "3, 2000, 3", "25, 2000, 8"})
  void batchesGrowWithTheIntervalAsFarAsMemoryPermits(
      long intervalFactor, long areaMebibytes, int expectedFactor) {
    assertThat(DecodingLimits.computeBatchFactor(intervalFactor, areaMebibytes << 20))
        .isEqualTo(expectedFactor);
  }
}
