package dev.braid.core.task;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Limits the scans of all rankings on one event loop to half of its time, and to an eighth while
 * their job's input is late.
 */
public final class ScanPacer {
  private static final int TIME_DIVISOR = 2;
  private static final int LATE_INPUT_TIME_DIVISOR = 8;
  private static final int BACKGROUND_TIME_DIVISOR = 32;

  /** Input is late if its partition's {@code complete_through} is this old. */
  private static final long MIN_LATE_INPUT_AGE_MILLIS = 2_000;

  /** Input counts as late for this long after a late frame. */
  private static final long LATE_INPUT_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Int2LongMap lateUntilNanosByJob = new Int2LongOpenHashMap(0);
  private long reservedUntilNanos = Long.MIN_VALUE;
  private long backgroundReservedUntilNanos = Long.MIN_VALUE;

  /** Declares that an owner on this loop has applied deltas that are {@code ageMillis} old. */
  public void recordInput(int jobId, long ageMillis, long nowNanos) {
    if (ageMillis >= MIN_LATE_INPUT_AGE_MILLIS) {
      if (!lateUntilNanosByJob.containsKey(jobId)) {
        lateUntilNanosByJob.values().removeIf((long untilNanos) -> untilNanos <= nowNanos);
      }
      lateUntilNanosByJob.put(jobId, nowNanos + LATE_INPUT_PERIOD_NANOS);
    }
  }

  /** Returns until when the job's input counts as late, which may be in the past. */
  public long getLateUntilNanos(int jobId) {
    return lateUntilNanosByJob.getOrDefault(jobId, Long.MIN_VALUE);
  }

  /**
   * Records the work of one scan from {@code startNanos} to {@code endNanos}, and returns when that
   * scan may continue. The scans thus take turns.
   */
  public long recordWork(long startNanos, long endNanos, boolean isInputLate) {
    int divisor = isInputLate ? LATE_INPUT_TIME_DIVISOR : TIME_DIVISOR;
    reservedUntilNanos =
        Math.max(reservedUntilNanos, startNanos) + divisor * (endNanos - startNanos);
    return reservedUntilNanos;
  }

  /** Like {@link #recordWork}, for the lower limit on the scans that no reader waits for. */
  public long recordBackgroundWork(long startNanos, long endNanos) {
    backgroundReservedUntilNanos =
        Math.max(backgroundReservedUntilNanos, startNanos)
            + BACKGROUND_TIME_DIVISOR * (endNanos - startNanos);
    return backgroundReservedUntilNanos;
  }
}
