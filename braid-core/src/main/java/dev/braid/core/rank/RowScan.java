package dev.braid.core.rank;

import dev.braid.base.runtime.Clock;
import dev.braid.core.read.PageServer;
import dev.braid.core.read.ReadResult;
import dev.braid.core.task.LoopServices;
import dev.braid.state.PageRead;
import dev.braid.state.RowPage;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One paced pass over an owner's rows. It passes on each row with its value at that moment. */
final class RowScan {
  /** After each page, a scan pauses for at least this multiple of the time that the page took. */
  private static final int PAUSE_FACTOR = 3;

  /** A page loads about this many stored bytes for each row of its limit. */
  private static final int LOADED_BYTES_PER_ROW = 64;

  private static final int MAX_FILTERED_ROW_COUNT = 8 * PageServer.MAX_ROW_COUNT;

  private final LoopServices services;
  private final CandidateServer.Rows rows;
  private final @Nullable HashBitmap hashes;

  /** Null after the last page. */
  private @Nullable PageRead nextPage;

  private long nextPageNanos = Long.MIN_VALUE;
  private long nextBackgroundPageNanos = Long.MIN_VALUE;

  /** {@code hashes} selects the rows, or is null for all of them. */
  RowScan(LoopServices services, CandidateServer.Rows rows, @Nullable HashBitmap hashes) {
    this.services = services;
    this.rows = rows;
    this.hashes = hashes;
    startPage(RowPage.START);
  }

  /** Passes on at most one page, and returns the time of the next call. */
  long step(
      long nowNanos,
      boolean isInputLate,
      boolean isBackground,
      BiConsumer<byte[], ReadResult> rowConsumer) {
    if (isBackground && nowNanos < nextBackgroundPageNanos) {
      return nextBackgroundPageNanos;
    }
    if (nextPage != null && nowNanos >= nextPageNanos) {
      long startNanos = services.clock().getNanos();
      RowPage page = nextPage.pollPage();
      if (page != null) {
        page.rows().forEach(row -> rowConsumer.accept(row.key(), rows.completeRow(row)));
        startPage(page.endHash());
      }
      long endNanos = services.clock().getNanos();
      long turnNanos = services.scanPacer().recordWork(startNanos, endNanos, isInputLate);
      nextPageNanos = endNanos + PAUSE_FACTOR * (endNanos - startNanos);
      if (page == null) {
        return Math.max(nextPageNanos, nowNanos + CandidateServer.LOAD_POLL_INTERVAL_NANOS);
      }
      nextPageNanos = Math.max(nextPageNanos, turnNanos);
      if (isBackground) {
        nextBackgroundPageNanos = services.scanPacer().recordBackgroundWork(startNanos, endNanos);
      }
    }
    return nextPage == null ? Clock.NEVER : nextPageNanos;
  }

  boolean isFinished() {
    return nextPage == null;
  }

  long getMemoryBytes() {
    return (hashes == null ? 0 : hashes.getMemoryBytes())
        + (long) LOADED_BYTES_PER_ROW * computePageRowCount();
  }

  /**
   * A filtered page decodes few rows, so its latency dominates. It loads as many bytes as the
   * bitmap has, which follows the owner's share of memory.
   */
  private int computePageRowCount() {
    long rowCount = hashes == null ? 0 : hashes.getMemoryBytes() / LOADED_BYTES_PER_ROW;
    return (int) Math.max(PageServer.MAX_ROW_COUNT, Math.min(MAX_FILTERED_ROW_COUNT, rowCount));
  }

  private void startPage(long minHash) {
    long fromHash = hashes == null ? minHash : hashes.findNextHash(minHash);
    if (fromHash == RowPage.END) {
      nextPage = null;
    } else if (hashes == null) {
      nextPage = rows.readPage(fromHash, RowPage.END, PageServer.MAX_ROW_COUNT);
    } else {
      nextPage = rows.readFilteredPage(fromHash, computePageRowCount(), hashes::containsUpperHash);
    }
  }
}
