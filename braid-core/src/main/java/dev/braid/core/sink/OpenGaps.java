package dev.braid.core.sink;

import dev.braid.core.channel.RowFrame;
import dev.braid.core.edge.PassedGaps;
import dev.braid.core.edge.RowReceiver;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.TaskId;
import dev.braid.core.task.TaskContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * Tracks the accepted gaps that may still lower the rows of a sink task's owners (R10). A gap is
 * open on an edge until no restart of the owner or its partial tasks can lose the gap's events, and
 * the topic has the owner's snapshot. A lower version on any other edge reveals another loss. So
 * may one that follows a leader change of the input since the gap's repair.
 *
 * <p>The cluster state records how many of the job's gaps are closed on all edges of the task.
 */
final class OpenGaps {
  private final TaskContext context;
  private final RowReceiver owners;
  private final BitSet openEdges = new BitSet();

  /** The open edges whose owner does not know which of its rows a loss has changed. */
  private final BitSet divergedEdges = new BitSet();

  /**
   * For each diverged edge, the owner's epoch that has marked all its rows as unconfirmed, or 0.
   */
  private final int[] resendingEpochs;

  /** For each edge, the subscription of the last first frame. */
  private final long[] subscriptionIds;

  /** For each edge, the subscription on which it was closed. Its scans precede the lowered rows. */
  private final long[] closingSubscriptionIds;

  /** For each open edge, the index of the last gap that affects it. */
  private final int[] lastGapIndexes;

  /** For each edge, when it got its last gap or first frame. Any loss in its rows precedes that. */
  private final long[] minLookupNanos;

  private final InputLeaderEpochs leaderEpochs;
  private int knownGapCount;
  private int closedGapCount;

  OpenGaps(TaskContext context, RowReceiver owners) {
    this.context = context;
    this.owners = owners;
    this.resendingEpochs = new int[owners.getEdgeCount()];
    this.subscriptionIds = new long[owners.getEdgeCount()];
    this.closingSubscriptionIds = new long[owners.getEdgeCount()];
    this.lastGapIndexes = new int[owners.getEdgeCount()];
    this.minLookupNanos = new long[owners.getEdgeCount()];
    this.leaderEpochs = new InputLeaderEpochs(context);
  }

  /**
   * Opens the new gaps. Returns whether one needs a first frame from each owner, to which the task
   * replies with a request for all rows.
   */
  boolean openNewGaps() {
    List<AcceptedGap> gaps = context.getTopology().repairs().gaps();
    int recordedCount =
        context.getPlacement().getCheckpointRecord(context.getId()).passedGapCount();
    boolean hasDiverged = false;
    for (int index = Math.max(knownGapCount, recordedCount); index < gaps.size(); index++) {
      AcceptedGap gap = gaps.get(index);
      boolean mayLackTombstones = isFromEarlierRelease(gap, gaps);
      for (int edge = 0; edge < owners.getEdgeCount(); edge++) {
        if (gap.isFoundBySink()
            || omitsSplitEvents(gap, edge)
            || (mayLackTombstones && affectsEdge(gap, edge))) {
          hasDiverged = true;
          divergedEdges.set(edge);
          resendingEpochs[edge] = 0;
        }
        if (gap.isFoundBySink() || affectsEdge(gap, edge)) {
          openEdges.set(edge);
          lastGapIndexes[edge] = index;
          minLookupNanos[edge] = context.getNanos();
        }
      }
    }
    knownGapCount = gaps.size();
    return hasDiverged;
  }

  boolean isOpen(int edge) {
    return openEdges.get(edge);
  }

  /**
   * Returns whether {@link #permitsLowerVersions} can decide, or starts the lookup that it needs.
   */
  boolean pollLeaderEpochs(int edge) {
    return !isOpen(edge) || leaderEpochs.pollLookup(minLookupNanos[edge]);
  }

  /** Requires that {@link #pollLeaderEpochs} has returned true. */
  boolean permitsLowerVersions(int edge, RowFrame frame) {
    return (isOpen(edge) && !hasLeaderChangedSinceRepair(edge))
        || frame.subscription() == closingSubscriptionIds[edge];
  }

  /** Returns whether the owner of {@code firstFrame} has yet to be asked for all rows. */
  boolean checkNeedsAllRows(int edge, RowFrame firstFrame) {
    subscriptionIds[edge] = firstFrame.subscription();
    minLookupNanos[edge] = context.getNanos();
    int epoch = context.getPlacement().getEpoch(owners.getSender(edge));
    if (owners.isRequestingAllRows(edge)) {
      resendingEpochs[edge] = epoch;
    }
    return divergedEdges.get(edge) && resendingEpochs[edge] != epoch;
  }

  /**
   * The subscriptions must follow the current placement, so that no snapshot is an ended epoch's.
   */
  void closeEdges() {
    for (int edge = openEdges.nextSetBit(0); edge >= 0; edge = openEdges.nextSetBit(edge + 1)) {
      if (owners.hasConfirmedSnapshot(edge)
          && listTasks(edge).stream().allMatch(task -> PassedGaps.areRecorded(context, task))) {
        openEdges.clear(edge);
        divergedEdges.clear(edge);
        closingSubscriptionIds[edge] = subscriptionIds[edge];
      }
    }
    if (openEdges.isEmpty()) {
      closedGapCount = knownGapCount;
    }
  }

  CheckpointRecord describeCheckpoints() {
    return CheckpointRecord.ofPassedGaps(closedGapCount);
  }

  /** The gaps of one repair share their time, and only the last one has leader epochs. */
  private static boolean isFromEarlierRelease(AcceptedGap gap, List<AcceptedGap> gaps) {
    return gaps.stream()
        .filter(other -> other.acceptedWallMillis() == gap.acceptedWallMillis())
        .allMatch(other -> other.inputLeaderEpochs() == null);
  }

  /** An earlier release's repair has stored no leader epochs. */
  private boolean hasLeaderChangedSinceRepair(int edge) {
    return context.getTopology().repairs().gaps().stream()
        .skip(lastGapIndexes[edge])
        .map(AcceptedGap::inputLeaderEpochs)
        .filter(Objects::nonNull)
        .findFirst()
        .map(leaderEpochs::hasEpochAfter)
        .orElse(false);
  }

  /** A restarted owner may lack published rows of a partial task, and already be publishing. */
  private boolean omitsSplitEvents(AcceptedGap gap, int edge) {
    return gap.toOffset() > gap.fromOffset()
        && !Collections.disjoint(
            gap.tasks(), context.getRouter().listCandidates(owners.getSender(edge)));
  }

  private boolean affectsEdge(AcceptedGap gap, int edge) {
    return gap.tasks().isEmpty()
        ? gap.source().stage() == context.getTopology().findGroup(owners.getSender(edge).stage())
        : !Collections.disjoint(gap.tasks(), listTasks(edge));
  }

  /** Returns the tasks whose state the rows of {@code edge} include. */
  private List<TaskId> listTasks(int edge) {
    TaskId owner = owners.getSender(edge);
    List<TaskId> tasks = new ArrayList<>(context.getRouter().listCandidates(owner));
    tasks.add(owner);
    return tasks;
  }
}
