package dev.braid.core.read;

import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.Outbox;
import dev.braid.core.job.Endpoint;
import dev.braid.core.plan.RowOrder;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.routing.Shard;
import dev.braid.state.KeyFilter;
import dev.braid.state.PageRead;
import dev.braid.state.RowPage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The owner's side of exports and of reads by prefix. It keeps a few queries while their pages
 * load, and drops the others, which the asking side repeats. It knows nothing of an export between
 * two pages.
 */
public final class PageServer {
  /** Bounds the time for which a page occupies the event loop. */
  public static final int MAX_ROW_COUNT = 2048;

  private static final int MAX_PENDING_COUNT = 8;

  /** A page of one prefix is usually small, and has many more readers than an export. */
  private static final int MAX_PENDING_SELECTION_COUNT = 64;

  /** The pages that are loading take about this part of the store's share of memory. */
  private static final int LOADING_SHARE_DIVISOR = 4;

  private static final int MIN_LOADING_COUNT = 2;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A query that has not been repeated for this long is abandoned. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The owner's rows. */
  public interface Rows {
    PageRead readPage(long fromHash, long maxEndHash, int maxRowCount);

    /** Completes a page of the store during the step in which it was polled. */
    PageResult completePage(RowPage page, long completeThroughMillis);

    /** Returns the result of every read in the window, or null if its rows may be published. */
    @Nullable ReadResult findWindowRefusal(long startMillis);
  }

  private record PendingQuery(
      Endpoint origin,
      MessageHeader replyHeader,
      PageQuery query,
      PageRead read,
      long expiryNanos) {}

  private final Outbox outbox;
  private final MessageHeader replyHeader;
  private final Supplier<ViewPlan> view;
  private final Rows rows;
  private final LongSupplier rowCapacity;
  private final Shard ownShard;
  private final int originalOwnerCount;
  private final Map<Long, PendingQuery> queries = new LinkedHashMap<>();

  /** {@code rowCapacity} returns {@link dev.braid.state.TaskStore#estimateRowCapacity}. */
  public PageServer(
      Outbox outbox,
      MessageHeader replyHeader,
      Supplier<ViewPlan> view,
      Rows rows,
      LongSupplier rowCapacity,
      Shard ownShard,
      int originalOwnerCount) {
    this.ownShard = ownShard;
    this.originalOwnerCount = originalOwnerCount;
    this.view = view;
    this.outbox = outbox;
    this.replyHeader = replyHeader;
    this.rows = rows;
    this.rowCapacity = rowCapacity;
  }

  public void handleQuery(Message message, long nowNanos) {
    PageQuery query = PageQuery.readFrom(message.payload());
    if (!ownShard.containsShard(getShard(query))) {
      // The asking side expects the keys that this task had before it was split (R16).
      return;
    }
    RowOrder order = query.selection() == null ? null : query.selection().order();
    if (order != null && !RowOrder.listColumns(view.get()).contains(order.column())) {
      // The asking side has learned of an appended column first.
      return;
    }
    PendingQuery known = queries.get(query.readId());
    int maxPendingCount =
        query.selection() == null ? MAX_PENDING_COUNT : MAX_PENDING_SELECTION_COUNT;
    if (known != null || queries.size() < maxPendingCount) {
      PageRead read = known != null ? known.read() : startRead(query);
      Endpoint reader = RelayHeader.findSender(message);
      MessageHeader header =
          reader == null ? replyHeader : RelayHeader.addDestination(replyHeader, reader);
      queries.put(
          query.readId(),
          new PendingQuery(message.origin(), header, query, read, nowNanos + EXPIRY_NANOS));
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
    // A page starts to load at its first poll.
    long remainingPollCount =
        Math.max(
            MIN_LOADING_COUNT, rowCapacity.getAsLong() / LOADING_SHARE_DIVISOR / MAX_ROW_COUNT);
    for (Map.Entry<Long, PendingQuery> query : queries.entrySet()) {
      if (remainingPollCount-- == 0) {
        break;
      }
      RowPage page = query.getValue().read().pollPage();
      if (page != null) {
        outbox.addMessage(
            query.getValue().origin(),
            query.getValue().replyHeader(),
            replyHeader.sender(),
            new PageReply(
                query.getKey(),
                completePage(
                    query.getValue().query(),
                    selectRows(query.getValue().query(), page),
                    completeThroughMillis)));
        queries.remove(query.getKey());
        return nowNanos;
      }
    }
    return nowNanos + POLL_INTERVAL_NANOS;
  }

  private Shard getShard(PageQuery query) {
    return query.shard() != null ? query.shard() : new Shard(ownShard.index(), originalOwnerCount);
  }

  /** A parent answers for each of its children separately. */
  private RowPage selectRows(PageQuery query, RowPage page) {
    Shard shard = getShard(query);
    KeyFilter shardKeys = shard.createKeyFilter(view.get());
    return shard.equals(ownShard)
        ? page
        : new RowPage(
            page.rows().stream()
                .filter(row -> shardKeys.containsKey(row.key(), 0, row.key().length))
                .toList(),
            page.endHash());
  }

  private PageRead startRead(PageQuery query) {
    RowSelection selection = query.selection();
    if (selection == null) {
      return rows.readPage(query.fromHash(), RowPage.END, getRowLimit(query));
    }
    long fromHash = Math.max(query.fromHash(), selection.getFirstHash());
    return fromHash > selection.getEndHash()
        ? () -> new RowPage(List.of(), RowPage.END)
        : rows.readPage(fromHash, selection.getEndHash(), MAX_ROW_COUNT);
  }

  private PageResult completePage(PageQuery query, RowPage page, long completeThroughMillis) {
    RowSelection selection = query.selection();
    if (selection == null) {
      return rows.completePage(page, completeThroughMillis);
    }
    Long startMillis = selection.windowStartMillis();
    // The caller waits until no window is withheld, so a refusal means expiry.
    if (startMillis != null && rows.findWindowRefusal(startMillis) != null) {
      return PageResult.EXPIRED;
    }
    return selection.limitPage(
        rows.completePage(selection.filterPage(page), completeThroughMillis),
        getRowLimit(query),
        view.get());
  }

  private static int getRowLimit(PageQuery query) {
    return Math.max(1, Math.min(query.maxRowCount(), MAX_ROW_COUNT));
  }
}
