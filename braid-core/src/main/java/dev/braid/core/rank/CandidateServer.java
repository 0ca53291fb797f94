package dev.braid.core.rank;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.Parallelism;
import dev.braid.core.plan.RankingPlan;
import dev.braid.core.plan.RowOrder;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.read.PageServer;
import dev.braid.core.read.ReadResult;
import dev.braid.core.routing.Shard;
import dev.braid.core.task.TaskContext;
import dev.braid.state.PageRead;
import dev.braid.state.RowPage;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The owner's side of a view's rankings. It builds each {@link RankingIndex} by a scan of the rows,
 * keeps it current from the changed keys, and answers the rankers' queries.
 */
public final class CandidateServer {
  private static final int MAX_QUERY_COUNT = 256;

  /** A query that has not been repeated for this long is abandoned. */
  private static final long QUERY_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A step answers no further query once its replies have this size. */
  private static final int MAX_REPLY_BYTES_PER_STEP = 256 << 10;

  private static final long MIN_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Without readers, the scan after an overflow waits this long, so an overload causes few. */
  private static final long UNREAD_OVERFLOW_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long MIN_STALL_NANOS = TimeUnit.SECONDS.toNanos(30);

  static final long LOAD_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The owner's rows, each merged with its slots. */
  public interface Rows extends PageServer.Rows {
    /** See {@link dev.braid.state.LazyTable#readFilteredPage}. */
    PageRead readFilteredPage(long fromHash, int maxRowCount, IntPredicate upperHashFilter);

    /** Completes a row of a page during the step in which that was polled. */
    ReadResult completeRow(RowPage.Row row);

    /** Returns the row even if it is withheld, or null while it is being loaded. */
    @Nullable ReadResult loadRow(byte[] key);

    /** Returns the owner's {@code completeThroughMillis} as it applies to the window. */
    long limitCompleteThrough(long startMillis, long completeThroughMillis);
  }

  /** {@code firstRound} is the number of the first round that starts after the query's arrival. */
  private record PendingQuery(
      Endpoint origin, RankQuery query, long firstRound, long expiryNanos) {}

  /** {@code requestNanos} is when the scan became necessary. */
  private record RunningScan(RowScan scan, long requestNanos, long completeThroughMillis) {}

  private final TaskContext context;

  private final Rows rows;
  private final MessageHeader replyHeader;
  private final Map<RankingPlan, RankingIndex> indexes = new LinkedHashMap<>();
  private final Map<Long, PendingQuery> queries = new LinkedHashMap<>();
  private @Nullable CandidateMemory memory;

  /** Null until the first scan starts, which sees all earlier changes. */
  private @Nullable ChangedKeys changedKeys;

  private long startedRoundCount;
  private long completedRoundCount;
  private long roundCompleteThroughMillis;
  private long rankedThroughMillis;

  private long roundStartNanos;

  /** The scan of all rows, for the windows that lack candidates. */
  private @Nullable RunningScan fullScan;

  /** The scan of the rows that had changed at an overflow of {@link #changedKeys}. */
  private @Nullable RunningScan overflowScan;

  private long nextScanNanos = Long.MIN_VALUE;

  /** Since when a full scan, and a scan after an overflow, have been waiting to start. */
  private long fullScanRequestNanos = Clock.NEVER;

  private long overflowNanos = Clock.NEVER;

  /** The current period of queries, which ends a minute after its last one. */
  private long queriedSinceNanos;

  private long queriedUntilNanos = Long.MIN_VALUE;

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
    } else if (hasRemoved) {
      fullScanRequestNanos = needsScan() ? fullScanRequestNanos : Clock.NEVER;
      fullScan = indexes.values().stream().anyMatch(RankingIndex::isScanning) ? fullScan : null;
    }
  }

  public void handleChange(byte[] key, int offset, int length) {
    if (changedKeys != null) {
      changedKeys.addKey(key, offset, length);
    }
  }

  /**
   * Declares that the owner has applied deltas of a partition with that {@code complete_through}.
   */
  public void handleInput(long completeThroughMillis) {
    long ageMillis = context.getServices().clock().getWallMillis() - completeThroughMillis;
    context
        .getServices()
        .scanPacer()
        .recordInput(context.getTopology().id(), ageMillis, context.getNanos());
  }

  /** Forgets all candidates, because rows have changed without {@link #handleChange}. */
  public void discardCandidates() {
    indexes.replaceAll((ranking, index) -> createIndex(ranking));
    changedKeys = null;
    fullScan = null;
    overflowScan = null;
    fullScanRequestNanos = Clock.NEVER;
    overflowNanos = Clock.NEVER;
    completedRoundCount = startedRoundCount;
    queries.clear();
    nextScanNanos = context.getNanos() + MIN_SCAN_INTERVAL_NANOS;
    updateMemory(context.getNanos());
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
      long nowNanos = context.getNanos();
      queriedSinceNanos = nowNanos < queriedUntilNanos ? queriedSinceNanos : nowNanos;
      queriedUntilNanos = nowNanos + RankingIndex.QUERY_RETENTION_NANOS;
      queries.put(
          query.queryId(),
          new PendingQuery(
              message.origin(),
              query,
              known != null ? known.firstRound() : startedRoundCount + 1,
              nowNanos + QUERY_EXPIRY_NANOS));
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
    // While keys are withheld, no work may claim a later time.
    long claimedMillis = mayAnswer ? completeThroughMillis : rankedThroughMillis;
    long deadline = stepFullScan(nowNanos, claimedMillis);
    if (changedKeys != null) {
      deadline = Math.min(deadline, stepOverflowScan(changedKeys, nowNanos, claimedMillis));
      deadline = Math.min(deadline, stepRound(changedKeys, nowNanos, mayAnswer, claimedMillis));
    }
    if (mayAnswer && !tryAnswerQueries()) {
      deadline = nowNanos;
    }
    updateMemory(nowNanos);
    return fullScan == null && needsScan() ? Math.min(deadline, nextScanNanos) : deadline;
  }

  /** Returns a problem if a scan or a round has kept queries from current answers for long. */
  public Optional<DeliveryProblem> findStall() {
    long nowNanos = context.getNanos();
    long fullScanNanos = fullScan == null ? fullScanRequestNanos : fullScan.requestNanos();
    long changeNanos =
        Math.min(
            overflowScan == null ? overflowNanos : overflowScan.requestNanos(),
            completedRoundCount == startedRoundCount ? Clock.NEVER : roundStartNanos);
    long sinceNanos = Math.max(queriedSinceNanos, Math.min(fullScanNanos, changeNanos));
    if (nowNanos >= queriedUntilNanos || sinceNanos > nowNanos - MIN_STALL_NANOS) {
      return Optional.empty();
    }
    return DeliveryProblem.createIfLasting(
        DeliveryProblem.Cause.RANKING_STALLED,
        nowNanos - sinceNanos,
        "The rankings of view %s wait for %s"
            .formatted(
                getView().name(),
                fullScanNanos < changeNanos
                    ? "a scan of all the task's rows"
                    : "the loads of changed rows"));
  }

  private RankingIndex createIndex(RankingPlan ranking) {
    return new RankingIndex(
        getView(),
        ranking,
        context.getTopology().parallelism().aggregateCount(),
        context.getServices().clock());
  }

  /** An update can append output columns. */
  private ViewPlan getView() {
    return context.getTopology().plan().views().get(context.getId().stage());
  }

  private boolean needsScan() {
    return indexes.values().stream().anyMatch(RankingIndex::needsScan);
  }

  private long stepFullScan(long nowNanos, long claimedMillis) {
    if (needsScan()) {
      fullScanRequestNanos = Math.min(fullScanRequestNanos, nowNanos);
      if (fullScan == null && nowNanos >= nextScanNanos) {
        indexes.values().forEach(RankingIndex::startScan);
        changedKeys = Objects.requireNonNullElseGet(changedKeys, ChangedKeys::new);
        fullScan = startScan(null, fullScanRequestNanos, claimedMillis);
        fullScanRequestNanos = Clock.NEVER;
      }
    }
    if (fullScan == null) {
      return Clock.NEVER;
    }
    long deadline = stepScan(fullScan.scan(), nowNanos);
    if (fullScan.scan().isFinished()) {
      indexes.values().forEach(RankingIndex::finishScan);
      rankedThroughMillis = Math.max(rankedThroughMillis, fullScan.completeThroughMillis());
      fullScan = null;
      nextScanNanos = context.getNanos() + MIN_SCAN_INTERVAL_NANOS;
    }
    return deadline;
  }

  /** An overflow keeps all candidates and the running scans, and adds one of the changed rows. */
  private long stepOverflowScan(ChangedKeys keys, long nowNanos, long claimedMillis) {
    if (keys.hasOverflow()) {
      overflowNanos = Math.min(overflowNanos, nowNanos);
    }
    if (overflowScan == null) {
      if (!keys.hasOverflow()) {
        return Clock.NEVER;
      }
      if (nowNanos >= queriedUntilNanos && nowNanos < overflowNanos + UNREAD_OVERFLOW_DELAY_NANOS) {
        return overflowNanos + UNREAD_OVERFLOW_DELAY_NANOS;
      }
      overflowScan = startScan(keys.takeOverflow(), overflowNanos, claimedMillis);
      overflowNanos = Clock.NEVER;
    }
    long deadline = stepScan(overflowScan.scan(), nowNanos);
    if (overflowScan.scan().isFinished()) {
      rankedThroughMillis = Math.max(rankedThroughMillis, overflowScan.completeThroughMillis());
      overflowScan = null;
      return nowNanos;
    }
    return deadline;
  }

  /** Scans yield to the input, whose delay concerns every key. An overflow shows a high load. */
  private long stepScan(RowScan scan, long nowNanos) {
    long lateUntilNanos =
        context.getServices().scanPacer().getLateUntilNanos(context.getTopology().id());
    boolean isInputLate = nowNanos < lateUntilNanos;
    boolean isUnread = nowNanos >= queriedUntilNanos;
    if (isInputLate && isUnread) {
      return lateUntilNanos;
    }
    boolean hasOverflow = overflowScan != null || overflowNanos != Clock.NEVER;
    return scan.step(nowNanos, isInputLate, isUnread && hasOverflow, this::offerRow);
  }

  private RunningScan startScan(
      @Nullable HashBitmap hashes, long requestNanos, long claimedMillis) {
    return new RunningScan(
        new RowScan(context.getServices(), rows, hashes), requestNanos, claimedMillis);
  }

  private long stepRound(ChangedKeys keys, long nowNanos, boolean mayAnswer, long claimedMillis) {
    if (completedRoundCount == startedRoundCount) {
      if (!keys.isRoundDue() && !(mayAnswer && hasQueryAwaitingRound())) {
        return Clock.NEVER;
      }
      startedRoundCount++;
      roundStartNanos = nowNanos;
      roundCompleteThroughMillis = claimedMillis;
      keys.startRound();
    }
    if (!keys.continueRound(this::tryOfferKey)) {
      return nowNanos + LOAD_POLL_INTERVAL_NANOS;
    }
    completedRoundCount = startedRoundCount;
    if (!keys.hasOverflow() && overflowScan == null) {
      rankedThroughMillis = Math.max(rankedThroughMillis, roundCompleteThroughMillis);
    }
    return keys.isRoundDue() || (mayAnswer && hasQueryAwaitingRound()) ? nowNanos : Clock.NEVER;
  }

  private boolean hasQueryAwaitingRound() {
    return !queries.isEmpty()
        && queries.values().stream().anyMatch(pending -> pending.firstRound() > startedRoundCount);
  }

  private boolean tryOfferKey(byte[] key) {
    ReadResult row = rows.loadRow(key);
    if (row != null) {
      offerRow(key, row);
    }
    return row != null;
  }

  private void offerRow(byte[] key, ReadResult row) {
    for (RankingIndex index : indexes.values()) {
      index.offerRow(key, row);
    }
    getMemory().handleOffer();
  }

  /** Returns false if it has stopped at the limit on a step's replies. */
  private boolean tryAnswerQueries() {
    long replyBytes = 0;
    for (Iterator<PendingQuery> iterator = queries.values().iterator(); iterator.hasNext(); ) {
      if (replyBytes >= MAX_REPLY_BYTES_PER_STEP) {
        return false;
      }
      PendingQuery pending = iterator.next();
      KeyRanking reply =
          pending.firstRound() <= completedRoundCount ? findRanking(pending.query()) : null;
      if (reply != null) {
        pending
            .query()
            .sendReply(context.getServices().outbox(), pending.origin(), replyHeader, reply);
        replyBytes += reply.estimateReplyBytes();
        iterator.remove();
      }
    }
    return true;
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

  /** A task without rankings opens no account, which would lower the shares of the others. */
  private CandidateMemory getMemory() {
    if (memory == null) {
      memory = new CandidateMemory(context.openMemoryAccount(MemoryArea.STATE), indexes.values());
    }
    return memory;
  }

  private void updateMemory(long nowNanos) {
    if (changedKeys != null) {
      changedKeys.setLimitBytes(getMemory().computeChangedKeysLimitBytes());
    }
    if (memory != null) {
      memory.updateAccount(
          nowNanos,
          (changedKeys == null ? 0 : changedKeys.getMemoryBytes())
              + (overflowScan == null ? 0 : overflowScan.scan().getMemoryBytes()));
    }
  }
}
