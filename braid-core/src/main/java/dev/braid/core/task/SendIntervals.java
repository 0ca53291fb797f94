package dev.braid.core.task;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * When a task sends its periodic messages. The intervals of {@link TaskSettings} grow with the
 * numbers of workers and of a source's receivers, since a round costs a packet for each worker and
 * an entry for each receiver. All tasks of a worker use the same ticks, so that their messages
 * share packets. See journal/pairs-of-tasks.md and journal/many-machines.md.
 */
public final class SendIntervals {
  private static final int RECEIVERS_PER_FLUSH_FACTOR = 128;
  private static final int WORKERS_PER_FLUSH_FACTOR = 8;
  private static final int MAX_FLUSH_FACTOR = 8;

  /** From this many workers on, the flush interval doubles once more. */
  private static final int DOUBLE_FLUSH_WORKER_COUNT = 400;

  private static final int RECEIVERS_PER_NOTICE_FACTOR = 2048;
  private static final int DOUBLE_NOTICE_WORKER_COUNT = 24;

  /**
   * {@code complete_through} ages by a progress interval at the source, and by a notice interval on
   * each of two edges. Their sum must stay below 2 s.
   */
  private static final int MAX_NOTICE_FACTOR = 3;

  private final TaskSettings settings;
  private final long phaseNanos;
  private final int flushFactor;
  private final int noticeFactor;

  /** {@code workerAddress} shifts the ticks, so that workers with one clock do not send at once. */
  SendIntervals(
      TaskSettings settings, JobTopology topology, int workerCount, String workerAddress) {
    Parallelism parallelism = topology.parallelism();
    int receiverCount =
        topology.plan().views().size()
            * (parallelism.aggregateCount() + parallelism.partialCount());
    this.settings = settings;
    phaseNanos = HashCommon.murmurHash3((long) workerAddress.hashCode()) >>> 2;
    // The added quarter keeps the factor of a cluster of 64 workers that has lost a few.
    int workerRatio = (workerCount + workerCount / 4) / WORKERS_PER_FLUSH_FACTOR;
    flushFactor =
        computeFactor(
                Math.max(receiverCount / RECEIVERS_PER_FLUSH_FACTOR, workerRatio), MAX_FLUSH_FACTOR)
            * (workerCount >= DOUBLE_FLUSH_WORKER_COUNT ? 2 : 1);
    noticeFactor =
        Math.max(
            computeFactor(receiverCount / RECEIVERS_PER_NOTICE_FACTOR, MAX_NOTICE_FACTOR),
            workerCount >= DOUBLE_NOTICE_WORKER_COUNT ? 2 : 1);
  }

  /** Returns when a source that has sent a batch at {@code nowNanos} may send the next. */
  public long getNextFlushNanos(long nowNanos) {
    return findNextTick(nowNanos, flushFactor * settings.flushIntervalNanos());
  }

  public long getNextNoticeNanos(long nowNanos) {
    return findNextTick(nowNanos, noticeFactor * settings.progressIntervalNanos());
  }

  /** A repeated status only repairs a loss that no notice reveals, so it can be much rarer. */
  public long getNextStatusNanos(long nowNanos) {
    return findNextTick(nowNanos, settings.statusIntervalNanos() * noticeFactor * noticeFactor);
  }

  /** Returns the first delay before an unanswered subscription is repeated. */
  public long getRetryIntervalNanos() {
    return noticeFactor * settings.retryIntervalNanos();
  }

  public long getMaxRetryIntervalNanos() {
    return settings.getMaxRetryIntervalNanos() * noticeFactor * noticeFactor;
  }

  /** In a large job hundreds of tasks wait for one sender, so a worker's retries share ticks. */
  public long getNextRetryNanos(long nowNanos, long intervalNanos) {
    return noticeFactor == 1 ? nowNanos + intervalNanos : findNextTick(nowNanos, intervalNanos);
  }

  /** Returns the first tick that is more than a quarter of an interval away. */
  private long findNextTick(long nowNanos, long intervalNanos) {
    long earliestNanos = nowNanos + intervalNanos / 4;
    return earliestNanos + intervalNanos - Math.floorMod(earliestNanos - phaseNanos, intervalNanos);
  }

  /**
   * Factors below {@code maxFactor} are powers of two, so that the ticks of jobs of different sizes
   * coincide.
   */
  private static int computeFactor(int ratio, int maxFactor) {
    return Math.min(maxFactor, Integer.highestOneBit(Math.max(1, ratio)));
  }
}
