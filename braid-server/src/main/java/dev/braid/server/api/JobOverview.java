package dev.braid.server.api;

import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.placement.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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
  /** The output buffers of the job's sources on one worker, and that worker's budget. */
  record BufferUse(String worker, long usedBytes, long limitBytes) {}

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
}
