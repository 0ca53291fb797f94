package dev.braid.core.edge;

import dev.braid.core.channel.EventTime;
import dev.braid.state.Horizon;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The time up to which a task has applied its input, both by event time and by the sources' wall
 * clocks (R13).
 *
 * <p>It is computed in rounds, each of which needs a new report from every source, so a source that
 * is down stops it. It is the lower result of the last two rounds, so a partition whose idleness
 * has just ended has the time to say so.
 */
final class InputProgress {
  private final long roundNanos;
  private final BitSet reportedPartitions = new BitSet();
  private final BitSet idlePartitions = new BitSet();
  private long[] eventMillis = new long[0];
  private long roundEndNanos;
  private long lastRoundMillis = Horizon.NO_TIME;
  private long progressMillis = Horizon.NO_TIME;

  InputProgress(long roundNanos) {
    this.roundNanos = roundNanos;
  }

  long getMillis() {
    return progressMillis;
  }

  /**
   * Takes a new report of a partition whose records up to that report are applied.
   *
   * @param completeThroughMillis the wall time of the latest such report of each partition
   */
  void recordReport(int partition, EventTime time, long[] completeThroughMillis, long nowNanos) {
    if (eventMillis.length < completeThroughMillis.length) {
      eventMillis = Arrays.copyOf(eventMillis, completeThroughMillis.length);
    }
    eventMillis[partition] = time.millis();
    idlePartitions.set(partition, time.isIdle());
    reportedPartitions.set(partition);
    if (nowNanos >= roundEndNanos && reportedPartitions.nextClearBit(0) == eventMillis.length) {
      long roundMillis =
          Arrays.stream(completeThroughMillis).reduce(computeEventMillis(), Math::min);
      progressMillis = Math.min(roundMillis, lastRoundMillis);
      lastRoundMillis = roundMillis;
      roundEndNanos = nowNanos + roundNanos;
      reportedPartitions.clear();
    }
  }

  /** Returns the time of the slowest partition that is not idle, or else that of the latest. */
  private long computeEventMillis() {
    return IntStream.range(0, eventMillis.length)
        .filter(partition -> !idlePartitions.get(partition))
        .mapToLong(partition -> eventMillis[partition])
        .min()
        .orElseGet(() -> Arrays.stream(eventMillis).max().orElseThrow());
  }
}
