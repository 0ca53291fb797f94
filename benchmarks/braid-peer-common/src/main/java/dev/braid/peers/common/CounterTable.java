package dev.braid.peers.common;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** Sums rows by key without allocation: rows in insertion order, and an open-addressing index. */
final class CounterTable {
  private static final int WORDS_PER_ROW = 8;
  private static final int INITIAL_ROW_CAPACITY = 1 << 8;
  private static final int ROW_INDEX_BITS = 24;

  /** The most rows that a table can hold. */
  static final int MAX_ROW_COUNT = 1 << ROW_INDEX_BITS;

  private final CounterRow drainedRow = new CounterRow();
  private long[] words = new long[INITIAL_ROW_CAPACITY * WORDS_PER_ROW];

  /** Zero, or a row's index plus one. At most half of the slots are used. */
  private int[] slots = new int[2 * INITIAL_ROW_CAPACITY];

  private int rowCount;

  int getRowCount() {
    return rowCount;
  }

  void addRow(CounterRow row) {
    int slot = findSlot(row.key, row.keySuffix);
    int offset = slots[slot] == 0 ? insertKey(slot, row) : (slots[slot] - 1) * WORDS_PER_ROW;
    words[offset + 4] += row.clicks;
    words[offset + 5] += row.carts;
    words[offset + 6] += row.payments;
    words[offset + 7] += row.revenueCents;
  }

  /** Passes every row to {@code consumer}, which may modify it, and empties the table. */
  void drainRows(Consumer<CounterRow> consumer) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      consumer.accept(loadRow(rowIndex));
    }
    clearRows();
  }

  /** Like {@link #drainRows}, in the order of a number below 2^39 for each key. */
  void drainSortedRows(LongUnaryOperator sortKeys, Consumer<CounterRow> consumer) {
    long[] order = new long[rowCount];
    Arrays.setAll(
        order,
        rowIndex ->
            sortKeys.applyAsLong(words[rowIndex * WORDS_PER_ROW]) << ROW_INDEX_BITS | rowIndex);
    Arrays.sort(order);
    for (long entry : order) {
      consumer.accept(loadRow((int) entry & (MAX_ROW_COUNT - 1)));
    }
    clearRows();
  }

  private int findSlot(long key, long keySuffix) {
    int mask = slots.length - 1;
    for (int slot = (int) ((key * 0x9E3779B97F4A7C15L) >>> 36) & mask; ; slot = (slot + 1) & mask) {
      int offset = (slots[slot] - 1) * WORDS_PER_ROW;
      if (offset < 0 || (words[offset] == key && words[offset + 1] == keySuffix)) {
        return slot;
      }
    }
  }

  private int insertKey(int slot, CounterRow row) {
    int offset = rowCount * WORDS_PER_ROW;
    words[offset] = row.key;
    words[offset + 1] = row.keySuffix;
    words[offset + 2] = row.parentKey;
    words[offset + 3] = row.parentKeySuffix;
    Arrays.fill(words, offset + 4, offset + WORDS_PER_ROW, 0);
    slots[slot] = ++rowCount;
    if (2 * rowCount == slots.length) {
      growTable();
    }
    return offset;
  }

  private void growTable() {
    words = Arrays.copyOf(words, 2 * words.length);
    slots = new int[2 * slots.length];
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      int offset = rowIndex * WORDS_PER_ROW;
      slots[findSlot(words[offset], words[offset + 1])] = rowIndex + 1;
    }
  }

  private CounterRow loadRow(int rowIndex) {
    int offset = rowIndex * WORDS_PER_ROW;
    drainedRow.key = words[offset];
    drainedRow.keySuffix = words[offset + 1];
    drainedRow.parentKey = words[offset + 2];
    drainedRow.parentKeySuffix = words[offset + 3];
    drainedRow.clicks = words[offset + 4];
    drainedRow.carts = words[offset + 5];
    drainedRow.payments = words[offset + 6];
    drainedRow.revenueCents = words[offset + 7];
    return drainedRow;
  }

  private void clearRows() {
    if (rowCount > 0) {
      Arrays.fill(slots, 0);
      rowCount = 0;
    }
  }
}
