package dev.braid.core.coordinator;

import dev.braid.core.coordinator.OperationException.Reason;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition.Phase;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import org.jspecify.annotations.Nullable;

/**
 * Stops a job, and completes once all its tasks are fenced and, on request, its state is gone. The
 * result tells whether the job's state covers all that it has published.
 */
final class CancelOperation implements Operation<Boolean> {
  private final String jobName;
  private final @Nullable String uniqueName;
  private final CancelMode mode;
  private final CancelPlanner planner;
  private @Nullable JobState target;

  CancelOperation(
      String jobName, @Nullable String uniqueName, CancelMode mode, CancelPlanner planner) {
    this.jobName = jobName;
    this.uniqueName = uniqueName;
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
    if (uniqueName != null && !uniqueName.equals(job.getTopology().uniqueName())) {
      throw new OperationException(
          Reason.CONFLICT, "job " + jobName + " is not the instance " + uniqueName);
    }
    target = job;
    Phase phase = job.getDefinition().phase();
    Phase requestedPhase =
        switch (mode) {
          case CHECKPOINT -> job.isReadingInput() ? Phase.CHECKPOINTING : phase;
          case FORCE -> job.isRunning() ? planner.selectFinalPhase(job) : phase;
          case DELETE_STATE -> Phase.DELETING;
        };
    if (requestedPhase != phase) {
      draft.putJob(job.getDefinition().withPhase(requestedPhase));
    } else if (mode != CancelMode.DELETE_STATE && !job.isRunning() && job.isFullyStopped()) {
      return phase == Phase.CANCELLED_AFTER_CHECKPOINT || phase == Phase.CANCELLED_AFTER_DELIVERY;
    }
    return null;
  }
}
