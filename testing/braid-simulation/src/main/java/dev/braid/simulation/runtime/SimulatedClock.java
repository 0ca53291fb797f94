package dev.braid.simulation.runtime;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.base.runtime.Clock;

/** The clocks of one process. Both drift at one rate, and the wall clock can jump. */
public final class SimulatedClock implements Clock {
  private final Scheduler scheduler;
  private final double rate;
  private final long startNanos;
  private long frozenNanos;
  private long frozenUntilNanos;
  private long wallOffsetMillis;
  private long maxWallErrorMillis;
  private long minWallErrorMillis;

  /** Creates a clock that advances by {@code rate} seconds in each true second. */
  SimulatedClock(Scheduler scheduler, double rate) {
    this.scheduler = scheduler;
    this.rate = rate;
    this.startNanos = scheduler.getNanos();
  }

  @Override
  public long getNanos() {
    return scaleDuration(
        Math.max(scheduler.getNanos(), frozenUntilNanos) - startNanos - frozenNanos);
  }

  @Override
  public long getWallMillis() {
    return SimulationContext.START_WALL_MILLIS
        + (startNanos + scaleDuration(scheduler.getNanos() - startNanos)) / MILLISECOND
        + wallOffsetMillis;
  }

  /** Stops the monotonic clock for {@code durationNanos} from now. Zero ends an earlier freeze. */
  void freezeFor(long durationNanos) {
    frozenNanos += durationNanos - Math.max(0, frozenUntilNanos - scheduler.getNanos());
    frozenUntilNanos = scheduler.getNanos() + durationNanos;
  }

  private long scaleDuration(long trueNanos) {
    return (long) (trueNanos * rate);
  }

  public void shiftWallClock(long millis) {
    maxWallErrorMillis = getMaxWallErrorMillis();
    minWallErrorMillis = getMinWallErrorMillis();
    wallOffsetMillis += millis;
    minWallErrorMillis = getMinWallErrorMillis();
    maxWallErrorMillis = getMaxWallErrorMillis();
  }

  /** Returns how far the wall clock is ahead of the true time. */
  public long getWallErrorMillis() {
    return getWallMillis()
        - SimulationContext.START_WALL_MILLIS
        - scheduler.getNanos() / MILLISECOND;
  }

  /** Returns the most that the wall clock has been ahead, rounded up if it drifts. */
  public long getMaxWallErrorMillis() {
    return Math.max(maxWallErrorMillis, getWallErrorMillis() + (rate == 1 ? 0 : 2));
  }

  /** Returns the lowest {@link #getWallErrorMillis} so far, rounded down if the clock drifts. */
  public long getMinWallErrorMillis() {
    return Math.min(minWallErrorMillis, getWallErrorMillis() - (rate == 1 ? 0 : 2));
  }

  /** Returns the true time that passes until {@link #getNanos} has reached {@code nanos}. */
  long getDelayUntil(long nanos) {
    return (long) ((nanos - getNanos()) / rate) + 2;
  }
}
