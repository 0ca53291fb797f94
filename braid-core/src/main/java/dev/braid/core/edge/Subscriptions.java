package dev.braid.core.edge;

import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Payload;
import dev.braid.core.channel.Subscription;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.TaskId;
import dev.braid.core.task.TaskContext;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A receiver's subscriptions, one for each edge. Sending a status opens a subscription, and
 * repeating it makes up for any lost message, so this class only decides when to send which.
 */
final class Subscriptions {
  /** The edge-specific part. */
  interface Receiver {
    TaskId getSender(int edge);

    /** Forgets what belongs to the edge's previous subscription. */
    void resetEdge(int edge);

    Payload createStatus(int edge, Subscription subscription);
  }

  private final TaskContext context;
  private final MessageHeader header;
  private final Receiver receiver;
  private final BitSet unansweredEdges = new BitSet();
  private long[] ids = new long[0];
  private int[] senderEpochs = new int[0];
  private long retryIntervalNanos;
  private long nextRetryNanos;
  private long nextStatusNanos;

  Subscriptions(TaskContext context, MessageType statusType, Receiver receiver) {
    this.context = context;
    this.header = context.createHeader(statusType);
    this.receiver = receiver;
  }

  /**
   * Subscribes to each edge below {@code edgeCount} that is new or whose sender has a new epoch.
   */
  void followPlacement(int edgeCount) {
    if (edgeCount > ids.length) {
      ids = Arrays.copyOf(ids, edgeCount);
      senderEpochs = Arrays.copyOf(senderEpochs, edgeCount);
    }
    for (int edge = 0; edge < edgeCount; edge++) {
      if (senderEpochs[edge] < context.getPlacement().getEpoch(receiver.getSender(edge))) {
        subscribe(edge);
      }
    }
  }

  void subscribeAll(int edgeCount) {
    Arrays.fill(senderEpochs, 0);
    Arrays.fill(ids, 0);
    followPlacement(edgeCount);
  }

  void subscribe(int edge) {
    ids[edge] = context.issueSubscriptionId();
    senderEpochs[edge] = context.getPlacement().getEpoch(receiver.getSender(edge));
    receiver.resetEdge(edge);
    unansweredEdges.set(edge);
    retryIntervalNanos = context.getCadence().getRetryIntervalNanos();
    nextRetryNanos = context.getNanos() + retryIntervalNanos;
    sendStatus(edge);
  }

  /**
   * Returns whether a message with {@code subscriptionId} belongs to the edge's current
   * subscription.
   */
  boolean acceptMessage(int edge, long subscriptionId) {
    boolean isCurrent = isCurrent(edge, subscriptionId);
    if (isCurrent) {
      unansweredEdges.clear(edge);
    }
    return isCurrent;
  }

  boolean isCurrent(int edge, long subscriptionId) {
    return edge >= 0 && edge < ids.length && ids[edge] == subscriptionId;
  }

  void sendStatus(int edge) {
    TaskId sender = receiver.getSender(edge);
    Endpoint endpoint = context.getPlacement().getEndpoint(sender);
    if (endpoint != null) {
      Subscription subscription = new Subscription(senderEpochs[edge], ids[edge]);
      context.sendMessage(endpoint, header, sender, receiver.createStatus(edge, subscription));
    }
  }

  void sendAllStatuses() {
    nextStatusNanos = context.getCadence().getNextStatusNanos(context.getNanos());
    for (int edge = 0; edge < ids.length; edge++) {
      sendStatus(edge);
    }
  }

  long step(long nowNanos) {
    if (nowNanos >= nextStatusNanos) {
      sendAllStatuses();
    }
    if (unansweredEdges.isEmpty()) {
      return nextStatusNanos;
    }
    if (nowNanos >= nextRetryNanos) {
      retryIntervalNanos =
          Math.min(2 * retryIntervalNanos, context.getCadence().getMaxRetryIntervalNanos());
      nextRetryNanos = nowNanos + retryIntervalNanos;
      unansweredEdges.stream().forEach(this::sendStatus);
    }
    return Math.min(nextStatusNanos, nextRetryNanos);
  }
}
