package dev.braid.server.api;

import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.placement.NodeInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The reply of {@code GET /v1/jobs/{job}/overview}. docs/openapi.yaml defines the fields. */
record JobOverview(
    long refreshIntervalMs,
    JobReport job,
    ClusterReport cluster,
    TaskMap taskMap,
    List<String> windowedViews,
    List<BufferUse> buffers,
    int sampledAggregateCount,
    List<JobHistory.Sample> history) {
  /** Beside the workers of sources and sinks, only this many are asked for their statistics. */
  static final int MAX_SAMPLED_WORKER_COUNT = 32;

  /** Beside its sources and sinks, a worker reports on only this many aggregate tasks. */
  static final int MAX_SAMPLED_TASK_COUNT = 32;

  /** The output buffers of the job's sources on one worker, and that worker's budget. */
  record BufferUse(String worker, long usedBytes, long limitBytes) {}

  static boolean isAlwaysSampled(TaskId task) {
    return task.kind() == TaskKind.SOURCE || task.kind() == TaskKind.SINK;
  }

  /** Returns the workers whose statistics an overview needs. */
  static List<NodeInfo> selectWorkers(JobSnapshot job) {
    return Stream.concat(
            Stream.concat(streamWorkers(job, TaskKind.SOURCE), streamWorkers(job, TaskKind.SINK)),
            streamWorkers(job, TaskKind.AGGREGATE).limit(MAX_SAMPLED_WORKER_COUNT))
        .distinct()
        .toList();
  }

  /** Returns those of one worker's statistics that an overview needs. */
  static List<TaskStatistics> selectTasks(List<TaskStatistics> tasks) {
    return Stream.concat(
            tasks.stream().filter(each -> isAlwaysSampled(each.task())),
            tasks.stream()
                .filter(each -> each.task().kind() == TaskKind.AGGREGATE)
                .sorted(Comparator.comparingInt(each -> each.task().index()))
                .limit(MAX_SAMPLED_TASK_COUNT))
        .toList();
  }

  static List<BufferUse> describeBuffers(JobSnapshot job, JobStatistics statistics) {
    Map<String, BufferUse> buffers = new TreeMap<>();
    for (TaskStatus task : job.tasks()) {
      NodeInfo worker = task.worker();
      Map<TaskMetric, Long> values = statistics.getValues(task.task());
      Long limitBytes = values.get(TaskMetric.BUFFER_LIMIT_BYTES);
      if (worker != null && limitBytes != null) {
        BufferUse earlier = buffers.get(worker.id());
        long usedBytes =
            values.getOrDefault(TaskMetric.BUFFER_BYTES, 0L)
                + (earlier == null ? 0 : earlier.usedBytes());
        buffers.put(worker.id(), new BufferUse(worker.id(), usedBytes, limitBytes));
      }
    }
    return List.copyOf(buffers.values());
  }

  private static Stream<NodeInfo> streamWorkers(JobSnapshot job, TaskKind kind) {
    return job.tasks().stream()
        .filter(task -> task.task().kind() == kind)
        .flatMap(task -> Stream.ofNullable(task.worker()))
        .distinct();
  }
}
