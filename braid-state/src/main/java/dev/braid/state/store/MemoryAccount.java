package dev.braid.state.store;

/**
 * One store's part of the worker's memory budget. A store may use any amount while the worker has
 * room. Under pressure, only the stores above an equal share have to shrink.
 */
final class MemoryAccount {
  /** Eviction starts here, which leaves room for changed rows, snapshots and buffers. */
  private static final double PRESSURE_FRACTION = 0.75;

  private final StoreResources resources;
  private long tableBytes;
  private long indexBytes;
  private long bufferBytes;
  private long reportedBytes;

  MemoryAccount(StoreResources resources) {
    this.resources = resources;
    resources.openStoreCount.incrementAndGet();
  }

  void addIndexBytes(long byteCount) {
    indexBytes += byteCount;
  }

  void addBufferBytes(long byteCount) {
    bufferBytes += byteCount;
  }

  /** Sets the size of both tables, and publishes the store's total to the worker. */
  void reportTableBytes(long byteCount) {
    tableBytes = byteCount;
    long totalBytes = tableBytes + indexBytes + bufferBytes;
    if (totalBytes != reportedBytes) {
      resources.usedMemoryBytes.addAndGet(totalBytes - reportedBytes);
      reportedBytes = totalBytes;
    }
  }

  long getUsedBytes() {
    return reportedBytes;
  }

  long getShareBytes() {
    return resources.settings.memoryBudgetBytes() / Math.max(1, resources.openStoreCount.get());
  }

  /** Returns whether this store should free memory. */
  boolean isUnderPressure() {
    return exceedsFraction(PRESSURE_FRACTION);
  }

  boolean isOverBudget() {
    return exceedsFraction(1);
  }

  /** Returns whether segment indexes displace so many rows that some should be dropped. */
  boolean hasExcessIndexBytes() {
    return indexBytes > tableBytes && indexBytes > getShareBytes() / 2;
  }

  void close() {
    resources.usedMemoryBytes.addAndGet(-reportedBytes);
    resources.openStoreCount.decrementAndGet();
  }

  private boolean exceedsFraction(double fraction) {
    return resources.getUsedMemoryBytes()
            > fraction * (double) resources.settings.memoryBudgetBytes()
        && reportedBytes > fraction * (double) getShareBytes();
  }
}
