package dev.braid.state.store;

/**
 * Limits the blobs that a store loads for pinned rows while it is over its budget. A small delta
 * can load a row of any size, which then stays in memory until the next checkpoint.
 */
final class BlobLoadLimit {
  /** This keeps rows flowing to a receiver while the input fills the store again and again. */
  private static final int MAX_EXCESS_BYTES = 512 << 10;

  private final MemoryTable table;
  private final MemoryAccount memory;
  private final Runnable reportMemory;
  private long excessBytes;

  BlobLoadLimit(MemoryTable table, MemoryAccount memory, Runnable reportMemory) {
    this.table = table;
    this.memory = memory;
    this.reportMemory = reportMemory;
  }

  boolean isReached() {
    return excessBytes >= MAX_EXCESS_BYTES;
  }

  /** Counts a row that has just become whole. */
  void recordLoad(int row) {
    long blobBytes = table.blobs.getRowBytes(row);
    if (blobBytes > 0) {
      reportMemory.run();
      excessBytes += memory.isOverBudget() ? blobBytes : 0;
    }
  }

  /** Declares that the store has room, or that neither a checkpoint nor eviction would make any. */
  void resetExcess() {
    excessBytes = 0;
  }
}
