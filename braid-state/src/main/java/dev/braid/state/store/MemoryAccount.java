package dev.braid.state.store;

import dev.braid.base.memory.PoolAccount;

/**
 * One store's part of the worker's memory budget. A store may use any amount while the worker has
 * room. Under pressure, only the stores above their share have to shrink.
 */
final class MemoryAccount {
  /** Eviction starts here, which leaves room for changed rows, snapshots and buffers. */
  private static final double PRESSURE_FRACTION = 0.75;

  private final PoolAccount account;
  private long tableBytes;
  private long indexBytes;
  private long bufferBytes;
  private long metadataBytes;

  MemoryAccount(PoolAccount account) {
    this.account = account;
  }

  void addIndexBytes(long byteCount) {
    indexBytes += byteCount;
  }

  void addBufferBytes(long byteCount) {
    bufferBytes += byteCount;
  }

  void setMetadataBytes(long byteCount) {
    metadataBytes = byteCount;
  }

  /** Sets the size of both tables, and publishes the store's total to the worker. */
  void reportTableBytes(long byteCount) {
    tableBytes = byteCount;
    account.setUsedBytes(tableBytes + indexBytes + bufferBytes + metadataBytes);
  }

  long getUsedBytes() {
    return account.getUsedBytes();
  }

  long getShareBytes() {
    return account.getShareBytes();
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
    account.close();
  }

  private boolean exceedsFraction(double fraction) {
    return account.exceedsFraction(fraction);
  }
}
