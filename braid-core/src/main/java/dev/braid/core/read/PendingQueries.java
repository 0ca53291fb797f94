package dev.braid.core.read;

import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Outbox;
import dev.braid.core.channel.Payload;
import dev.braid.core.job.Endpoint;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One read's queries to one owner that have no reply yet.
 *
 * <p>A query or its reply can have megabytes, and copies of them would congest a slow link further.
 * So a timeout sends only a {@link ReadProbe}, which passes through the same queues in both
 * directions. If it returns first, the queries are repeated: they or their replies were lost, or
 * the owner cannot answer yet. Reordered packets cost only a needless repetition.
 *
 * <p>A client repeats a read that has timed out, which would queue such copies too. So while an
 * endpoint has {@link AbandonedQueries}, a new read starts with a probe.
 */
final class PendingQueries {
  private final Outbox outbox;
  private final AbandonedQueries abandonedQueries;
  private final MessageHeader header;
  private final long readId;
  private final Int2ObjectArrayMap<Payload> queriesById = new Int2ObjectArrayMap<>(1);

  /** Null until the first message is sent, and while the owner has no worker. */
  private @Nullable Endpoint destination;

  /** Only a probe that was sent after this time causes the queries to be sent. */
  private long sendNanos;

  private boolean hasStartedWithProbe;

  /** Creates an empty set of queries, whose owner is the sender in {@code header}. */
  PendingQueries(
      Outbox outbox, AbandonedQueries abandonedQueries, MessageHeader header, long readId) {
    this.abandonedQueries = abandonedQueries;
    this.outbox = outbox;
    this.header = header;
    this.readId = readId;
  }

  void addQuery(int queryId, Payload query) {
    queriesById.put(queryId, query);
  }

  void removeQuery(int queryId) {
    queriesById.remove(queryId);
  }

  boolean isEmpty() {
    return queriesById.isEmpty();
  }

  /**
   * Sends a probe if these or abandoned queries may be in transit to {@code endpoint}, and else the
   * queries.
   */
  void sendQueriesOrProbe(@Nullable Endpoint endpoint, long nowNanos) {
    if (Objects.equals(endpoint, destination)) {
      sendProbe(nowNanos);
      return;
    }
    destination = endpoint;
    hasStartedWithProbe = endpoint != null && abandonedQueries.containsEndpoint(endpoint);
    if (hasStartedWithProbe) {
      sendNanos = nowNanos - 1;
      sendProbe(nowNanos);
    } else {
      sendQueries(nowNanos);
    }
  }

  /**
   * Records the queries as abandoned, if they were sent by {@code maxSendNanos}. Those that have
   * waited for a probe do not count, or that round trip could make every later read time out.
   */
  void abandonQueries(long maxSendNanos) {
    if (destination != null
        && !destination.equals(outbox.getOrigin())
        && !hasStartedWithProbe
        && sendNanos <= maxSendNanos) {
      abandonedQueries.addQuery(destination, sendNanos);
    }
  }

  void handleProbeReply(ReadProbe probe, long nowNanos) {
    if (probe.sendNanos() > sendNanos) {
      sendQueries(nowNanos);
    }
  }

  private void sendProbe(long nowNanos) {
    sendMessage(
        new MessageHeader(MessageType.READ_PROBE, header.jobId(), header.sender()),
        new ReadProbe(readId, nowNanos));
  }

  private void sendQueries(long nowNanos) {
    sendNanos = nowNanos;
    queriesById.values().forEach(query -> sendMessage(header, query));
  }

  private void sendMessage(MessageHeader messageHeader, Payload payload) {
    if (destination != null) {
      outbox.addMessage(destination, messageHeader, header.sender(), payload);
    }
  }
}
