package dev.braid.benchmarks.freshness;

import dev.braid.benchmarks.probe.Inclusion;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The worst freshness in the topic for each interval of acknowledgement times around a fault. */
public final class FreshnessSeries {
  /** The columns of a file. {@code time_ms} counts from the fault. */
  public static final String HEADER = "engine,fault,time_ms,on_path_ms,off_path_ms";

  private static final long INTERVAL_MILLIS = 250;
  private static final Duration TIME_BEFORE_FAULT = Duration.ofSeconds(3);

  private FreshnessSeries() {}

  /** Returns the rows without their first column. A group without probes has the value 0. */
  static List<String> formatRows(
      Window window, List<Inclusion> inclusions, Predicate<Inclusion> isOnPath) {
    Map<Long, long[]> worstMillisByTime = new TreeMap<>();
    for (Inclusion inclusion : inclusions) {
      long nanos = inclusion.probe().getAcknowledgedNanos() - window.startNanos();
      if (nanos >= -TIME_BEFORE_FAULT.toNanos()
          && nanos < window.endNanos() - window.startNanos()) {
        long interval = Math.floorDiv(nanos, TimeUnit.MILLISECONDS.toNanos(INTERVAL_MILLIS));
        long[] worstMillis =
            worstMillisByTime.computeIfAbsent(interval * INTERVAL_MILLIS, unused -> new long[2]);
        int group = isOnPath.test(inclusion) ? 0 : 1;
        worstMillis[group] =
            Math.max(
                worstMillis[group], TimeUnit.NANOSECONDS.toMillis(inclusion.getFreshnessNanos()));
      }
    }
    return worstMillisByTime.entrySet().stream()
        .map(
            entry ->
                "%s,%s,%s,%s"
                    .formatted(
                        window.name(), entry.getKey(), entry.getValue()[0], entry.getValue()[1]))
        .toList();
  }
}
