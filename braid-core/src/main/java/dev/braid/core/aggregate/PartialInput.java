package dev.braid.core.aggregate;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.Marker;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.edge.DeltaReceiver;
import dev.braid.core.edge.EdgeProgress;
import dev.braid.core.edge.InputAllowance;
import dev.braid.core.edge.RowReceiver;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.metadata.OwnerMetadata;
import dev.braid.core.metadata.StoredMarkers;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import dev.braid.state.TaskStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An owner's edges from its partial tasks (R9). A row is compared with its stored slot, which may
 * have to be loaded first. Until all rows of a frame are applied, the frame counts as still on its
 * way: it is not confirmed, and neither its own progress nor that of later notices takes effect.
 *
 * <p>An edge is open only while it has {@link OutstandingMarkers}, or while the expiry of windows
 * needs a report from that partial task (R13).
 */
final class PartialInput implements RowReceiver.Listener {
  /** Rows are loaded and applied in groups of this size, between two looks at the memory budget. */
  private static final int GROUP_ROW_COUNT = 32;

  private static final int MAX_GROUPS_PER_STEP = 32;

  private record Row(byte[] key, long[] words, byte[][] blobs) {}

  /** {@code rows} are those of {@code frame} that are not applied yet. */
  private record PendingFrame(RowFrame frame, int sizeBytes, ArrayDeque<Row> rows) {}

  private final TaskContext context;
  private final TaskStore store;
  private final InputAllowance allowance;
  private final RowLayout layout;
  private final DeltaReceiver deltas;
  private final Slots slots;
  private final OutstandingMarkers markers;
  private final SnapshotBarrier snapshots;
  private final CompleteThroughTimes completeThrough;
  private final @Nullable WindowExpiry expiry;
  private final OwnedRows.ChangeListener listener;
  private final RowReceiver receiver;
  private final List<ClaimBarrier> claimBarriers = new ArrayList<>(0);
  private final EdgeProgress progress;
  private final @Nullable PendingFrame[] pendingFrames;
  private final int[] candidatesByEdge;

  /** For each edge, the epoch of the partial task that sent the last frame. */
  private final int[] reportedEpochs;

  /** For each open edge, when it closes, or {@link Clock#NEVER} while it is needed. */
  private final long[] closeNanos;

  /** For each edge, the {@link ChangeLog} stamp up to which the slots include every change. */
  private final long[] coveredStamps;

  /** For each open edge, the last {@link RowFrame#coveredCursors}, or null. */
  private final long[] @Nullable [] coveredCursors;

  /** The candidates whose slots have changed since the last capture. */
  private final BitSet uncapturedCandidates = new BitSet();

  private long sentHorizonMillis = Horizon.NO_TIME;
  private boolean hasCaughtUp;

  PartialInput(
      TaskContext context,
      TaskStore store,
      DeltaReceiver deltas,
      Slots slots,
      SnapshotBarrier snapshots,
      @Nullable WindowExpiry expiry,
      OwnedRows.ChangeListener listener,
      OwnerMetadata metadata) {
    this.context = context;
    this.store = store;
    this.allowance = new InputAllowance(store::isFull);
    this.layout = context.getTopology().plan().views().get(context.getId().stage()).layout();
    List<TaskId> candidates = context.getRouter().listCandidates(context.getId());
    this.deltas = deltas;
    this.slots = slots;
    this.snapshots = snapshots;
    this.expiry = expiry;
    this.listener = listener;
    this.progress = new EdgeProgress(context);
    this.receiver = new RowReceiver(context, candidates, this);
    this.pendingFrames = new PendingFrame[candidates.size()];
    this.candidatesByEdge = new int[candidates.size()];
    Arrays.setAll(candidatesByEdge, edge -> candidates.indexOf(receiver.getSender(edge)));
    this.reportedEpochs = new int[candidates.size()];
    this.closeNanos = new long[candidates.size()];
    this.coveredCursors = new long[candidates.size()][];
    this.coveredStamps = metadata.coveredStamps().clone();
    this.markers = new OutstandingMarkers(context.getTopology(), context.getId());
    this.completeThrough = new CompleteThroughTimes(context, deltas, markers);
    StoredMarkers storedMarkers = metadata.markers();
    if (storedMarkers != null) {
      markers.restoreFrom(storedMarkers);
    } else {
      markers.markEarlierInput(deltas.copyCursors(), context.getTopology());
    }
    markers.handleTopology(context.getTopology());
  }

  RowReceiver getReceiver() {
    return receiver;
  }

  ClaimBarrier addClaimBarrier(int sink) {
    ClaimBarrier barrier = new ClaimBarrier(context, sink, deltas, markers);
    claimBarriers.add(barrier);
    return barrier;
  }

  void collectStatistics(TaskStatistics statistics) {
    if (receiver.getEdgeCount() > 0) {
      progress.findStall(receiver::getSender).ifPresent(statistics.problems()::add);
    }
  }

  boolean hasMarkers(int candidate) {
    return markers.hasMarkers(candidate);
  }

  /** Returns whether the deltas, and then the rows of all edges with markers, have been current. */
  boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  /**
   * Returns whether the slots include every split event before the owner's cursors. A marker
   * outlasts that moment if its block is incomplete.
   */
  boolean hasAllSplitEvents() {
    long[] cursors = deltas.copyCursors();
    return IntStream.range(0, candidatesByEdge.length)
        .allMatch(
            edge ->
                !hasMarkers(candidatesByEdge[edge])
                    || coversCursors(coveredCursors[edge], cursors));
  }

  /** A partial task that was reset can be ahead of a stopped source. */
  private static boolean coversCursors(long @Nullable [] covered, long[] cursors) {
    return covered != null
        && covered.length == cursors.length
        && IntStream.range(0, cursors.length).allMatch(index -> covered[index] >= cursors[index]);
  }

  CompleteThroughTimes getCompleteThroughTimes() {
    return completeThrough;
  }

  void handleMarker(int partition, Marker marker) {
    completeThrough.prepareForMarker(markers.findCandidate(partition, marker), marker.keyHash());
    markers.addMarker(partition, marker);
  }

  void handlePlacement() {
    markers.handleTopology(context.getTopology());
    receiver.handlePlacement();
    claimBarriers.forEach(ClaimBarrier::handlePlacement);
  }

  /**
   * Returns whether no checkpoint has the last rows of a partial task that is restarting. If its
   * state proves unreadable, the slots are the only copy of those rows.
   */
  boolean hasUncapturedRowsOfEndedEpoch() {
    for (int edge = 0; edge < candidatesByEdge.length; edge++) {
      if (uncapturedCandidates.get(candidatesByEdge[edge])
          && reportedEpochs[edge] > 0
          && reportedEpochs[edge] != getSenderEpoch(edge)) {
        return true;
      }
    }
    return false;
  }

  long[] captureStamps() {
    uncapturedCandidates.clear();
    return coveredStamps.clone();
  }

  StoredMarkers captureMarkers() {
    return markers.captureMarkers();
  }

  @Override
  public void handleFrame(int edge, RowFrame frame) {
    if (frame.isNotice() && findPendingFrame(edge) != null) {
      return;
    }
    int sizeBytes = frame.rows().getRemaining();
    ArrayDeque<Row> rows = new ArrayDeque<>(0);
    EntryCodec.readEntries(
        frame.rows(),
        layout,
        (key, offset, length, words, blobs) ->
            rows.add(
                new Row(
                    Arrays.copyOfRange(key, offset, offset + length),
                    words.clone(),
                    blobs.clone())));
    pendingFrames[edge] = new PendingFrame(frame, sizeBytes, rows);
    applyPendingFrame(edge, context.getNanos());
  }

  @Override
  public long getHorizonMillis() {
    return expiry == null ? Horizon.NO_TIME : expiry.getHorizonMillis();
  }

  @Override
  public long getCoveredStamp(int edge) {
    return coveredStamps[edge];
  }

  /** Returns the time of the next call. */
  long applyPendingFrames(long nowNanos) {
    long deadline = Clock.NEVER;
    for (int edge = 0; edge < pendingFrames.length; edge++) {
      deadline = Math.min(deadline, applyPendingFrame(edge, nowNanos));
    }
    return deadline;
  }

  /**
   * Passes the progress of the deltas on to the {@link SnapshotBarrier} and {@link #hasCaughtUp}.
   */
  void updateBarrier() {
    if (deltas.hasPassedBarrier()) {
      snapshots.passHeads(markers);
    }
    if (!hasCaughtUp && deltas.hasCaughtUp()) {
      hasCaughtUp =
          IntStream.range(0, candidatesByEdge.length)
              .noneMatch(edge -> receiver.isLagging(edge) && hasMarkers(candidatesByEdge[edge]));
    }
  }

  /** Opens and closes edges, sends their statuses, and returns the time of the next call. */
  long stepEdges(long nowNanos) {
    if (!deltas.isStarted()) {
      return Clock.NEVER;
    }
    long deadline = Clock.NEVER;
    for (int edge = 0; edge < closeNanos.length; edge++) {
      deadline = Math.min(deadline, updateEdge(edge, nowNanos));
      if (!markers.hasMarkers(candidatesByEdge[edge])) {
        progress.recordProgress(edge, closeNanos.length);
      }
    }
    sendChangedHorizon();
    return Math.min(deadline, receiver.step(nowNanos));
  }

  /**
   * Returns when the edge is to close. It stays open for a status interval after its last use,
   * because a key that is hot in one partition returns to each candidate every few blocks.
   */
  private long updateEdge(int edge, long nowNanos) {
    if (isEdgeNeeded(edge)) {
      closeNanos[edge] = Clock.NEVER;
      receiver.openEdge(edge);
      return Clock.NEVER;
    }
    closeNanos[edge] =
        Math.min(closeNanos[edge], nowNanos + context.getSettings().statusIntervalNanos());
    if (nowNanos < closeNanos[edge]) {
      return closeNanos[edge];
    }
    receiver.closeEdge(edge);
    coveredCursors[edge] = null;
    return Clock.NEVER;
  }

  /** A new epoch of a partial task may have lost the owner's horizon. */
  private boolean isEdgeNeeded(int edge) {
    int candidate = candidatesByEdge[edge];
    return markers.hasMarkers(candidate)
        || snapshots.isWaitingFor(candidate)
        || (expiry != null
            && (expiry.needsReport(candidate) || reportedEpochs[edge] != getSenderEpoch(edge)));
  }

  private int getSenderEpoch(int edge) {
    return context.getPlacement().getEpoch(receiver.getSender(edge));
  }

  /** Lets the partial tasks discard their rows, and report their counts, without delay. */
  private void sendChangedHorizon() {
    if (getHorizonMillis() > sentHorizonMillis) {
      sentHorizonMillis = getHorizonMillis();
      receiver.sendAllStatuses();
    }
  }

  /** Drops the frame of an earlier subscription, whose sender may have been reset since. */
  private @Nullable PendingFrame findPendingFrame(int edge) {
    PendingFrame pending = pendingFrames[edge];
    if (pending != null && !receiver.isCurrent(edge, pending.frame())) {
      pendingFrames[edge] = null;
    }
    return pendingFrames[edge];
  }

  /** Returns the time of the next call. */
  private long applyPendingFrame(int edge, long nowNanos) {
    PendingFrame pending = findPendingFrame(edge);
    if (pending == null) {
      return Clock.NEVER;
    }
    int candidate = candidatesByEdge[edge];
    deltas.recordSlotPositions(pending.frame().inputPositions());
    for (int groupCount = 0; !pending.rows().isEmpty(); groupCount++) {
      if (groupCount == MAX_GROUPS_PER_STEP) {
        return nowNanos;
      }
      if (!allowance.hasRoom(pending.sizeBytes()) || !applyGroup(candidate, pending)) {
        return nowNanos + context.getSettings().retryIntervalNanos();
      }
    }
    pendingFrames[edge] = null;
    allowance.recordFrame(pending.sizeBytes());
    finishFrame(edge, candidate, pending.frame());
    return Clock.NEVER;
  }

  /** Applies those of the first rows that are loaded, and returns whether there were any. */
  private boolean applyGroup(int candidate, PendingFrame pending) {
    int previousCount = pending.rows().size();
    Iterator<Row> rows = pending.rows().iterator();
    for (int rowCount = 0; rowCount < GROUP_ROW_COUNT && rows.hasNext(); rowCount++) {
      if (applyRow(candidate, rows.next())) {
        rows.remove();
      }
    }
    return pending.rows().size() < previousCount;
  }

  /** Returns false while the row's slot is being loaded. */
  private boolean applyRow(int candidate, Row row) {
    byte[] key = row.key();
    if (expiry != null && expiry.isSealed(key, 0, key.length)) {
      return true;
    }
    Slots.Replacement outcome = slots.replaceSlot(candidate, key, row.words(), row.blobs());
    if (outcome == Slots.Replacement.REPLACED) {
      uncapturedCandidates.set(candidate);
      if (expiry != null) {
        expiry.recordSlotChange(key);
      }
      listener.handleChange(
          store.getLazyTable().acquireRow(key, 0, key.length), key, 0, key.length);
    }
    return outcome != Slots.Replacement.LOADING;
  }

  private void finishFrame(int edge, int candidate, RowFrame frame) {
    if (expiry != null) {
      expiry.handleReport(candidate, Objects.requireNonNull(frame.expiry()));
    }
    if (frame.isSnapshotComplete()) {
      snapshots.recordSnapshot(candidate);
    }
    if (frame.isSnapshotComplete() && frame.coveredCursors().length > 0) {
      markers.removeCoveredMarkers(candidate, frame.coveredCursors());
      completeThrough.forgetUnmarkedKeys(candidate);
      claimBarriers.forEach(
          barrier -> barrier.recordCoveredCursors(candidate, frame.coveredCursors()));
      coveredCursors[edge] = frame.coveredCursors();
    }
    completeThrough.recordReport(candidate, frame.completeThroughMillis());
    progress.recordProgress(edge, closeNanos.length);
    reportedEpochs[edge] = getSenderEpoch(edge);
    coveredStamps[edge] = Math.max(coveredStamps[edge], frame.coveredStamp());
    if (!frame.isNotice()) {
      receiver.confirmFrame(edge, frame);
    }
  }
}
