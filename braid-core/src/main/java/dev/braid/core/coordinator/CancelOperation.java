package dev.braid.core.coordinator;

import dev.braid.core.coordinator.OperationException.Reason;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobDefinition.Phase;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import org.jspecify.annotations.Nullable;

/** Stops a job, and completes once all its tasks are fenced and, on request, its state is gone. */
final class CancelOperation implements Operation<JobTopology> {
  private final String jobName;
  private final boolean deletesState;
  private @Nullable JobTopology target;

  CancelOperation(String jobName, boolean deletesState) {
    this.jobName = jobName;
    this.deletesState = deletesState;
  }

  @Override
  public String getDescription() {
    return "cancelling job " + jobName;
  }

  @Override
  public @Nullable JobTopology evaluateState(ClusterState state, StateDraft draft) {
    JobState job = target == null ? state.findJob(jobName) : state.findJob(target.id());
    if (job == null) {
      if (target == null) {
        throw new OperationException(Reason.NOT_FOUND, "job " + jobName + " does not exist");
      }
      return target;
    }
    target = job.getTopology();
    JobDefinition definition = job.getDefinition();
    if (deletesState && definition.phase() != Phase.DELETING) {
      draft.putJob(definition.withPhase(Phase.DELETING));
    } else if (job.isRunning()) {
      draft.putJob(definition.withPhase(Phase.CANCELLED));
    } else if (!deletesState && job.isFullyStopped()) {
      return target;
    }
    return null;
  }
}
