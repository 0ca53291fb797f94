package dev.braid.server.api;

import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.placement.NodeInfo;
import dev.braid.server.http.Route;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The statistics of the current epochs of a job's tasks, from the workers that answered. */
final class JobStatistics {
  private final List<TaskStatus> tasks;
  private final boolean isSample;
  private final Map<TaskId, TaskStatistics> statisticsByTask = new LinkedHashMap<>();

  JobStatistics(List<TaskStatus> tasks, List<TaskStatistics> reported) {
    this(tasks, reported, /* isSample= */ false);
  }

  private JobStatistics(List<TaskStatus> tasks, List<TaskStatistics> reported, boolean isSample) {
    this.tasks = tasks;
    this.isSample = isSample;
    Map<TaskId, Integer> epochs = new LinkedHashMap<>();
    tasks.forEach(task -> epochs.put(task.task(), task.epoch()));
    for (TaskStatistics statistics : reported) {
      if (Objects.equals(epochs.get(statistics.task()), statistics.epoch())) {
        statisticsByTask.put(statistics.task(), statistics);
      }
    }
  }

  /** Asks the workers of {@code job}, and waits only briefly for each. */
  static CompletableFuture<JobStatistics> collectFromWorkers(NodeClient client, JobSnapshot job) {
    List<NodeInfo> workers =
        job.tasks().stream().flatMap(task -> Stream.ofNullable(task.worker())).distinct().toList();
    return pollWorkers(client, job, workers, Routes.GET_LOCAL_STATISTICS);
  }

  /**
   * Gets the statistics of all sources and sinks, and of a bounded sample of the aggregate tasks.
   */
  static CompletableFuture<JobStatistics> collectSample(NodeClient client, JobSnapshot job) {
    return pollWorkers(client, job, JobOverview.selectWorkers(job), Routes.GET_SAMPLED_STATISTICS);
  }

  private static CompletableFuture<JobStatistics> pollWorkers(
      NodeClient client, JobSnapshot job, List<NodeInfo> workers, Route route) {
    return client
        .pollNodes(workers, route.createTarget(job.getTopology().id()), TaskStatistics[].class)
        .thenApply(
            replies ->
                new JobStatistics(
                    job.tasks(),
                    replies.stream().flatMap(Arrays::stream).toList(),
                    route.equals(Routes.GET_SAMPLED_STATISTICS)));
  }

  /** Returns whether only some of the aggregate tasks were asked. */
  boolean isSample() {
    return isSample;
  }

  Optional<TaskStatistics> findTask(TaskId task) {
    return Optional.ofNullable(statisticsByTask.get(task));
  }

  Map<TaskMetric, Long> getValues(TaskId task) {
    TaskStatistics statistics = statisticsByTask.get(task);
    return statistics == null ? Map.of() : statistics.values();
  }

  List<TaskStatistics> listSources() {
    return statisticsByTask.values().stream()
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
