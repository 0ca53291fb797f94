package dev.braid.server.metrics;

import dev.braid.core.coordinator.ClusterStatus;
import dev.braid.core.coordinator.JobStatus;
import java.util.List;
import java.util.function.Consumer;

/** The metrics of the cluster as one coordinator sees it. */
public record ClusterMetrics(ClusterStatus cluster, List<JobStatus> jobs)
    implements Consumer<SampleSet> {
  @Override
  public void accept(SampleSet samples) {
    samples.addGauge("live_workers", "Workers that can take tasks.", cluster.countActiveWorkers());
    samples.addGauge(
        "storage_reachable",
        "Whether this coordinator reaches the object store.",
        cluster.isStoreReachable() ? 1 : 0);
    for (JobStatus job : jobs) {
      // No task of these jobs is meant to run, and a new job may have a deleted one's name.
      if (job.state() != JobStatus.State.DELETING && job.state() != JobStatus.State.CANCELLED) {
        String[] labels = {"job_name", job.topology().name()};
        samples.addGauge("job_tasks", "Tasks of the job.", job.taskCount(), labels);
        samples.addGauge(
            "job_running_tasks", "Tasks of the job that publish.", job.runningTaskCount(), labels);
      }
    }
  }
}
