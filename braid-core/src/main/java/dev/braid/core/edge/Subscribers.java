package dev.braid.core.edge;

import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.Payload;
import dev.braid.core.channel.Subscription;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.TaskId;
import dev.braid.core.task.TaskContext;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A sender's record of the newest subscription on each edge, and of where its receiver runs. */
public final class Subscribers {
  /** How a status relates to the edge's subscription. */
  public enum Match {
    STALE,
    CURRENT,
    NEW
  }

  private final TaskContext context;
  private final long[] ids;
  private final @Nullable Endpoint[] endpoints;

  public Subscribers(TaskContext context, int edgeCount) {
    this.context = context;
    this.ids = new long[edgeCount];
    this.endpoints = new Endpoint[edgeCount];
  }

  /** Classifies a status from {@code origin}, and adopts its subscription if that is new. */
  public Match matchStatus(int edge, Subscription subscription, Endpoint origin) {
    if (subscription.senderEpoch() != context.getEpoch() || subscription.id() < ids[edge]) {
      return Match.STALE;
    }
    if (subscription.id() == ids[edge] && isSubscribed(edge)) {
      return Match.CURRENT;
    }
    ids[edge] = subscription.id();
    endpoints[edge] = context.getServices().outbox().internEndpoint(origin);
    return Match.NEW;
  }

  public boolean isSubscribed(int edge) {
    return endpoints[edge] != null;
  }

  /** Stops serving the edge. The receiver's next status counts as a new subscription. */
  public void unsubscribe(int edge) {
    endpoints[edge] = null;
  }

  /** Stops serving the edge, and treats further statuses of its subscription as stale. */
  void endSubscription(int edge) {
    unsubscribe(edge);
    ids[edge]++;
  }

  public long getSubscriptionId(int edge) {
    return ids[edge];
  }

  /** Returns where the receiver of a subscribed edge runs. */
  public Endpoint getEndpoint(int edge) {
    return Objects.requireNonNull(endpoints[edge]);
  }

  public void sendMessage(int edge, MessageHeader header, TaskId receiver, Payload payload) {
    context.sendMessage(getEndpoint(edge), header, receiver, payload);
  }
}
