package dev.braid.core.lease;

import java.util.List;

/**
 * What a heartbeat reports about its session's lease.
 *
 * @param wasValid whether the lease was valid at any time since the previous heartbeat
 * @param generations by coordinator slot, the generation below which no further grant counts
 */
public record LeaseStatus(boolean wasValid, List<Integer> generations) {
  public static final LeaseStatus UNKNOWN = new LeaseStatus(false, List.of());

  public boolean knowsGeneration(int slot, int generation) {
    return slot < generations.size() && generations.get(slot) >= generation;
  }
}
