package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;

/**
 * Delays optional work until no event has occurred for a while. Events that never cease, such as
 * those of a worker that keeps crashing, delay it only for a bounded time.
 */
final class SettlingTimer {
  private static final int MAX_DELAY_COUNT = 10;

  private final Clock clock;
  private final long delayNanos;
  private long quietEndNanos;
  private long latestEndNanos;

  SettlingTimer(Clock clock, long delayNanos) {
    this.clock = clock;
    this.delayNanos = delayNanos;
  }

  void recordEvent() {
    long now = clock.getNanos();
    if (now >= quietEndNanos) {
      latestEndNanos = now + MAX_DELAY_COUNT * delayNanos;
    }
    quietEndNanos = now + delayNanos;
  }

  boolean isSettled() {
    return clock.getNanos() >= Math.min(quietEndNanos, latestEndNanos);
  }
}
