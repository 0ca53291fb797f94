package dev.braid.server.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.job.TaskStatistics.SinkBacklog;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SinkPlan;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How far a result topic is behind.
 *
 * @param lagMs the age of the oldest change of the view that the topic lacks, or the age of the
 *     view's {@code complete_through} before that change if that is higher. It is null while either
 *     is unknown.
 * @param minimumLagMs equals {@code lagMs}, but also has a value while the topic lacks an initial
 *     backlog, whose age is unknown. Alerts need it for a sink that is blocked from its start.
 */
record SinkLag(
    String sink,
    String topic,
    String view,
    @Nullable Long lagMs,
    @JsonIgnore @Nullable Long minimumLagMs) {
  static List<SinkLag> describeSinks(JobSnapshot job, JobStatistics statistics, long wallMillis) {
    JobPlan plan = job.getTopology().plan();
    return plan.listActiveSinks().stream()
        .map(
            index -> {
              SinkPlan sink = plan.sinks().get(index);
              Long lagMillis =
                  measureLag(
                      job,
                      index,
                      statistics,
                      wallMillis,
                      backlog -> backlog.completeThroughMillis() > 0);
              return new SinkLag(
                  sink.name(),
                  sink.topic(),
                  plan.views().get(sink.view()).name(),
                  lagMillis,
                  lagMillis != null
                      ? lagMillis
                      : measureLag(job, index, statistics, wallMillis, backlog -> true));
            })
        .toList();
  }

  private static @Nullable Long measureLag(
      JobSnapshot job,
      int sink,
      JobStatistics statistics,
      long wallMillis,
      Predicate<SinkBacklog> isUsable) {
    int view = job.getTopology().plan().sinks().get(sink).view();
    Long highestLag = null;
    for (TaskStatus task : job.tasks()) {
      if (task.task().kind() != TaskKind.AGGREGATE || task.task().stage() != view) {
        continue;
      }
      long measuredMillis = wallMillis - statistics.getAgeMillis(task.task());
      Optional<Long> lag =
          statistics
              .findTask(task.task())
              .flatMap(owner -> measureOwnerLag(owner, sink, measuredMillis, isUsable));
      if (lag.isEmpty()) {
        return null;
      }
      highestLag = Math.max(highestLag == null ? 0 : highestLag, lag.get());
    }
    return highestLag;
  }

  private static Optional<Long> measureOwnerLag(
      TaskStatistics owner, int sink, long wallMillis, Predicate<SinkBacklog> isUsable) {
    Long completeMillis = owner.values().get(TaskMetric.COMPLETE_THROUGH_MILLIS);
    if (completeMillis == null) {
      return Optional.empty();
    }
    for (SinkBacklog backlog : owner.sinkBacklogs()) {
      if (backlog.sink() == sink && isUsable.test(backlog)) {
        return Optional.of(
            Math.max(backlog.computeLagMillis(wallMillis), wallMillis - completeMillis));
      }
    }
    return Optional.empty();
  }
}
