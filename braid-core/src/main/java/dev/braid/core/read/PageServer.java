package dev.braid.core.read;

import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.Outbox;
import dev.braid.core.job.Endpoint;
import dev.braid.state.PageRead;
import dev.braid.state.RowPage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The owner's side of exports. It keeps a few queries while their pages load, and drops the others,
 * which the asking side repeats. It knows nothing of an export between two pages.
 */
public final class PageServer {
  /** Bounds the time for which a page occupies the event loop. */
  public static final int MAX_ROW_COUNT = 2048;

  private static final int MAX_PENDING_COUNT = 8;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A query that has not been repeated for this long is abandoned. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The owner's rows. */
  public interface Rows {
    PageRead readPage(long fromHash, int maxRowCount);

    /** Completes a page of the store during the step in which it was polled. */
    PageResult completePage(RowPage page, long completeThroughMillis);
  }

  private record PendingQuery(Endpoint origin, PageRead read, long expiryNanos) {}

  private final Outbox outbox;
  private final MessageHeader replyHeader;
  private final Rows rows;
  private final Map<Long, PendingQuery> queries = new LinkedHashMap<>();

  public PageServer(Outbox outbox, MessageHeader replyHeader, Rows rows) {
    this.outbox = outbox;
    this.replyHeader = replyHeader;
    this.rows = rows;
  }

  public void handleQuery(Message message, long nowNanos) {
    PageQuery query = PageQuery.readFrom(message.payload());
    PendingQuery known = queries.get(query.readId());
    if (known != null || queries.size() < MAX_PENDING_COUNT) {
      int rowCount = Math.max(1, Math.min(query.maxRowCount(), MAX_ROW_COUNT));
      PageRead read = known != null ? known.read() : rows.readPage(query.fromHash(), rowCount);
      queries.put(
          query.readId(), new PendingQuery(message.origin(), read, nowNanos + EXPIRY_NANOS));
    }
  }

  public boolean hasQueries() {
    return !queries.isEmpty();
  }

  /**
   * Answers at most one query, and returns the time of the next call. The owner must be publishing.
   */
  public long step(long nowNanos, long completeThroughMillis) {
    queries.values().removeIf(query -> nowNanos >= query.expiryNanos());
    for (Map.Entry<Long, PendingQuery> query : queries.entrySet()) {
      RowPage page = query.getValue().read().pollPage();
      if (page != null) {
        outbox.addMessage(
            query.getValue().origin(),
            replyHeader,
            replyHeader.sender(),
            new PageReply(query.getKey(), rows.completePage(page, completeThroughMillis)));
        queries.remove(query.getKey());
        return nowNanos;
      }
    }
    return nowNanos + POLL_INTERVAL_NANOS;
  }
}
