package dev.braid.core.coordinator;

import dev.braid.core.coordinator.peer.Membership;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.CoordinatorRecord;
import dev.braid.core.placement.CoordinatorRecord.Admission;
import dev.braid.core.placement.StateDraft;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Admits the replacements that have registered. The result has their ids. */
final class FenceOperation implements Operation<List<String>> {
  /** The operator's statement does not cover a process that is replaced after it. */
  private @Nullable List<CoordinatorRecord> replacements;

  @Override
  public String getDescription() {
    return "fencing the replaced coordinators";
  }

  @Override
  public @Nullable List<String> evaluateState(ClusterState state, StateDraft draft) {
    List<CoordinatorRecord> unadmitted =
        state.getCoordinators().stream().filter(record -> !record.isAdmitted()).toList();
    List<CoordinatorRecord> covered = replacements == null ? unadmitted : replacements;
    replacements = covered;
    List<CoordinatorRecord> waiting =
        unadmitted.stream()
            .filter(record -> covered.stream().anyMatch(other -> isSameGeneration(record, other)))
            .toList();
    if (waiting.isEmpty()) {
      return covered.stream().map(record -> record.node().id()).toList();
    }
    if (waiting.stream().anyMatch(record -> record.admission() == Admission.PENDING)) {
      // Otherwise a cluster on a copy of the store could replace one slot at a time, without a
      // takeover.
      Membership.suspendClaims(draft);
    }
    draft.setCoordinators(
        state.getCoordinators().stream()
            .map(
                record ->
                    waiting.contains(record) ? record.withAdmission(Admission.ADMITTED) : record)
            .toList());
    return null;
  }

  private static boolean isSameGeneration(CoordinatorRecord first, CoordinatorRecord second) {
    return first.node().id().equals(second.node().id())
        && first.generation() == second.generation();
  }
}
