package dev.braid.state.store;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Clock;
import dev.braid.state.Horizon;
import dev.braid.state.table.PagedRowTable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Removes expired rows from memory, in one pass over the table for each new horizon. */
final class RowExpirer {
  private static final int VISITED_ROWS_PER_STEP = 4096;
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final MemoryTable table;
  private @Nullable Horizon pendingHorizon;
  private int nextRow;
  private boolean needsAnotherPass;
  private long pausedUntilNanos;

  RowExpirer(MemoryTable table) {
    this.table = table;
  }

  void raiseHorizon(Horizon horizon) {
    pendingHorizon = horizon;
    needsAnotherPass = nextRow > 0;
  }

  /** Does a bounded part of the pass and returns the time of the next call. */
  long removeRows(long nowNanos) {
    Horizon horizon = pendingHorizon;
    if (horizon == null || table.hasOpenSnapshot()) {
      return Clock.NEVER;
    }
    if (nowNanos < pausedUntilNanos) {
      return pausedUntilNanos;
    }
    ByteWriter key = new ByteWriter();
    for (int visitCount = 0; visitCount < VISITED_ROWS_PER_STEP; visitCount++) {
      int row = table.rows.findNextRow(nextRow);
      if (row == PagedRowTable.NO_ROW) {
        return finishPass(nowNanos);
      }
      nextRow = row + 1;
      if (horizon.rowTime() != null) {
        maybeRemoveByRowTime(row, horizon);
        continue;
      }
      key.clear();
      table.rows.copyKey(row, key);
      if (!horizon.isExpired(key.getArray(), 0, key.size())) {
        continue;
      }
      if (table.isMovable(row)) {
        table.discardRow(row);
      } else {
        needsAnotherPass = true;
      }
    }
    return nowNanos;
  }

  /**
   * A changed row stays until a run has it, since its key's stored entries may not have expired.
   */
  private void maybeRemoveByRowTime(int row, Horizon horizon) {
    if (!table.isWhole(table.rows.getFlags(row))
        || !horizon.isRowExpired(table.rows.getPage(row), table.rows.getValueOffset(row))) {
      return;
    }
    if (!table.isMovable(row) || table.hasFlag(row, RowFlags.DIRTY)) {
      needsAnotherPass = true;
    } else if (table.hasAllKeys()) {
      table.discardRow(row);
    } else {
      table.evictRow(row);
    }
  }

  private long finishPass(long nowNanos) {
    nextRow = 0;
    if (!needsAnotherPass) {
      pendingHorizon = null;
      return Clock.NEVER;
    }
    needsAnotherPass = false;
    pausedUntilNanos = nowNanos + RETRY_NANOS;
    return pausedUntilNanos;
  }
}
