package dev.braid.core.rank;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.PoolAccount;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.Parallelism;
import dev.braid.core.plan.RankingPlan;
import dev.braid.core.plan.RowOrder;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.read.PageResult;
import dev.braid.core.read.PageServer;
import dev.braid.core.read.ReadResult;
import dev.braid.core.routing.Shard;
import dev.braid.core.task.TaskContext;
import dev.braid.state.PageRead;
import dev.braid.state.RowPage;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The owner's side of a view's rankings. It builds each {@link RankingIndex} by a scan of the rows,
 * keeps it current from the changed keys, and answers the rankers' queries.
 */
public final class CandidateServer {
  private static final int MAX_QUERY_COUNT = 256;

  /** A query that has not been repeated for this long is abandoned. */
  private static final long QUERY_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After each page, a scan pauses for this multiple of the time that the page took. */
  private static final int SCAN_PAUSE_FACTOR = 3;

  private static final long MIN_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long LOAD_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The owner's rows, each merged with its slots. */
  public interface Rows extends PageServer.Rows {
    /** Returns the row even if it is withheld, or null while it is being loaded. */
    @Nullable ReadResult loadRow(byte[] key);

    /** Returns the owner's {@code completeThroughMillis} as it applies to the window. */
    long limitCompleteThrough(long startMillis, long completeThroughMillis);
  }

  /** {@code firstRound} is the number of the first round that starts after the query's arrival. */
  private record PendingQuery(
      Endpoint origin, RankQuery query, long firstRound, long expiryNanos) {}

  private final TaskContext context;

  private final Rows rows;
  private final MessageHeader replyHeader;
  private final Map<RankingPlan, RankingIndex> indexes = new LinkedHashMap<>();
  private final Map<Long, PendingQuery> queries = new LinkedHashMap<>();
  private @Nullable PoolAccount memory;

  /** Null until the first scan starts, which sees all earlier changes. */
  private @Nullable ChangedKeys changedKeys;

  private long startedRoundCount;
  private long completedRoundCount;
  private long roundCompleteThroughMillis;
  private long rankedThroughMillis;

  /** The next page of the running scan, or null without one. */
  private @Nullable PageRead scanPage;

  private long nextScanNanos = Long.MIN_VALUE;

  public CandidateServer(TaskContext context, Rows rows) {
    this.context = context;

    this.rows = rows;
    this.replyHeader = context.createHeader(MessageType.CANDIDATE_REPLY);
    handlePlacement();
  }

  /** Adopts the job's rankings, which an update can replace. */
  public void handlePlacement() {
    ViewPlan view = getView();
    List<RankingPlan> rankings =
        context.getPlacement().getTopology().plan().rankings().stream()
            .filter(ranking -> ranking.view().equals(view.name()))
            .filter(ranking -> RowOrder.listColumns(view).contains(ranking.order().column()))
            .toList();
    boolean hasRemoved = indexes.keySet().retainAll(rankings);
    rankings.forEach(ranking -> indexes.computeIfAbsent(ranking, this::createIndex));
    if (hasRemoved && indexes.isEmpty()) {
      discardCandidates();
    }
  }

  public void handleChange(byte[] key, int offset, int length) {
    if (changedKeys != null && !changedKeys.tryAddKey(key, offset, length)) {
      discardCandidates();
    }
  }

  /** Forgets all candidates, because rows have changed without {@link #handleChange}. */
  public void discardCandidates() {
    indexes.replaceAll((ranking, index) -> createIndex(ranking));
    changedKeys = null;
    scanPage = null;
    completedRoundCount = startedRoundCount;
    queries.clear();
    nextScanNanos = context.getNanos() + MIN_SCAN_INTERVAL_NANOS;
    updateMemory();
  }

  public void handleQuery(Message message) {
    Parallelism parallelism = context.getTopology().parallelism();
    if (!Arrays.equals(
        message.header().fields(), Shard.encodeModulus(parallelism, context.getId()))) {
      // The ranker expects other keys, because one of the two does not know of a split (R16).
      return;
    }
    RankQuery query = RankQuery.readFrom(message.payload());
    PendingQuery known = queries.get(query.queryId());
    if (indexes.containsKey(query.ranking())
        && (known != null || queries.size() < MAX_QUERY_COUNT)) {
      queries.put(
          query.queryId(),
          new PendingQuery(
              message.origin(),
              query,
              known != null ? known.firstRound() : startedRoundCount + 1,
              context.getNanos() + QUERY_EXPIRY_NANOS));
    }
  }

  public boolean hasRankings() {
    return !indexes.isEmpty();
  }

  /**
   * Returns the time of the next call. The owner must have passed its barrier.
   *
   * @param mayAnswer whether the owner publishes all its keys
   */
  public long step(long nowNanos, boolean mayAnswer, long completeThroughMillis) {
    queries.values().removeIf(pending -> nowNanos >= pending.expiryNanos());
    long deadline = stepScan(nowNanos);
    if (changedKeys != null) {
      deadline =
          Math.min(deadline, stepRound(changedKeys, nowNanos, mayAnswer, completeThroughMillis));
    }
    if (mayAnswer) {
      queries.values().removeIf(this::tryAnswerQuery);
    }
    return scanPage == null && needsScan() ? Math.min(deadline, nextScanNanos) : deadline;
  }

  private RankingIndex createIndex(RankingPlan ranking) {
    return new RankingIndex(getView(), ranking, context.getServices().clock());
  }

  /** An update can append output columns. */
  private ViewPlan getView() {
    return context.getTopology().plan().views().get(context.getId().stage());
  }

  private boolean needsScan() {
    return indexes.values().stream().anyMatch(RankingIndex::needsScan);
  }

  private long stepScan(long nowNanos) {
    if (scanPage == null && nowNanos >= nextScanNanos && needsScan()) {
      indexes.values().forEach(RankingIndex::startScan);
      changedKeys = Objects.requireNonNullElseGet(changedKeys, ChangedKeys::new);
      scanPage = rows.readPage(RowPage.START, RowPage.END, PageServer.MAX_ROW_COUNT);
    }
    if (scanPage != null && nowNanos >= nextScanNanos) {
      long startNanos = context.getNanos();
      RowPage page = scanPage.pollPage();
      if (page == null) {
        return nowNanos + LOAD_POLL_INTERVAL_NANOS;
      }
      offerPage(page);
      long endNanos = context.getNanos();
      nextScanNanos =
          endNanos
              + (scanPage == null
                  ? MIN_SCAN_INTERVAL_NANOS
                  : SCAN_PAUSE_FACTOR * (endNanos - startNanos));
    }
    return scanPage == null ? Clock.NEVER : nextScanNanos;
  }

  private void offerPage(RowPage page) {
    PageResult result = rows.completePage(page, 0);
    for (int index = 0; index < result.keys().size(); index++) {
      offerRow(result.keys().get(index), result.rows().get(index));
    }
    if (page.endHash() == RowPage.END) {
      scanPage = null;
      indexes.values().forEach(RankingIndex::finishScan);
    } else {
      scanPage = rows.readPage(page.endHash(), RowPage.END, PageServer.MAX_ROW_COUNT);
    }
    updateMemory();
  }

  private long stepRound(
      ChangedKeys keys, long nowNanos, boolean mayAnswer, long completeThroughMillis) {
    if (completedRoundCount == startedRoundCount) {
      if (!keys.isRoundDue() && !(mayAnswer && hasQueryAwaitingRound())) {
        return Clock.NEVER;
      }
      startedRoundCount++;
      roundCompleteThroughMillis = mayAnswer ? completeThroughMillis : rankedThroughMillis;
      keys.startRound();
    }
    boolean isComplete = keys.continueRound(this::tryOfferKey);
    updateMemory();
    if (!isComplete) {
      return nowNanos + LOAD_POLL_INTERVAL_NANOS;
    }
    completedRoundCount = startedRoundCount;
    rankedThroughMillis = roundCompleteThroughMillis;
    return mayAnswer && hasQueryAwaitingRound() ? nowNanos : Clock.NEVER;
  }

  private boolean hasQueryAwaitingRound() {
    return !queries.isEmpty()
        && queries.values().stream().anyMatch(pending -> pending.firstRound() > startedRoundCount);
  }

  private boolean tryOfferKey(byte[] key) {
    ReadResult row = rows.loadRow(key);
    if (row != null && row.status() == ReadResult.Status.OK) {
      offerRow(key, row);
    } else if (row != null && row.status() == ReadResult.Status.ERASED) {
      indexes.values().forEach(index -> index.removeKey(key));
    }
    return row != null;
  }

  private void offerRow(byte[] key, ReadResult row) {
    for (RankingIndex index : indexes.values()) {
      index.offerRow(key, row);
    }
  }

  private boolean tryAnswerQuery(PendingQuery pending) {
    KeyRanking reply =
        pending.firstRound() <= completedRoundCount ? findRanking(pending.query()) : null;
    if (reply != null) {
      pending
          .query()
          .sendReply(context.getServices().outbox(), pending.origin(), replyHeader, reply);
    }
    return reply != null;
  }

  private @Nullable KeyRanking findRanking(RankQuery query) {
    ReadResult refusal = rows.findWindowRefusal(query.windowStartMillis());
    if (refusal != null) {
      return refusal.status() == ReadResult.Status.EXPIRED ? KeyRanking.EXPIRED : null;
    }
    RankingIndex index = indexes.get(query.ranking());
    CandidateSet candidates =
        index == null ? null : index.findCandidates(query.windowStartMillis(), query.keyCount());
    return candidates == null
        ? null
        : KeyRanking.ofKeys(
            candidates.listBestKeys(query.keyCount()),
            candidates.hasMoreKeys(query.keyCount()),
            rows.limitCompleteThrough(query.windowStartMillis(), rankedThroughMillis));
  }

  private void updateMemory() {
    long usedBytes =
        indexes.values().stream().mapToLong(RankingIndex::computeMemoryBytes).sum()
            + (changedKeys == null ? 0 : changedKeys.getMemoryBytes());
    if (memory == null && usedBytes > 0) {
      memory = context.openMemoryAccount(MemoryArea.STATE);
    }
    if (memory != null) {
      memory.setUsedBytes(usedBytes);
    }
  }
}
