package dev.braid.core.lease;

import java.util.List;
import java.util.stream.IntStream;

/**
 * What a heartbeat reports about its session's lease.
 *
 * @param wasValid whether the lease was valid at any time since the previous heartbeat
 * @param generations by coordinator slot, the generation below which no further grant counts
 */
public record LeaseStatus(boolean wasValid, List<Integer> generations) {
  public static final LeaseStatus UNKNOWN = new LeaseStatus(false, List.of());

  public boolean knowsGenerationAbove(List<Integer> otherGenerations) {
    return IntStream.range(0, otherGenerations.size())
        .anyMatch(slot -> knowsGeneration(slot, otherGenerations.get(slot) + 1));
  }

  public boolean knowsGeneration(int slot, int generation) {
    return slot < generations.size() && generations.get(slot) >= generation;
  }
}
