package dev.braid.server.api;

import dev.braid.core.control.StatisticsCodec;
import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.placement.NodeInfo;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statistics of the current epochs of a job's tasks. Those of a small job are polled, and so
 * are current. Those of a large one are what its workers have last pushed.
 */
final class JobStatistics {
  private static final int MAX_POLLED_WORKER_COUNT = 32;
  private static final int MAX_POLLED_TASK_COUNT = 4_096;

  private record Entry(TaskStatistics statistics, long ageMillis) {}

  private final List<TaskStatus> tasks;
  private final Map<TaskId, Entry> entriesByTask = new LinkedHashMap<>();

  JobStatistics(List<TaskStatus> tasks, List<TaskStatistics> reported) {
    this(tasks, reported.stream().map(statistics -> new Entry(statistics, 0)));
  }

  private JobStatistics(List<TaskStatus> tasks, Stream<Entry> entries) {
    this.tasks = tasks;
    Map<TaskId, Entry> newestEntries = new HashMap<>(2 * tasks.size());
    entries.forEach(
        entry ->
            newestEntries.merge(
                entry.statistics().task(),
                entry,
                (first, second) ->
                    first.statistics().epoch() > second.statistics().epoch() ? first : second));
    for (TaskStatus task : tasks) {
      Entry entry = newestEntries.get(task.task());
      if (entry != null && entry.statistics().epoch() == task.epoch()) {
        entriesByTask.put(task.task(), entry);
      }
    }
  }

  /** Asks the workers of a small {@code job}, and waits only briefly for each. */
  static CompletableFuture<JobStatistics> collectStatistics(NodeClient client, JobSnapshot job) {
    return job.tasks().size() <= MAX_POLLED_TASK_COUNT
            && listWorkers(job.tasks()).size() <= MAX_POLLED_WORKER_COUNT
        ? pollWorkers(client, job, job.tasks())
        : CompletableFuture.completedFuture(decodePushedStatistics(job));
  }

  /** Asks the workers of the sources, whatever the job's size, for values from after this call. */
  static CompletableFuture<JobStatistics> pollSources(NodeClient client, JobSnapshot job) {
    return pollWorkers(
        client,
        job,
        job.tasks().stream().filter(task -> task.task().kind() == TaskKind.SOURCE).toList());
  }

  /** A task whose worker looks dead gets no statistics, as it would give none to a poll. */
  static JobStatistics decodePushedStatistics(JobSnapshot job) {
    int jobId = job.getTopology().id();
    JobStatistics decoded =
        new JobStatistics(
            job.tasks(),
            job.pushedStatistics().stream()
                .flatMap(
                    report ->
                        StatisticsCodec.decodeTasks(report.encodedTasks()).stream()
                            .filter(statistics -> statistics.jobId() == jobId)
                            .map(statistics -> new Entry(statistics, report.ageMillis()))));
    job.tasks().stream()
        .filter(task -> task.state() == null)
        .forEach(task -> decoded.entriesByTask.remove(task.task()));
    return decoded;
  }

  private static CompletableFuture<JobStatistics> pollWorkers(
      NodeClient client, JobSnapshot job, List<TaskStatus> tasks) {
    return client
        .pollNodes(
            listWorkers(tasks),
            Routes.GET_LOCAL_STATISTICS.createTarget(job.getTopology().id()),
            TaskStatistics[].class)
        .thenApply(
            replies -> new JobStatistics(tasks, replies.stream().flatMap(Arrays::stream).toList()));
  }

  private static List<NodeInfo> listWorkers(List<TaskStatus> tasks) {
    return tasks.stream().flatMap(task -> Stream.ofNullable(task.worker())).distinct().toList();
  }

  /** Returns how long ago the task's statistics arrived, which is 0 unless they were pushed. */
  long getAgeMillis(TaskId task) {
    Entry entry = entriesByTask.get(task);
    return entry == null ? 0 : entry.ageMillis();
  }

  long computeMaxAgeMillis() {
    return entriesByTask.values().stream().mapToLong(Entry::ageMillis).max().orElse(0);
  }

  Optional<TaskStatistics> findTask(TaskId task) {
    return Optional.ofNullable(entriesByTask.get(task)).map(Entry::statistics);
  }

  Map<TaskMetric, Long> getValues(TaskId task) {
    Entry entry = entriesByTask.get(task);
    return entry == null ? Map.of() : entry.statistics().values();
  }

  List<TaskStatistics> listSources() {
    return entriesByTask.values().stream()
        .map(Entry::statistics)
        .filter(statistics -> statistics.task().kind() == TaskKind.SOURCE)
        .toList();
  }

  /** Returns the sum of {@code metric} over all sources, or null if one lacks it. */
  @Nullable Long sumOverSources(TaskMetric metric) {
    return summarizeMetric(TaskKind.SOURCE, metric).map(LongSummaryStatistics::getSum).orElse(null);
  }

  /**
   * Returns the sum of {@code metric} over the sources of one group of views, or null if one lacks
   * it.
   */
  @Nullable Long sumOverSources(int group, TaskMetric metric) {
    return summarizeMetric(task -> task.kind() == TaskKind.SOURCE && task.stage() == group, metric)
        .map(LongSummaryStatistics::getSum)
        .orElse(null);
  }

  /** Summarizes {@code metric} over all tasks of {@code kind}, or is empty if one lacks it. */
  Optional<LongSummaryStatistics> summarizeMetric(TaskKind kind, TaskMetric metric) {
    return summarizeMetric(task -> task.kind() == kind, metric);
  }

  Optional<LongSummaryStatistics> summarizeMetric(Predicate<TaskId> filter, TaskMetric metric) {
    LongSummaryStatistics summary = new LongSummaryStatistics();
    for (TaskStatus task : tasks) {
      if (filter.test(task.task())) {
        Long value = getValues(task.task()).get(metric);
        if (value == null) {
          return Optional.empty();
        }
        summary.accept(value);
      }
    }
    return summary.getCount() == 0 ? Optional.empty() : Optional.of(summary);
  }
}
