package dev.braid.state.store;

import java.util.concurrent.atomic.AtomicInteger;

/** A thread-safe count of permits that never blocks. */
public final class Permits {
  private final AtomicInteger availableCount;

  public Permits(int count) {
    availableCount = new AtomicInteger(count);
  }

  public boolean tryAcquirePermit() {
    return availableCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
  }

  public void releasePermits(int count) {
    availableCount.addAndGet(count);
  }
}
