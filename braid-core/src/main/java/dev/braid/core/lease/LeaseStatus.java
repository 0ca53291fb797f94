package dev.braid.core.lease;

import java.util.List;
import java.util.stream.IntStream;

/**
 * What a heartbeat reports about its session's lease.
 *
 * @param wasValid whether the lease was valid at any time since the previous heartbeat
 * @param generations by coordinator slot, the generation below which no further grant counts
 * @param confirmedWallMillis a time that both the worker and a majority of the coordinators have
 *     reached, or 0
 * @param hasUnheardSlot whether a coordinator has never granted, so that grants need a confirmed
 *     time
 */
public record LeaseStatus(
    boolean wasValid, List<Integer> generations, long confirmedWallMillis, boolean hasUnheardSlot) {
  public static final LeaseStatus UNKNOWN = new LeaseStatus(false, List.of(), 0, false);

  public boolean knowsGenerationAbove(List<Integer> otherGenerations) {
    return IntStream.range(0, otherGenerations.size())
        .anyMatch(slot -> knowsGeneration(slot, otherGenerations.get(slot) + 1));
  }

  public boolean knowsGeneration(int slot, int generation) {
    return slot < generations.size() && generations.get(slot) >= generation;
  }
}
