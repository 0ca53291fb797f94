package dev.braid.core.sink;

import java.util.concurrent.TimeUnit;

/**
 * When a sink task starts a transaction. Owners answer a confirmation with their next frame, and a
 * short linger collects those frames. A frame that misses the linger gets a transaction of its own.
 * If the job cannot afford those, or Kafka is slow, the schedule is <i>aligned</i>: such a frame
 * waits, so the task commits once in each interval. See journal/sink-bursts.md.
 */
final class CommitSchedule {
  /** The rate that all sink tasks of a job may reach with one transaction for each linger. */
  private static final int MAX_UNALIGNED_TRANSACTIONS_PER_SECOND = 2000;

  private static final int LINGERS_PER_INTERVAL = 10;

  /** A frame that misses an aligned linger waits a whole interval, so that linger is longer. */
  private static final int ALIGNED_LINGERS_PER_INTERVAL = 2;

  /** The longest wait for other owners' frames if a frame's confirmation is immediate. */
  private static final long MAX_IMMEDIATE_LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final long intervalNanos;
  private final boolean isAlwaysAligned;
  private boolean isAligned;

  /** Whether a waiting frame is confirmed immediately, or did not fit the last transaction. */
  private boolean hasUrgentFrame;

  private long transactionStartNanos;
  private long intervalEndNanos = Long.MIN_VALUE;
  private long lingerEndNanos;

  CommitSchedule(long intervalNanos, int jobSinkTaskCount) {
    this.intervalNanos = intervalNanos;
    isAlwaysAligned =
        TimeUnit.SECONDS.toNanos(jobSinkTaskCount) * LINGERS_PER_INTERVAL
            > MAX_UNALIGNED_TRANSACTIONS_PER_SECOND * intervalNanos;
  }

  /** Records a frame that waits for a transaction. {@code isFirst} means that no other waits. */
  void recordFrame(long nowNanos, boolean isFirst, boolean isConfirmedImmediately) {
    long unalignedEndNanos = nowNanos + intervalNanos / LINGERS_PER_INTERVAL;
    if (isFirst) {
      hasUrgentFrame = false;
      lingerEndNanos = isAligned ? Math.max(lingerEndNanos, unalignedEndNanos) : unalignedEndNanos;
    }
    if (isConfirmedImmediately) {
      hasUrgentFrame = true;
      lingerEndNanos =
          Math.min(
              lingerEndNanos, Math.min(unalignedEndNanos, nowNanos + MAX_IMMEDIATE_LINGER_NANOS));
    }
  }

  /** Records that the interval after a commit has ended, so that its owners send again. */
  void recordConfirmation(long nowNanos) {
    if (isAligned && !hasUrgentFrame) {
      lingerEndNanos = nowNanos + intervalNanos / ALIGNED_LINGERS_PER_INTERVAL;
    }
  }

  void recordTransactionStart(long nowNanos) {
    transactionStartNanos = nowNanos;
    hasUrgentFrame = false;
  }

  /** Records that a transaction has reached its size limit before the last waiting row. */
  void recordFullTransaction() {
    hasUrgentFrame = true;
  }

  void recordCommit(long nowNanos) {
    isAligned = isAlwaysAligned || nowNanos - transactionStartNanos >= intervalNanos;
    intervalEndNanos = isAligned ? nowNanos + intervalNanos : Long.MIN_VALUE;
  }

  /**
   * Returns when the waiting frames start their transaction. {@code mayGetMoreFrames} means that
   * some owner has no unconfirmed frame.
   */
  long getStartNanos(boolean mayGetMoreFrames) {
    return Math.max(
        mayGetMoreFrames ? lingerEndNanos : Long.MIN_VALUE,
        hasUrgentFrame ? Long.MIN_VALUE : intervalEndNanos);
  }
}
