package dev.braid.core.coordinator;

import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateDraft;

/** Completes after the read of the store that precedes every operation, and changes nothing. */
final class RefreshOperation implements Operation<Boolean> {
  @Override
  public String getDescription() {
    return "reading the cluster's state";
  }

  @Override
  public Boolean evaluateState(ClusterState state, StateDraft draft) {
    return true;
  }
}
