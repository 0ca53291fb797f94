package dev.braid.core.coordinator;

import dev.braid.core.coordinator.OperationException.Reason;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.TaskPlacement;
import org.jspecify.annotations.Nullable;

/** Gives a failed task one new epoch, in place. */
final class RestartOperation implements Operation<JobTopology> {
  private final String jobName;
  private final TaskId task;
  private final ReportTable reports;
  private @Nullable TaskPlacement failedPlacement;

  RestartOperation(String jobName, TaskId task, ReportTable reports) {
    this.jobName = jobName;
    this.task = task;
    this.reports = reports;
  }

  @Override
  public String getDescription() {
    return "restarting a task of job " + jobName;
  }

  @Override
  public @Nullable JobTopology evaluateState(ClusterState state, StateDraft draft) {
    JobState job = state.findJob(jobName);
    if (job == null || job.getEpoch(task) == 0) {
      throw new OperationException(
          Reason.NOT_FOUND, "job " + jobName + " does not exist or has not started " + task);
    }
    TaskPlacement placement = job.getPlacement(task);
    if (failedPlacement != null
        && (placement.epoch() != failedPlacement.epoch() || !placement.isAssigned())) {
      return job.getTopology();
    }
    TaskReport report = reports.findReport(placement);
    if (!job.isRunning() || report == null || report.state() != TaskState.FAILED) {
      throw new OperationException(
          Reason.CONFLICT,
          job.getTopology().getTaskName(task) + " is not a failed task of a running job");
    }
    failedPlacement = placement;
    draft.putTask(placement.permitAttempt().startNextEpoch(placement.session(), placement.loop()));
    return null;
  }
}
