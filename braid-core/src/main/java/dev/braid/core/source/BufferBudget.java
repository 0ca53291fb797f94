package dev.braid.core.source;

import java.util.concurrent.atomic.AtomicLong;

/** The bytes that the output buffers of one worker's sources share (R3). It is thread-safe. */
public final class BufferBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong bufferCount = new AtomicLong();

  public BufferBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  void addBuffers(int count) {
    bufferCount.addAndGet(count);
  }

  void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  /**
   * Returns whether a buffer of {@code bufferBytes} must drop a batch. One that has more than an
   * equal share stops at 7/8 of the limit, which leaves room for the others to grow.
   */
  boolean isExceeded(long bufferBytes) {
    long softLimitBytes = limitBytes - limitBytes / 8;
    boolean exceedsShare = bufferBytes > softLimitBytes / Math.max(1, bufferCount.get());
    return usedBytes.get() > (exceedsShare ? softLimitBytes : limitBytes);
  }
}
