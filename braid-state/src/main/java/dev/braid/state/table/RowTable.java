package dev.braid.state.table;

import dev.braid.base.bytes.ByteWriter;
import java.util.Arrays;

/**
 * An insert-only hash table in primitive arrays. Rows are numbered from zero in insertion order,
 * and a new row is all zeros. Callers pass each key's {@link KeyHash}.
 */
public final class RowTable {
  public static final int NO_ROW = -1;
  private static final int INITIAL_CAPACITY = 4;

  private final int width;
  private final ByteWriter keys = new ByteWriter(0);

  /** Linear probing. An occupied bucket holds the hash's upper 32 bits, then the row plus one. */
  private long[] buckets = new long[2 * INITIAL_CAPACITY];

  private int[] keyOffsets = new int[INITIAL_CAPACITY + 1];
  private long[] words;
  private int rowCount;

  public RowTable(int width) {
    this.width = width;
    this.words = new long[INITIAL_CAPACITY * width];
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the key's row, or {@link #NO_ROW}. */
  public int findRow(long hash, byte[] key, int offset, int length) {
    return (int) buckets[findBucket(hash, key, offset, length)] - 1;
  }

  public int findOrInsertRow(long hash, byte[] key, int offset, int length) {
    int bucket = findBucket(hash, key, offset, length);
    if (buckets[bucket] != 0) {
      return (int) buckets[bucket] - 1;
    }
    if (rowCount == keyOffsets.length - 1) {
      doubleCapacity();
      bucket = findBucket(hash, key, offset, length);
    }
    int row = rowCount++;
    keys.writeBytes(key, offset, length);
    keyOffsets[rowCount] = keys.size();
    buckets[bucket] = (hash & 0xFFFFFFFF00000000L) | rowCount;
    return row;
  }

  /**
   * Returns the words of all rows; row {@code r} starts at {@code r * width}. An insert may replace
   * the array.
   */
  public long[] getWords() {
    return words;
  }

  /** Returns the bytes of all keys. An insert may replace the array. */
  public byte[] getKeyArray() {
    return keys.getArray();
  }

  public int getKeyOffset(int row) {
    return keyOffsets[row];
  }

  public int getKeyLength(int row) {
    return keyOffsets[row + 1] - keyOffsets[row];
  }

  /** Removes all rows and keeps the capacity. */
  public void clear() {
    if (rowCount > 0) {
      Arrays.fill(buckets, 0);
      Arrays.fill(words, 0, rowCount * width, 0);
      keys.clear();
      rowCount = 0;
    }
  }

  private int findBucket(long hash, byte[] key, int offset, int length) {
    int mask = buckets.length - 1;
    int upperHash = (int) (hash >>> 32);
    for (int bucket = upperHash & mask; ; bucket = (bucket + 1) & mask) {
      long entry = buckets[bucket];
      if (entry == 0) {
        return bucket;
      }
      int row = (int) entry - 1;
      if ((int) (entry >>> 32) == upperHash
          && Arrays.equals(
              keys.getArray(),
              keyOffsets[row],
              keyOffsets[row + 1],
              key,
              offset,
              offset + length)) {
        return bucket;
      }
    }
  }

  private void doubleCapacity() {
    int capacity = 2 * rowCount;
    keyOffsets = Arrays.copyOf(keyOffsets, capacity + 1);
    words = Arrays.copyOf(words, Math.multiplyExact(capacity, width));
    long[] previous = buckets;
    buckets = new long[2 * capacity];
    int mask = buckets.length - 1;
    for (long entry : previous) {
      if (entry != 0) {
        int bucket = (int) (entry >>> 32) & mask;
        while (buckets[bucket] != 0) {
          bucket = (bucket + 1) & mask;
        }
        buckets[bucket] = entry;
      }
    }
  }
}
