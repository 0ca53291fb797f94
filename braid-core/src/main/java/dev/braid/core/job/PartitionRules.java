package dev.braid.core.job;

import dev.braid.core.plan.InputRules;

/**
 * The {@link InputRules} that one source applies to each offset of its partition (R1).
 *
 * @param switchOffset the first offset under {@link InputRules#V2}. It is {@link #PENDING_OFFSET}
 *     until the switch is stored.
 */
public record PartitionRules(long switchOffset) {
  public static final long PENDING_OFFSET = Long.MAX_VALUE;

  /** {@code topology} is that of {@linkplain JobTopology#selectGroup one group}. */
  public static PartitionRules of(JobTopology topology, int partition) {
    return topology.ruleSwitches().getRules(TaskId.ofSource(partition));
  }

  public InputRules getRules(long offset) {
    return offset < switchOffset ? InputRules.V1 : InputRules.V2;
  }

  public boolean isSwitchPending() {
    return switchOffset == PENDING_OFFSET;
  }
}
