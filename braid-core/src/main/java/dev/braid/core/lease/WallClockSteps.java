package dev.braid.core.lease;

import dev.braid.base.runtime.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Measures the recent steps of a wall clock against the monotonic clock. A forward step may be an
 * error, so a time that results from it must not outlast the correction of the coordinators.
 */
public final class WallClockSteps {
  private static final long MIN_STEP_MILLIS = 1000;

  /** A clock that has had no step for this long counts as correct. */
  private static final long STEP_LIFETIME_NANOS = TimeUnit.HOURS.toNanos(1);

  private final Clock clock;
  private boolean hasOffset;
  private long offsetMillis;
  private long stepSumMillis;
  private long lastStepNanos;
  private boolean hasRecentAdvance;

  public WallClockSteps(Clock clock) {
    this.clock = clock;
  }

  /** Returns how far the recent steps together have advanced the wall clock, or 0. */
  public long measureAdvanceMillis() {
    long stepMillis = measureOffsetMillis() - offsetMillis;
    offsetMillis += stepMillis;
    if (hasOffset && Math.abs(stepMillis) >= MIN_STEP_MILLIS) {
      stepSumMillis += stepMillis;
      lastStepNanos = clock.getNanos();
      hasRecentAdvance |= stepSumMillis > 0;
    } else if (clock.getNanos() - lastStepNanos >= STEP_LIFETIME_NANOS) {
      stepSumMillis = 0;
      hasRecentAdvance = false;
    }
    hasOffset = true;
    return Math.max(0, stepSumMillis);
  }

  /**
   * Returns whether {@code wallMillis} may result from a recent forward step. Other nodes can still
   * report such a time after the step has been corrected.
   */
  public boolean mayResultFromStep(long wallMillis) {
    return measureAdvanceMillis() > 0 || (hasRecentAdvance && wallMillis > clock.getWallMillis());
  }

  private long measureOffsetMillis() {
    return clock.getWallMillis() - TimeUnit.NANOSECONDS.toMillis(clock.getNanos());
  }
}
