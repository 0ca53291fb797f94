package dev.braid.core.coordinator;

import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.task.FinalCheckpoint;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Stops a job that is being cancelled once its tasks have written their final checkpoints. Until
 * then lost tasks are recovered as usual. See journal/final-checkpoints.md.
 */
final class CancelPlanner {
  private final ReportTable reports;

  CancelPlanner(ReportTable reports) {
    this.reports = reports;
  }

  void editDraft(StateDraft draft) {
    for (JobState job : draft.getState().getJobs()) {
      if (job.needsFinalCheckpoint() && findAwaitedTask(job).isEmpty()) {
        JobDefinition.Phase phase =
            hasFailedTask(job)
                ? JobDefinition.Phase.CANCELLED
                : JobDefinition.Phase.CANCELLED_AFTER_CHECKPOINT;
        draft.putJob(job.getDefinition().withPhase(phase));
      }
    }
  }

  /**
   * Returns the task with the least progress among those that the cancellation waits for. A failed
   * task has no memory left to save, so with one of those the others only save what they have.
   */
  Optional<TaskPlacement> findAwaitedTask(JobState job) {
    FinalCheckpoint required =
        hasFailedTask(job) ? FinalCheckpoint.SAVED : FinalCheckpoint.COMPLETE;
    return streamStatefulTasks(job)
        .filter(task -> !hasFailed(task) && getProgress(task).compareTo(required) < 0)
        .min(Comparator.comparing(this::getProgress));
  }

  private boolean hasFailedTask(JobState job) {
    return streamStatefulTasks(job).anyMatch(this::hasFailed);
  }

  private boolean hasFailed(TaskPlacement task) {
    TaskReport report = reports.findReport(task);
    return report != null && report.state() == TaskState.FAILED;
  }

  private FinalCheckpoint getProgress(TaskPlacement task) {
    TaskReport report = reports.findReport(task);
    return report == null ? FinalCheckpoint.PENDING : report.finalCheckpoint();
  }

  /** A sink has no state: the owners' checkpoints hold the keys that it has not confirmed (R10). */
  private static Stream<TaskPlacement> streamStatefulTasks(JobState job) {
    return job.listPlacements().stream().filter(task -> task.task().kind() != TaskKind.SINK);
  }
}
