package dev.braid.core.edge;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.InputPosition;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.channel.RowStatus;
import dev.braid.core.connector.OffsetRanges;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.job.TaskId;
import dev.braid.core.task.TaskContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a task's row edges. Each edge has at most one unconfirmed frame, so a slow
 * receiver gets fewer, newer rows and needs no other flow control.
 */
public final class RowSender {
  private static final long[] NO_OFFSETS = new long[0];

  /** A full poll visits every queued row, so a long queue gets one less often. */
  private static final long LOAD_POLL_NANOS_PER_ROW = 500;

  /** The store keeps a loaded row for a caller who polls within 500 ms. */
  private static final long MAX_LOAD_POLL_NANOS = 250_000_000;

  /** Between two polls of a whole queue, a frame looks past at most this many unloaded rows. */
  private static final int MAX_UNLOADED_ROW_COUNT = 8192;

  private final TaskContext context;
  private final TaskIndex receivers;
  private final Subscribers subscribers;
  private final UnconfirmedRows.Table table;
  private final UnconfirmedRows rows;
  private final MessageHeader header;
  private final long[] sentSequences;
  private final AppliedPositions positions;
  private final long[] sentPositionStamps;

  /** For each edge, how many rows at the front of its queue belong to the snapshot. */
  private final int[] snapshotRowCounts;

  /** The edges whose snapshot also includes spilled rows that are not queued yet. */
  private final BitSet edgesWithSpilledSnapshot = new BitSet();

  /**
   * For each edge, the result offsets before which the rows of all earlier subscriptions lie, or
   * null until the first frame is confirmed.
   */
  private final long[] @Nullable [] subscriptionOffsets;

  /**
   * For each edge, how many rows at the front of its queue belong to the current round. A round's
   * frames follow each other at once, and rows that change meanwhile wait for the next round.
   */
  private final int[] roundRowCounts;

  private final long[] readyNanos;
  private final long[] progressNanos;
  private final long[] transactionCounts;
  private final BitSet edgesAwaitingConfirmation = new BitSet();
  private final BitSet edgesWithLaggingReceiver = new BitSet();
  private final BitSet edgesWithConfirmedSnapshot = new BitSet(0);
  private final BitSet unannouncedEdges = new BitSet();

  /** The edges whose last frame the receiver confirms only after its commit interval. */
  private final BitSet edgesAwaitingInterval = new BitSet();

  /** The edges that have yet to confirm a {@link RowFrame#isPositionCheck} frame of this stop. */
  private final BitSet edgesWithPendingCheck = new BitSet(0);

  /** The edges whose last frame is such a frame. */
  private final BitSet edgesWithSentCheck = new BitSet(0);

  /** The edges that have yet to confirm a {@link RowFrame#needsVersionCheck} frame. */
  private final BitSet edgesWithUncheckedVersions = new BitSet(0);

  private long[] uncheckedPartitions = NO_OFFSETS;
  private boolean hasLongCommitInterval;
  private boolean isSnapshotUrgent;
  private int maxFrameBytes;
  private boolean isCurrent;
  private boolean isFilling;
  private boolean isStopping;
  private long nextNoticeNanos;
  private long nextLoadPollNanos;
  private long nextFullPollNanos;

  public RowSender(
      TaskContext context,
      List<TaskId> receivers,
      UnconfirmedRows.Table table,
      AppliedPositions positions) {
    this.context = context;
    this.receivers = new TaskIndex(receivers);
    this.subscribers = new Subscribers(context, receivers.size());
    this.table = table;
    this.positions = positions;
    this.sentPositionStamps = new long[receivers.size()];
    this.rows = new UnconfirmedRows(table, receivers.size());
    this.header = context.createHeader(MessageType.ROW_FRAME);
    this.sentSequences = new long[receivers.size()];
    this.snapshotRowCounts = new int[receivers.size()];
    this.subscriptionOffsets = new long[receivers.size()][];
    this.roundRowCounts = new int[receivers.size()];
    this.readyNanos = new long[receivers.size()];
    this.maxFrameBytes = context.getSettings().maxFrameBytes();
    Arrays.fill(readyNanos, context.getNanos());
    this.progressNanos = readyNanos.clone();
    this.transactionCounts = new long[progressNanos.length];
  }

  public void setMaxFrameBytes(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  /** With a long commit interval, a receiver becomes current without waiting for its end. */
  public void setLongCommitInterval(boolean hasLongCommitInterval) {
    this.hasLongCommitInterval = hasLongCommitInterval;
  }

  /** While reads wait for the snapshots, no frame of those waits for a long commit interval. */
  public void setSnapshotUrgent(boolean isSnapshotUrgent) {
    this.isSnapshotUrgent = isSnapshotUrgent;
  }

  /** Sets {@link RowFrame#uncheckedPartitions} on every edge. It must precede the first frame. */
  public void requireVersionChecks(BitSet partitions) {
    uncheckedPartitions = partitions.toLongArray();
    edgesWithUncheckedVersions.set(0, receivers.size());
  }

  public UnconfirmedRows getRows() {
    return rows;
  }

  public int getEdgeCount() {
    return receivers.size();
  }

  public TaskId getReceiver(int edge) {
    return receivers.getTask(edge);
  }

  /** Returns when the edge could last take a frame, or else when this sender was created. */
  public long getReadyNanos(int edge) {
    return readyNanos[edge];
  }

  /**
   * Returns when the edge last had a frame confirmed or nothing to send. A new subscription does
   * not count.
   */
  public long getProgressNanos(int edge) {
    return progressNanos[edge];
  }

  /** Returns whether every receiver has confirmed a whole snapshot of this epoch. */
  public boolean areSnapshotsConfirmed() {
    return edgesWithConfirmedSnapshot.nextClearBit(0) >= receivers.size();
  }

  /**
   * Returns whether the receiver's newest epoch has confirmed a frame of its current subscription,
   * and so has checked that its partitions hold the rows that were confirmed before (R10). After
   * {@link #setCheckPending}, that takes a new check.
   */
  public boolean isPositionChecked(int edge) {
    return subscriptionOffsets[edge] != null
        && !isSubscriberSuperseded(edge)
        && !edgesWithPendingCheck.get(edge);
  }

  /** Requests a {@link RowFrame#isPositionCheck} frame on every edge, or withdraws the request. */
  public void setCheckPending(boolean isCheckPending) {
    edgesWithPendingCheck.set(0, receivers.size(), isCheckPending);
    edgesWithSentCheck.clear();
  }

  public int findEdge(TaskId receiver) {
    return receivers.findEdge(receiver);
  }

  /**
   * Takes a receiver's status, and returns whether it opens a new subscription.
   *
   * <p>A sink's position counts only under the lease, and once it has confirmed the first frame.
   * That frame left after the barrier, so no later row of another epoch lies before the position.
   * And the sink has checked that its partitions still hold what was confirmed before (R10).
   */
  public boolean handleStatus(Message message, boolean isPublishing) {
    int edge = findEdge(message.header().sender());
    RowStatus status = RowStatus.readFrom(message.payload());
    Subscribers.Match match =
        subscribers.matchStatus(edge, status.subscription(), message.origin());
    if (match != Subscribers.Match.STALE && status.isClosed()) {
      closeEdge(edge);
      return false;
    }
    if (match == Subscribers.Match.NEW) {
      rows.requeueInFlightRows(edge);
      if (!status.retainedPosition().isNone()) {
        rows.forgetConfirmations(edge);
        table.handleLostRows(edge, status.retainedPosition());
      }
      subscriptionOffsets[edge] = null;
      sentSequences[edge] = 0;
      sentPositionStamps[edge] = 0;
      edgesAwaitingConfirmation.clear(edge);
      unannouncedEdges.set(edge, !isPublishing);
      table.handleSubscription(edge, status.coveredStamp());
    }
    if (match != Subscribers.Match.STALE) {
      edgesWithLaggingReceiver.set(edge, status.isLagging());
      table.handleHorizon(edge, status.horizonMillis());
      if (status.transactionCount() != 0 && status.transactionCount() != transactionCounts[edge]) {
        transactionCounts[edge] = status.transactionCount();
        progressNanos[edge] = context.getNanos();
      }
    }
    boolean isPositionChecked = status.confirmedSequence() > 0;
    if (match != Subscribers.Match.STALE && isPositionChecked && context.getLease().isValid()) {
      edgesWithUncheckedVersions.clear(edge);
      rows.raiseConfirmedPosition(edge, status.resultPosition());
      if (subscriptionOffsets[edge] == null) {
        subscriptionOffsets[edge] = status.resultPosition().offsets();
      }
      if (edgesAwaitingConfirmation.get(edge)
          && status.confirmedSequence() == sentSequences[edge]) {
        edgesAwaitingConfirmation.clear(edge);
        if (isSnapshotSent(edge)) {
          edgesWithConfirmedSnapshot.set(edge);
        }
        if (edgesWithSentCheck.get(edge)) {
          edgesWithPendingCheck.clear(edge);
        }
        rows.confirmInFlightRows(edge);
        table.handleConfirmedFrame(edge, status.rejectedRows());
        progressNanos[edge] = context.getNanos();
      }
      if (status.confirmedSequence() == sentSequences[edge]) {
        table.handleSettledRange(
            edge,
            Objects.requireNonNull(subscriptionOffsets[edge]),
            status.resultPosition().offsets());
      }
    }
    return match == Subscribers.Match.NEW;
  }

  /**
   * Closes the edges whose subscriber is no longer the receiver's newest epoch. An owner's
   * successor that has no marker never subscribes, so nothing else would end those subscriptions.
   */
  public void closeSupersededEdges() {
    for (int edge = 0; edge < receivers.size(); edge++) {
      if (subscribers.isSubscribed(edge) && isSubscriberSuperseded(edge)) {
        closeEdge(edge);
      }
    }
  }

  /**
   * Tells each new subscriber the scan offsets of its snapshot, before the barrier. That is only a
   * hint: the first frame has them again.
   */
  public void announceSnapshots() {
    for (int edge = unannouncedEdges.nextSetBit(0);
        edge >= 0;
        edge = unannouncedEdges.nextSetBit(edge + 1)) {
      send(edge, true, false, false, 0, rows.computeScanOffsets(edge), new ByteWriter(0));
    }
    unannouncedEdges.clear();
  }

  /**
   * While the task queues its existing rows, receivers confirm each frame without waiting for their
   * interval.
   */
  public void setFilling(boolean isFilling) {
    this.isFilling = isFilling;
  }

  /** While the job stops, every edge gets notices, because owners wait for the cursors in them. */
  public void setStopping(boolean isStopping) {
    this.isStopping = isStopping;
  }

  /** Declares that the task is current, which the edges pass on to receivers that are lagging. */
  public void markCurrent() {
    if (!isCurrent) {
      isCurrent = true;
      nextNoticeNanos = 0;
    }
  }

  /**
   * Sends what each edge can take, and returns the time of the next call. It may be called only
   * after the barrier.
   *
   * @param completeThroughMillis what the task's own state includes, or zero if receivers need not
   *     know
   */
  public long sendRows(long nowNanos, long completeThroughMillis) {
    boolean isNoticeDue = nowNanos >= nextNoticeNanos;
    if (isNoticeDue) {
      nextNoticeNanos = context.getSendIntervals().getNextNoticeNanos(nowNanos);
    }
    boolean isLoadPollDue = nowNanos >= nextLoadPollNanos;
    boolean isFullPollDue = isLoadPollDue && nowNanos >= nextFullPollNanos;
    int maxUnloadedCount = isFullPollDue ? Integer.MAX_VALUE : MAX_UNLOADED_ROW_COUNT;
    boolean hasPolled = false;
    boolean isWaitingForLoad = false;
    for (int edge = 0; edge < receivers.size(); edge++) {
      if (!subscribers.isSubscribed(edge)) {
        continue;
      }
      boolean isAwaiting = edgesAwaitingConfirmation.get(edge);
      readyNanos[edge] = isAwaiting ? readyNanos[edge] : nowNanos;
      if (!isAwaiting && rows.countQueuedRows(edge) == 0) {
        progressNanos[edge] = nowNanos;
      }
      if (edgesWithSpilledSnapshot.get(edge)
          && !mayHaveWrittenSpilledRows(edge)
          && !table.hasUnqueuedSnapshotRows(edge)) {
        edgesWithSpilledSnapshot.clear(edge);
        snapshotRowCounts[edge] = rows.countQueuedRows(edge);
        if (!isAwaiting && sentSequences[edge] > 0 && snapshotRowCounts[edge] == 0) {
          // The confirmed frames have the whole snapshot, and no further frame is due.
          edgesWithConfirmedSnapshot.set(edge);
        }
      }
      if (!isAwaiting
          && (sentSequences[edge] == 0
              || rows.countQueuedRows(edge) > 0
              || edgesWithPendingCheck.get(edge))) {
        isWaitingForLoad |=
            !isLoadPollDue || !sendFrame(edge, completeThroughMillis, maxUnloadedCount);
        hasPolled = true;
      } else if (isNoticeDue
          && (isStopping
              || isAwaiting
              || completeThroughMillis > 0
              || edgesWithLaggingReceiver.get(edge))) {
        sendNotice(edge, completeThroughMillis);
      }
    }
    if (isWaitingForLoad && isLoadPollDue) {
      nextLoadPollNanos = nowNanos + context.getSettings().retryIntervalNanos();
    }
    if (isFullPollDue && hasPolled) {
      nextFullPollNanos =
          nowNanos + Math.min(MAX_LOAD_POLL_NANOS, countQueuedRows() * LOAD_POLL_NANOS_PER_ROW);
    }
    return isWaitingForLoad ? Math.min(nextNoticeNanos, nextLoadPollNanos) : nextNoticeNanos;
  }

  /**
   * Returns whether an earlier subscription may have written a row that is still spilled. An owner
   * reports no offsets, so on an edge to it any spilled row counts.
   */
  private boolean mayHaveWrittenSpilledRows(int edge) {
    long[] offsets = subscriptionOffsets[edge];
    return (offsets == null || offsets.length == 0)
        ? rows.getSpilledEdges().get(edge)
        : rows.hasSpilledRowsBefore(edge, offsets);
  }

  /**
   * Only an edge to an owner closes. Its next snapshot finds the discarded rows by their stamps.
   */
  public void closeEdge(int edge) {
    subscribers.endSubscription(edge);
    rows.discardRows(edge);
    table.handleClose(edge);
  }

  private boolean isSubscriberSuperseded(int edge) {
    return TaskContext.getSubscriberEpoch(subscribers.getSubscriptionId(edge))
        < context.getPlacement().getEpoch(getReceiver(edge));
  }

  private long countQueuedRows() {
    return IntStream.range(0, receivers.size()).mapToLong(rows::countQueuedRows).sum();
  }

  /** Returns false if there was nothing to send because no queued row is loaded. */
  private boolean sendFrame(int edge, long completeThroughMillis, int maxUnloadedCount) {
    boolean isFirstFrame = sentSequences[edge] == 0;
    long[] scanOffsets = NO_OFFSETS;
    if (isFirstFrame) {
      snapshotRowCounts[edge] = rows.countQueuedRows(edge);
      scanOffsets = rows.computeScanOffsets(edge);
      edgesWithSpilledSnapshot.set(
          edge, rows.getSpilledEdges().get(edge) || table.hasUnqueuedSnapshotRows(edge));
    }
    int queuedRowCount = rows.countQueuedRows(edge);
    if (isFirstFrame || roundRowCounts[edge] <= 0) {
      roundRowCounts[edge] = queuedRowCount;
    }
    ByteWriter entries = new ByteWriter();
    UnconfirmedRows.Taken taken =
        rows.takeRows(edge, snapshotRowCounts[edge], maxFrameBytes, maxUnloadedCount, entries);
    boolean isCheck = !isFirstFrame && queuedRowCount == 0;
    if (rows.countQueuedRows(edge) == queuedRowCount && !isFirstFrame && !isCheck) {
      return false;
    }
    edgesWithSentCheck.set(edge, isCheck);
    boolean isAfterSnapshot = !isFirstFrame && isSnapshotSent(edge);
    snapshotRowCounts[edge] -= taken.leadingTakenCount();
    sentSequences[edge]++;
    edgesAwaitingConfirmation.set(edge);
    roundRowCounts[edge] =
        taken.isTruncated()
            ? roundRowCounts[edge] - queuedRowCount + rows.countQueuedRows(edge)
            : 0;
    boolean isRoundOpen = isFilling || roundRowCounts[edge] > 0;
    boolean hasMoreRows = isRoundOpen || table.hasSpilledRows(edge);
    boolean needsImmediateConfirmation =
        isCheck || hasMoreRows || (hasLongCommitInterval && isSnapshotUrgent && !isAfterSnapshot);
    edgesAwaitingInterval.set(edge, !isFirstFrame && !needsImmediateConfirmation);
    send(
        edge,
        false,
        needsImmediateConfirmation,
        isAfterSnapshot && !isRoundOpen,
        completeThroughMillis,
        scanOffsets,
        entries);
    return true;
  }

  private void sendNotice(int edge, long completeThroughMillis) {
    boolean isDrained =
        edgesAwaitingConfirmation.get(edge)
            ? hasLongCommitInterval && edgesAwaitingInterval.get(edge)
            : isSnapshotSent(edge);
    send(edge, true, false, isDrained, completeThroughMillis, NO_OFFSETS, new ByteWriter(0));
  }

  private boolean isSnapshotSent(int edge) {
    return snapshotRowCounts[edge] == 0 && !edgesWithSpilledSnapshot.get(edge);
  }

  private OffsetRanges selectSettledRanges(int edge, boolean isNotice, long[] scanOffsets) {
    if (scanOffsets.length > 0) {
      return table.listSettledRanges(edge);
    }
    return isNotice ? OffsetRanges.NONE : table.takeCheckpointRanges(edge);
  }

  private List<InputPosition> takeInputPositions(int edge) {
    List<InputPosition> changes = positions.listChangesAfter(sentPositionStamps[edge]);
    sentPositionStamps[edge] = positions.getLastStamp();
    return changes;
  }

  private void send(
      int edge,
      boolean isNotice,
      boolean hasMoreRows,
      boolean isDrained,
      long completeThroughMillis,
      long[] scanOffsets,
      ByteWriter entries) {
    boolean hasSentAllRows = rows.countQueuedRows(edge) == 0 && !table.hasUnqueuedRows(edge);
    RowFrame frame =
        new RowFrame(
            subscribers.getSubscriptionId(edge),
            sentSequences[edge],
            isNotice,
            isSnapshotSent(edge),
            hasMoreRows,
            !isNotice && edgesWithSentCheck.get(edge),
            !isNotice && edgesWithUncheckedVersions.get(edge) ? uncheckedPartitions : NO_OFFSETS,
            entries.size() == 0 ? List.of() : takeInputPositions(edge),
            isCurrent && isDrained,
            hasSentAllRows ? completeThroughMillis : 0,
            scanOffsets,
            scanOffsets.length > 0 ? table.getRequiredPosition(edge) : ResultPosition.NONE,
            selectSettledRanges(edge, isNotice, scanOffsets),
            table.createExpiryReport(edge, hasSentAllRows),
            hasSentAllRows ? table.getLastStamp() : 0,
            hasSentAllRows ? table.pollCoveredCursors(edge) : NO_OFFSETS,
            new ByteReader(entries.getArray(), 0, entries.size()));
    subscribers.sendMessage(edge, header, receivers.getTask(edge), frame);
  }
}
