package dev.braid.server.api;

import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The recent trends of one job, as one coordinator has sampled them. It is not thread-safe. */
final class JobHistory {
  static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(15);

  /** A value is null if the tasks that it depends on gave none. */
  record Sample(
      long timeMs,
      @Nullable Long recordsPerSecond,
      @Nullable Long lagOffsets,
      @Nullable Long medianStalenessMs,
      @Nullable Long worstStalenessMs,
      long bufferBytes) {}

  private record Entry(long nanos, Sample sample) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final InputRateMeter inputRate = new InputRateMeter();
  private Map<TaskId, Long> completeThroughMillis = Map.of();

  void addSample(long nowNanos, long wallMillis, JobSnapshot job, JobStatistics statistics) {
    Long recordsPerSecond = inputRate.measureRate(wallMillis, statistics);
    long[] staleness =
        updateCompleteness(job, statistics).stream()
            .mapToLong(millis -> Math.max(0, wallMillis - millis))
            .sorted()
            .toArray();
    Sample sample =
        new Sample(
            wallMillis,
            recordsPerSecond,
            statistics.sumOverSources(TaskMetric.LAG_OFFSETS),
            staleness.length == 0 ? null : staleness[(staleness.length - 1) / 2],
            staleness.length == 0 ? null : staleness[staleness.length - 1],
            statistics.listSources().stream()
                .mapToLong(source -> source.values().getOrDefault(TaskMetric.BUFFER_BYTES, 0L))
                .sum());
    entries.addLast(new Entry(nowNanos, sample));
    entries.removeIf(entry -> nowNanos - entry.nanos() > RETENTION_NANOS);
  }

  /** Returns the samples, oldest first. */
  List<Sample> listSamples() {
    return entries.stream().map(Entry::sample).toList();
  }

  /** Returns how many aggregate tasks the last sample's staleness covers. */
  int countSampledAggregates() {
    return completeThroughMillis.size();
  }

  /**
   * A task that is down or silent keeps its last time, so its keys' staleness grows in the samples
   * too.
   */
  private Collection<Long> updateCompleteness(JobSnapshot job, JobStatistics statistics) {
    Map<TaskId, Long> updated = new HashMap<>();
    for (TaskStatus status : job.tasks()) {
      TaskId task = status.task();
      if (task.kind() == TaskKind.AGGREGATE) {
        long millis =
            statistics.getValues(task).getOrDefault(TaskMetric.COMPLETE_THROUGH_MILLIS, 0L);
        if (millis > 0) {
          // The age of the statistics is no staleness of the rows.
          millis += statistics.getAgeMillis(task);
        }
        if (status.state() != TaskState.RUNNING || statistics.findTask(task).isEmpty()) {
          millis = Math.max(millis, completeThroughMillis.getOrDefault(task, 0L));
        }
        if (millis > 0) {
          updated.put(task, millis);
        }
      }
    }
    completeThroughMillis = updated;
    return updated.values();
  }
}
