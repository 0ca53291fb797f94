package dev.braid.server.node;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.job.TaskStatistics.RejectedRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Turns a worker's counts of rejected, unmatched and expired events into log lines, at most one a
 * minute for each job and count. An increase within that minute appears in the next line.
 */
final class InputWarnings {
  static final long MIN_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private enum Kind {
    REJECTED(TaskMetric.REJECTED_RECORDS, TaskMetric.SHARED_REJECTED_RECORDS, "rejected records"),
    UNMATCHED(
        TaskMetric.UNMATCHED_RECORDS,
        TaskMetric.SHARED_UNMATCHED_RECORDS,
        "records with none of the declared fields"),
    EXPIRED(TaskMetric.EXPIRED_EVENTS, null, "events that were left out of expired windows");

    private final TaskMetric metric;
    private final @Nullable TaskMetric sharedMetric;
    private final String description;

    Kind(TaskMetric metric, @Nullable TaskMetric sharedMetric, String description) {
      this.metric = metric;
      this.sharedMetric = sharedMetric;
      this.description = description;
    }

    /** Omits the records that a source of earlier views counts too. */
    long getCount(TaskStatistics task) {
      long sharedCount = sharedMetric == null ? 0 : task.values().getOrDefault(sharedMetric, 0L);
      return task.values().getOrDefault(metric, 0L) - sharedCount;
    }
  }

  private record Series(int jobId, Kind kind) {}

  /** The highest count of each task that a line has covered, and the time of the last line. */
  private record LoggedCounts(Map<TaskId, Long> countsByTask, long timeNanos) {}

  private final Map<Series, LoggedCounts> loggedCounts = new HashMap<>();

  /** Returns the lines that are due, given the statistics of the worker's {@code tasks}. */
  List<String> collectLines(List<JobTopology> jobs, List<TaskStatistics> tasks, long nowNanos) {
    loggedCounts
        .keySet()
        .removeIf(series -> jobs.stream().noneMatch(job -> job.id() == series.jobId));
    List<String> lines = new ArrayList<>();
    for (JobTopology job : jobs) {
      List<TaskStatistics> jobTasks =
          tasks.stream().filter(task -> task.jobId() == job.id()).toList();
      for (Kind kind : Kind.values()) {
        String line = maybeFormatLine(job, kind, jobTasks, nowNanos);
        if (line != null) {
          lines.add(line);
        }
      }
    }
    return lines;
  }

  private @Nullable String maybeFormatLine(
      JobTopology job, Kind kind, List<TaskStatistics> tasks, long nowNanos) {
    Series series = new Series(job.id(), kind);
    LoggedCounts logged = loggedCounts.get(series);
    if (logged != null && nowNanos - logged.timeNanos < MIN_INTERVAL_NANOS) {
      return null;
    }
    Map<TaskId, Long> counts = logged == null ? new HashMap<>() : logged.countsByTask;
    long totalCount = 0;
    long newCount = 0;
    TaskStatistics example = null;
    for (TaskStatistics task : tasks) {
      long count = kind.getCount(task);
      long increase = count - counts.getOrDefault(task.task(), 0L);
      totalCount += count;
      if (increase > 0) {
        counts.put(task.task(), count);
        newCount += increase;
        example = task;
      }
    }
    if (example == null) {
      return null;
    }
    loggedCounts.put(series, new LoggedCounts(counts, nowNanos));
    return "Job %s has %s %s in this worker's tasks since its start, of which %s are new to this log. %s"
        .formatted(
            job.name(),
            totalCount,
            kind.description,
            newCount,
            describeExample(job, kind, example));
  }

  private static String describeExample(JobTopology job, Kind kind, TaskStatistics task) {
    List<RejectedRecord> records = task.recentRejections();
    if (kind != Kind.REJECTED || records.isEmpty()) {
      return "One is in task " + job.getTaskName(task.task());
    }
    RejectedRecord last = records.get(records.size() - 1);
    // The exception of a user-defined function can put any text into a reason.
    return "One is at offset %s of %s: %s"
        .formatted(
            last.offset(),
            job.formatPartition(last.partition()),
            last.reason().replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]", " "));
  }
}
