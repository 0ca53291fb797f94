package dev.braid.core.rank;

import dev.braid.state.RowPage;
import java.util.BitSet;

/** A superset of the added key hashes in a fixed size, with one bit for each range of hashes. */
final class HashBitmap {
  private final int indexBitCount;
  private final BitSet ranges;

  /** The size is {@code maxBytes}, rounded down to a power of two. */
  HashBitmap(int maxBytes) {
    indexBitCount = Integer.numberOfTrailingZeros(Integer.highestOneBit(maxBytes) * Byte.SIZE);
    ranges = new BitSet(1 << indexBitCount);
  }

  void addHash(long hash) {
    ranges.set(computeIndex(hash));
  }

  boolean containsUpperHash(int upperHash) {
    return ranges.get(computeIndex((long) upperHash << Integer.SIZE));
  }

  /** Returns the first contained hash from {@code fromHash} on, or {@link RowPage#END}. */
  long findNextHash(long fromHash) {
    long index = ranges.nextSetBit(computeIndex(fromHash));
    return index < 0
        ? RowPage.END
        : Math.max(fromHash, (index << (Long.SIZE - indexBitCount)) ^ Long.MIN_VALUE);
  }

  long getMemoryBytes() {
    return ranges.size() / Byte.SIZE;
  }

  /** The indexes are in the order of the signed hashes, as pages are. */
  private int computeIndex(long hash) {
    return (int) ((hash ^ Long.MIN_VALUE) >>> (Long.SIZE - indexBitCount));
  }
}
