package dev.braid.core.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.connector.OffsetRanges;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OffsetRangesTest {
  private static final int PARTITION_COUNT = 2;
  private static final int END_OFFSET = 24;

  @Test
  void unionsAndDifferencesMatchThoseOfABitSet() {
    SplittableRandom random = new SplittableRandom(1);
    OffsetRanges ranges = OffsetRanges.NONE;
    BitSet expected = new BitSet();
    for (int round = 0; round < 2000; round++) {
      long[] fromOffsets = random.longs(PARTITION_COUNT, 0, END_OFFSET).toArray();
      long[] toOffsets = random.longs(PARTITION_COUNT, 0, END_OFFSET).toArray();
      OffsetRanges operand = OffsetRanges.ofRange(fromOffsets, toOffsets);
      boolean isUnion = random.nextBoolean();

      ranges = isUnion ? ranges.addRanges(operand) : ranges.subtractRanges(operand);

      setBits(expected, fromOffsets, toOffsets, isUnion);
      assertThat(listOffsets(ranges)).isEqualTo(expected);
      assertThat(ranges.containsRanges(operand))
          .isEqualTo(ranges.containsRange(fromOffsets, toOffsets))
          .isEqualTo(isUnion || operand.isEmpty());
    }
  }

  @Test
  void limitOnTheRangeCountKeepsTheLongestRanges() {
    OffsetRanges ranges =
        createRange(0, 2).addRanges(createRange(4, 5)).addRanges(createRange(7, 10));

    assertThat(listOffsets(ranges.selectLongestRanges(2)).stream()).containsExactly(0, 1, 7, 8, 9);
  }

  @Test
  void rangeFollowsOneThatEndsAtItsStart() {
    assertThat(createRange(4, 6).followsRanges(createRange(1, 4))).isTrue();
    assertThat(createRange(4, 6).followsRanges(createRange(1, 5))).isFalse();
  }

  @Test
  void extensionCoversSkippedOffsetsButNoEmptyPartition() {
    OffsetRanges ranges = createRange(2, 3).addRanges(createRange(4, 5));

    assertThat(listOffsets(ranges.extendFirstRanges(new long[] {7, 7})).stream())
        .containsExactly(2, 3, 4, 5, 6);
  }

  private static OffsetRanges createRange(long fromOffset, long toOffset) {
    return OffsetRanges.ofRange(new long[] {fromOffset}, new long[] {toOffset});
  }

  private static BitSet listOffsets(OffsetRanges ranges) {
    BitSet offsets = new BitSet();
    for (OffsetRanges rest = ranges;
        !rest.isEmpty();
        rest = rest.subtractRanges(OffsetRanges.ofPrefix(rest.getFirstEndOffsets()))) {
      setBits(offsets, rest.getFirstStartOffsets(), rest.getFirstEndOffsets(), true);
    }
    return offsets;
  }

  private static void setBits(BitSet bits, long[] fromOffsets, long[] toOffsets, boolean value) {
    for (int partition = 0; partition < fromOffsets.length; partition++) {
      for (long offset = fromOffsets[partition]; offset < toOffsets[partition]; offset++) {
        bits.set(partition * END_OFFSET + (int) offset, value);
      }
    }
  }
}
