package dev.braid.state.store;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * Limits the size of the wide rows that are being loaded for readers, or are loaded and not polled
 * yet. The evictor cannot free those. A block ends with the entry that passes the block size, so
 * its length reveals a wide row before it is read.
 */
final class WideRowLoads {
  /** The limit on the number of lookups suffices for narrower rows. */
  private static final int MIN_ROW_BYTES = 1 << 10;

  private static final int SHARE_DIVISOR = 4;

  /** This fills a reply to a reader. */
  private static final int MIN_LIMIT_BYTES = 512 << 10;

  private final StoreContext context;
  private final MemoryTable table;
  private final Int2IntMap bytesByRow = new Int2IntOpenHashMap(0);
  private long totalBytes;

  WideRowLoads(StoreContext context, MemoryTable table) {
    this.context = context;
    this.table = table;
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
    long limitBytes = Math.max(MIN_LIMIT_BYTES, context.memory.getShareBytes() / SHARE_DIVISOR);
    if (totalBytes + rowBytes > limitBytes) {
      removeFinishedLoads();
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
