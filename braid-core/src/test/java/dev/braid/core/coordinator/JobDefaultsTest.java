package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobDefaultsTest {
  @ParameterizedTest
  @CsvSource({
    "4, 500, , 4",
    "4, 8, 6, 4",
    "64, 128, , 32",
    "16, 128, , 16",
    "2000, 200, , 250",
    "272, 64, 2400, 32",
    "272, 64, 2399, 34"
  })
  void resultPartitionsFollowTheInputAndDivideTheOwners(
      int workerCount, int inputPartitionCount, Integer aggregateCount, int expectedCount) {
    assertThat(
            JobDefaults.chooseResultPartitionCount(
                workerCount, inputPartitionCount, aggregateCount))
        .isEqualTo(expectedCount);
  }
}
