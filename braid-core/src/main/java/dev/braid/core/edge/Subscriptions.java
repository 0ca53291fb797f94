package dev.braid.core.edge;

import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Payload;
import dev.braid.core.channel.Subscription;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.TaskId;
import dev.braid.core.routing.Shard;
import dev.braid.core.task.TaskContext;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A receiver's subscriptions, one for each edge. Sending a status opens a subscription, and
 * repeating it makes up for any lost message, so this class only decides when to send which.
 */
final class Subscriptions {
  /** The edge-specific part. */
  interface Receiver {
    /** All senders belong to one stage. */
    TaskId getSender(int edge);

    /** Forgets what belongs to the edge's previous subscription. */
    void resetEdge(int edge);

    Payload createStatus(int edge, Subscription subscription);
  }

  private final TaskContext context;
  private final MessageHeader header;
  private final Receiver receiver;
  private final BitSet unansweredEdges = new BitSet();

  /** The edges without a subscription. They repeat no status, and ignore new epochs. */
  private final BitSet closedEdges = new BitSet(0);

  /** The edges whose new subscription the next step sends. Only the last of several is sent. */
  private final BitSet unsentEdges = new BitSet();

  /** How many subscriptions each edge has had. */
  private int[] serialNumbers = new int[0];

  /** The placement whose epochs of the senders the subscriptions are for. */
  private @Nullable JobPlacement followedPlacement;

  private long retryIntervalNanos;
  private long nextRetryNanos;
  private long nextStatusNanos;

  /** Until then, another lost message shows that losses are frequent. */
  private long lossPeriodEndNanos;

  /** The edges that have lost a message in that period. */
  private final BitSet lossyEdges = new BitSet(0);

  Subscriptions(TaskContext context, MessageType statusType, Receiver receiver) {
    this.context = context;
    this.header =
        new MessageHeader(
            statusType,
            context.getTopology().id(),
            context.getId(),
            Shard.encodeModulus(context.getTopology().parallelism(), context.getId()));
    this.receiver = receiver;
  }

  /**
   * Subscribes to each edge below {@code edgeCount} that is new or whose sender has a new epoch.
   */
  void followPlacement(int edgeCount) {
    JobPlacement previous = followedPlacement;
    JobPlacement current = context.getPlacement();
    int knownCount = serialNumbers.length;
    if (edgeCount > knownCount) {
      serialNumbers = Arrays.copyOf(serialNumbers, edgeCount);
    }
    followedPlacement = current;
    if (previous != null
        && edgeCount > 0
        && edgeCount <= knownCount
        && current.sharesStageWith(previous, receiver.getSender(0))) {
      return;
    }
    for (int edge = 0; edge < edgeCount; edge++) {
      TaskId sender = receiver.getSender(edge);
      int followedEpoch = previous == null || edge >= knownCount ? 0 : previous.getEpoch(sender);
      if (followedEpoch < current.getEpoch(sender) && !isClosed(edge)) {
        subscribe(edge);
      }
    }
  }

  void subscribeAll(int edgeCount) {
    followedPlacement = null;
    followPlacement(edgeCount);
  }

  /** Starts with {@code edgeCount} closed edges, in place of {@link #subscribeAll}. */
  void startWithClosedEdges(int edgeCount) {
    closedEdges.set(0, edgeCount);
    followPlacement(edgeCount);
  }

  boolean isClosed(int edge) {
    return closedEdges.get(edge);
  }

  /** Ends the subscription with a last status, whose new id makes all earlier ones stale. */
  void unsubscribe(int edge) {
    closedEdges.set(edge);
    serialNumbers[edge]++;
    receiver.resetEdge(edge);
    unansweredEdges.clear(edge);
    sendStatus(edge);
  }

  void subscribe(int edge) {
    replaceSubscription(edge);
    unsentEdges.set(edge);
    retryIntervalNanos = context.getSendIntervals().getRetryIntervalNanos();
    nextRetryNanos =
        context.getSendIntervals().getNextRetryNanos(context.getNanos(), retryIntervalNanos);
  }

  /**
   * Subscribes again after a lost message. Each subscription makes the sender repeat its frames,
   * and full queues drop them. So an edge that has just lost one before waits for the next retry,
   * whose interval keeps growing.
   */
  void subscribeAfterLoss(int edge) {
    long nowNanos = context.getNanos();
    if (nowNanos >= lossPeriodEndNanos) {
      lossyEdges.clear();
    }
    lossPeriodEndNanos = nowNanos + 2 * context.getSendIntervals().getMaxRetryIntervalNanos();
    if (!lossyEdges.get(edge)) {
      lossyEdges.set(edge);
      subscribe(edge);
      return;
    }
    if (unansweredEdges.isEmpty()) {
      nextRetryNanos = context.getSendIntervals().getNextRetryNanos(nowNanos, retryIntervalNanos);
    }
    replaceSubscription(edge);
  }

  /**
   * Returns whether a message with {@code subscriptionId} belongs to the edge's current
   * subscription.
   */
  boolean acceptMessage(int edge, long subscriptionId) {
    boolean isCurrent = isCurrent(edge, subscriptionId);
    if (isCurrent && unansweredEdges.get(edge)) {
      unansweredEdges.clear(edge);
    }
    return isCurrent;
  }

  boolean isAnswered(int edge) {
    return !unansweredEdges.get(edge);
  }

  boolean hasUnansweredEdges() {
    return !unansweredEdges.isEmpty();
  }

  boolean isCurrent(int edge, long subscriptionId) {
    return edge >= 0 && edge < serialNumbers.length && getId(edge) == subscriptionId;
  }

  void sendStatus(int edge) {
    TaskId sender = receiver.getSender(edge);
    Endpoint endpoint = context.getPlacement().getEndpoint(sender);
    if (endpoint != null) {
      Subscription subscription =
          new Subscription(context.getPlacement().getEpoch(sender), getId(edge));
      context.sendMessage(endpoint, header, sender, receiver.createStatus(edge, subscription));
    }
  }

  void sendAllStatuses() {
    nextStatusNanos = context.getSendIntervals().getNextStatusNanos(context.getNanos());
    for (int edge = 0; edge < serialNumbers.length; edge++) {
      if (!isClosed(edge)) {
        sendStatus(edge);
      }
    }
    unsentEdges.clear();
  }

  long step(long nowNanos) {
    if (nowNanos >= nextStatusNanos) {
      sendAllStatuses();
    }
    if (!unsentEdges.isEmpty()) {
      unsentEdges.stream().forEach(this::sendStatus);
      unsentEdges.clear();
    }
    if (unansweredEdges.isEmpty()) {
      return nextStatusNanos;
    }
    if (nowNanos >= nextRetryNanos) {
      retryIntervalNanos =
          Math.min(2 * retryIntervalNanos, context.getSendIntervals().getMaxRetryIntervalNanos());
      nextRetryNanos = context.getSendIntervals().getNextRetryNanos(nowNanos, retryIntervalNanos);
      unansweredEdges.stream().forEach(this::sendStatus);
    }
    return Math.min(nextStatusNanos, nextRetryNanos);
  }

  private void replaceSubscription(int edge) {
    closedEdges.clear(edge);
    serialNumbers[edge]++;
    receiver.resetEdge(edge);
    unansweredEdges.set(edge);
  }

  private long getId(int edge) {
    return context.getBaseSubscriptionId() + Integer.toUnsignedLong(serialNumbers[edge]);
  }
}
