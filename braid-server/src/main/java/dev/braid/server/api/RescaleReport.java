package dev.braid.server.api;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Rescale;
import dev.braid.core.job.TaskMetric;
import org.jspecify.annotations.Nullable;

/** The progress of a rescale, in a {@link JobReport}. docs/rescaling.md defines the fields. */
record RescaleReport(
    String phase, int previousParallelism, int parentCount, int splitCount, long inheritedBytes) {

  /** Returns null unless a rescale is in progress. */
  static @Nullable RescaleReport describeRescale(JobSnapshot snapshot, JobStatistics statistics) {
    JobTopology job = snapshot.getTopology();
    Rescale rescale = job.parallelism().rescale();
    if (rescale == null) {
      return null;
    }
    int parentCount = job.plan().countActiveViews() * rescale.parentCount();
    int splitCount = rescale.countSplitParents();
    String phase;
    if (rescale.areChildrenIndependent()) {
      phase = "deleting";
    } else if (splitCount == parentCount) {
      phase = "rewriting";
    } else if (snapshot.tasks().stream()
        .anyMatch(task -> rescale.isOutdatedSender(task.task(), task.epoch()))) {
      phase = "preparing";
    } else {
      phase = "splitting";
    }
    return new RescaleReport(
        phase,
        rescale.parentCount(),
        parentCount,
        splitCount,
        snapshot.tasks().stream()
            .mapToLong(
                task ->
                    statistics.getValues(task.task()).getOrDefault(TaskMetric.INHERITED_BYTES, 0L))
            .sum());
  }
}
