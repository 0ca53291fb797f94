package dev.braid.core.lease;

import dev.braid.base.runtime.Clock;

/** Both of a worker's clocks at the moment that it sent a heartbeat. */
public record SendTime(long nanos, long wallMillis) {
  public static SendTime readClock(Clock clock) {
    return new SendTime(clock.getNanos(), clock.getWallMillis());
  }
}
