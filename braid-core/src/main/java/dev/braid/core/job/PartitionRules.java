package dev.braid.core.job;

import dev.braid.core.plan.InputRules;

/**
 * The {@link InputRules} that one source applies to each offset of its partition (R1).
 *
 * @param switchOffset the first offset under {@code laterRules}. It is {@link #PENDING_OFFSET}
 *     until the switch is stored.
 */
public record PartitionRules(long switchOffset, InputRules earlierRules, InputRules laterRules) {
  public static final long PENDING_OFFSET = Long.MAX_VALUE;

  /** {@code topology} is that of {@linkplain JobTopology#selectGroup one group}. */
  public static PartitionRules of(JobTopology topology, int partition) {
    PartitionRules rules = topology.ruleSwitches().getRules(TaskId.ofSource(partition));
    // No job with a timestamp unit was created under V1, so a source needs at most one switch.
    return topology.plan().misreadsCompactDates()
        ? new PartitionRules(rules.switchOffset, InputRules.V2, InputRules.V3)
        : rules;
  }

  public InputRules getRules(long offset) {
    return offset < switchOffset ? earlierRules : laterRules;
  }

  public boolean isSwitchPending() {
    return switchOffset == PENDING_OFFSET;
  }
}
