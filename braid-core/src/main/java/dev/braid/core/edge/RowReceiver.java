package dev.braid.core.edge;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Payload;
import dev.braid.core.channel.RejectedRow;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.channel.RowStatus;
import dev.braid.core.channel.Subscription;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.job.TaskId;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The receiving end of a task's row edges. It passes on the frames of each current subscription in
 * order and once, and subscribes again after a gap.
 */
public final class RowReceiver implements Subscriptions.Receiver {
  /** The task that takes the rows. */
  public interface Listener {
    /** Takes the next frame, or a notice that follows the last one. A frame must be confirmed. */
    void handleFrame(int edge, RowFrame frame);

    /** Returns {@link RowStatus#resultPosition}. */
    default ResultPosition getResultPosition() {
      return ResultPosition.NONE;
    }

    /** Returns {@link RowStatus#horizonMillis}. */
    default long getHorizonMillis() {
      return Horizon.NO_TIME;
    }

    /** Returns {@link RowStatus#transactionCount}. */
    default long getTransactionCount(int edge) {
      return 0;
    }

    /** Returns {@link RowStatus#coveredStamp}. */
    default long getCoveredStamp(int edge) {
      return 0;
    }
  }

  private final TaskIndex senders;
  private final Listener listener;
  private final Subscriptions subscriptions;
  private final long[] receivedSequences;
  private final long[] confirmedSequences;

  /** The edges on which this task has not been current since its restart. */
  private final BitSet laggingEdges = new BitSet();

  /** {@link RowStatus#retainedPosition} of each edge whose subscription asks for every row. */
  private final Map<Integer, ResultPosition> retainedPositions = new HashMap<>();

  /** {@link RowStatus#rejectedRows} of each edge that has any. */
  private final Map<Integer, List<RejectedRow>> rejectedRowsByEdge = new HashMap<>();

  private boolean isOpen;

  public RowReceiver(TaskContext context, List<TaskId> senders, Listener listener) {
    this.senders = new TaskIndex(senders);
    this.listener = listener;
    this.subscriptions = new Subscriptions(context, MessageType.ROW_STATUS, this);
    this.receivedSequences = new long[senders.size()];
    this.confirmedSequences = new long[senders.size()];
    laggingEdges.set(0, senders.size(), !context.isFirstEpoch());
  }

  /** Opens a new subscription on every edge. */
  public void subscribeAll() {
    isOpen = true;
    subscriptions.subscribeAll(senders.size());
  }

  /** Starts without subscriptions, in place of {@link #subscribeAll}. */
  public void startWithClosedEdges() {
    isOpen = true;
    subscriptions.startWithClosedEdges(senders.size());
  }

  /** Subscribes to the edge if it is closed. */
  public void openEdge(int edge) {
    if (subscriptions.isClosed(edge)) {
      subscriptions.subscribe(edge);
    }
  }

  /** Tells the sender to stop, unless the edge is closed already. */
  public void closeEdge(int edge) {
    if (!subscriptions.isClosed(edge)) {
      subscriptions.unsubscribe(edge);
    }
  }

  /** Opens a subscription that asks for every row, because confirmed rows were lost. */
  public void subscribeToAllRows(int edge, ResultPosition retainedPosition) {
    subscriptions.subscribe(edge);
    retainedPositions.put(edge, retainedPosition);
  }

  public boolean isSubscribedToAllRows(int edge) {
    return retainedPositions.containsKey(edge);
  }

  /** Sends and accepts nothing until the next {@link #subscribeAll}. */
  public void suspend() {
    isOpen = false;
  }

  public void handlePlacement() {
    if (isOpen) {
      subscriptions.followPlacement(senders.size());
    }
  }

  public void handleFrame(Message message) {
    int edge = senders.findEdge(message.header().sender());
    RowFrame frame = RowFrame.readFrom(message.payload());
    if (edge >= 0 && subscriptions.isClosed(edge)) {
      // The status that closed the edge may have been lost.
      subscriptions.sendStatus(edge);
      return;
    }
    if (!isOpen || !subscriptions.acceptMessage(edge, frame.subscription())) {
      return;
    }
    long expectedSequence = receivedSequences[edge] + (frame.isNotice() ? 0 : 1);
    if (frame.sequence() > expectedSequence) {
      subscriptions.subscribeAfterLoss(edge);
    } else if (frame.sequence() == expectedSequence) {
      receivedSequences[edge] = frame.sequence();
      if (frame.isCurrent()) {
        laggingEdges.clear(edge);
      }
      if (frame.isSenderWaiting() && confirmedSequences[edge] == frame.sequence()) {
        // The confirmation was probably lost, and the periodic status may be seconds away.
        subscriptions.sendStatus(edge);
      }
      listener.handleFrame(edge, frame);
    }
  }

  /** Returns whether each sender has been current, with nothing left to send, since the restart. */
  public boolean hasCaughtUp() {
    return laggingEdges.isEmpty();
  }

  /** Returns whether the edge is one that {@link #hasCaughtUp} waits for. */
  public boolean isLagging(int edge) {
    return laggingEdges.get(edge);
  }

  public boolean isCurrent(int edge, RowFrame frame) {
    return isOpen && subscriptions.isCurrent(edge, frame.subscription());
  }

  /** Lets the sender forget the frame's rows and send the next frame. */
  public void confirmFrame(int edge, RowFrame frame) {
    confirmFrame(edge, frame, List.of());
  }

  /** Like {@link #confirmFrame(int, RowFrame)}, but the sender keeps {@code rejectedRows}. */
  public void confirmFrame(int edge, RowFrame frame, List<RejectedRow> rejectedRows) {
    if (isCurrent(edge, frame)) {
      if (rejectedRows.isEmpty()) {
        rejectedRowsByEdge.remove(edge);
      } else {
        rejectedRowsByEdge.put(edge, rejectedRows);
      }
      confirmedSequences[edge] = frame.sequence();
      subscriptions.sendStatus(edge);
    }
  }

  /** Sends the status of every edge now, without waiting for the interval. */
  public void sendAllStatuses() {
    subscriptions.sendAllStatuses();
  }

  public long step(long nowNanos) {
    return isOpen ? subscriptions.step(nowNanos) : Clock.NEVER;
  }

  /** Returns whether a sender has sent nothing yet on its current subscription. */
  public boolean hasUnansweredEdges() {
    return subscriptions.hasUnansweredEdges();
  }

  /** Returns the edge of {@code sender}, or a negative number if it has none. */
  public int findEdge(TaskId sender) {
    return senders.findEdge(sender);
  }

  public int getEdgeCount() {
    return senders.size();
  }

  @Override
  public TaskId getSender(int edge) {
    return senders.getTask(edge);
  }

  @Override
  public void resetEdge(int edge) {
    receivedSequences[edge] = 0;
    confirmedSequences[edge] = 0;
    retainedPositions.remove(edge);
    rejectedRowsByEdge.remove(edge);
  }

  @Override
  public Payload createStatus(int edge, Subscription subscription) {
    return new RowStatus(
        subscription,
        subscriptions.isClosed(edge),
        listener.getCoveredStamp(edge),
        confirmedSequences[edge],
        laggingEdges.get(edge),
        listener.getResultPosition(),
        retainedPositions.getOrDefault(edge, ResultPosition.NONE),
        rejectedRowsByEdge.getOrDefault(edge, List.of()),
        listener.getHorizonMillis(),
        listener.getTransactionCount(edge));
  }
}
