package dev.braid.core.job;

import java.util.List;
import java.util.Map;

/**
 * Measurements of one epoch of a task.
 *
 * @param values the metrics that apply to the task's kind
 * @param hotKeys for a source task, the keys that it has recently routed to partial tasks
 * @param recentRejections for a source task, the last rejected records of its partition
 */
public record TaskStatistics(
    int jobId,
    TaskId task,
    int epoch,
    Map<TaskMetric, Long> values,
    List<HotKey> hotKeys,
    List<RejectedRecord> recentRejections) {
  /** An encoded key of the view with index {@code view}. */
  public record HotKey(int view, byte[] key) {}

  /** A record that is counted in no view. */
  public record RejectedRecord(int partition, long offset, String reason) {}
}
