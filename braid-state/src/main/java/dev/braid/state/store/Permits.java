package dev.braid.state.store;

import java.util.concurrent.atomic.AtomicInteger;

/** A thread-safe count of permits that never blocks. */
final class Permits {
  private final AtomicInteger availableCount;

  Permits(int count) {
    availableCount = new AtomicInteger(count);
  }

  boolean tryAcquirePermit() {
    return availableCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
  }

  void releasePermits(int count) {
    availableCount.addAndGet(count);
  }
}
