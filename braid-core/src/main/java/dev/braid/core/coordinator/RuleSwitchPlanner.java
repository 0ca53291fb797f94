package dev.braid.core.coordinator;

import dev.braid.core.job.AggregateSwitch;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.job.RuleSwitches;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Stores the offsets at which sources switch to the current input rules, or to appended aggregates
 * (R1). A proposal counts only while its epoch is the task's newest, because a later epoch may have
 * read past that offset under the old rules. The check and the write are one compare-and-swap.
 */
final class RuleSwitchPlanner {
  private final Set<SwitchProposal> proposals = new LinkedHashSet<>();

  /** A source repeats its proposal, so one that is ahead of {@code state} can be dropped too. */
  void recordProposal(SwitchProposal proposal, ClusterState state) {
    if (isStorable(proposal, state)) {
      proposals.add(proposal);
    }
  }

  /** Adds the switches to {@code draft}, whose base is {@code state}. */
  void editDraft(StateDraft draft, ClusterState state) {
    proposals.removeIf(proposal -> !isStorable(proposal, state));
    if (proposals.isEmpty()) {
      return;
    }
    for (JobState job : draft.getState().getJobs()) {
      List<SwitchProposal> accepted =
          proposals.stream().filter(proposal -> proposal.jobId() == job.getId()).toList();
      if (!accepted.isEmpty()) {
        JobTopology topology = job.getTopology();
        for (SwitchProposal proposal : accepted) {
          topology = topology.withRuleSwitches(applyProposal(topology, proposal));
        }
        draft.putJob(JobDefinition.of(topology, job.getDefinition().phase()));
      }
    }
  }

  private static RuleSwitches applyProposal(JobTopology job, SwitchProposal proposal) {
    if (proposal.switchNumber() == SwitchProposal.INPUT_RULES) {
      return job.ruleSwitches().withSwitches(List.of(proposal));
    }
    TaskId source = proposal.source();
    List<AggregateSwitch> incomplete = job.listIncompleteSwitches();
    return job.ruleSwitches()
        .withAggregateSwitches(
            job.ruleSwitches().aggregateSwitches().stream()
                .map(
                    each ->
                        incomplete.contains(each)
                                && job.findGroup(each.view()) == source.stage()
                                && each.awaitsProposal(source.index())
                            ? each.withOffset(source.index(), proposal.switchOffset())
                            : each)
                .toList());
  }

  private static boolean isStorable(SwitchProposal proposal, ClusterState state) {
    JobState job = state.findJob(proposal.jobId());
    return job != null
        && job.getEpoch(proposal.source()) == proposal.epoch()
        && PartitionRules.of(
                    job.getTopology().selectGroup(proposal.source().stage()),
                    proposal.source().index())
                .findAwaitedSwitch()
            == proposal.switchNumber();
  }
}
