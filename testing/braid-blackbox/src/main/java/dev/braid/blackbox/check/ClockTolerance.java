package dev.braid.blackbox.check;

import dev.braid.blackbox.history.Fault;
import dev.braid.blackbox.history.Observation;
import java.time.Duration;
import java.util.List;

/** How far {@code complete_through} may be off in a read, because of the workers' wall clocks. */
final class ClockTolerance {
  /** A time that a source took before its clock was corrected can still be in transit. */
  private static final long TRANSIT_MILLIS = 1000;

  private final long constantErrorMicros;
  private final List<Fault> skews;

  ClockTolerance(Duration constantError, List<Fault> faults) {
    constantErrorMicros = constantError.toNanos() / 1000;
    skews = faults.stream().filter(fault -> fault.clockSkewMs() != 0).toList();
  }

  long getMaxAheadMicros(Observation read) {
    return getMaxErrorMicros(read, 1);
  }

  long getMaxBehindMicros(Observation read) {
    return getMaxErrorMicros(read, -1);
  }

  private long getMaxErrorMicros(Observation read, int sign) {
    long skewMillis = 0;
    for (Fault skew : skews) {
      if (read.endMicros() >= skew.startMs() * 1000
          && read.startMicros() <= (skew.endMs() + TRANSIT_MILLIS) * 1000) {
        skewMillis = Math.max(skewMillis, sign * skew.clockSkewMs());
      }
    }
    return constantErrorMicros + skewMillis * 1000;
  }
}
