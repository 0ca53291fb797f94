package dev.braid.core.coordinator;

import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.TopicClaim;
import org.jspecify.annotations.Nullable;

/** Replaces a sink's claim if it still equals {@code expected}. The result is the stored claim. */
record ClaimOperation(int jobId, int sinkIndex, TopicClaim expected, TopicClaim replacement)
    implements Operation<TopicClaim> {
  @Override
  public String getDescription() {
    return "storing the claim to a result topic";
  }

  @Override
  public @Nullable TopicClaim evaluateState(ClusterState state, StateDraft draft) {
    JobState job = state.findJob(jobId);
    if (job == null) {
      throw new OperationException(
          OperationException.Reason.NOT_FOUND, "the job with id " + jobId + " was deleted");
    }
    TopicClaim stored = job.getDefinition().getClaim(sinkIndex);
    if (stored.equals(replacement) || !stored.equals(expected)) {
      return stored;
    }
    draft.putClaim(job, sinkIndex, replacement);
    return null;
  }
}
