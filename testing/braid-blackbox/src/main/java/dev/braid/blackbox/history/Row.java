package dev.braid.blackbox.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.BitSet;
import java.util.StringJoiner;

/**
 * A published row.
 *
 * @param indexRanges the indexes of the covered events, as half-open ranges: {@code 0-12,14-15}
 * @param completeThroughMicros 0 if the row has no such time
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Row(
    long version, long eventCount, long amount, String indexRanges, long completeThroughMicros) {

  public static String formatRanges(BitSet indexes) {
    StringJoiner ranges = new StringJoiner(",");
    for (int start = indexes.nextSetBit(0); start >= 0; ) {
      int end = indexes.nextClearBit(start);
      ranges.add(start + "-" + end);
      start = indexes.nextSetBit(end);
    }
    return ranges.toString();
  }

  public BitSet parseIndexes() {
    BitSet indexes = new BitSet();
    for (String range : indexRanges.split(",", -1)) {
      int dash = range.indexOf('-');
      if (dash > 0) {
        indexes.set(
            Integer.parseInt(range, 0, dash, 10),
            Integer.parseInt(range, dash + 1, range.length(), 10));
      }
    }
    return indexes;
  }
}
