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
 *
 * <p>If the queries went through a relay, the probe takes another one. It returns first if the
 * queries' relay has failed or cannot reach the owner, and the queries then follow the probe's
 * path. Such a probe can also overtake a large reply, so the delay before it doubles each time.
 */
final class PendingQueries {
  private static final int MAX_BACKOFF_EXPONENT = 6;

  private final Outbox outbox;
  private final AbandonedQueries abandonedQueries;
  private final RelaySelector relays;
  private final MessageHeader header;
  private final long readId;
  private final Int2ObjectArrayMap<Payload> queriesById = new Int2ObjectArrayMap<>(1);

  /** Null until the first message is sent, and while the owner has no worker. */
  private @Nullable Endpoint destination;

  /** Only a probe that was sent after this time causes the queries to be sent. */
  private long sendNanos;

  private boolean hasStartedWithProbe;

  /** The relay that the queries last took. Null if they went directly, or have not been sent. */
  private @Nullable Endpoint queryRelay;

  private int relayChangeCount;
  private int probeCount;

  /** Creates an empty set of queries, whose owner is the sender in {@code header}. */
  PendingQueries(
      Outbox outbox,
      AbandonedQueries abandonedQueries,
      RelaySelector relays,
      MessageHeader header,
      long readId) {
    this.relays = relays;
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
    queryRelay = null;
    hasStartedWithProbe = endpoint != null && abandonedQueries.containsEndpoint(endpoint);
    if (hasStartedWithProbe) {
      sendNanos = nowNanos - 1;
      sendProbe(nowNanos);
    } else {
      sendQueries(findRelay(), nowNanos);
    }
  }

  /**
   * Records the queries as abandoned, if they were sent by {@code maxSendNanos}. Those that have
   * waited for a probe do not count, or that round trip could make every later read time out.
   */
  void abandonQueries(long maxSendNanos, long nowNanos) {
    if (destination != null
        && !destination.equals(outbox.getOrigin())
        && !hasStartedWithProbe
        && sendNanos <= maxSendNanos) {
      abandonedQueries.addQuery(destination, sendNanos);
      if (queryRelay != null) {
        // Its reply replaces a failed relay although no read lasts until its own probe.
        sendProbe(nowNanos);
      }
    }
  }

  /** {@code relay} is the one that {@code probe} has passed, or null. */
  void handleProbeReply(ReadProbe probe, @Nullable Endpoint relay, long nowNanos) {
    if (probe.sendNanos() > sendNanos) {
      if (queryRelay != null && !queryRelay.equals(relay)) {
        relayChangeCount = Math.min(MAX_BACKOFF_EXPONENT, relayChangeCount + 1);
      }
      sendQueries(relay, nowNanos);
    }
  }

  private void sendProbe(long nowNanos) {
    MessageHeader probeHeader =
        new MessageHeader(MessageType.READ_PROBE, header.jobId(), header.sender());
    ReadProbe probe = new ReadProbe(readId, nowNanos);
    Endpoint preferredRelay = findRelay();
    if (preferredRelay == null) {
      sendMessage(null, probeHeader, probe);
    } else if (queryRelay != null
        && relayChangeCount > 0
        && nowNanos - sendNanos < PendingRead.REPLY_TIMEOUT_NANOS << relayChangeCount) {
      sendMessage(queryRelay, probeHeader, probe);
    } else {
      if (!preferredRelay.equals(queryRelay)) {
        sendMessage(preferredRelay, probeHeader, probe);
      }
      // The probes of one read take the same relay, and so share a packet.
      sendMessage(
          relays.selectAlternative(preferredRelay, readId + probeCount++), probeHeader, probe);
    }
  }

  private void sendQueries(@Nullable Endpoint relay, long nowNanos) {
    sendNanos = nowNanos;
    queryRelay = relay;
    queriesById.values().forEach(query -> sendMessage(relay, header, query));
  }

  private @Nullable Endpoint findRelay() {
    return destination == null ? null : relays.findRelay(destination);
  }

  private void sendMessage(@Nullable Endpoint relay, MessageHeader messageHeader, Payload payload) {
    if (destination == null) {
      return;
    }
    outbox.addMessage(
        relay == null ? destination : relay,
        relay == null ? messageHeader : RelayHeader.addDestination(messageHeader, destination),
        header.sender(),
        payload);
  }
}
