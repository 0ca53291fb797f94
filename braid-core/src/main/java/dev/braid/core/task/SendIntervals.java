package dev.braid.core.task;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.TimeUnit;

/**
 * When a task sends its periodic messages. A source's batch or notice costs a packet for each
 * worker and an entry for each receiver, so the intervals of {@link TaskSettings} grow until those
 * rates fit their budgets, or until the freshness target is used up. All tasks of a worker use the
 * same ticks, so that their messages share packets. See journal/thin-worker.md.
 */
public final class SendIntervals {
  /** The steady p99 over HTTP that the largest cluster should keep. */
  private static final long FRESHNESS_TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The other half of the target is for the fetch, a partial task, the rounds and the read. */
  private static final long MAX_FLUSH_NANOS = FRESHNESS_TARGET_NANOS / 2;

  /** The age that {@code complete_through} must not reach (P3). */
  private static final long MAX_PROGRESS_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  // The budgets of one source. Notices cost as much without input, so theirs are lower.
  private static final int BATCH_PACKETS_PER_SECOND = 1200;
  private static final int BATCH_ENTRIES_PER_SECOND = 25_600;
  private static final int NOTICE_PACKETS_PER_SECOND = 100;
  private static final int NOTICE_ENTRIES_PER_SECOND = 16_384;

  private static final int PARTIAL_FLUSHES_PER_FLUSH = 4;
  private static final int ROUNDS_PER_FLUSH = 10;

  /** A shorter round would rarely find a second packet. */
  private static final long MIN_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final TaskSettings settings;
  private final long phaseNanos;
  private final long flushNanos;
  private final long noticeFactor;

  /** {@code workerAddress} shifts the ticks, so that workers with one clock do not send at once. */
  SendIntervals(
      TaskSettings settings, JobTopology topology, int workerCount, String workerAddress) {
    Parallelism parallelism = topology.parallelism();
    int receiverCount =
        topology.plan().countActiveViews()
            * (parallelism.aggregateCount() + parallelism.partialCount());
    this.settings = settings;
    phaseNanos = HashCommon.murmurHash3((long) workerAddress.hashCode()) >>> 2;
    flushNanos =
        roundUpFlushNanos(
            settings,
            Math.max(
                divideByRate(workerCount, BATCH_PACKETS_PER_SECOND),
                divideByRate(receiverCount, BATCH_ENTRIES_PER_SECOND)));
    noticeFactor = computeNoticeFactor(settings, workerCount, receiverCount);
  }

  /**
   * Returns the shortest time between two polls of a lightly loaded worker's sockets in a cluster
   * of {@code workerCount} workers, or 0 if each packet is to wake the worker.
   */
  public static long computeRoundNanos(int workerCount) {
    long budgetNanos = divideByRate(workerCount, BATCH_PACKETS_PER_SECOND);
    long roundNanos = roundUpFlushNanos(TaskSettings.DEFAULT, budgetNanos) / ROUNDS_PER_FLUSH;
    return roundNanos < MIN_ROUND_NANOS ? 0 : roundNanos;
  }

  public long getFlushIntervalNanos() {
    return flushNanos;
  }

  /** Returns when a source that has sent a batch at {@code nowNanos} may send the next. */
  public long getNextFlushNanos(long nowNanos) {
    return findNextTick(nowNanos, flushNanos);
  }

  /** Returns when a partial task that has sent its rows at {@code nowNanos} may send again. */
  public long getNextPartialFlushNanos(long nowNanos) {
    long intervalNanos = flushNanos / PARTIAL_FLUSHES_PER_FLUSH;
    return intervalNanos <= settings.flushIntervalNanos()
        ? nowNanos + settings.flushIntervalNanos()
        : findNextTick(nowNanos, intervalNanos);
  }

  public long getNextNoticeNanos(long nowNanos) {
    return findNextTick(nowNanos, noticeFactor * settings.progressIntervalNanos());
  }

  /** A repeated status only repairs a loss that no notice reveals, so it can be much rarer. */
  public long getNextStatusNanos(long nowNanos) {
    return findNextTick(nowNanos, settings.statusIntervalNanos() * noticeFactor * noticeFactor);
  }

  /** Returns whether a receiver leaves the acknowledgement of a checkpoint to its next status. */
  public boolean defersAcknowledgements() {
    return noticeFactor > 1;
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
   * A longer interval than that of {@code settings} is the maximum divided by a power of two, so
   * that its ticks coincide with those of notices and of jobs of other sizes.
   */
  private static long roundUpFlushNanos(TaskSettings settings, long budgetNanos) {
    return budgetNanos <= settings.flushIntervalNanos()
        ? settings.flushIntervalNanos()
        : MAX_FLUSH_NANOS / Long.highestOneBit(Math.max(1, MAX_FLUSH_NANOS / budgetNanos));
  }

  /**
   * Returns the notice interval as a multiple of the progress interval. {@code complete_through}
   * ages by a progress interval at the source, and by a notice interval on each of two edges. Only
   * the entries may use all of that limit, because a notice shares its packet with a batch.
   */
  private static long computeNoticeFactor(
      TaskSettings settings, int workerCount, int receiverCount) {
    long progressNanos = settings.progressIntervalNanos();
    long budgetNanos =
        Math.max(
            Math.min(FRESHNESS_TARGET_NANOS, divideByRate(workerCount, NOTICE_PACKETS_PER_SECOND)),
            divideByRate(receiverCount, NOTICE_ENTRIES_PER_SECOND));
    long maxFactor = (MAX_PROGRESS_AGE_NANOS - progressNanos) / 2 / progressNanos;
    return Math.max(1, Math.min(maxFactor, (budgetNanos + progressNanos - 1) / progressNanos));
  }

  /** Returns the interval at which {@code count} items fit a budget of {@code countPerSecond}. */
  private static long divideByRate(int count, int countPerSecond) {
    return TimeUnit.SECONDS.toNanos(count) / countPerSecond;
  }
}
