package dev.braid.simulation.workload;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.base.runtime.Clock;
import dev.braid.simulation.runtime.SimulationContext;
import java.util.stream.LongStream;

/**
 * The windows of every view of an {@link IdentityJob}.
 *
 * @param retentionMillis zero if windows are kept for good
 */
public record WindowShape(long slideMillis, int windowsPerEvent, long retentionMillis) {
  /** The share of a simulated time that covers the clocks' drift. */
  private static final double DRIFT_MARGIN = 0.03;

  public long getSizeMillis() {
    return slideMillis * windowsPerEvent;
  }

  /** Returns the starts of the windows that contain {@code timeMillis}. */
  long[] listStarts(long timeMillis) {
    return LongStream.range(0, windowsPerEvent)
        .map(index -> (Math.floorDiv(timeMillis, slideMillis) - index) * slideMillis)
        .toArray();
  }

  /** Returns {@link KeyHistory#getExpiryNanos}. Events at time zero precede the job. */
  long computeExpiryNanos(long startMillis) {
    long expiryMillis =
        startMillis + getSizeMillis() + retentionMillis - SimulationContext.START_WALL_MILLIS;
    return retentionMillis == 0
        ? Clock.NEVER
        : Math.max(1, (long) ((1 - DRIFT_MARGIN) * expiryMillis * MILLISECOND));
  }

  String formatOptions() {
    return retentionMillis == 0 ? "" : " WITH (retention = '" + retentionMillis + " milliseconds')";
  }

  String formatTable() {
    return "HOP(events, ts, INTERVAL '%d milliseconds', INTERVAL '%d milliseconds')"
        .formatted(slideMillis, getSizeMillis());
  }
}
