package dev.braid.benchmarks.freshness;

import java.util.stream.LongStream;

/** Exact nearest-rank percentiles of durations, rounded up to milliseconds. */
public record Percentiles(int count, long p50Millis, long p99Millis, long maxMillis) {
  private static final long NANOS_PER_MILLI = 1_000_000;

  public static Percentiles ofNanos(LongStream durationsNanos) {
    long[] sorted = durationsNanos.sorted().toArray();
    return sorted.length == 0
        ? new Percentiles(0, 0, 0, 0)
        : new Percentiles(
            sorted.length, getMillis(sorted, 50), getMillis(sorted, 99), getMillis(sorted, 100));
  }

  /** Returns {@code p99/max}, or a dash if there are no durations. */
  public String formatTail() {
    return count == 0 ? "-" : p99Millis + "/" + maxMillis;
  }

  private static long getMillis(long[] sorted, int percent) {
    int rank = (int) (((long) sorted.length * percent + 99) / 100);
    return (sorted[rank - 1] + NANOS_PER_MILLI - 1) / NANOS_PER_MILLI;
  }
}
