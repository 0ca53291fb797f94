package dev.braid.blackbox.record;

import java.time.Duration;
import java.util.SplittableRandom;

/** Chooses event times. Most are current, some are late, and a few are off by a year. */
final class EventTimes {
  private static final long MAX_DISORDER_MILLIS = 200;

  /** Reaches past the horizon, so that some late events race with their window's expiry. */
  private static final long MAX_LATENESS_MILLIS = 60_000;

  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

  private final SplittableRandom random;

  EventTimes(long seed) {
    random = new SplittableRandom(seed).split();
  }

  long drawTimeMillis() {
    double draw = random.nextDouble();
    if (draw < 0.002) {
      return RecorderClock.getMillis() + (random.nextBoolean() ? YEAR_MILLIS : -YEAR_MILLIS);
    }
    return RecorderClock.getMillis()
        - random.nextLong(draw < 0.05 ? MAX_LATENESS_MILLIS : MAX_DISORDER_MILLIS);
  }
}
