package dev.braid.core.sink;

import dev.braid.state.table.KeyHash;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Identifies a row among the records of its key. It leaves out the columns that were appended to
 * the view later, so that a sink still recognizes the rows that it wrote without them (R10).
 */
final class ValueHash {
  private ValueHash() {}

  /**
   * Hashes the JSON object in the first {@code length} bytes of {@code json}.
   *
   * @param columnCount see {@link ResultTopic#comparedColumnCount}
   */
  static long hashValue(byte[] json, int length, int columnCount) {
    if (columnCount == 0) {
      return KeyHash.hashKey(json, 0, length);
    }
    int versionOffset = length;
    while (versionOffset > 0 && json[versionOffset - 1] != ',') {
      versionOffset--;
    }
    return HashCommon.mix(KeyHash.hashKey(json, 0, findColumnsEnd(json, length, columnCount)))
        + KeyHash.hashKey(json, versionOffset, length - versionOffset);
  }

  /** A row's values are scalars, so each comma outside a string ends a column. */
  private static int findColumnsEnd(byte[] json, int length, int columnCount) {
    boolean isInString = false;
    int remainingCount = columnCount;
    for (int position = 0; position < length; position += json[position] == '\\' ? 2 : 1) {
      isInString ^= json[position] == '"';
      if (!isInString && json[position] == ',' && --remainingCount == 0) {
        return position;
      }
    }
    return length;
  }
}
