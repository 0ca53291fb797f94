package dev.braid.core.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.metadata.StoredResultState;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WindowOffsetsTest {
  @Test
  void truncationNeverHidesAWindowWithARowInTheLostTail() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 200; round++) {
      long[] endMillis =
          LongStream.range(0, 300)
              .map(offset -> offset - random.nextInt(4) * (long) random.nextInt(4))
              .toArray();
      int keptCount = random.nextInt(endMillis.length);

      assertThat(recordRows(endMillis).truncateAt(keptCount, 0))
          .isLessThanOrEqualTo(
              Arrays.stream(endMillis, keptCount, endMillis.length).min().orElseThrow());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 100, 1_000})
  void reportedRangeStaysProportionalToTheLostTail(int lostCount) {
    int rowCount = 100_000;
    WindowOffsets offsets = recordRows(LongStream.range(0, rowCount).toArray());

    assertThat(rowCount - offsets.truncateAt(rowCount - lostCount, 0))
        .isBetween((long) lostCount, 10L * lostCount);
  }

  /** The row at each offset has the window end at that index of {@code endMillis}. */
  private static WindowOffsets recordRows(long[] endMillis) {
    WindowOffsets offsets = new WindowOffsets();
    for (int offset = 0; offset < endMillis.length; offset++) {
      offsets.addEntry(new StoredResultState.Entry(endMillis[offset], offset + 1L, 0, 0));
    }
    return offsets;
  }
}
