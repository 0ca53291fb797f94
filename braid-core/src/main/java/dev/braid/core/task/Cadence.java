package dev.braid.core.task;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * When a task sends its periodic messages. The intervals of {@link TaskSettings} grow with the
 * number of a source's receivers, since each round costs something for each of them. All tasks of a
 * worker use the same ticks, so that their messages share packets. See journal/pairs-of-tasks.md.
 */
public final class Cadence {
  private static final int RECEIVERS_PER_FLUSH_FACTOR = 128;
  private static final int MAX_FLUSH_FACTOR = 8;
  private static final int RECEIVERS_PER_NOTICE_FACTOR = 2048;
  private static final int MAX_NOTICE_FACTOR = 4;

  private final TaskSettings settings;
  private final long phaseNanos;
  private final int flushFactor;
  private final int noticeFactor;

  /** {@code workerAddress} shifts the ticks, so that workers with one clock do not send at once. */
  Cadence(TaskSettings settings, JobTopology topology, String workerAddress) {
    Parallelism parallelism = topology.parallelism();
    int receiverCount =
        topology.plan().views().size()
            * (parallelism.aggregateCount() + parallelism.partialCount());
    this.settings = settings;
    phaseNanos = HashCommon.murmurHash3((long) workerAddress.hashCode()) >>> 2;
    flushFactor = computeFactor(receiverCount / RECEIVERS_PER_FLUSH_FACTOR, MAX_FLUSH_FACTOR);
    noticeFactor = computeFactor(receiverCount / RECEIVERS_PER_NOTICE_FACTOR, MAX_NOTICE_FACTOR);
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
    return noticeFactor * settings.getMaxRetryIntervalNanos();
  }

  /** Returns the first tick that is more than a quarter of an interval away. */
  private long findNextTick(long nowNanos, long intervalNanos) {
    long earliestNanos = nowNanos + intervalNanos / 4;
    return earliestNanos + intervalNanos - Math.floorMod(earliestNanos - phaseNanos, intervalNanos);
  }

  /** Factors are powers of two, so that the ticks of jobs of different sizes coincide. */
  private static int computeFactor(int ratio, int maxFactor) {
    return Math.min(maxFactor, Integer.highestOneBit(Math.max(1, ratio)));
  }
}
