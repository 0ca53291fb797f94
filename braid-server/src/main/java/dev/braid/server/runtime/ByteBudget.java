package dev.braid.server.runtime;

import java.util.concurrent.atomic.AtomicLong;

/**
 * A thread-safe limit on queued bytes. The reservation that crosses the limit succeeds, so that an
 * item of any size can pass and small items cannot starve a large one.
 */
public final class ByteBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public ByteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns false, and reserves nothing, if the limit is already reached. */
  public boolean tryReserve(long byteCount) {
    if (usedBytes.getAndAdd(byteCount) < limitBytes) {
      return true;
    }
    release(byteCount);
    return false;
  }

  public void release(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }
}
