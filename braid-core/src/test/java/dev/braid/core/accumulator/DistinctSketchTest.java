package dev.braid.core.accumulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.datasketches.hll.HllSketch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DistinctSketchTest {
  private final DistinctSketch sketch = new DistinctSketch(false);
  private final DistinctSketch monotonicSketch = new DistinctSketch(true);
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 400, 1023, 1024, 1025, 3000, 50_000})
  void blobDependsOnlyOnTheSetOfValues(int valueCount) {
    List<byte[]> blobs = createBlobs(valueCount);
    byte[] expected = blobs.stream().reduce(sketch::mergeBlobs).orElseThrow();

    for (int trial = 0; trial < 5; trial++) {
      List<byte[]> repeated = new ArrayList<>(blobs);
      random.ints(valueCount, 0, valueCount).forEach(index -> repeated.add(blobs.get(index)));
      Collections.shuffle(repeated, random);
      assertThat(mergeTree(repeated)).isEqualTo(expected);
    }
    assertThat(blobs).containsExactlyElementsOf(createBlobs(valueCount));
  }

  @ParameterizedTest
  @ValueSource(ints = {1024, 5000, 20_000, 300_000})
  void largeCountIsTheCompositeEstimateOfTheLibrarysOwnSketch(int valueCount) {
    HllSketch reference = new HllSketch(12);
    IntStream.range(0, valueCount).forEach(index -> reference.update("user-" + index));

    assertThat(countValues(valueCount))
        .isEqualTo(Math.round(reference.getCompositeEstimate()))
        .isCloseTo(valueCount, withinPercentage(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 385, 1023})
  void smallCountIsExact(int valueCount) {
    assertThat(countValues(valueCount)).isEqualTo(valueCount);
  }

  /** A new version of the library must not change what stored sketches mean. */
  @Test
  void storedFormatAndEstimateAreStable() {
    assertThat(HexFormat.of().formatHex(mergeTree(createBlobs(2)))).isEqualTo("76422c064bbb4c0a");
    assertThat(countValues(100_000)).isEqualTo(100_365);
    assertThat(
            new ByteReader(monotonicSketch.computeResult(mergeTree(createBlobs(5000)))).readLong())
        .isEqualTo(4937);
  }

  @ParameterizedTest
  @CsvSource({"40, 1500", "1, 200000"})
  void estimateIsCloseAndDoesNotFallWhenAValueIsAdded(int setCount, int valueCount) {
    List<byte[]> blobs = createBlobs(setCount * valueCount);
    for (int start = 0; start < blobs.size(); start += valueCount) {
      byte[] union = blobs.get(start);
      long[] counts = new long[valueCount];
      for (int index = 0; index < valueCount; index++) {
        union = monotonicSketch.mergeBlobs(union, blobs.get(start + index));
        counts[index] = new ByteReader(monotonicSketch.computeResult(union)).readLong();
        assertThat(counts[index]).isCloseTo(index + 1, withinPercentage(5));
      }
      assertThat(counts).isSorted();
    }
  }

  @Test
  void estimateOfAnEarlierReleaseStaysWithinItsErrorWhereItStopsBeingExact() {
    List<byte[]> blobs = createBlobs(10 * 1024);
    for (int start = 0; start < blobs.size(); start += 1024) {
      assertThat(countBlobs(blobs.subList(start, start + 1024)))
          .isCloseTo(1024, withinPercentage(3 * 1.6));
    }
  }

  private long countValues(int valueCount) {
    return countBlobs(createBlobs(valueCount));
  }

  private long countBlobs(List<byte[]> blobs) {
    return new ByteReader(sketch.computeResult(mergeTree(blobs))).readLong();
  }

  private byte[] mergeTree(List<byte[]> blobs) {
    if (blobs.size() == 1) {
      return blobs.get(0);
    }
    int split = 1 + random.nextInt(blobs.size() - 1);
    return sketch.mergeBlobs(
        mergeTree(blobs.subList(0, split)), mergeTree(blobs.subList(split, blobs.size())));
  }

  private static List<byte[]> createBlobs(int valueCount) {
    List<byte[]> blobs = new ArrayList<>();
    for (int index = 0; index < valueCount; index++) {
      byte[] value = ("user-" + index).getBytes(UTF_8);
      ByteWriter blob = new ByteWriter();
      DistinctSketch.writeSketch(value, 0, value.length, blob);
      blobs.add(blob.toByteArray());
    }
    return blobs;
  }
}
