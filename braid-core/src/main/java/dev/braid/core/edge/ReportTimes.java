package dev.braid.core.edge;

import dev.braid.core.channel.EventTime;
import java.util.Arrays;
import java.util.BitSet;

/**
 * When each partition's last {@link EventTime} was measured, on the receiver's monotonic clock. The
 * quickest recent message of a source gives the offset of its clock, so no wall clock is needed.
 */
final class ReportTimes {
  /** Monotonic clocks may differ in rate by 5%. */
  private static final int DRIFT_DIVISOR = 20;

  private final BitSet partitionsWithOffset = new BitSet();
  private long[] clockOffsetNanos = new long[0];
  private long[] arrivalNanos = new long[0];
  private long[] measuredNanos = new long[0];

  void addPartitions(int partitionCount) {
    clockOffsetNanos = Arrays.copyOf(clockOffsetNanos, partitionCount);
    arrivalNanos = Arrays.copyOf(arrivalNanos, partitionCount);
    measuredNanos = Arrays.copyOf(measuredNanos, partitionCount);
  }

  void forgetClock(int partition) {
    partitionsWithOffset.clear(partition);
  }

  void recordReport(int partition, EventTime time, long nowNanos) {
    long offsetNanos = nowNanos - time.sentNanos();
    if (partitionsWithOffset.get(partition)) {
      long driftNanos = (nowNanos - arrivalNanos[partition]) / DRIFT_DIVISOR;
      offsetNanos = Math.min(offsetNanos, clockOffsetNanos[partition] + driftNanos);
    }
    partitionsWithOffset.set(partition);
    clockOffsetNanos[partition] = offsetNanos;
    arrivalNanos[partition] = nowNanos;
    measuredNanos[partition] = time.measuredNanos() + offsetNanos;
  }

  long getMeasuredNanos(int partition) {
    return measuredNanos[partition];
  }

  long findLatestNanos() {
    return Arrays.stream(measuredNanos).max().orElseThrow();
  }
}
