package dev.braid.server.api;

import dev.braid.core.control.StatisticsCodec;
import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.placement.NodeInfo;
import java.util.Arrays;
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

  private static final int STAGE_KEY_COUNT = TaskKind.values().length * TaskId.MAX_STAGE_COUNT;

  private record Entry(TaskStatistics statistics, long ageMillis) {}

  private final List<TaskStatus> tasks;

  /** By {@link #getStageKey}, then by the task's index. A status looks each task up ten times. */
  private final @Nullable Entry[][] entriesByStage = new Entry[STAGE_KEY_COUNT][0];

  JobStatistics(List<TaskStatus> tasks, List<TaskStatistics> reported) {
    this(tasks, reported.stream().map(statistics -> new Entry(statistics, 0)), task -> true);
  }

  /** Keeps those {@code entries} that describe the current epoch of a task that is accepted. */
  private JobStatistics(
      List<TaskStatus> tasks, Stream<Entry> entries, Predicate<TaskStatus> isAccepted) {
    this.tasks = tasks;
    int[][] epochsByStage = new int[STAGE_KEY_COUNT][0];
    // A stage's last task has its highest index.
    for (int position = tasks.size() - 1; position >= 0; position--) {
      TaskStatus status = tasks.get(position);
      int stageKey = getStageKey(status.task());
      if (epochsByStage[stageKey].length == 0) {
        epochsByStage[stageKey] = new int[status.task().index() + 1];
        entriesByStage[stageKey] = new Entry[status.task().index() + 1];
      }
      epochsByStage[stageKey][status.task().index()] =
          isAccepted.test(status) ? status.epoch() : -1;
    }
    entries.forEach(
        entry -> {
          TaskId task = entry.statistics().task();
          int[] epochs = epochsByStage[getStageKey(task)];
          if (task.index() < epochs.length && epochs[task.index()] == entry.statistics().epoch()) {
            entriesByStage[getStageKey(task)][task.index()] = entry;
          }
        });
  }

  private static int getStageKey(TaskId task) {
    return task.pack() % STAGE_KEY_COUNT;
  }

  private @Nullable Entry findEntry(TaskId task) {
    @Nullable Entry[] entries = entriesByStage[getStageKey(task)];
    return task.index() < entries.length ? entries[task.index()] : null;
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
    return new JobStatistics(
        job.tasks(),
        job.pushedStatistics().stream()
            .flatMap(
                report ->
                    StatisticsCodec.decodeTasks(report.encodedTasks()).stream()
                        .filter(statistics -> statistics.jobId() == jobId)
                        .map(statistics -> new Entry(statistics, report.ageMillis()))),
        task -> task.state() != null);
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
    Entry entry = findEntry(task);
    return entry == null ? 0 : entry.ageMillis();
  }

  long computeMaxAgeMillis() {
    return tasks.stream().mapToLong(task -> getAgeMillis(task.task())).max().orElse(0);
  }

  Optional<TaskStatistics> findTask(TaskId task) {
    return Optional.ofNullable(findEntry(task)).map(Entry::statistics);
  }

  Map<TaskMetric, Long> getValues(TaskId task) {
    Entry entry = findEntry(task);
    return entry == null ? Map.of() : entry.statistics().values();
  }

  List<TaskStatistics> listSources() {
    return tasks.stream()
        .filter(task -> task.task().kind() == TaskKind.SOURCE)
        .flatMap(task -> findTask(task.task()).stream())
        .toList();
  }

  /** Returns the sources of the first group. Those of the other groups read the same records. */
  List<TaskStatistics> listPrimarySources() {
    int group =
        tasks.stream()
            .map(TaskStatus::task)
            .filter(task -> task.kind() == TaskKind.SOURCE)
            .mapToInt(TaskId::stage)
            .min()
            .orElse(0);
    return listSources().stream().filter(source -> source.task().stage() == group).toList();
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
