package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import java.util.concurrent.TimeUnit;

/**
 * The latest time that a worker has confirmed, plus the monotonic time since. It never replaces a
 * coordinator's wall clock. A worker uses it only for a coordinator that it has never heard.
 */
final class ConfirmedClock {
  private static final long NO_OFFSET = Long.MIN_VALUE;

  /** A smaller lead is ignored, so that a worker's drift between two grants does not accumulate. */
  private static final long MIN_LEAD_MILLIS = 100;

  /** A heartbeat's time is a lower bound, which network delays lower by up to this much. */
  private static final long MAX_LAG_MILLIS = 1000;

  /** If no worker reaches the confirmed time for this long, their clocks have been corrected. */
  private static final long LAG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Clock clock;

  /** The confirmed time minus the monotonic clock. */
  private long offsetMillis = NO_OFFSET;

  private long lagStartNanos = Clock.NEVER;

  ConfirmedClock(Clock clock) {
    this.clock = clock;
  }

  /** Takes the time of a heartbeat, which is 0 until its session has had a lease. */
  void recordConfirmedTime(long confirmedWallMillis) {
    if (confirmedWallMillis == 0) {
      return;
    }

    long nowNanos = clock.getNanos();
    long reportedOffsetMillis = confirmedWallMillis - TimeUnit.NANOSECONDS.toMillis(nowNanos);
    boolean isLagging = reportedOffsetMillis + MAX_LAG_MILLIS < offsetMillis;
    lagStartNanos = isLagging ? Math.min(lagStartNanos, nowNanos) : Clock.NEVER;
    if (reportedOffsetMillis - MIN_LEAD_MILLIS > offsetMillis
        || (isLagging && nowNanos - lagStartNanos >= LAG_TIMEOUT_NANOS)) {
      offsetMillis = reportedOffsetMillis;
      lagStartNanos = Clock.NEVER;
    }
  }

  /** Returns 0 until a heartbeat has carried a confirmed time. */
  long getWallMillis() {
    return offsetMillis == NO_OFFSET
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(clock.getNanos()) + offsetMillis;
  }
}
