package dev.braid.core.coordinator;

import dev.braid.core.coordinator.OperationException.Reason;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobDefinition.Phase;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import org.jspecify.annotations.Nullable;

/**
 * Runs a cancelled job again, once all its tasks are fenced, so that each gets a higher epoch. It
 * takes the Kafka addresses and the file of {@code target}.
 */
final class ResumeOperation implements Operation<JobTopology> {
  private final JobTopology target;
  private boolean hasEdited;
  private int firstResumeCount = Integer.MAX_VALUE;

  ResumeOperation(JobTopology target) {
    this.target = target;
  }

  @Override
  public String getDescription() {
    return "resuming job " + target.name();
  }

  @Override
  public @Nullable JobTopology evaluateState(ClusterState state, StateDraft draft) {
    JobState job = state.findJob(target.id());
    if (job == null || job.getDefinition().phase() == Phase.DELETING) {
      throw new OperationException(
          Reason.CONFLICT, "job " + target.name() + " cannot resume: its state has been deleted");
    }
    if (job.isReadingInput()) {
      if (hasEdited) {
        return job.getTopology();
      }
      throw new OperationException(Reason.CONFLICT, "job " + target.name() + " is already running");
    }

    StartPlanner.checkNotBeingCopied(state, job.getTopology(), "resumed");
    JobOrigin origin = job.getTopology().origin();
    if (origin != null && origin.state() == JobOrigin.State.REFUSED) {
      throw new OperationException(
          Reason.CONFLICT,
          "job %s cannot resume, because its start was refused; delete it, and submit it again"
              .formatted(target.name()));
    }
    int resumeCount = job.getDefinition().resumeCount();
    firstResumeCount = Math.min(firstResumeCount, resumeCount);
    if (resumeCount > firstResumeCount) {
      throw new OperationException(
          Reason.CONFLICT,
          "job " + target.name() + " has been resumed and cancelled since the request");
    }

    JobTopology moved = KafkaAddresses.adoptAddresses(job.getTopology(), target.plan());
    if (!job.needsFinalCheckpoint() && job.isFullyStopped()) {
      hasEdited = true;
      JobTopology resumed = moved.withRankingsOf(target.plan());
      draft.putJob(
          SubmitOperation.createDefinition(
              state, target.file() == null ? resumed : resumed.withFile(target.file())));
    } else if (!KafkaAddresses.haveSameAddresses(moved, job.getTopology())) {
      // A restarted source needs Kafka to complete its final checkpoint.
      draft.putJob(JobDefinition.of(moved, job.getDefinition().phase()));
    }
    return null;
  }
}
