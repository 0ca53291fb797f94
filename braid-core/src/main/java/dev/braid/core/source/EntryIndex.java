package dev.braid.core.source;

import dev.braid.base.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The input offset of each entry of a {@link DeltaBatch}, which lets the batch serve a cursor
 * inside its range (R3). A cursor needs the entries whose offset is not below it.
 *
 * @param starts where each entry starts in the batch's bytes, and where the last one ends
 * @param offsets that of each entry's only record, or {@link #COMBINED}
 */
record EntryIndex(int[] starts, long[] offsets) {
  /** The offset of an entry that may cover several records. */
  static final long COMBINED = -1;

  /** Collects the entries in the order of their bytes. */
  static final class Builder {
    private final IntArrayList starts = new IntArrayList();
    private final LongArrayList offsets = new LongArrayList();

    void addEntry(int start, long offset) {
      starts.add(start);
      offsets.add(offset);
    }

    EntryIndex buildIndex(int end) {
      starts.add(end);
      return new EntryIndex(starts.toIntArray(), offsets.toLongArray());
    }
  }

  /** Returns whether no entry in the byte range {@code [start, end)} is {@link #COMBINED}. */
  boolean isDivisible(int start, int end) {
    for (int entry = Arrays.binarySearch(starts, start); starts[entry] < end; entry++) {
      if (offsets[entry] == COMBINED) {
        return false;
      }
    }
    return true;
  }

  /** Appends the entries that {@code cursor} needs of the divisible range {@code [start, end)}. */
  void copyEntries(byte[] bytes, int start, int end, long cursor, ByteWriter target) {
    for (int entry = Arrays.binarySearch(starts, start); starts[entry] < end; entry++) {
      if (offsets[entry] >= cursor) {
        target.writeBytes(bytes, starts[entry], starts[entry + 1] - starts[entry]);
      }
    }
  }

  long getMemoryBytes() {
    return (long) Integer.BYTES * starts.length + (long) Long.BYTES * offsets.length;
  }
}
