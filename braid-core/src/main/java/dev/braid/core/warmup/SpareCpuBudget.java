package dev.braid.core.warmup;

import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * Limits optional work to CPU time that nothing else needs. In each interval the work may take as
 * long as the CPUs were idle in the previous one, less a reserve. Many processes may see the same
 * idle time, so the allowance starts small and at most doubles. See journal/new-jvm.md.
 */
public final class SpareCpuBudget {
  static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RESERVE_NANOS = INTERVAL_NANOS / 4;
  private static final long INITIAL_ALLOWANCE_NANOS = INTERVAL_NANOS / 20;

  private final LongUnaryOperator idleMeter;
  private long sampleNanos;
  private long allowanceNanos;

  /** It is negative after a step that has exceeded the allowance. Later intervals repay that. */
  private long balanceNanos;

  /** {@code idleMeter} takes the time, and returns the idle CPU time since its previous call. */
  public SpareCpuBudget(LongUnaryOperator idleMeter, long nowNanos) {
    this.idleMeter = idleMeter;
    sampleNanos = nowNanos;
    var unused = idleMeter.applyAsLong(nowNanos);
  }

  /** Returns {@code nowNanos} if the work may do a step, and otherwise when to ask again. */
  public long computeNextStepNanos(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      long idleNanos =
          (long)
              ((double) idleMeter.applyAsLong(nowNanos) * INTERVAL_NANOS / (double) elapsedNanos);
      // The mean over a long pause says little about the present.
      boolean isStale = elapsedNanos > 10 * INTERVAL_NANOS;
      long limitNanos = isStale ? 0 : Math.max(INITIAL_ALLOWANCE_NANOS, 2 * allowanceNanos);
      allowanceNanos = Math.max(0, Math.min(limitNanos, idleNanos - RESERVE_NANOS));
      balanceNanos = Math.min(0, balanceNanos) + allowanceNanos;
      sampleNanos = nowNanos;
    }
    return balanceNanos > 0 ? nowNanos : sampleNanos + INTERVAL_NANOS;
  }

  /** {@code durationNanos} is wall time, so a step that had to wait for a CPU costs more. */
  public void recordStep(long durationNanos) {
    balanceNanos -= durationNanos;
  }
}
