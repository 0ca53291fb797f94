package dev.braid.core.source;

import dev.braid.state.store.Permits;
import java.util.concurrent.atomic.AtomicInteger;

/** The chunks that the sources of one worker may decode in the background. It is thread-safe. */
public final class ChunkBudget {
  private final Permits permits;
  private final int maxLaggingCount;
  private final AtomicInteger laggingCount = new AtomicInteger();

  public ChunkBudget(int maxChunkCount, int loopCount) {
    this.permits = new Permits(maxChunkCount);
    this.maxLaggingCount = Math.max(1, loopCount / 2);
  }

  /** Counts sources that have begun to lag, or that have stopped if {@code count} is negative. */
  void addLaggingSources(int count) {
    laggingCount.addAndGet(count);
  }

  /**
   * Returns whether a core is likely to be idle. When most loops have a backlog of their own, more
   * threads only add overhead (journal/recovery-time.md).
   */
  public boolean hasIdleCore(boolean isCallerLagging) {
    return laggingCount.get() + (isCallerLagging ? 0 : 1) <= maxLaggingCount;
  }

  boolean tryAcquireChunk() {
    return permits.tryAcquirePermit();
  }

  void releaseChunks(int count) {
    permits.releasePermits(count);
  }
}
