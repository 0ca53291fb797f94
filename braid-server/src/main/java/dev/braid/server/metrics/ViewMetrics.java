package dev.braid.server.metrics;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.plan.ViewPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Combines the statistics of a worker's tasks by job and view. */
public final class ViewMetrics {
  private record Series(String jobName, String viewName) {}

  private ViewMetrics() {}

  public static void addSamples(
      List<TaskStatistics> tasks, ClusterState cluster, SampleSet samples) {
    Map<Series, Long> rejectedCounts = new HashMap<>();
    for (TaskStatistics task : tasks) {
      JobState job = cluster.findJob(task.jobId());
      if (job != null) {
        JobTopology topology = job.getTopology();
        List<ViewPlan> views = topology.plan().views();
        task.rejectedCountsByView()
            .forEach(
                (view, count) -> {
                  if (!views.get(view).isDropped()) {
                    rejectedCounts.merge(
                        new Series(topology.name(), views.get(view).name()), count, Long::sum);
                  }
                });
      }
    }
    rejectedCounts.forEach(
        (series, count) ->
            samples.addGauge(
                "view_rejected_records",
                "Records of this worker's sources that the view has rejected since its start.",
                count,
                "job_name",
                series.jobName,
                "view",
                series.viewName));
  }
}
