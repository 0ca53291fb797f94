package dev.braid.server.runtime;

import dev.braid.base.memory.MemoryPool;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe limit on queued bytes. The reservation that crosses the limit succeeds, so that an
 * item of any size can pass and small items cannot starve a large one.
 */
public final class ByteBudget {
  /**
   * A queue may grow to this multiple of the pool's free bytes. So k stuck queues leave 1 / (2k +
   * 1) of the pool to the others.
   */
  private static final int FREE_BYTES_FACTOR = 2;

  /** Lets statuses and reads pass while the pool is full. */
  private static final long MIN_LIMIT_BYTES = 32 << 10;

  private final long limitBytes;
  private final @Nullable MemoryPool pool;
  private final AtomicLong usedBytes = new AtomicLong();

  public ByteBudget(long limitBytes) {
    this(limitBytes, null);
  }

  /** Creates a budget whose limit shrinks as {@code pool}, which other queues share, fills. */
  public ByteBudget(long limitBytes, @Nullable MemoryPool pool) {
    this.limitBytes = limitBytes;
    this.pool = pool;
  }

  /** Returns false, and reserves nothing, if the limit is already reached. */
  public boolean tryReserve(long byteCount) {
    long currentLimitBytes = limitBytes;
    if (pool != null) {
      long freeBytes = pool.getLimitBytes() - (pool.addBytes(byteCount) - byteCount);
      currentLimitBytes =
          Math.min(limitBytes, Math.max(MIN_LIMIT_BYTES, FREE_BYTES_FACTOR * freeBytes));
    }
    if (usedBytes.getAndAdd(byteCount) < currentLimitBytes) {
      return true;
    }
    release(byteCount);
    return false;
  }

  public void release(long byteCount) {
    usedBytes.addAndGet(-byteCount);
    if (pool != null) {
      pool.addBytes(-byteCount);
    }
  }
}
