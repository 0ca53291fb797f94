package dev.braid.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.plan.InputRules;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HotKeyThresholdTest {
  private static final int BLOCK_SIZE = HotKeyPolicy.DEFAULT.blockSize();
  private static final int BLOCK_COUNT = 50;
  private static final long START_MILLIS = 1_800_000_000_000L;

  @ParameterizedTest
  @CsvSource({"V1, 8, 11", "V2, 1, 77", "V2, 8, 77", "V2, 32, 31", "V2, 19000, 11"})
  void countByShareMatchesTheStoredFormat(InputRules rules, int aggregateCount, int expectedCount) {
    assertThat(createThreshold(aggregateCount).computeCountByShare(512, rules))
        .isEqualTo(expectedCount);
  }

  @Test
  void countByRateMatchesTheStoredFormat() {
    LongList timestamps = LongList.of(9_000, -1, 1_000, 0, 4_100, 2_000, 3_000, 5_100, 500);

    assertThat(createThreshold(8).computeCountByRate(timestamps, InputRules.V2)).isEqualTo(21);
    assertThat(createThreshold(8).computeCountByRate(timestamps, InputRules.V1)).isZero();
  }

  @Test
  void releasedRulesSplitAllOfTwentySlowKeys() {
    assertThat(countHotKeys(InputRules.V1, 8, this::drawOneOfTwentyKeys, createTimestamps(100)))
        .allMatch(count -> count >= 19);
  }

  @ParameterizedTest
  @CsvSource({"8, 100", "19000, 100", "8, 1000000"})
  void twentyEvenKeysAreNotWorthSplitting(int aggregateCount, int eventsPerSecond) {
    assertThat(
            countHotKeys(
                InputRules.V2,
                aggregateCount,
                this::drawOneOfTwentyKeys,
                createTimestamps(eventsPerSecond)))
        .containsOnly(0);
  }

  @Test
  void twentyFastKeysAreSplitAmongManyOwners() {
    assertThat(countHotKeys(InputRules.V2, 1000, this::drawOneOfTwentyKeys, createTimestamps(3000)))
        .allMatch(count -> count >= 19);
  }

  @ParameterizedTest
  @CsvSource({"1, 100", "8, 100", "8, 1000000", "19000, 3000"})
  void keyWithAQuarterOfTheEventsIsSplit(int aggregateCount, int eventsPerSecond) {
    assertThat(
            countHotKeys(
                InputRules.V2,
                aggregateCount,
                this::drawFlashSaleKey,
                createTimestamps(eventsPerSecond)))
        .containsOnly(1);
  }

  @Test
  void wrongClocksOfSomeProducersChangeNoDecision() {
    for (int eventsPerSecond : new int[] {10, 1000}) {
      LongUnaryOperator correct = createTimestamps(eventsPerSecond);
      LongUnaryOperator timestamps =
          offset ->
              switch ((int) (offset % 10)) {
                case 0 -> 0;
                case 1 -> Long.MAX_VALUE;
                default -> correct.applyAsLong(offset);
              };

      assertThat(countHotKeys(InputRules.V2, 8, this::drawFlashSaleKey, timestamps))
          .containsOnly(eventsPerSecond == 10 ? 0 : 1);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, START_MILLIS})
  void shareAloneDecidesWithUnusableTimestamps(long timestamp) {
    assertThat(countHotKeys(InputRules.V2, 8, this::drawFlashSaleKey, offset -> timestamp))
        .containsOnly(1);
  }

  private long drawOneOfTwentyKeys(Random random) {
    return random.nextInt(20);
  }

  private long drawFlashSaleKey(Random random) {
    return random.nextInt(4) == 0 ? 0 : random.nextLong();
  }

  private static HotKeyThreshold createThreshold(int aggregateCount) {
    return new HotKeyThreshold(HotKeyPolicy.DEFAULT, aggregateCount);
  }

  private static LongUnaryOperator createTimestamps(int eventsPerSecond) {
    return offset -> START_MILLIS + offset * 1000 / eventsPerSecond;
  }

  /**
   * Returns each hot set's size. The detector is restored from a checkpoint before it derives one.
   */
  private static List<Integer> countHotKeys(
      InputRules rules,
      int aggregateCount,
      ToLongFunction<Random> keyHashes,
      LongUnaryOperator timestamps) {
    HotKeyThreshold threshold = createThreshold(aggregateCount);
    HotKeyDetector detector = new HotKeyDetector(threshold, 1, 0);
    Random random = new Random(1);
    List<Integer> hotKeyCounts = new ArrayList<>();
    for (long block = 0; block < BLOCK_COUNT; block++) {
      for (long offset = block * BLOCK_SIZE; offset < (block + 1) * BLOCK_SIZE; offset++) {
        if (detector.computeSampleBit(offset) == 1) {
          detector.addSample(0, keyHashes.applyAsLong(random));
          detector.addTimestamps(new long[] {timestamps.applyAsLong(offset)}, 1);
        }
      }
      ByteWriter checkpoint = new ByteWriter();
      detector.captureState().writeTo(checkpoint);
      detector =
          new HotKeyDetector(
              threshold, StoredHotKeys.readFrom(new ByteReader(checkpoint.toByteArray())), 0);
      detector.completeBlock(block, rules);
      hotKeyCounts.add(detector.getHistory().getHotSet(block + 1).countKeys());
    }
    return hotKeyCounts;
  }
}
