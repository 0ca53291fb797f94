package dev.braid.core.coordinator.liveness;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The distribution of the time between two heartbeats of a worker, over all workers. */
public final class GapHistogram {
  /** Multiples of the default heartbeat interval, among which are the default timeouts. */
  private static final double[] UPPER_BOUND_SECONDS = {
    0.2, 0.3, 0.45, 0.6, 0.75, 0.9, 1.05, 1.35, 1.8, 2.7, 3.6, Double.POSITIVE_INFINITY
  };

  private final long[] bucketCounts = new long[UPPER_BOUND_SECONDS.length];
  private double sumSeconds;

  /** A copy for other threads. Each count is that of one bucket, without the lower ones. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Snapshot(double[] upperBoundSeconds, long[] bucketCounts, double sumSeconds) {}

  void recordGap(long gapNanos) {
    double seconds = (double) gapNanos / TimeUnit.SECONDS.toNanos(1);
    int index = Arrays.binarySearch(UPPER_BOUND_SECONDS, seconds);
    bucketCounts[index >= 0 ? index : -index - 1]++;
    sumSeconds += seconds;
  }

  Snapshot createSnapshot() {
    return new Snapshot(UPPER_BOUND_SECONDS.clone(), bucketCounts.clone(), sumSeconds);
  }
}
