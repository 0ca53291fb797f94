package dev.braid.core.coordinator;

import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateDraft;
import org.jspecify.annotations.Nullable;

/** An operator's request, which is evaluated against each new state until it has a result. */
interface Operation<T> {
  /** Returns the operation as the subject of an error message. */
  String getDescription();

  /**
   * Returns the result if the stored {@code state} satisfies the request. Otherwise returns null,
   * and adds to {@code draft} what is to be stored next, if anything.
   *
   * @throws OperationException if the request is refused
   */
  @Nullable T evaluateState(ClusterState state, StateDraft draft);
}
