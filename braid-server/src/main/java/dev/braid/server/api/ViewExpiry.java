package dev.braid.server.api;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.plan.ViewPlan;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The expiry of one view with a retention, in a {@link JobReport}. */
record ViewExpiry(String view, @Nullable String horizon, @Nullable Long expiredCount) {
  static List<ViewExpiry> describeViews(JobTopology job, JobStatistics statistics) {
    List<ViewPlan> views = job.plan().views();
    return job.plan().listActiveViews().stream()
        .filter(view -> views.get(view).findExpiringWindow().isPresent())
        .map(view -> describeView(views.get(view).name(), view, statistics))
        .toList();
  }

  /** Returns the sum of the counts, or null if one is unknown. */
  static @Nullable Long sumCounts(List<ViewExpiry> views) {
    long totalCount = 0;
    for (ViewExpiry view : views) {
      if (view.expiredCount == null) {
        return null;
      }
      totalCount += view.expiredCount;
    }
    return totalCount;
  }

  private static ViewExpiry describeView(String name, int view, JobStatistics statistics) {
    Predicate<TaskId> isOwner = task -> task.kind() == TaskKind.AGGREGATE && task.stage() == view;
    return new ViewExpiry(
        name,
        statistics
            .summarizeMetric(isOwner, TaskMetric.EXPIRY_HORIZON_MILLIS)
            .map(times -> Labels.formatTime(times.getMin()))
            .orElse(null),
        statistics
            .summarizeMetric(isOwner, TaskMetric.EXPIRED_EVENTS)
            .map(LongSummaryStatistics::getSum)
            .orElse(null));
  }
}
