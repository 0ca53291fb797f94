package dev.braid.server.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.plan.JobPlan;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The reply of {@code GET /v1/jobs/{job}/tasks}. docs/http.md defines the fields. */
record TaskListing(List<Entry> tasks, @Nullable String nextCursor) {
  /** {@code cursor} is the name of the first task, and so stays valid when the job gains tasks. */
  record Page(@Nullable String cursor, int limit) {
    static Page ofRequest(Request request) {
      String limit = request.findParameter("limit");
      return new Page(
          request.findParameter("cursor"),
          limit == null
              ? Integer.MAX_VALUE
              : (int) Request.parseLong("limit", limit, 1, Integer.MAX_VALUE));
    }

    int findStartIndex(JobSnapshot job) {
      return cursor == null
          ? 0
          : IntStream.range(0, job.tasks().size())
              .filter(index -> getTaskName(job, index).equals(cursor))
              .findFirst()
              .orElseThrow(
                  () ->
                      HttpException.ofBadRequest(
                          "cursor '%s' names no task of job %s"
                              .formatted(cursor, job.getTopology().name())));
    }
  }

  record Entry(
      String id,
      String kind,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String topic,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer partition,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long startOffset,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String view,
      @Nullable String worker,
      int epoch,
      String state,
      String storagePrefix,
      long restoredBytes,
      boolean isStateLocal,
      @Nullable String movingTo,
      @Nullable String standby,
      boolean isStandbyWarm,
      @Nullable String cause,
      Map<String, Long> metrics) {}

  static TaskListing describeTasks(JobSnapshot snapshot, JobStatistics statistics, Page page) {
    List<TaskStatus> tasks = snapshot.tasks();
    int startIndex = page.findStartIndex(snapshot);
    int endIndex = startIndex + Math.min(page.limit(), tasks.size() - startIndex);
    return new TaskListing(
        // Entries are created as they are encoded, so no collection pause has to copy them all.
        new AbstractList<>() {
          @Override
          public Entry get(int index) {
            return describeTask(
                snapshot.getTopology(),
                tasks.get(startIndex + Objects.checkIndex(index, size())),
                statistics);
          }

          @Override
          public int size() {
            return endIndex - startIndex;
          }
        },
        endIndex == tasks.size() ? null : getTaskName(snapshot, endIndex));
  }

  private static String getTaskName(JobSnapshot job, int index) {
    return job.getTopology().getTaskName(job.tasks().get(index).task());
  }

  private static Entry describeTask(JobTopology job, TaskStatus status, JobStatistics statistics) {
    TaskId task = status.task();
    NodeInfo worker = status.worker();
    NodeInfo successor = status.successor();
    String successorId = successor == null ? null : successor.id();
    Map<TaskMetric, Long> values = statistics.getValues(task);
    Map<String, Long> metrics = new TreeMap<>();
    values.forEach((metric, value) -> metrics.put(Labels.formatEnum(metric), value));
    return new Entry(
        job.getTaskName(task),
        Labels.formatEnum(task.kind()),
        task.kind() == TaskKind.SOURCE ? job.findTopicLabel(task.index()) : null,
        task.kind() == TaskKind.SOURCE ? job.locateSource(task.index()).partition() : null,
        task.kind() == TaskKind.SOURCE
            ? job.getGroup(task.stage()).startOffsets().get(task.index())
            : null,
        findViewName(job.plan(), task),
        worker == null ? null : worker.id(),
        status.epoch(),
        Labels.formatTaskState(status),
        job.getStoragePrefix(task),
        // A lazy restore goes on after the task's last state transition.
        Math.max(status.restoredBytes(), values.getOrDefault(TaskMetric.RESTORED_BYTES, 0L)),
        values.getOrDefault(TaskMetric.RESTORE_PENDING_BYTES, -1L) == 0
            && values.getOrDefault(TaskMetric.UNCACHED_BYTES, 0L) == 0,
        status.isMoving() ? successorId : null,
        status.isMoving() ? null : successorId,
        !status.isMoving() && status.isPreloaded(),
        status.cause(),
        metrics);
  }

  private static @Nullable String findViewName(JobPlan plan, TaskId task) {
    return switch (task.kind()) {
      case SOURCE -> null;
      case PARTIAL, AGGREGATE -> plan.views().get(task.stage()).name();
      case SINK -> plan.views().get(plan.sinks().get(task.stage()).view()).name();
    };
  }
}
