package dev.braid.cli.pollenfeed;

/** One row for each key from 0 to {@code keyCount - 1}, at first {@link Row#ABSENT}. */
final class RowArray {
  private static final int WORDS_PER_ROW = 5;

  private final long[] words;

  RowArray(int keyCount) {
    words = new long[Math.multiplyExact(keyCount, WORDS_PER_ROW)];
  }

  int getKeyCount() {
    return words.length / WORDS_PER_ROW;
  }

  Row getRow(int key) {
    int offset = key * WORDS_PER_ROW;
    return new Row(
        words[offset], words[offset + 1], words[offset + 2], words[offset + 3], words[offset + 4]);
  }

  void setRow(int key, Row row) {
    int offset = key * WORDS_PER_ROW;
    words[offset] = row.clicks();
    words[offset + 1] = row.carts();
    words[offset + 2] = row.payments();
    words[offset + 3] = row.revenueCents();
    words[offset + 4] = row.version();
  }
}
