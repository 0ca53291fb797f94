package dev.braid.core.edge;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Row numbers in the order in which they changed. Each has the result offsets that were confirmed
 * when it changed; rows share those arrays, which are never modified.
 */
final class RowQueue {
  private final IntArrayList rows = new IntArrayList();
  private final List<long[]> scanOffsets = new ArrayList<>();

  int size() {
    return rows.size();
  }

  int getRow(int index) {
    return rows.getInt(index);
  }

  void add(int row, long[] offsets) {
    rows.add(row);
    scanOffsets.add(offsets);
  }

  void addFrom(RowQueue other, int index) {
    add(other.getRow(index), other.scanOffsets.get(index));
  }

  /** Appends the elements of {@code other} from {@code firstIndex} on. */
  void addAllFrom(RowQueue other, int firstIndex) {
    rows.addElements(rows.size(), other.rows.elements(), firstIndex, other.size() - firstIndex);
    scanOffsets.addAll(other.scanOffsets.subList(firstIndex, other.size()));
  }

  /** Lowers each element of {@code minimum} to the lowest scan offset of any row. */
  void lowerToScanOffsets(long[] minimum) {
    long[] previous = minimum;
    for (long[] offsets : scanOffsets) {
      if (offsets != previous) {
        for (int index = 0; index < minimum.length; index++) {
          minimum[index] = Math.min(minimum[index], offsets[index]);
        }
        previous = offsets;
      }
    }
  }
}
