package dev.braid.core.job;

import dev.braid.core.plan.InputRules;

/**
 * The {@link InputRules} and the aggregates that one source applies to each offset of its partition
 * (R1).
 *
 * @param switchOffset the first offset under {@code laterRules}. It is {@link #PENDING_OFFSET}
 *     until the switch is stored.
 * @param formerSwitchOffset the offset of an earlier release's switch from {@link InputRules#V2} to
 *     {@code earlierRules}, or 0
 */
public record PartitionRules(
    long switchOffset,
    InputRules earlierRules,
    InputRules laterRules,
    long formerSwitchOffset,
    AggregateStarts aggregates) {
  public static final long PENDING_OFFSET = Long.MAX_VALUE;

  /** {@code topology} is that of {@linkplain JobTopology#selectGroup one group}. */
  public static PartitionRules of(JobTopology topology, int partition) {
    TaskId source = TaskId.ofSource(partition);
    PartitionRules rules = topology.ruleSwitches().getRules(source);
    AggregateStarts aggregates = AggregateStarts.of(topology, partition);
    if (topology.plan().hasUnlimitedUnnest()) {
      return new PartitionRules(rules.switchOffset, InputRules.V2, InputRules.V5, 0, aggregates);
    }
    // No job with a timestamp unit was created under V1.
    if (!topology.plan().appliesUnitToCompactDates()) {
      return new PartitionRules(
          rules.switchOffset, rules.earlierRules, rules.laterRules, 0, aggregates);
    }
    return new PartitionRules(
        rules.switchOffset,
        topology.plan().misreadsCompactDates() ? InputRules.V3 : InputRules.V2,
        InputRules.V3_1,
        topology.ruleSwitches().formerOffsets().getOrDefault(source.pack(), 0L),
        aggregates);
  }

  public InputRules getRules(long offset) {
    if (offset >= switchOffset) {
      return laterRules;
    }
    return offset < formerSwitchOffset ? InputRules.V2 : earlierRules;
  }

  /** Returns the first offset after {@code offset} that may have other rules. */
  public long findNextSwitch(long offset) {
    return Math.min(findNextRuleSwitch(offset), aggregates.findNextSwitch(offset));
  }

  /** Returns the {@link SwitchProposal#switchNumber} of the switch that is awaited, or -1. */
  public int findAwaitedSwitch() {
    if (isSwitchPending()) {
      return SwitchProposal.INPUT_RULES;
    }
    return aggregates.awaitsProposal() ? aggregates.switches().size() : -1;
  }

  private long findNextRuleSwitch(long offset) {
    if (offset >= switchOffset) {
      return Long.MAX_VALUE;
    }
    return offset < formerSwitchOffset ? Math.min(formerSwitchOffset, switchOffset) : switchOffset;
  }

  public boolean isSwitchPending() {
    return switchOffset == PENDING_OFFSET;
  }
}
