package dev.braid.core.sink;

import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * When a sink task starts a transaction. Owners answer a confirmation with their next frame, and a
 * short linger collects those frames. A frame that misses the linger gets a transaction of its own.
 * If the job cannot afford those, or Kafka is slow, the schedule is <i>aligned</i>: such a frame
 * waits, so the task commits once in each interval. It then confirms before the interval ends, so
 * that the linger is a part of it. See journal/sink-bursts.md and journal/topic-freshness.md.
 */
final class CommitSchedule {
  /** The rate that all sink tasks of a job may reach with one transaction for each linger. */
  private static final int MAX_UNALIGNED_TRANSACTIONS_PER_SECOND = 2000;

  private static final int LINGERS_PER_INTERVAL = 10;

  /** A frame that misses an aligned linger waits a whole interval, so that linger is longer. */
  private static final int ALIGNED_LINGERS_PER_INTERVAL = 2;

  /** The longest wait for other owners' frames if a frame's confirmation is immediate. */
  private static final long MAX_IMMEDIATE_LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Covers a round of the owner's worker and of the task's. Rows age by the rest of it. */
  private static final long MAX_CONFIRMATION_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long WRITER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long SLOW_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final long intervalNanos;
  private final long leadNanos;
  private final boolean isAlwaysAligned;
  private boolean isAligned;

  /** Whether a waiting frame is confirmed immediately, or did not fit the last transaction. */
  private boolean hasUrgentFrame;

  private boolean isTransactionUrgent;
  private long firstFrameNanos;
  private long transactionStartNanos;
  private long writtenNanos;
  private long intervalEndNanos = Long.MIN_VALUE;
  private long lingerEndNanos;

  /** The end of the last interval whose confirmation precedes it. */
  private long leadEndNanos = Long.MIN_VALUE;

  /** Until then even an urgent frame waits, since an early answer would join its transaction. */
  private long earliestStartNanos = Long.MIN_VALUE;

  private long totalFrameWaitNanos;
  private long totalCommitNanos;
  private long slowCommitCount;

  CommitSchedule(long intervalNanos, int jobSinkTaskCount) {
    this.intervalNanos = intervalNanos;
    leadNanos = Math.min(intervalNanos / ALIGNED_LINGERS_PER_INTERVAL, MAX_CONFIRMATION_LEAD_NANOS);
    isAlwaysAligned =
        TimeUnit.SECONDS.toNanos(jobSinkTaskCount) * LINGERS_PER_INTERVAL
            > MAX_UNALIGNED_TRANSACTIONS_PER_SECOND * intervalNanos;
  }

  /** Records a frame that waits for a transaction. {@code isFirst} means that no other waits. */
  void recordFrame(long nowNanos, boolean isFirst, boolean isConfirmedImmediately) {
    long unalignedEndNanos = nowNanos + intervalNanos / LINGERS_PER_INTERVAL;
    if (isFirst) {
      firstFrameNanos = nowNanos;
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

  /** Records the delayed confirmation of a commit, after which its owners send again. */
  void recordConfirmation(long nowNanos) {
    earliestStartNanos = Math.min(nowNanos + leadNanos, leadEndNanos);
    if (isAligned && !hasUrgentFrame) {
      lingerEndNanos = nowNanos + intervalNanos / ALIGNED_LINGERS_PER_INTERVAL;
    }
  }

  void recordTransactionStart(long nowNanos) {
    // A frame can become ready during the step, and so after its nowNanos.
    totalFrameWaitNanos += Math.max(0, nowNanos - firstFrameNanos);
    firstFrameNanos = nowNanos;
    transactionStartNanos = nowNanos;
    isTransactionUrgent = hasUrgentFrame;
    hasUrgentFrame = false;
  }

  /** Records that a transaction has reached its size limit before the last waiting row. */
  void recordFullTransaction() {
    hasUrgentFrame = true;
  }

  /** Records that the transaction's rows are readable, which starts an aligned interval. */
  void recordWrite(long nowNanos) {
    writtenNanos = nowNanos;
    totalCommitNanos += nowNanos - transactionStartNanos;
    slowCommitCount += nowNanos - transactionStartNanos > SLOW_COMMIT_NANOS ? 1 : 0;
  }

  /** Records the end of the commit's checks, and returns when to confirm its frames. */
  long recordCommit(long nowNanos) {
    isAligned = isAlwaysAligned || nowNanos - transactionStartNanos >= intervalNanos;
    intervalEndNanos = isAligned ? writtenNanos + intervalNanos : Long.MIN_VALUE;
    if (!isAligned || isTransactionUrgent || hasUrgentFrame) {
      return nowNanos + intervalNanos;
    }
    leadEndNanos = intervalEndNanos;
    return intervalEndNanos - leadNanos;
  }

  /**
   * Returns how long to put off confirmations and transactions, before the next call. Rows that
   * wait at their owner for a writer that needs {@code writeDelayNanos} still take later changes.
   */
  long computePostponementNanos(long writeDelayNanos) {
    return hasUrgentFrame
        ? 0
        : Math.min(Math.max(0, writeDelayNanos - leadNanos), WRITER_POLL_NANOS);
  }

  void collectStatistics(TaskStatistics statistics) {
    Map<TaskMetric, Long> values = statistics.values();
    values.put(TaskMetric.FRAME_WAIT_MICROS, TimeUnit.NANOSECONDS.toMicros(totalFrameWaitNanos));
    values.put(TaskMetric.COMMIT_MICROS, TimeUnit.NANOSECONDS.toMicros(totalCommitNanos));
    values.put(TaskMetric.SLOW_COMMITS, slowCommitCount);
  }

  /**
   * Returns when the waiting frames start their transaction. {@code mayGetMoreFrames} means that
   * some owner has no unconfirmed frame.
   */
  long getStartNanos(boolean mayGetMoreFrames) {
    return Math.max(
        mayGetMoreFrames ? lingerEndNanos : Long.MIN_VALUE,
        hasUrgentFrame ? earliestStartNanos : Math.max(earliestStartNanos, intervalEndNanos));
  }
}
