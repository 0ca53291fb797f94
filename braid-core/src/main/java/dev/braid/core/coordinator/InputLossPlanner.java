package dev.braid.core.coordinator;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;

/** Stores each reported {@link InputLoss}, and removes it once its task has the records again. */
final class InputLossPlanner {
  private InputLossPlanner() {}

  /** Adds the changes to {@code draft}, whose base is {@code state}. */
  static void editDraft(StateDraft draft, ClusterState state, ReportTable reports) {
    for (JobState job : state.getJobs()) {
      for (InputLoss loss : job.listInputLosses()) {
        TaskReport report = reports.findReport(job.getPlacement(loss.task()));
        if (isObsolete(job, loss.task(), loss.diagnosis())
            || (loss.task().kind() != TaskKind.SINK
                && report != null
                && report.epoch() > loss.epoch()
                && report.state().isPublishing())) {
          draft.putInputLoss(job, loss.task(), null);
        }
      }
    }
    reports.listInputLossReports(state).forEach(report -> maybeStoreLoss(draft, state, report));
  }

  /** A truncation that a dropped task has found also concerns the rows of the other tasks. */
  private static boolean isObsolete(JobState job, TaskId task, Diagnosis diagnosis) {
    return job.getTopology().isDropped(task) && !diagnosis.isTruncation();
  }

  private static void maybeStoreLoss(StateDraft draft, ClusterState state, TaskReport report) {
    JobState job = state.findJob(report.jobId());
    if (job == null
        || job.getEpoch(report.task()) == 0
        || isObsolete(job, report.task(), report.diagnosis())
        || job.findInputLoss(report.task())
            .filter(loss -> loss.diagnosis().equals(report.diagnosis()))
            .isPresent()) {
      return;
    }
    JobState edited = draft.getState().findJob(report.jobId());
    // A repair in the same draft may accept this very loss.
    if (edited != null && edited.getTopology().repairs().equals(job.getTopology().repairs())) {
      draft.putInputLoss(
          job,
          report.task(),
          new InputLoss(
              report.task(), report.epoch(), String.valueOf(report.cause()), report.diagnosis()));
    }
  }
}
