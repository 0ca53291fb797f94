package dev.braid.server.api;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Measures how fast one job's sources advance in their partitions. It is not thread-safe. */
final class InputRateMeter {
  /** Two measurements that are closer than this are of one pushed report, or give a noisy rate. */
  private static final long MIN_INTERVAL_MILLIS = 500;

  /** A busy source advances in steps of seconds. Its last rate counts for this long between two. */
  private static final long MAX_STEP_MILLIS = 10_000;

  /** {@code offset} is the highest so far, so that the replay after a restart is not counted. */
  private record Position(long offset, long wallMillis, double recordsPerSecond) {
    Position advanceTo(Position next, boolean hasBacklog) {
      long intervalMillis = next.wallMillis - wallMillis;
      long minIntervalMillis =
          hasBacklog && next.offset == offset ? MAX_STEP_MILLIS : MIN_INTERVAL_MILLIS;
      if (intervalMillis >= 0 && intervalMillis < minIntervalMillis) {
        return this;
      }
      // The clock of the source's next worker may be behind.
      double rate =
          intervalMillis < 0
              ? recordsPerSecond
              : 1e3 * Math.max(0, next.offset - offset) / intervalMillis;
      return new Position(Math.max(offset, next.offset), next.wallMillis, rate);
    }
  }

  private final Map<TaskId, Position> positions = new HashMap<>();

  /**
   * Returns the records a second since the previous call, or null for the first. It sums the
   * sources' own rates, each by its own clock, since an overloaded worker's reports arrive late.
   */
  @Nullable Long measureRate(long wallMillis, JobStatistics statistics) {
    boolean hasBaseline = !positions.isEmpty();
    double recordsPerSecond = 0;
    for (TaskStatistics source : statistics.listPrimarySources()) {
      Map<TaskMetric, Long> values = source.values();
      Long offset = values.get(TaskMetric.POSITION);

      if (offset == null) {
        continue;
      }
      Long lag = values.get(TaskMetric.LAG_OFFSETS);
      Position previous = positions.get(source.task());
      if (previous != null && lag != null && offset + lag < previous.offset()) {
        // The partition ends before that offset, so it was recreated or truncated.
        positions.remove(source.task());
      }
      long measuredMillis =
          values.getOrDefault(
              TaskMetric.POSITION_TIME_MILLIS, wallMillis - statistics.getAgeMillis(source.task()));
      recordsPerSecond +=
          positions
              .merge(
                  source.task(),
                  new Position(offset, measuredMillis, 0),
                  (last, next) -> last.advanceTo(next, lag != null && lag > 0))
              .recordsPerSecond();
    }
    return hasBaseline ? Math.round(recordsPerSecond) : null;
  }
}
