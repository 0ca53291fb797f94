package dev.braid.core.edge;

import dev.braid.core.channel.EventTime;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.state.Horizon;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The time up to which a task has applied its input, both by event time and by the sources' wall
 * clocks (R13).
 *
 * <p>It is computed in rounds, each of which needs a new report from every source, so a source that
 * is down stops it. It is the lower result of the last two rounds, so a partition whose idleness
 * has just ended has the time to say so. An idle partition's report therefore counts only if it was
 * measured after all reports of the previous round, however late it arrives.
 *
 * <p>A partition is idle once it has had no record in a number of rounds in which other partitions
 * had some. A round without any record does not count, so silence of the whole input makes no
 * partition idle, and leaves the event time unchanged.
 */
final class InputProgress {
  /** Both the clock and the leading partition advance this far before a stall is reported. */
  private static final long STALL_TIMEOUT_MILLIS = TimeUnit.MINUTES.toMillis(5);

  private final long roundNanos;
  private final long idleRoundCount;
  private final BitSet reportedPartitions = new BitSet();
  private final ReportTimes reportTimes = new ReportTimes();

  /** The partitions that have received records in the current round. */
  private final BitSet activePartitions = new BitSet();

  /** By partition, the value of {@link #activeRoundCount} after its last round with a record. */
  private long[] lastActiveRounds = new long[0];

  /** The number of rounds in which any partition received records. */
  private long activeRoundCount;

  private long[] lastOffsets = new long[0];
  private long[] eventMillis = new long[0];
  private long roundEndNanos;

  /** The latest wall time at which a report of the last round was measured. */
  private long lastRoundWallMillis;

  /** The same on this task's monotonic clock, since a source's wall clock may be behind. */
  private long lastRoundNanos = Long.MIN_VALUE;

  private long lastRoundMillis = Horizon.NO_TIME;
  private long progressMillis = Horizon.NO_TIME;

  /** The highest event time that a round has had. */
  private long highestEventMillis = Horizon.NO_TIME;

  /** When that last rose, and the leading partition's time then. */
  private long advanceNanos;

  private long leadingMillisAtAdvance = Horizon.NO_TIME;
  private long leadingMillis = Horizon.NO_TIME;

  InputProgress(long roundNanos, long idleTimeoutNanos) {
    this.roundNanos = roundNanos;
    idleRoundCount = idleTimeoutNanos / roundNanos;
  }

  long getMillis() {
    return progressMillis;
  }

  /** Returns a problem if state accumulates because one partition's event time stands still. */
  Optional<DeliveryProblem> findStall(long nowNanos, IntFunction<String> getSourceName) {
    if (leadingMillisAtAdvance == Horizon.NO_TIME
        || leadingMillis - leadingMillisAtAdvance < STALL_TIMEOUT_MILLIS
        || nowNanos - advanceNanos < TimeUnit.MILLISECONDS.toNanos(STALL_TIMEOUT_MILLIS)) {
      return Optional.empty();
    }
    int partition = findSlowestPartition();
    return DeliveryProblem.createIfLasting(
        DeliveryProblem.Cause.EXPIRY_STALLED,
        nowNanos - advanceNanos,
        "No window expires and the state grows, because the records of %s have %s"
            .formatted(
                getSourceName.apply(partition),
                eventMillis[partition] == Horizon.NO_TIME
                    ? "no valid time"
                    : "old or invalid times. Its event time is "
                        + Instant.ofEpochMilli(eventMillis[partition])));
  }

  /** Declares that the partition's next report may come from another worker. */
  void resetEdge(int partition) {
    reportTimes.forgetClock(partition);
  }

  /**
   * Takes a new report of a partition whose records up to that report are applied.
   *
   * @param completeThroughMillis the wall time of the latest such report of each partition
   */
  void recordReport(int partition, EventTime time, long[] completeThroughMillis, long nowNanos) {
    if (eventMillis.length < completeThroughMillis.length) {
      addPartitions(completeThroughMillis.length);
    }
    eventMillis[partition] = time.millis();
    reportTimes.recordReport(partition, time, nowNanos);
    if (time.lastOffset() != EventTime.NO_OFFSET && time.lastOffset() != lastOffsets[partition]) {
      lastOffsets[partition] = time.lastOffset();
      activePartitions.set(partition);
    }
    reportedPartitions.set(partition);
    if (nowNanos >= roundEndNanos && reportedPartitions.nextClearBit(0) == eventMillis.length) {
      long latestWallMillis = Arrays.stream(completeThroughMillis).reduce(0, Math::max);
      // The last round's time is the later one only if a wall clock has been set back.
      lastRoundWallMillis = Math.min(lastRoundWallMillis, latestWallMillis);
      if (discardOutdatedIdleReports(completeThroughMillis)) {
        return;
      }
      lastRoundWallMillis = latestWallMillis;
      lastRoundNanos = reportTimes.findLatestNanos();
      countActiveRound();
      recordAdvance(latestWallMillis, nowNanos);
      long roundMillis =
          Arrays.stream(completeThroughMillis).reduce(computeEventMillis(), Math::min);
      progressMillis = Math.min(roundMillis, lastRoundMillis);
      lastRoundMillis = roundMillis;
      roundEndNanos = nowNanos + roundNanos;
      reportedPartitions.clear();
    }
  }

  /** Returns whether the round needs another report of an idle partition. */
  private boolean discardOutdatedIdleReports(long[] completeThroughMillis) {
    boolean hasDiscarded = false;
    for (int partition = 0; partition < eventMillis.length; partition++) {
      if (isIdle(partition)
          && !activePartitions.get(partition)
          && (completeThroughMillis[partition] < lastRoundWallMillis
              || reportTimes.getMeasuredNanos(partition) < lastRoundNanos)) {
        reportedPartitions.clear(partition);
        hasDiscarded = true;
      }
    }
    return hasDiscarded;
  }

  private boolean isIdle(int partition) {
    return activeRoundCount - lastActiveRounds[partition] >= idleRoundCount;
  }

  private void addPartitions(int partitionCount) {
    int previousCount = eventMillis.length;
    reportTimes.addPartitions(partitionCount);
    eventMillis = Arrays.copyOf(eventMillis, partitionCount);
    lastOffsets = Arrays.copyOf(lastOffsets, partitionCount);
    lastActiveRounds = Arrays.copyOf(lastActiveRounds, partitionCount);
    Arrays.fill(lastOffsets, previousCount, partitionCount, EventTime.NO_OFFSET);
    Arrays.fill(lastActiveRounds, previousCount, partitionCount, activeRoundCount);
  }

  private void countActiveRound() {
    if (!activePartitions.isEmpty()) {
      activeRoundCount++;
      activePartitions.stream()
          .forEach(partition -> lastActiveRounds[partition] = activeRoundCount);
      activePartitions.clear();
    }
  }

  private void recordAdvance(long wallMillis, long nowNanos) {
    leadingMillis =
        Math.min(wallMillis, Arrays.stream(eventMillis).reduce(Horizon.NO_TIME, Math::max));
    long slowestMillis = Math.min(wallMillis, computeEventMillis());
    if (slowestMillis > highestEventMillis || leadingMillisAtAdvance == Horizon.NO_TIME) {
      highestEventMillis = slowestMillis;
      advanceNanos = nowNanos;
      leadingMillisAtAdvance = leadingMillis;
    }
  }

  /** Returns the time of the slowest partition that is not idle. The last active one never is. */
  private long computeEventMillis() {
    return IntStream.range(0, eventMillis.length)
        .filter(partition -> !isIdle(partition))
        .mapToLong(partition -> eventMillis[partition])
        .min()
        .orElseThrow();
  }

  private int findSlowestPartition() {
    long slowestMillis = computeEventMillis();
    return IntStream.range(0, eventMillis.length)
        .filter(index -> eventMillis[index] == slowestMillis && !isIdle(index))
        .findFirst()
        .orElseThrow();
  }
}
