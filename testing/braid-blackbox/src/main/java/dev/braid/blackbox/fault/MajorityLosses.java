package dev.braid.blackbox.fault;

import dev.braid.blackbox.cluster.Node;
import dev.braid.blackbox.history.Fault;
import java.util.ArrayList;
import java.util.List;

/** Finds the times at which overlapping faults have taken two of the three coordinators. */
final class MajorityLosses {
  /** A repaired coordinator needs a moment before it grants leases again. */
  private static final long RETURN_MILLIS = 1000;

  private record Outage(Node coordinator, long startMillis, long endMillis) {}

  private final List<Outage> outages = new ArrayList<>();

  /** Returns a global fault for each overlap with an outage of another coordinator. */
  synchronized List<Fault> addOutage(Node coordinator, long startMillis, long endMillis) {
    List<Fault> losses = new ArrayList<>();
    for (Outage other : outages) {
      long overlapStartMillis = Math.max(startMillis, other.startMillis());
      long overlapEndMillis = Math.min(endMillis, other.endMillis()) + RETURN_MILLIS;
      if (!other.coordinator().equals(coordinator) && overlapStartMillis <= overlapEndMillis) {
        losses.add(
            new Fault(
                "majority lost", overlapStartMillis, overlapEndMillis, List.of(), List.of(), true));
      }
    }
    outages.add(new Outage(coordinator, startMillis, endMillis));
    return losses;
  }
}
