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
 */
final class PendingQueries {
  private final Outbox outbox;
  private final MessageHeader header;
  private final long readId;
  private final Int2ObjectArrayMap<Payload> queriesById = new Int2ObjectArrayMap<>(1);

  /** Null until the queries are sent, and while the owner has no worker. */
  private @Nullable Endpoint destination;

  private long sendNanos;

  /** Creates an empty set of queries, whose owner is the sender in {@code header}. */
  PendingQueries(Outbox outbox, MessageHeader header, long readId) {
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

  /** Sends a probe if the queries were last sent to {@code endpoint}, and else the queries. */
  void sendQueriesOrProbe(@Nullable Endpoint endpoint, long nowNanos) {
    if (Objects.equals(endpoint, destination)) {
      sendMessage(
          new MessageHeader(MessageType.READ_PROBE, header.jobId(), header.sender()),
          new ReadProbe(readId, nowNanos));
    } else {
      destination = endpoint;
      sendQueries(nowNanos);
    }
  }

  void handleProbeReply(ReadProbe probe, long nowNanos) {
    if (probe.sendNanos() > sendNanos) {
      sendQueries(nowNanos);
    }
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
