package dev.braid.state.store;

import dev.braid.base.runtime.Clock;
import dev.braid.state.table.PagedRowTable;
import java.util.concurrent.TimeUnit;

/** Frees memory with the CLOCK algorithm, and moves rows down so that empty pages are released. */
final class RowEvictor {
  private static final int VISITED_ROWS_PER_STEP = 8192;
  private static final int EVICTED_ROWS_PER_REPORT = 16;
  private static final int PREFETCHED_ROW_COUNT = 32;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A pinned row with fewer bytes in blobs is not worth another lookup. */
  private static final int MIN_EVICTED_BLOB_BYTES = 512;

  private final MemoryTable table;
  private final MemoryAccount memory;
  private final Runnable reportMemory;
  private int nextRow;
  private long fruitlessVisitCount;
  private long pausedUntilNanos;

  RowEvictor(MemoryTable table, MemoryAccount memory, Runnable reportMemory) {
    this.table = table;
    this.memory = memory;
    this.reportMemory = reportMemory;
  }

  /** Does a bounded part of the sweep and returns the time of the next call. */
  long evictRows(long nowNanos) {
    PagedRowTable rows = table.rows;
    boolean isUnderPressure = memory.isUnderPressure();
    if (table.hasOpenSnapshot()) {
      pausedUntilNanos = 0;
      return Clock.NEVER;
    }
    int prefetchedGroup = -1;
    for (int visitCount = 0; visitCount < VISITED_ROWS_PER_STEP; visitCount++) {
      if (rows.getRowCount() == 0 || (!isUnderPressure && !rows.isSparse())) {
        return Clock.NEVER;
      }
      // The first pass may only clear REFERENCED. After two, all rows are dirty or pinned.
      if (fruitlessVisitCount > 2L * rows.getRowCount()) {
        pausedUntilNanos = nowNanos + PAUSE_NANOS + fruitlessVisitCount * 100;
        fruitlessVisitCount = 0;
      }
      if (nowNanos < pausedUntilNanos) {
        return pausedUntilNanos;
      }
      int row = rows.findNextRow(nextRow);
      row = row == PagedRowTable.NO_ROW ? rows.findNextRow(0) : row;
      nextRow = row + 1;
      if (isUnderPressure && row / PREFETCHED_ROW_COUNT != prefetchedGroup) {
        prefetchedGroup = row / PREFETCHED_ROW_COUNT;
        rows.prefetchRemovals(
            row,
            (prefetchedGroup + 1) * PREFETCHED_ROW_COUNT,
            RowFlags.PINS | RowFlags.DIRTY | RowFlags.REFERENCED);
      }
      boolean isPinned = table.hasFlag(row, RowFlags.PINS);
      if (!(isPinned ? isUnderPressure && visitPinnedRow(row) : visitRow(row, isUnderPressure))) {
        fruitlessVisitCount++;
        continue;
      }
      fruitlessVisitCount = 0;
      if (isPinned || rows.getRowCount() % EVICTED_ROWS_PER_REPORT == 0) {
        reportMemory.run();
        isUnderPressure = memory.isUnderPressure();
      }
    }
    return nowNanos;
  }

  /** Returns whether the row's value was evicted. */
  private boolean visitPinnedRow(int row) {
    if (table.hasFlag(row, RowFlags.LOADING | RowFlags.AWAITED | RowFlags.DIRTY)
        || table.blobs.getRowBytes(row) < MIN_EVICTED_BLOB_BYTES) {
      return false;
    }
    if (table.hasFlag(row, RowFlags.REFERENCED)) {
      table.rows.setFlags(row, table.rows.getFlags(row) & ~RowFlags.REFERENCED);
      return false;
    }
    table.evictValue(row);
    return true;
  }

  /** Returns whether the row was evicted or moved. */
  private boolean visitRow(int row, boolean isUnderPressure) {
    if (!table.isMovable(row)) {
      return false;
    }
    if (isUnderPressure) {
      if (!table.hasFlag(row, RowFlags.DIRTY | RowFlags.REFERENCED)) {
        table.evictRow(row);
        return true;
      }
      table.rows.setFlags(row, table.rows.getFlags(row) & ~RowFlags.REFERENCED);
    }
    return table.rows.isSparse() && table.compactRow(row);
  }
}
