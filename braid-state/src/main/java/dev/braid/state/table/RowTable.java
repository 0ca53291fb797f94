package dev.braid.state.table;

import dev.braid.base.bytes.ByteWords;
import dev.braid.base.bytes.ByteWriter;
import java.util.Arrays;

/**
 * An insert-only hash table in primitive arrays. Rows are numbered from zero in insertion order,
 * and a new row is all zeros. Callers pass each key's {@link KeyHash}.
 *
 * <p>A row starts with its key's first 16 bytes and location, so a lookup of a short key touches
 * one bucket and one row.
 */
public final class RowTable {
  public static final int NO_ROW = -1;
  private static final int INITIAL_CAPACITY = 4;

  private static final int LOCATION_WORD = 2;
  private static final int VALUE_WORD = 3;
  private static final int INLINE_KEY_BYTES = 16;

  private final int rowWords;
  private final ByteWriter keys = new ByteWriter(0);

  /** Linear probing. An occupied bucket holds the hash's upper 32 bits, then the row plus one. */
  private long[] buckets = new long[2 * INITIAL_CAPACITY];

  private long[] words;
  private int rowCount;

  /** Storing a sum here keeps the compiler from removing the loads of {@link #prefetchKeys}. */
  private long prefetchedSum;

  public RowTable(int width) {
    this.rowWords = VALUE_WORD + width;
    this.words = new long[INITIAL_CAPACITY * rowWords];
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
    buckets[bucket] = (hash & 0xFFFFFFFF00000000L) | (rowCount + 1);
    return appendRow(key, offset, length);
  }

  /** Adds a row that no lookup finds, even if the key already has one. */
  public int appendRow(byte[] key, int offset, int length) {
    int row = rowCount++;
    int start = row * rowWords;
    words[start] = ByteWords.readPrefix(key, offset, length);
    words[start + 1] = ByteWords.readPrefix(key, offset + Long.BYTES, length - Long.BYTES);
    words[start + LOCATION_WORD] = (long) keys.size() << Integer.SIZE | length;
    keys.writeBytes(key, offset, length);
    if (2 * rowCount == buckets.length) {
      doubleCapacity();
    }
    return row;
  }

  /**
   * Loads the keys' buckets and then their rows, so that the cache misses overlap. It fills {@code
   * order} with the keys' indexes, and puts those first that probably have a row. Lookups in that
   * order take predictable branches.
   */
  public void prefetchKeys(long[] hashes, int count, int[] order) {
    int mask = buckets.length - 1;
    long sum = prefetchedSum;
    for (int index = 0; index < count; index++) {
      sum += buckets[(int) (hashes[index] >>> 32) & mask];
    }
    int presentCount = 0;
    for (int index = 0; index < count; index++) {
      long entry = buckets[(int) (hashes[index] >>> 32) & mask];
      // One of these two stores is overwritten later, which spares a branch.
      order[presentCount] = index;
      order[count - 1 - index + presentCount] = index;
      presentCount += (int) ((((entry ^ hashes[index]) >>> 32) - 1) >>> 63);
    }
    for (int position = 0; position < presentCount; position++) {
      int row = (int) buckets[(int) (hashes[order[position]] >>> 32) & mask] - 1;
      int start = Math.max(0, row) * rowWords;
      sum += words[start] + words[start + rowWords - 1];
    }
    prefetchedSum = sum;
  }

  /** Returns the words of all rows. An insert may replace the array. */
  public long[] getWords() {
    return words;
  }

  /** Returns where the row's value starts in {@link #getWords}. */
  public int getValueOffset(int row) {
    return row * rowWords + VALUE_WORD;
  }

  /** Returns the bytes of all keys. An insert may replace the array. */
  public byte[] getKeyArray() {
    return keys.getArray();
  }

  public int getKeyOffset(int row) {
    return (int) (words[row * rowWords + LOCATION_WORD] >>> Integer.SIZE);
  }

  public int getKeyLength(int row) {
    return (int) words[row * rowWords + LOCATION_WORD];
  }

  /** Returns the size of the allocated arrays. */
  public long getMemoryBytes() {
    return Long.BYTES * ((long) buckets.length + words.length) + keys.getArray().length;
  }

  /** Removes all rows and keeps the capacity. */
  public void clear() {
    if (rowCount > 0) {
      Arrays.fill(buckets, 0);
      Arrays.fill(words, 0, rowCount * rowWords, 0);
      keys.clear();
      rowCount = 0;
    }
  }

  private int findBucket(long hash, byte[] key, int offset, int length) {
    int mask = buckets.length - 1;
    int upperHash = (int) (hash >>> 32);
    for (int bucket = upperHash & mask; ; bucket = (bucket + 1) & mask) {
      long entry = buckets[bucket];
      if (entry == 0
          || ((int) (entry >>> 32) == upperHash
              && matchesKey((int) entry - 1, key, offset, length))) {
        return bucket;
      }
    }
  }

  private boolean matchesKey(int row, byte[] key, int offset, int length) {
    int start = row * rowWords;
    if (length > INLINE_KEY_BYTES) {
      int keyOffset = getKeyOffset(row);
      return Arrays.equals(
          keys.getArray(), keyOffset, keyOffset + getKeyLength(row), key, offset, offset + length);
    }
    return getKeyLength(row) == length
        && words[start] == ByteWords.readPrefix(key, offset, length)
        && words[start + 1] == ByteWords.readPrefix(key, offset + Long.BYTES, length - Long.BYTES);
  }

  private void doubleCapacity() {
    int capacity = 2 * rowCount;

    words = Arrays.copyOf(words, Math.multiplyExact(capacity, rowWords));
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
