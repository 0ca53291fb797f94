package dev.braid.core.edge;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Row numbers in the order in which they changed. Each has the result offsets that were confirmed
 * when it changed. A run of rows shares one such array, which is never modified.
 */
final class RowQueue {
  private final IntArrayList rows = new IntArrayList();
  private final IntArrayList runEnds = new IntArrayList();
  private final List<long[]> runOffsets = new ArrayList<>();
  private long @Nullable [] lastOffsets;

  int size() {
    return rows.size();
  }

  /** Returns an array whose first {@link #size} elements are the rows. */
  int[] getRows() {
    return rows.elements();
  }

  void add(int row, long[] offsets) {
    rows.add(row);
    extendRun(offsets);
  }

  /** Appends the elements of {@code other} from index {@code from} to {@code to - 1}. */
  void addRange(RowQueue other, int from, int to) {
    int found = Arrays.binarySearch(other.runEnds.elements(), 0, other.runEnds.size(), from + 1);
    for (int run = found < 0 ? ~found : found, start = from; start < to; run++) {
      int end = Math.min(to, other.runEnds.getInt(run));
      rows.addElements(rows.size(), other.getRows(), start, end - start);
      extendRun(other.runOffsets.get(run));
      start = end;
    }
  }

  /** Returns a copy with {@code newNumbers[row]} for each row, unless that is negative. */
  RowQueue renumberRows(int[] newNumbers) {
    RowQueue copy = new RowQueue();
    for (int run = 0, index = 0; run < runEnds.size(); run++) {
      for (; index < runEnds.getInt(run); index++) {
        int row = newNumbers[rows.getInt(index)];
        if (row >= 0) {
          copy.add(row, runOffsets.get(run));
        }
      }
    }
    return copy;
  }

  /** Lowers each element of {@code minimum} to the lowest scan offset of any row. */
  void lowerToScanOffsets(long[] minimum) {
    for (long[] offsets : runOffsets) {
      for (int index = 0; index < minimum.length; index++) {
        minimum[index] = Math.min(minimum[index], offsets[index]);
      }
    }
  }

  private void extendRun(long[] offsets) {
    if (offsets == lastOffsets) {
      runEnds.set(runEnds.size() - 1, rows.size());
    } else {
      lastOffsets = offsets;
      runOffsets.add(offsets);
      runEnds.add(rows.size());
    }
  }
}
