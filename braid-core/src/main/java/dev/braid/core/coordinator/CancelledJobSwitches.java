package dev.braid.core.coordinator;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.RuleSwitches;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.JobState;
import dev.braid.core.repair.TopicSnapshot;
import java.util.List;

/**
 * Proposes the rule switches of a job that has no source to do so (R1). All its epochs are fenced,
 * so none has read past an end offset that is requested afterwards. A resumption raises the epochs,
 * which voids these proposals.
 */
public final class CancelledJobSwitches {
  private CancelledJobSwitches() {}

  /** Returns the sources that have a pending switch, or none unless the job is fully stopped. */
  public static List<TaskId> listPendingSources(JobState job) {
    if (job.isRunning() || !job.isFullyStopped()) {
      return List.of();
    }
    RuleSwitches switches = job.getTopology().ruleSwitches();
    return switches.offsets().keySet().stream()
        .map(TaskId::unpack)
        .filter(source -> switches.getRules(source).isSwitchPending())
        .filter(source -> !job.getTopology().isDropped(source))
        .toList();
  }

  /** {@code topics} must have been captured after {@code job} was read. */
  public static List<SwitchProposal> createProposals(JobState job, TopicSnapshot topics) {
    if (!topics.inputTopicId().equals(job.getTopology().input().topicId())) {
      return List.of();
    }
    return listPendingSources(job).stream()
        .filter(source -> source.index() < topics.endOffsets().size())
        .map(source -> createProposal(job, source, topics.endOffsets().get(source.index())))
        .toList();
  }

  private static SwitchProposal createProposal(JobState job, TaskId source, long kafkaEndOffset) {
    JobTopology group = job.getTopology().selectGroup(source.stage());
    long endOffset = new PartitionGaps(group, source.index()).findJobOffset(kafkaEndOffset);
    return new SwitchProposal(job.getId(), source, job.getEpoch(source), endOffset);
  }
}
