package dev.braid.server.metrics;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Combines the statistics of a worker's tasks by job and kind. A counter keeps what ended epochs
 * had counted, because Prometheus reads a sum that falls as a reset followed by a burst.
 */
public final class TaskMetrics {
  private record Series(int jobId, TaskKind kind, TaskMetric metric) {}

  private record EpochCounter(Series series, TaskId task, int epoch) {}

  private final Map<Series, Long> endedEpochTotals = new HashMap<>();
  private Map<EpochCounter, Long> lastCounts = new HashMap<>();

  /** Adds the samples of the jobs in {@code jobNames}, which maps ids to names. */
  public synchronized void addSamples(
      List<TaskStatistics> tasks, Map<Integer, String> jobNames, SampleSet samples) {
    Map<Series, Long> values = new HashMap<>();
    Map<EpochCounter, Long> counts = new HashMap<>();
    for (TaskStatistics task : tasks) {
      for (Map.Entry<TaskMetric, Long> entry : task.values().entrySet()) {
        Series series = new Series(task.jobId(), task.task().kind(), entry.getKey());
        values.merge(series, entry.getValue(), selectCombiner(entry.getKey()));
        if (isEpochCounter(entry.getKey())) {
          counts.put(new EpochCounter(series, task.task(), task.epoch()), entry.getValue());
        }
      }
    }
    lastCounts.keySet().removeAll(counts.keySet());
    lastCounts.forEach((ended, count) -> endedEpochTotals.merge(ended.series(), count, Long::sum));
    lastCounts = counts;
    endedEpochTotals.keySet().removeIf(series -> !jobNames.containsKey(series.jobId()));
    endedEpochTotals.forEach((series, total) -> values.merge(series, total, Long::sum));
    values.forEach(
        (series, value) -> {
          String jobName = jobNames.get(series.jobId());
          if (jobName != null) {
            addSample(series, jobName, value, samples);
          }
        });
  }

  private static void addSample(Series series, String jobName, long value, SampleSet samples) {
    TaskMetric metric = series.metric();
    String name = "task_" + metric.name().toLowerCase(Locale.ROOT);
    String[] labels = {"job_name", jobName, "kind", series.kind().name().toLowerCase(Locale.ROOT)};
    if (isEpochCounter(metric)) {
      samples.addCounter(name, metric.getDescription(), value, labels);
    } else {
      samples.addGauge(name, metric.getDescription(), value, labels);
    }
  }

  /** A count across epochs moves with its task, so on one worker it is a gauge. */
  private static boolean isEpochCounter(TaskMetric metric) {
    return metric.isCounter()
        && metric != TaskMetric.REJECTED_RECORDS
        && metric != TaskMetric.UNMATCHED_RECORDS
        && metric != TaskMetric.SHARED_REJECTED_RECORDS
        && metric != TaskMetric.SHARED_UNMATCHED_RECORDS
        && metric != TaskMetric.EXPIRED_EVENTS;
  }

  /** Returns the sum, or the worst value where a sum has no meaning. */
  private static BinaryOperator<Long> selectCombiner(TaskMetric metric) {
    return switch (metric) {
      case RETENTION_MARGIN_OFFSETS,
          COMPLETE_THROUGH_MILLIS,
          EXPIRY_HORIZON_MILLIS,
          OLDEST_LIVE_ROW_MILLIS ->
          Math::min;
      case CHECKPOINT_AGE_MILLIS, BACKUP_AGE_MILLIS, BUFFER_LIMIT_BYTES -> Math::max;
      default -> Long::sum;
    };
  }
}
