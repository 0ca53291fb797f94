package dev.braid.state.store;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the bytes that one kind of read allocates in all stores of a worker, before those count
 * toward a {@link MemoryAccount}. Stores use it through {@link BufferReservations}. Thread-safe.
 */
final class BufferBudget {
  private static final int LIMIT_SEGMENTS = 32;
  private static final long MIN_LIMIT_BYTES = 8 << 20;

  final AtomicInteger waitingStoreCount = new AtomicInteger();

  private final long limitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  BufferBudget(StoreSettings settings) {
    limitBytes = Math.max(MIN_LIMIT_BYTES, (long) LIMIT_SEGMENTS * settings.segmentBytes());
  }

  /** The last reservation may exceed the limit, so a buffer of any size passes in turn. */
  boolean tryReserveBytes(long byteCount) {
    return reservedBytes.getAndUpdate(bytes -> bytes < limitBytes ? bytes + byteCount : bytes)
        < limitBytes;
  }

  void releaseBytes(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }
}
