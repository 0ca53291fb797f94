package dev.braid.core.source;

import dev.braid.base.bytes.ByteReader;
import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.DeltaStatus;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.ReplayRefusal;
import dev.braid.core.edge.Subscribers;
import dev.braid.core.task.TaskContext;
import java.util.BitSet;

/**
 * What a source knows of each receiver, in parallel arrays.
 *
 * <p>A subscribed receiver is <em>live</em> if it has no deltas between its cursor and the end of
 * the last batch, so that a new batch can be sent to it directly. Otherwise it is <em>behind</em>,
 * and is served from the output buffer. Here a cursor is where the receiver will be once it has
 * applied all sent frames.
 */
final class Receivers {
  private final TaskContext context;
  private final ReceiverIndex index;
  private final Subscribers subscribers;
  private final BitSet behindReceivers = new BitSet();
  private final LeaderEpochHistory leaderEpochs;
  private final long[] cursors;

  /** The leader epoch in which each receiver got the offset before its cursor. */
  private final int[] cursorLeaderEpochs;

  private final long[] retainedCursors;
  private final long[] sentBytes;
  private final long[] creditBytes;
  private final long[] heardNanos;
  private int subscribedAggregateCount;

  Receivers(TaskContext context, LeaderEpochHistory leaderEpochs) {
    this.context = context;
    this.index = ReceiverIndex.of(context.getTopology());
    this.subscribers = new Subscribers(context, index.size());
    this.leaderEpochs = leaderEpochs;
    this.cursors = new long[index.size()];
    this.cursorLeaderEpochs = new int[index.size()];
    this.retainedCursors = new long[index.size()];
    this.sentBytes = new long[index.size()];
    this.creditBytes = new long[index.size()];
    this.heardNanos = new long[index.size()];
  }

  int size() {
    return index.size();
  }

  /** Records a status. Returns the receiver if it has opened a subscription, and otherwise -1. */
  int recordStatus(Message message) {
    int receiver = index.getReceiver(message.header().sender());
    DeltaStatus status = DeltaStatus.readFrom(message.payload());
    boolean wasSubscribed = isSubscribed(receiver);
    Subscribers.Match match =
        subscribers.matchStatus(receiver, status.subscription(), message.origin());
    if (match == Subscribers.Match.STALE) {
      return -1;
    }
    if (match == Subscribers.Match.NEW) {
      subscribedAggregateCount += !wasSubscribed && index.isAggregate(receiver) ? 1 : 0;
      cursors[receiver] = status.cursor();
      cursorLeaderEpochs[receiver] = status.leaderEpoch();
      sentBytes[receiver] = 0;
      creditBytes[receiver] = 0;
    }
    creditBytes[receiver] = Math.max(creditBytes[receiver], status.creditBytes());
    retainedCursors[receiver] = Math.max(retainedCursors[receiver], status.retainedCursor());
    heardNanos[receiver] = context.getNanos();
    return match == Subscribers.Match.NEW ? receiver : -1;
  }

  void unsubscribe(int receiver) {
    subscribedAggregateCount -= index.isAggregate(receiver) ? 1 : 0;
    subscribers.unsubscribe(receiver);
    behindReceivers.clear(receiver);
  }

  boolean isSubscribed(int receiver) {
    return subscribers.isSubscribed(receiver);
  }

  boolean isBehind(int receiver) {
    return behindReceivers.get(receiver);
  }

  void setBehind(int receiver, boolean isBehind) {
    behindReceivers.set(receiver, isBehind);
  }

  /** Returns the first receiver from {@code receiver} on that is behind, or -1. */
  int findNextBehind(int receiver) {
    return behindReceivers.nextSetBit(receiver);
  }

  long getCursor(int receiver) {
    return cursors[receiver];
  }

  boolean hasCredit(int receiver) {
    return getRemainingCreditBytes(receiver) > 0;
  }

  long getRemainingCreditBytes(int receiver) {
    return creditBytes[receiver] - sentBytes[receiver];
  }

  /**
   * Sends all of the receiver's deltas from its cursor up to {@code toOffset}. Stops the source if
   * the receiver has applied records that the partition has since lost.
   */
  void sendFrame(int receiver, MessageHeader header, long toOffset, ByteReader deltas) {
    leaderEpochs.checkCursor(cursors[receiver], cursorLeaderEpochs[receiver]);
    if (toOffset > cursors[receiver]) {
      cursorLeaderEpochs[receiver] = leaderEpochs.findEpochBefore(toOffset);
    }
    DeltaFrame frame =
        new DeltaFrame(
            subscribers.getSubscriptionId(receiver),
            cursors[receiver],
            toOffset,
            cursorLeaderEpochs[receiver],
            deltas);
    subscribers.sendMessage(receiver, header, index.getTask(receiver), frame);
    cursors[receiver] = toOffset;
    sentBytes[receiver] += deltas.getRemaining();
  }

  void sendRefusal(int receiver, String cause) {
    ReplayRefusal refusal = new ReplayRefusal(subscribers.getSubscriptionId(receiver), cause);
    subscribers.sendMessage(
        receiver,
        context.createHeader(MessageType.REPLAY_REFUSAL),
        index.getTask(receiver),
        refusal);
  }

  /** Returns the lowest offset that any receiver may still ask for. */
  long findLowestNeededOffset() {
    long lowest = Long.MAX_VALUE;
    for (int receiver = 0; receiver < size(); receiver++) {
      lowest = Math.min(lowest, retainedCursors[receiver]);
      if (isSubscribed(receiver)) {
        lowest = Math.min(lowest, cursors[receiver]);
      }
    }
    return lowest;
  }

  /**
   * Returns whether most of the responsive aggregate tasks are behind (R4). One that is behind and
   * silent is down, and partial tasks are mostly idle, so neither counts.
   */
  boolean isMajorityBehind(long nowNanos) {
    int activeCount = 0;
    int silentCount = 0;
    for (int receiver = findNextBehind(0); receiver >= 0; receiver = findNextBehind(receiver + 1)) {
      if (index.isAggregate(receiver)) {
        boolean isActive =
            nowNanos - heardNanos[receiver] < context.getSettings().activityTimeoutNanos();
        activeCount += isActive ? 1 : 0;
        silentCount += isActive ? 0 : 1;
      }
    }
    return 2 * activeCount > subscribedAggregateCount - silentCount;
  }
}
