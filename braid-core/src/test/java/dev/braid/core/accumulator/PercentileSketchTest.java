package dev.braid.core.accumulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PercentileSketchTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 100, 20_000})
  void everyPercentileIsWithinOnePercentAndIndependentOfTheMergeOrder(int valueCount) {
    long[] values =
        LongStream.generate(() -> random.nextLong() >> random.nextInt(Long.SIZE))
            .limit(valueCount)
            .sorted()
            .toArray();
    byte[] blob = mergeRandomly(values);

    assertThat(blob).isEqualTo(mergeRandomly(values)).hasSizeLessThan(60 << 10);
    for (int percent = 0; percent <= 100; percent++) {
      assertPercentile(blob, percent, values[Math.max(0, (percent * valueCount + 99) / 100 - 1)]);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -129, -1, 0, 127, 128, 255, 256, Long.MAX_VALUE})
  void valueAtABoundaryIsWithinOnePercent(long value) {
    assertPercentile(mergeRandomly(value, value), 50, value);
  }

  private static void assertPercentile(byte[] blob, int percent, long expected) {
    double actual =
        (double) new ByteReader(new PercentileSketch(percent, 2).computeResult(blob)).readLong();
    assertThat(Math.abs(actual - expected)).isLessThanOrEqualTo(Math.abs(expected * 0.01));
  }

  private byte[] mergeRandomly(long... values) {
    List<byte[]> blobs = new ArrayList<>();
    for (long value : values) {
      ByteWriter blob = new ByteWriter();
      PercentileSketch.writeSketch(value, blob);
      blobs.add(blob.toByteArray());
    }
    while (blobs.size() > 1) {
      byte[] removed = blobs.remove(random.nextInt(blobs.size()));
      int index = random.nextInt(blobs.size());
      blobs.set(index, new PercentileSketch(0, 0).mergeBlobs(blobs.get(index), removed));
    }
    return blobs.get(0);
  }
}
