package dev.braid.core.coordinator.liveness;

import dev.braid.core.control.ControlSettings;
import dev.braid.core.health.WorkerHealth;
import java.util.concurrent.TimeUnit;

/**
 * The silence after which one worker is suspected. It is short for a worker whose heartbeats have
 * been regular, and longer for one that is likely to stall and return. See
 * journal/silent-workers.md.
 */
final class SuspicionTimeout {
  private static final long GAP_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** How long a worker counts as busy after it has joined, got tasks or reported starvation. */
  private static final long EXTENSION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The next stall of a worker may be this many times as long as its longest recent one. */
  private static final int GAP_FACTOR = 2;

  private final ControlSettings settings;
  private long peakGapNanos;
  private long peakTimeNanos;
  private boolean hasNewWork;
  private long newWorkEndNanos = Long.MIN_VALUE;
  private long starvationEndNanos = Long.MIN_VALUE;
  private long stolenTimeEndNanos = Long.MIN_VALUE;
  private boolean lacksCpuTime;
  private long timeoutNanos;

  SuspicionTimeout(ControlSettings settings) {
    this.settings = settings;
    timeoutNanos = settings.suspicionTimeoutNanos();
  }

  long getNanos() {
    return timeoutNanos;
  }

  /** Returns whether the worker is contended, or has lately been starved. */
  boolean lacksCpuTime() {
    return lacksCpuTime;
  }

  /** Takes effect with the next heartbeat, since the worker may have failed already. */
  void recordNewWork() {
    hasNewWork = true;
  }

  /** Gives the current silence the shortest timeout. */
  void shortenUntilHeartbeat() {
    timeoutNanos = settings.getMinSuspicionTimeoutNanos();
  }

  /** Takes the silence before a message. One that no timeout would have covered was an outage. */
  void recordGap(long gapNanos, long now) {
    if (gapNanos > computePeakGapNanos(now) && gapNanos < settings.getMaxSuspicionTimeoutNanos()) {
      peakGapNanos = gapNanos;
      peakTimeNanos = now;
    }
  }

  /** Sets the timeout for the silence after the heartbeat that has just arrived. */
  void recordHeartbeat(WorkerHealth health, long now) {
    if (hasNewWork) {
      hasNewWork = false;
      newWorkEndNanos = now + EXTENSION_NANOS;
    }
    if (health.isStarved()) {
      starvationEndNanos = now + EXTENSION_NANOS;
    }
    if (health.isContended() && !health.isSaturated()) {
      // The worker's own flag for saturation lasts 5 s, but its stolen time covers only 1 s.
      stolenTimeEndNanos = now + EXTENSION_NANOS;
    }
    boolean isContended = health.isSaturated() || now < stolenTimeEndNanos;
    lacksCpuTime = isContended || now < starvationEndNanos;
    long excessNanos =
        Math.max(0, computePeakGapNanos(now) - 2 * settings.heartbeatIntervalNanos());
    timeoutNanos = settings.getMinSuspicionTimeoutNanos() + GAP_FACTOR * excessNanos;
    if (now < newWorkEndNanos || isContended) {
      timeoutNanos = Math.max(timeoutNanos, settings.suspicionTimeoutNanos());
    }
    if (now < starvationEndNanos || timeoutNanos > settings.getMaxSuspicionTimeoutNanos()) {
      timeoutNanos = settings.getMaxSuspicionTimeoutNanos();
    }
  }

  private long computePeakGapNanos(long now) {
    double halfLifeCount = (double) (now - peakTimeNanos) / GAP_HALF_LIFE_NANOS;
    return (long) (peakGapNanos * StrictMath.pow(0.5, halfLifeCount));
  }
}
