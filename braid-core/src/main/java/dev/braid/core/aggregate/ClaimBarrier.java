package dev.braid.core.aggregate;

import dev.braid.core.edge.DeltaReceiver;
import dev.braid.core.placement.TopicClaim;
import dev.braid.core.task.TaskContext;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Withholds an owner's rows from one sink until they include every event that a cluster on another
 * copy of the store may have written to its topic (R10). The heads of R7 cover only this cluster.
 */
final class ClaimBarrier {
  private final TaskContext context;
  private final int sink;
  private final DeltaReceiver deltas;
  private final OutstandingMarkers markers;

  /** The partial tasks whose slots may lack events before {@link #requiredOffsets}. */
  private final BitSet pendingCandidates = new BitSet(0);

  private List<Long> requiredOffsets = List.of();
  private boolean areDeltasPending;
  private boolean isClaimHeld;
  private boolean isClaimPending;

  ClaimBarrier(TaskContext context, int sink, DeltaReceiver deltas, OutstandingMarkers markers) {
    this.context = context;
    this.sink = sink;
    this.deltas = deltas;
    this.markers = markers;
    handlePlacement();
  }

  void handlePlacement() {
    TopicClaim claim = context.getPlacement().getClaim(sink);
    isClaimHeld = claim.isHeld();
    // The sink of an earlier release's topic needs rows to acquire the claim.
    isClaimPending =
        !claim.isHeld() && context.getTopology().results().get(sink).ownerStorage() != null;
    if (!claim.requiredOffsets().equals(requiredOffsets)) {
      requiredOffsets = claim.requiredOffsets();
      areDeltasPending = !requiredOffsets.isEmpty();
      pendingCandidates.set(0, context.getTopology().parallelism().fanOut(), areDeltasPending);
    }
  }

  /** Declares that the slots include all events of {@code candidate} before {@code cursors}. */
  void recordCoveredCursors(int candidate, long[] cursors) {
    if (coversRequiredOffsets(cursors)) {
      pendingCandidates.clear(candidate);
    }
  }

  /** Returns whether the barrier is passed, after checking the progress of the deltas. */
  boolean checkProgress() {
    if (areDeltasPending && coversRequiredOffsets(deltas.copyCursors())) {
      areDeltasPending = false;
    }
    // Without markers the slots have all events, and the edge closes, so no later cursors arrive.
    if (!areDeltasPending && !pendingCandidates.isEmpty()) {
      for (int candidate : pendingCandidates.stream().toArray()) {
        pendingCandidates.set(candidate, markers.hasMarkers(candidate));
      }
    }
    return !isClaimPending && !areDeltasPending && pendingCandidates.isEmpty();
  }

  /** Without the claim, another cluster may still publish late events of a sealed window (R13). */
  boolean checkPermitsSealing() {
    return checkProgress() && isClaimHeld;
  }

  private boolean coversRequiredOffsets(long[] cursors) {
    return cursors.length >= requiredOffsets.size()
        && IntStream.range(0, requiredOffsets.size())
            .allMatch(partition -> cursors[partition] >= requiredOffsets.get(partition));
  }
}
