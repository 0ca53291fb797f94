package dev.braid.server.transport;

import dev.braid.base.runtime.Clock;
import java.util.concurrent.TimeUnit;

/**
 * The time for which a transport's loop has run. A node's own pause thus does not count as the
 * silence of its peers, whose replies may be waiting in its sockets. Heartbeats and probes make the
 * loop read this clock several times a second.
 */
final class RunningClock {
  static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private long lastNanos = Clock.NEVER;
  private long runningNanos;

  /** Returns the running time at the real time {@code nowNanos}. */
  long advanceTo(long nowNanos) {
    runningNanos += lastNanos == Clock.NEVER ? 0 : Math.min(MAX_STEP_NANOS, nowNanos - lastNanos);
    lastNanos = nowNanos;
    return runningNanos;
  }
}
