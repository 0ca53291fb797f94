package dev.braid.core.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.plan.InputRules;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HotKeyDetectorTest {
  private static final long BLOCK_SIZE = HotKeyPolicy.DEFAULT.blockSize();
  private static final long HOT_HASH = -7;
  private static final HotKeyThreshold THRESHOLD = new HotKeyThreshold(HotKeyPolicy.DEFAULT, 8);

  @Test
  void sampledOffsetsMatchTheStoredFormat() {
    HotKeyDetector detector = new HotKeyDetector(THRESHOLD, 1, 0);

    assertThat(
            LongStream.range(0, 40)
                .filter(offset -> detector.computeSampleBit(offset) == 1)
                .toArray())
        .containsExactly(1, 3, 5, 10, 11, 16, 21, 26, 27, 29, 36);
  }

  @Test
  void keyIsHotOnlyInTheBlockAfterTheOneThatItDominates() {
    HotKeyDetector detector = new HotKeyDetector(THRESHOLD, 1, 0);
    readOffsets(detector, 0, BLOCK_SIZE, HotKeyDetectorTest::getSkewedHash);
    readOffsets(detector, BLOCK_SIZE, 2 * BLOCK_SIZE, offset -> offset);

    assertThat(listHotBlocks(detector, 0, 2)).containsExactly(1);
    assertThat(LongStream.range(0, BLOCK_SIZE))
        .noneMatch(hash -> detector.getHistory().getHotSet(1).contains(0, hash));
  }

  @Test
  void blockThatStartsBeforeTheJobMakesNoKeyHot() {
    HotKeyDetector detector = new HotKeyDetector(THRESHOLD, 1, 1);
    readOffsets(detector, 1, 2 * BLOCK_SIZE, HotKeyDetectorTest::getSkewedHash);

    assertThat(listHotBlocks(detector, 0, 2)).containsExactly(2);
  }

  @Test
  void checkpointInsideABlockKeepsItsSample() {
    HotKeyDetector detector = new HotKeyDetector(THRESHOLD, 1, 0);
    readOffsets(detector, 0, BLOCK_SIZE / 2, HotKeyDetectorTest::getSkewedHash);
    ByteWriter checkpoint = new ByteWriter();
    detector.captureState().writeTo(checkpoint);

    HotKeyDetector restored =
        new HotKeyDetector(
            THRESHOLD, StoredHotKeys.readFrom(new ByteReader(checkpoint.toByteArray())), 0);
    readOffsets(restored, BLOCK_SIZE / 2, BLOCK_SIZE, offset -> offset);

    assertThat(listHotBlocks(restored, 0, 1)).containsExactly(1);
  }

  @Test
  void discardingKeepsTheRunThatReachesTheGivenBlock() {
    HotKeyDetector detector = new HotKeyDetector(THRESHOLD, 1, 0);
    readOffsets(detector, 0, 5 * BLOCK_SIZE, HotKeyDetectorTest::getSkewedHash);

    detector.getHistory().discardBefore(3);

    assertThat(listHotBlocks(detector, 3, 5)).containsExactly(3, 4, 5);
    assertThatThrownBy(() -> detector.getHistory().getHotSet(0)).hasMessageContaining("block 0");
  }

  /** The hot key starts as late as it can, so every one of its records is needed. */
  @ParameterizedTest
  @CsvSource({"V1, 2", "V1, 24", "V1, 48", "V1, 49", "V2, 2", "V2, 6", "V2, 7"})
  void limitOfAHoppingSampleChangesNoHotSet(InputRules rules, int windowCount) {
    for (long firstHotOffset = 0; firstHotOffset < BLOCK_SIZE; firstHotOffset += 3) {
      HotKeyDetector expected = new HotKeyDetector(THRESHOLD, 1, 0);
      readWindows(expected, 0, BLOCK_SIZE, windowCount, firstHotOffset);
      expected.completeBlock(0, rules);
      HotKeyDetector limited = new HotKeyDetector(THRESHOLD, 1, 0);
      for (long fromOffset : new long[] {0, BLOCK_SIZE / 2}) {
        limited.limitSample(0, windowCount, 0, rules);
        readWindows(limited, fromOffset, fromOffset + BLOCK_SIZE / 2, windowCount, firstHotOffset);
        ByteWriter checkpoint = new ByteWriter();
        limited.captureState().writeTo(checkpoint);
        limited =
            new HotKeyDetector(
                THRESHOLD, StoredHotKeys.readFrom(new ByteReader(checkpoint.toByteArray())), 0);
      }
      limited.completeBlock(0, rules);

      HotSet expectedSet = expected.getHistory().getHotSet(1);
      assertThat(limited.getHistory().getHotSet(1).hasSameKeys(expectedSet))
          .as("equal hot sets for a key from offset %d on", firstHotOffset)
          .isTrue();
      if (expectedSet.countKeys() == 0) {
        break;
      }
    }
  }

  private static void readWindows(
      HotKeyDetector detector,
      long fromOffset,
      long toOffset,
      int windowCount,
      long firstHotOffset) {
    for (long offset = fromOffset; offset < toOffset; offset++) {
      for (int window = 0; window < windowCount * detector.computeSampleBit(offset); window++) {
        detector.addSample(0, Math.min(offset, firstHotOffset) * windowCount + window);
      }
    }
  }

  /** One key has a quarter of the offsets, and every other offset has a key of its own. */
  private static long getSkewedHash(long offset) {
    return offset % 4 == 0 ? HOT_HASH : offset;
  }

  private static void readOffsets(
      HotKeyDetector detector, long fromOffset, long toOffset, LongUnaryOperator keyHashes) {
    for (long offset = fromOffset; offset < toOffset; offset++) {
      if (detector.computeSampleBit(offset) == 1) {
        detector.addSample(0, keyHashes.applyAsLong(offset));
      }
      if ((offset + 1) % BLOCK_SIZE == 0) {
        detector.completeBlock(offset / BLOCK_SIZE, InputRules.V1);
      }
    }
  }

  private static long[] listHotBlocks(HotKeyDetector detector, long firstBlock, long lastBlock) {
    return LongStream.rangeClosed(firstBlock, lastBlock)
        .filter(block -> detector.getHistory().getHotSet(block).contains(0, HOT_HASH))
        .toArray();
  }
}
