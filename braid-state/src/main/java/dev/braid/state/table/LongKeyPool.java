package dev.braid.state.table;

import dev.braid.base.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds keys that do not fit in their row, as chains of 64-byte cells: the next cell's number, then
 * 56 key bytes. Cells of one size can be reused without fragmentation.
 */
final class LongKeyPool {
  private static final int CELL_WORDS = 8;
  private static final int CELL_KEY_BYTES = (CELL_WORDS - 1) * Long.BYTES;
  private static final int PAGE_CELLS = 64;
  private static final int NO_CELL = -1;

  private final List<long[]> pages = new ArrayList<>();
  private int cellLimit;
  private int usedCellCount;
  private int firstFreeCell = NO_CELL;

  long getUsedBytes() {
    return (long) usedCellCount * CELL_WORDS * Long.BYTES;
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
        page[getOffset(cell) + word] = KeyWords.loadWord(key, offset + position, length - position);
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
            != KeyWords.loadWord(key, offset + position, length - position)) {
          return false;
        }
      }
    }
    return true;
  }

  void copyKey(int firstCell, int length, ByteWriter target) {
    int remaining = length;
    for (int cell = firstCell; cell != NO_CELL; cell = getNextCell(cell)) {
      for (int word = 1; word < CELL_WORDS; word++, remaining -= Long.BYTES) {
        KeyWords.writeWord(getPage(cell)[getOffset(cell) + word], remaining, target);
      }
    }
  }

  void removeKey(int firstCell) {
    int cell = firstCell;
    while (cell != NO_CELL) {
      int next = getNextCell(cell);
      getPage(cell)[getOffset(cell)] = firstFreeCell;
      firstFreeCell = cell;
      usedCellCount--;
      cell = next;
    }
  }

  private int allocateCell() {
    usedCellCount++;
    if (firstFreeCell != NO_CELL) {
      int cell = firstFreeCell;
      firstFreeCell = getNextCell(cell);
      return cell;
    }
    if (cellLimit % PAGE_CELLS == 0) {
      pages.add(new long[PAGE_CELLS * CELL_WORDS]);
    }
    return cellLimit++;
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
