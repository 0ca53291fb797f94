package dev.braid.state.table;

import dev.braid.base.bytes.ByteWords;
import dev.braid.base.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds keys that do not fit in their row, as chains of 64-byte cells: the next cell's number, then
 * 56 key bytes. A new cell takes the lowest free number, and an empty page is released.
 */
final class LongKeyPool {
  private static final int CELL_WORDS = 8;
  private static final int CELL_KEY_BYTES = (CELL_WORDS - 1) * Long.BYTES;
  private static final int PAGE_CELLS = Long.SIZE;
  private static final int NO_CELL = -1;

  private static final long[] NO_PAGE = new long[0];

  private final List<long[]> pages = new ArrayList<>();

  /** For each page, a bit for each cell that is in use. */
  private final LongArrayList usedCellMasks = new LongArrayList(0);

  private int pageCount;
  private int usedCellCount;

  /** All pages below this one are full. */
  private int freePageFloor;

  /** Returns the size of the cells for a key of {@code keyLength} bytes. */
  static long computeBytes(int keyLength) {
    return (keyLength + CELL_KEY_BYTES - 1L) / CELL_KEY_BYTES * CELL_WORDS * Long.BYTES;
  }

  long getUsedBytes() {
    return (long) usedCellCount * CELL_WORDS * Long.BYTES;
  }

  /** Returns whether the pages have so many free cells that {@link #compactKey} pays. */
  boolean isSparse() {
    return (long) pageCount * PAGE_CELLS > getDenseCellLimit() + PAGE_CELLS;
  }

  /** Moves the key's cells that are far above the cell count down, and returns its first cell. */
  int compactKey(int firstCell) {
    int movedFirstCell = compactCell(firstCell);
    for (int cell = movedFirstCell; getNextCell(cell) != NO_CELL; cell = getNextCell(cell)) {
      int next = compactCell(getNextCell(cell));
      getPage(cell)[getOffset(cell)] = next;
    }
    return movedFirstCell;
  }

  /** Stores a key of at least one byte and returns its first cell. */
  int addKey(byte[] key, int offset, int length) {
    int next = NO_CELL;
    for (int start = (length - 1) / CELL_KEY_BYTES * CELL_KEY_BYTES;
        start >= 0;
        start -= CELL_KEY_BYTES) {
      int cell = allocateCell();
      long[] page = getPage(cell);
      page[getOffset(cell)] = next;
      for (int word = 1, position = start; word < CELL_WORDS; word++, position += Long.BYTES) {
        page[getOffset(cell) + word] =
            ByteWords.readPrefix(key, offset + position, length - position);
      }
      next = cell;
    }
    return next;
  }

  /** Compares {@code key} with a stored key of the same length. */
  boolean matchesKey(int firstCell, byte[] key, int offset, int length) {
    int position = 0;
    for (int cell = firstCell; cell != NO_CELL; cell = getNextCell(cell)) {
      long[] page = getPage(cell);
      for (int word = 1; word < CELL_WORDS; word++, position += Long.BYTES) {
        if (page[getOffset(cell) + word]
            != ByteWords.readPrefix(key, offset + position, length - position)) {
          return false;
        }
      }
    }
    return true;
  }

  void copyKey(int firstCell, int length, ByteWriter target) {
    int remaining = length;
    for (int cell = firstCell; cell != NO_CELL; cell = getNextCell(cell)) {
      long[] page = getPage(cell);
      for (int word = 1; word < CELL_WORDS; word++, remaining -= Long.BYTES) {
        target.writePrefix(page[getOffset(cell) + word], remaining);
      }
    }
  }

  void removeKey(int firstCell) {
    int cell = firstCell;
    while (cell != NO_CELL) {
      int next = getNextCell(cell);
      freeCell(cell);
      cell = next;
    }
  }

  private int allocateCell() {
    while (freePageFloor < pages.size() && usedCellMasks.getLong(freePageFloor) == -1L) {
      freePageFloor++;
    }
    if (freePageFloor == pages.size()) {
      pages.add(NO_PAGE);
      usedCellMasks.add(0);
    }
    long mask = usedCellMasks.getLong(freePageFloor);
    if (mask == 0) {
      pages.set(freePageFloor, new long[PAGE_CELLS * CELL_WORDS]);
      pageCount++;
    }
    int index = Long.numberOfTrailingZeros(~mask);
    usedCellMasks.set(freePageFloor, mask | (1L << index));
    usedCellCount++;
    return freePageFloor * PAGE_CELLS + index;
  }

  private void freeCell(int cell) {
    int page = cell / PAGE_CELLS;
    long mask = usedCellMasks.getLong(page) & ~(1L << (cell % PAGE_CELLS));
    usedCellMasks.set(page, mask);
    freePageFloor = Math.min(freePageFloor, page);
    usedCellCount--;
    if (mask == 0) {
      pages.set(page, NO_PAGE);
      pageCount--;
    }
  }

  private int compactCell(int cell) {
    if (cell < getDenseCellLimit()) {
      return cell;
    }
    int target = allocateCell();
    System.arraycopy(
        getPage(cell), getOffset(cell), getPage(target), getOffset(target), CELL_WORDS);
    freeCell(cell);
    return target;
  }

  private long getDenseCellLimit() {
    return (long) usedCellCount + usedCellCount / 8 + PAGE_CELLS;
  }

  private int getNextCell(int cell) {
    return (int) getPage(cell)[getOffset(cell)];
  }

  private long[] getPage(int cell) {
    return pages.get(cell / PAGE_CELLS);
  }

  private static int getOffset(int cell) {
    return cell % PAGE_CELLS * CELL_WORDS;
  }
}
