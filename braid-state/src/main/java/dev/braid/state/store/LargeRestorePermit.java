package dev.braid.state.store;

import dev.braid.base.memory.MemoryPool;
import java.util.concurrent.TimeUnit;

/**
 * Lets the stores of a worker load large checkpoints one after another, each once the memory pool
 * is within its limit. Earlier releases kept split keys in the resident table, which is loaded
 * whole, and whose rows can leave memory only after the task's next checkpoint.
 */
final class LargeRestorePermit {
  /** An ordinary checkpoint object holds one segment, and less than this much else. */
  private static final long MAX_ORDINARY_EXTRA_BYTES = 4 << 20;

  /** A resident table of this size takes less memory than an empty task. */
  private static final long MAX_UNCOUNTED_TABLE_BYTES = 16 << 10;

  /** The checkpoint object, the copy of its sections, and the decoded rows with their index. */
  private static final int HEAP_BYTES_PER_STORED_BYTE = 6;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Memory that cannot be freed must not keep a task from starting. */
  private static final long MEMORY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final StoreContext context;
  private boolean isHeld;
  private long reservedBytes;

  LargeRestorePermit(StoreContext context) {
    this.context = context;
  }

  /** Runs {@code load}, which reads {@code byteCount} bytes, now or from a later step. */
  void admitLoad(long byteCount, Runnable load) {
    if (isHeld || !isNeededFor(byteCount)) {
      load.run();
    } else if (context.resources.largeRestores.tryAcquirePermit()) {
      isHeld = true;
      awaitMemory(context.getNanos() + MEMORY_TIMEOUT_NANOS, load);
    } else {
      context.scheduleAction(
          context.getNanos() + POLL_INTERVAL_NANOS, () -> admitLoad(byteCount, load));
    }
  }

  /**
   * Admits resident sections of {@code byteCount} bytes. Small ones load at once while the pool
   * stays within 150% of its limit, since cached rows keep it near 100%. Otherwise {@code reload}
   * runs with the permit, so that no waiting store retains its checkpoint object.
   */
  void admitResidentTable(long byteCount, Runnable load, Runnable reload) {
    releaseReservation();
    if (isHeld || isNeededFor(byteCount) || byteCount <= MAX_UNCOUNTED_TABLE_BYTES) {
      admitLoad(byteCount, load);
      return;
    }
    MemoryPool pool = context.resources.memoryPool;
    reservedBytes = HEAP_BYTES_PER_STORED_BYTE * byteCount;
    if (pool.addBytes(reservedBytes) - pool.getLimitBytes() <= pool.getLimitBytes() / 2) {
      load.run();
    } else {
      releaseReservation();
      admitLoad(Long.MAX_VALUE, reload);
    }
  }

  boolean isNeededFor(long byteCount) {
    return byteCount > context.settings.segmentBytes() + MAX_ORDINARY_EXTRA_BYTES;
  }

  /**
   * Releases a held permit, so that a failing request delays no other store. Returns an action that
   * acquires it again before it runs {@code retry}.
   */
  Runnable releaseUntilRetry(Runnable retry) {
    if (!isHeld) {
      return retry;
    }
    releasePermit();
    return () -> admitLoad(Long.MAX_VALUE, retry);
  }

  /** Must be called once the store has reported the loaded rows' memory, or has closed. */
  void releasePermit() {
    releaseReservation();
    if (isHeld) {
      isHeld = false;
      context.resources.largeRestores.releasePermits(1);
    }
  }

  private void releaseReservation() {
    if (reservedBytes > 0) {
      context.resources.memoryPool.addBytes(-reservedBytes);
      reservedBytes = 0;
    }
  }

  private void awaitMemory(long deadlineNanos, Runnable load) {
    MemoryPool pool = context.resources.memoryPool;
    if (pool.getUsedBytes() <= pool.getLimitBytes() || context.getNanos() >= deadlineNanos) {
      load.run();
    } else {
      context.scheduleAction(
          context.getNanos() + POLL_INTERVAL_NANOS, () -> awaitMemory(deadlineNanos, load));
    }
  }
}
