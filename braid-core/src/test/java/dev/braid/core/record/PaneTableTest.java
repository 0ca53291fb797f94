package dev.braid.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.accumulator.DistinctSketch;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.WindowPlan;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PaneTableTest {
  private static final RowLayout LAYOUT =
      new RowLayout(1, 1, 1, 0, List.of(new DistinctSketch(true)));
  private static final long SLIDE_MILLIS = 1000;

  private record Row(long[] words, byte[][] blobs) {}

  @Test
  void windowsOfPanesEqualTheWindowsOfSingleEvents() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      int windowsPerEvent = 2 + random.nextInt(20);
      PaneTable table =
          new PaneTable(
              LAYOUT,
              new WindowPlan(Expression.TRUE, windowsPerEvent * SLIDE_MILLIS, SLIDE_MILLIS, 0, 0));
      checkBatch(table, windowsPerEvent, random);
      checkBatch(table, windowsPerEvent, random);
    }
  }

  /** The times are unordered, have gaps, and lie on both sides of zero. */
  private static void checkBatch(PaneTable table, int windowsPerEvent, Random random) {
    List<String> keyFormats =
        random.nextBoolean() ? List.of("%d") : List.of("[\"a,1\",%d]", "[\"a\",1,%d]", "[null,%d]");
    int maxPane = 1 + random.nextInt(100);
    Map<String, Row> expected = new TreeMap<>();
    for (int eventCount = random.nextInt(100); eventCount > 0; eventCount--) {
      String format = keyFormats.get(random.nextInt(keyFormats.size()));
      long startMillis = random.nextInt(-maxPane, maxPane) * SLIDE_MILLIS;
      ByteWriter sketch = new ByteWriter();
      DistinctSketch.writeSketch(new byte[] {(byte) random.nextInt()}, 0, 1, sketch);
      Row delta =
          new Row(
              new long[] {1, random.nextLong(), 0, 1, random.nextLong()},
              new byte[][] {random.nextBoolean() ? null : sketch.toByteArray()});
      byte[] key = format.formatted(startMillis).getBytes(UTF_8);
      table.addDelta(key, 0, key.length, delta.words(), delta.blobs());
      for (int index = 0; index < windowsPerEvent; index++) {
        Row row =
            expected.computeIfAbsent(
                format.formatted(startMillis - index * SLIDE_MILLIS),
                unused -> new Row(new long[LAYOUT.getWidth()], new byte[1][]));
        LAYOUT.merge(row.words(), 0, delta.words(), 0);
        LAYOUT.mergeBlobs(row.blobs(), delta.blobs(), 0);
      }
    }
    assertThat(table.getMaxWindowCount()).isGreaterThanOrEqualTo(expected.size());
    table.drainWindows(
        0,
        (view, key, offset, length, words, blobs) -> {
          Row row = Objects.requireNonNull(expected.remove(new String(key, offset, length, UTF_8)));
          assertThat(words).isEqualTo(row.words());
          assertThat(blobs[0]).isEqualTo(row.blobs()[0]);
        });
    assertThat(expected).isEmpty();
  }
}
