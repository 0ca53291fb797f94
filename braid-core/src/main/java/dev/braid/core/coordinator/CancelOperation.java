package dev.braid.core.coordinator;

import dev.braid.core.coordinator.OperationException.Reason;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition.Phase;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops a job, and completes once all its tasks are fenced and, on request, its state is gone. The
 * result tells whether the job's state covers all that it has published.
 */
final class CancelOperation implements Operation<Boolean> {
  private final String jobName;
  private final CancelTarget requested;
  private final BooleanSupplier hasChangedDuringPause;
  private final CancelMode mode;
  private final CancelPlanner planner;
  private @Nullable JobState target;

  CancelOperation(
      CancelTarget requested,
      CancelMode mode,
      CancelPlanner planner,
      BooleanSupplier hasChangedDuringPause) {
    this.jobName = requested.jobName();
    this.requested = requested;
    this.hasChangedDuringPause = hasChangedDuringPause;
    this.mode = mode;
    this.planner = planner;
  }

  @Override
  public String getDescription() {
    String description = "cancelling job " + jobName;
    JobState job = target;
    if (job == null || !job.needsFinalCheckpoint()) {
      return description;
    }
    return planner
        .evaluateStop(job)
        .describeAwaitedStep()
        .map(step -> "%s, which waits for %s unless it is forced,".formatted(description, step))
        .orElse(description);
  }

  @Override
  public @Nullable Boolean evaluateState(ClusterState state, StateDraft draft) {
    JobState job = target == null ? state.findJob(jobName) : state.findJob(target.getId());
    if (job == null) {
      if (target == null) {
        throw new OperationException(Reason.NOT_FOUND, "job " + jobName + " does not exist");
      }
      return false;
    }
    checkTarget(job);
    if (mode == CancelMode.DELETE_STATE) {
      StartPlanner.checkNotBeingCopied(state, job.getTopology(), "deleted");
    }
    target = job;
    if (mode == CancelMode.FORCE && job.isRunning()) {
      draft.putJob(planner.createFinalDefinition(job));
      return null;
    }
    Phase phase = job.getDefinition().phase();
    Phase requestedPhase =
        switch (mode) {
          case CHECKPOINT -> job.isReadingInput() ? Phase.CHECKPOINTING : phase;
          case FORCE -> phase;
          case DELETE_STATE -> Phase.DELETING;
        };
    if (requestedPhase != phase) {
      draft.putJob(job.getDefinition().withPhase(requestedPhase));
    } else if (mode != CancelMode.DELETE_STATE && !job.isRunning() && job.isFullyStopped()) {
      return phase == Phase.CANCELLED_AFTER_CHECKPOINT || phase == Phase.CANCELLED_AFTER_DELIVERY;
    }
    return null;
  }

  /** A delayed or repeated request must not stop a job that was submitted or resumed after it. */
  private void checkTarget(JobState job) {
    String uniqueName = requested.uniqueName();
    if (uniqueName != null && !uniqueName.equals(job.getTopology().uniqueName())) {
      throw new OperationException(
          Reason.CONFLICT, "job " + jobName + " is not the instance " + uniqueName);
    }

    int resumeCount = job.getDefinition().resumeCount();
    Integer requestedCount = requested.resumeCount();
    if ((requestedCount != null && requestedCount != resumeCount)
        || (target != null && target.getDefinition().resumeCount() != resumeCount)) {
      throw new OperationException(
          Reason.CONFLICT,
          "job %s has been resumed since the request; its resume_count is %d"
              .formatted(jobName, resumeCount));
    }
    if (target == null
        && (uniqueName == null || requestedCount == null)
        && hasChangedDuringPause.getAsBoolean()) {
      throw new OperationException(
          Reason.UNAVAILABLE,
          "job %s was submitted or resumed while this coordinator was paused, so the request may be for an earlier one"
              .formatted(jobName));
    }
  }
}
