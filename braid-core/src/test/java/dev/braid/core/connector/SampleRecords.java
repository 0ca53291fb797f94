package dev.braid.core.connector;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.LongFunction;

/** Input records of the main job, for the tests of this module. */
public final class SampleRecords {
  private SampleRecords() {}

  public static String formatClick(String seller, String item) {
    return "{\"type\":\"click\",\"seller_id\":\"" + seller + "\",\"item_id\":\"" + item + "\"}";
  }

  /** Returns a batch of {@code [fromOffset, toOffset)} with a record at each of {@code offsets}. */
  public static RecordBatch createBatch(
      long[] offsets, long fromOffset, long toOffset, LongFunction<String> valueSource) {
    byte[][] values =
        Arrays.stream(offsets)
            .mapToObj(valueSource)
            .map(value -> value.getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
    int[] lengths = Arrays.stream(values).mapToInt(value -> value.length).toArray();
    return new RecordBatch(
        fromOffset,
        toOffset,
        /* leaderEpoch= */ 0,
        offsets.length,
        offsets,
        /* timestamps= */ new long[offsets.length],
        values,
        new int[offsets.length],
        lengths);
  }
}
