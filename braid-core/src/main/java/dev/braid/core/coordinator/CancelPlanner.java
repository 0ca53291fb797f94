package dev.braid.core.coordinator;

import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.host.StopProgress;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import java.util.List;

/**
 * Stops a job that is being cancelled once its tasks have saved and delivered their rows. Until
 * then lost tasks are recovered as usual. See journal/final-checkpoints.md.
 */
final class CancelPlanner {
  private final ReportTable reports;
  private final DeletionChecks deletionChecks;

  CancelPlanner(ReportTable reports, DeletionChecks deletionChecks) {
    this.reports = reports;
    this.deletionChecks = deletionChecks;
  }

  void editDraft(StateDraft draft) {
    for (JobState job : draft.getState().getJobs()) {
      if (job.needsFinalCheckpoint() && evaluateStop(job).describeAwaitedStep().isEmpty()) {
        draft.putJob(createFinalDefinition(job));
      }
    }
  }

  /**
   * Returns the definition that describes a running job's state and topics if its tasks stop now.
   */
  JobDefinition createFinalDefinition(JobState job) {
    JobStop stop = evaluateStop(job);
    return job.getDefinition()
        .withPhase(selectFinalPhase(stop))
        .withFinalOffsets(job.getTopology().awaitsStart() ? List.of() : stop.listFinalOffsets());
  }

  private static JobDefinition.Phase selectFinalPhase(JobStop stop) {
    return switch (stop.computeOutcome()) {
      case PENDING, INCOMPLETE_CHECKPOINTS -> JobDefinition.Phase.CANCELLED;
      case UNDELIVERED_ROWS -> JobDefinition.Phase.CANCELLED_AFTER_CHECKPOINT;
      case COMPLETE -> JobDefinition.Phase.CANCELLED_AFTER_DELIVERY;
    };
  }

  JobStop evaluateStop(JobState job) {
    return new JobStop(
        job, reports, deletionChecks, StopProgress.CANCELLATION, /* canPlaceTasks= */ true);
  }
}
