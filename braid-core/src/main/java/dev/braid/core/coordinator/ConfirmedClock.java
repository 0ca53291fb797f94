package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.lease.LeaseStatus;
import java.util.concurrent.TimeUnit;

/**
 * The latest time that a worker has confirmed, plus the monotonic time since. It keeps {@code
 * complete_through} from falling with the wall clocks of the coordinators, and never permits an
 * expiry.
 */
final class ConfirmedClock {
  private static final long NO_OFFSET = Long.MIN_VALUE;

  /** A smaller lead is ignored, so that a worker's drift between two grants does not accumulate. */
  private static final long MIN_LEAD_MILLIS = 100;

  /** A heartbeat's time is a lower bound, which network delays lower by up to this much. */
  private static final long MAX_LAG_MILLIS = 1000;

  /** If no worker reaches the confirmed time for this long, their clocks have been corrected. */
  private static final long LAG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** New sessions inherit the previous time for this long after a worker has reported a lead. */
  private static final long PREVIOUS_TIME_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Clock clock;

  /** The confirmed time minus the monotonic clock. */
  private long offsetMillis = NO_OFFSET;

  private long lagStartNanos = Clock.NEVER;
  private long previousOffsetMillis;
  private long previousOffsetExpiryNanos = Long.MIN_VALUE;

  ConfirmedClock(Clock clock) {
    this.clock = clock;
  }

  /** Takes the time of a heartbeat, which is 0 until its session has determined one. */
  void recordConfirmedTime(long confirmedWallMillis) {
    if (confirmedWallMillis == 0) {
      return;
    }

    long nowNanos = clock.getNanos();
    long reportedOffsetMillis = confirmedWallMillis - TimeUnit.NANOSECONDS.toMillis(nowNanos);
    boolean isLagging = reportedOffsetMillis + MAX_LAG_MILLIS < offsetMillis;
    lagStartNanos = isLagging ? Math.min(lagStartNanos, nowNanos) : Clock.NEVER;
    boolean isLeading = reportedOffsetMillis - MIN_LEAD_MILLIS > offsetMillis;
    if (offsetMillis != NO_OFFSET && reportedOffsetMillis - MAX_LAG_MILLIS > offsetMillis) {
      // The worker may have heard only restarted coordinators, which had no confirmed time.
      previousOffsetMillis = offsetMillis;
      previousOffsetExpiryNanos = nowNanos + PREVIOUS_TIME_LIFETIME_NANOS;
    }
    if (isLeading || (isLagging && nowNanos - lagStartNanos >= LAG_TIMEOUT_NANOS)) {
      offsetMillis = reportedOffsetMillis;
      lagStartNanos = Clock.NEVER;
    }
  }

  /**
   * Returns the confirmed time, or 0 if it is unknown or the worker with {@code lease} needs none.
   */
  long getGrantMillis(LeaseStatus lease) {
    if (offsetMillis == NO_OFFSET) {
      return 0;
    }
    long nowNanos = clock.getNanos();
    boolean usesPreviousOffset = lease.hasUnheardSlot() && nowNanos < previousOffsetExpiryNanos;
    long millis =
        TimeUnit.NANOSECONDS.toMillis(nowNanos)
            + (usesPreviousOffset ? previousOffsetMillis : offsetMillis);
    return lease.hasUnheardSlot() || millis - MIN_LEAD_MILLIS > clock.getWallMillis() ? millis : 0;
  }
}
