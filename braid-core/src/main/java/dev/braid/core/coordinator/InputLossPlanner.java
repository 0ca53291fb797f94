package dev.braid.core.coordinator;

import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.InputLoss;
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
        if (loss.task().kind() != TaskKind.SINK
            && report != null
            && report.epoch() > loss.epoch()
            && report.state().isPublishing()) {
          draft.putInputLoss(job, loss.task(), null);
        }
      }
    }
    reports.listInputLossReports(state).forEach(report -> maybeStoreLoss(draft, state, report));
  }

  private static void maybeStoreLoss(StateDraft draft, ClusterState state, TaskReport report) {
    JobState job = state.findJob(report.jobId());
    if (job == null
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
