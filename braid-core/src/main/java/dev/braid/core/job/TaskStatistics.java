package dev.braid.core.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Measurements of one epoch of a task.
 *
 * @param values the metrics that apply to the task's kind
 * @param hotKeys for a source task, the keys that it has recently routed to partial tasks
 * @param recentRejections for a source task, the last rejected records of its partition
 * @param rejectedCountsByView for a source task, how many records each of its views has rejected
 * @param sinkBacklogs for an aggregate task, one entry for each sink whose backlog has a known age
 */
public record TaskStatistics(
    int jobId,
    TaskId task,
    int epoch,
    Map<TaskMetric, Long> values,
    List<HotKey> hotKeys,
    List<RejectedRecord> recentRejections,
    Map<Integer, Long> rejectedCountsByView,
    List<DeliveryProblem> problems,
    List<SinkBacklog> sinkBacklogs) {
  /** The JSON of a worker before release 0.3.0 lacks the last three collections. */
  public TaskStatistics {
    rejectedCountsByView = Objects.requireNonNullElse(rejectedCountsByView, Map.of());
    problems = Objects.requireNonNullElse(problems, List.of());
    sinkBacklogs = Objects.requireNonNullElse(sinkBacklogs, List.of());
  }

  /** Creates statistics whose other collections are empty and modifiable. */
  public TaskStatistics(
      int jobId,
      TaskId task,
      int epoch,
      Map<TaskMetric, Long> values,
      List<HotKey> hotKeys,
      List<RejectedRecord> recentRejections) {
    this(
        jobId,
        task,
        epoch,
        values,
        hotKeys,
        recentRejections,
        new TreeMap<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }

  /**
   * The age of the oldest change that the sink with index {@code sink} has not confirmed.
   *
   * @param completeThroughMillis the task's {@code complete_through} before that change, or 0 if
   *     unknown
   */
  public record SinkBacklog(int sink, long ageMillis, long completeThroughMillis) {
    /** Returns the age including the time that the change's events have waited in the input. */
    public long computeLagMillis(long wallMillis) {
      return completeThroughMillis == 0
          ? ageMillis
          : Math.max(ageMillis, wallMillis - completeThroughMillis);
    }
  }

  /** An encoded key of the view with index {@code view}. */
  public record HotKey(int view, byte[] key) {}

  /** A record that at least one view has rejected. */
  public record RejectedRecord(int partition, long offset, String reason) {}
}
