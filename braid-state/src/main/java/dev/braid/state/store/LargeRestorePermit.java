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

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Memory that cannot be freed must not keep a task from starting. */
  private static final long MEMORY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final StoreContext context;
  private boolean isHeld;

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
    if (isHeld) {
      isHeld = false;
      context.resources.largeRestores.releasePermits(1);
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
