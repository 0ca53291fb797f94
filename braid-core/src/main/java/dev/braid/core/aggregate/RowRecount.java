package dev.braid.core.aggregate;

import dev.braid.base.runtime.Clock;
import dev.braid.core.read.PageServer;
import dev.braid.core.task.TaskContext;
import dev.braid.state.LazyTable;
import dev.braid.state.PageRead;
import dev.braid.state.RowPage;
import dev.braid.state.table.KeyHash;
import java.util.function.Consumer;

/**
 * Visits each row of a table once, while the task keeps changing it. A page is current when it is
 * visited, so the task has to count a change itself exactly if the scan {@link #hasPassed} its key.
 */
final class RowRecount {
  /** After each page, the scan pauses for this multiple of the time that the page took. */
  private static final int PAUSE_FACTOR = 3;

  private final TaskContext context;
  private final LazyTable table;
  private final Consumer<RowPage.Row> onRow;
  private long position = RowPage.START;
  private PageRead read;
  private long nextPageNanos = Long.MIN_VALUE;

  RowRecount(TaskContext context, LazyTable table, Consumer<RowPage.Row> onRow) {
    this.context = context;
    this.table = table;
    this.onRow = onRow;
    read = table.readPage(position, PageServer.MAX_ROW_COUNT);
  }

  boolean isFinished() {
    return position == RowPage.END;
  }

  boolean hasPassed(byte[] key, int offset, int length) {
    return RowPage.isBefore(KeyHash.hashKey(key, offset, length), position);
  }

  /** Visits at most one page, and returns the time of the next call. */
  long step(long nowNanos) {
    if (nowNanos < nextPageNanos) {
      return nextPageNanos;
    }
    long startNanos = context.getNanos();
    RowPage page = read.pollPage();
    if (page == null) {
      return nowNanos + context.getSettings().retryIntervalNanos();
    }
    page.rows().forEach(onRow);
    position = page.endHash();
    if (isFinished()) {
      return Clock.NEVER;
    }
    read = table.readPage(position, PageServer.MAX_ROW_COUNT);
    nextPageNanos = context.getNanos() + PAUSE_FACTOR * (context.getNanos() - startNanos);
    return nextPageNanos;
  }
}
