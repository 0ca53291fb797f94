package dev.braid.core.coordinator;

import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.TopicRetention;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a topic's retention if it still equals {@code expected}. The result tells whether {@code
 * replacement} is stored.
 */
record RetentionOperation(int jobId, TopicRetention expected, TopicRetention replacement)
    implements Operation<Boolean> {
  @Override
  public String getDescription() {
    return "storing the retention of a result topic";
  }

  @Override
  public @Nullable Boolean evaluateState(ClusterState state, StateDraft draft) {
    JobState job = state.findJob(jobId);
    if (job == null
        || job.getTopology().results().stream()
            .noneMatch(topic -> topic.topicId().equals(expected.topicId()))) {
      return false;
    }
    TopicRetention stored = job.getDefinition().getRetention(expected.topicId());
    if (stored.equals(replacement) || !stored.equals(expected)) {
      return stored.equals(replacement);
    }
    draft.putRetention(job, replacement);
    return null;
  }
}
