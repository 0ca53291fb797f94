package dev.braid.state.store;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * Limits the size of the wide rows that are being loaded, or are loaded and not polled yet. The
 * evictor cannot free those. A block ends with the entry that passes the block size, so its length
 * reveals a wide row before it is read.
 */
final class WideRowLoads {
  /** The limit on the number of lookups suffices for narrower rows. */
  private static final int MIN_ROW_BYTES = 1 << 10;

  /** One poll can be refused for thousands of rows, and each removal visits all loads. */
  private static final long REMOVAL_INTERVAL_NANOS = 1_000_000;

  /** This fills a reply to a reader. */
  private static final int MIN_LIMIT_BYTES = 512 << 10;

  private static final int OVER_BUDGET_LIMIT_BYTES = 64 << 10;

  private final StoreContext context;
  private final MemoryTable table;
  private final Int2IntMap bytesByRow = new Int2IntOpenHashMap(0);
  private final int shareDivisor;
  private long totalBytes;
  private long nextRemovalNanos = Long.MIN_VALUE;

  WideRowLoads(StoreContext context, MemoryTable table, int shareDivisor) {
    this.context = context;
    this.table = table;
    this.shareDivisor = shareDivisor;
  }

  /**
   * Returns whether the lookup of {@code row} may read a block of {@code blockLength} bytes. One
   * row always may, and one that was admitted may read its other runs' blocks too.
   */
  boolean tryAdmitBlock(int row, int blockLength) {
    int rowBytes = blockLength - context.settings.blockBytes();
    if (rowBytes < MIN_ROW_BYTES) {
      return true;
    }
    // A loaded row may have to wait for a checkpoint before it can be evicted.
    long limitBytes =
        context.memory.isOverBudget()
            ? OVER_BUDGET_LIMIT_BYTES
            : Math.max(MIN_LIMIT_BYTES, context.memory.getShareBytes() / shareDivisor);
    if (totalBytes + rowBytes > limitBytes && context.getNanos() >= nextRemovalNanos) {
      removeFinishedLoads();
      nextRemovalNanos = context.getNanos() + REMOVAL_INTERVAL_NANOS;
    }
    if (totalBytes + rowBytes > limitBytes
        && !bytesByRow.isEmpty()
        && !bytesByRow.containsKey(row)) {
      return false;
    }
    bytesByRow.mergeInt(row, rowBytes, Integer::sum);
    totalBytes += rowBytes;
    return true;
  }

  private void removeFinishedLoads() {
    if (bytesByRow
        .keySet()
        .removeIf(
            row ->
                !table.rows.containsRow(row)
                    || !table.hasFlag(row, RowFlags.LOADING | RowFlags.AWAITED))) {
      totalBytes = bytesByRow.values().intStream().asLongStream().sum();
    }
  }
}
