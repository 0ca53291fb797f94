package dev.braid.core.rank;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Outbox;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.TaskId;
import dev.braid.core.read.BestRows;
import dev.braid.core.read.ReadRequest;
import dev.braid.core.read.ReadResult;
import dev.braid.core.record.RankedKey;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The asking side of rankings on one event loop. It gets the keys from the {@link Ranker}, and then
 * reads their rows like any others, so a row is never older than an earlier read of its key (P2).
 */
public final class TopReader {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Leaves time for one round trip to the owners, if the keys arrive just before the timeout. */
  private static final long MIN_ROW_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A key is in the list, in the query to its owner, in that query's packet and in the reply. */
  private static final int KEY_COPY_COUNT = 4;

  private static final class PendingTop {
    final TopRequest request;
    final Consumer<TopResult> onResult;
    final long endNanos;
    long retryNanos = Long.MIN_VALUE;

    PendingTop(TopRequest request, Consumer<TopResult> onResult, long nowNanos) {
      this.request = request;
      this.onResult = onResult;
      this.endNanos = nowNanos + request.timeoutNanos();
    }
  }

  private final Clock clock;
  private final RandomGenerator random;
  private final Outbox outbox;
  private final IntFunction<@Nullable JobPlacement> jobs;
  private final BiConsumer<ReadRequest, Consumer<List<ReadResult>>> rowReader;

  /** Ids are random, so that a late reply to an earlier process matches no read. */
  private final Long2ObjectLinkedOpenHashMap<PendingTop> reads =
      new Long2ObjectLinkedOpenHashMap<>();

  public TopReader(
      Clock clock,
      RandomGenerator random,
      Outbox outbox,
      IntFunction<@Nullable JobPlacement> jobs,
      BiConsumer<ReadRequest, Consumer<List<ReadResult>>> rowReader) {
    this.clock = clock;
    this.random = random;
    this.outbox = outbox;
    this.jobs = jobs;
    this.rowReader = rowReader;
  }

  public void startRead(TopRequest request, Consumer<TopResult> onResult) {
    reads.put(random.nextLong(), new PendingTop(request, onResult, clock.getNanos()));
  }

  public void handleReply(Message message) {
    long readId = message.payload().readLong();
    KeyRanking ranking = KeyRanking.readFrom(message.payload());
    PendingTop read = reads.remove(readId);
    if (read == null) {
      return;
    }
    if (ranking.keys().isEmpty()) {
      read.onResult.accept(
          new TopResult(ranking.status(), List.of(), List.of(), ranking.rankedThroughMillis()));
      return;
    }
    TopRequest request = read.request;
    int view = request.job().plan().findViewIndex(request.ranking().view());
    List<byte[]> keys =
        ranking.keys().stream().limit(request.rowCount()).map(RankedKey::key).toList();
    long keyBytes = keys.stream().mapToLong(key -> key.length).sum();
    if (!request.eviction().tryReserveBytes(KEY_COPY_COUNT * keyBytes)) {
      read.onResult.accept(TopResult.ofFailure(TopResult.Status.UNAVAILABLE));
      return;
    }
    rowReader.accept(
        new ReadRequest(
            request.job().id(),
            view,
            keys,
            /* hasWindowSubsets= */ false,
            0,
            Math.max(MIN_ROW_TIMEOUT_NANOS, read.endNanos - clock.getNanos()),
            request.eviction()),
        rows -> {
          BestRows sortedRows =
              new BestRows(
                  request.job().plan().views().get(view), request.ranking().order(), keys.size());
          read.onResult.accept(sortRows(sortedRows, keys, rows, ranking.rankedThroughMillis()));
        });
  }

  /** Ends or sends the reads that are due, and returns the time of the next call. */
  public long step(long nowNanos) {
    long deadline = Clock.NEVER;
    if (reads.isEmpty()) {
      return deadline;
    }
    for (long readId : reads.keySet().toLongArray()) {
      PendingTop read = reads.get(readId);
      if (nowNanos >= read.endNanos || read.request.eviction().isRequested()) {
        reads.remove(readId);
        read.onResult.accept(TopResult.ofFailure(TopResult.Status.UNAVAILABLE));
        continue;
      }
      if (nowNanos >= read.retryNanos) {
        read.retryNanos = nowNanos + RETRY_INTERVAL_NANOS;
        sendQuery(readId, read.request);
      }
      deadline = Math.min(deadline, Math.min(read.retryNanos, read.endNanos));
    }
    return deadline;
  }

  public void close() {
    while (!reads.isEmpty()) {
      reads.removeFirst().onResult.accept(TopResult.ofFailure(TopResult.Status.UNAVAILABLE));
    }
  }

  private void sendQuery(long readId, TopRequest request) {
    JobPlacement job = jobs.apply(request.job().id());
    if (job == null) {
      return;
    }
    TaskId hostTask = Ranker.chooseHostTask(job.getTopology(), request.ranking());
    Endpoint endpoint = job.getEndpoint(hostTask);
    if (endpoint != null) {
      outbox.addMessage(
          endpoint,
          new MessageHeader(MessageType.TOP_QUERY, request.job().id(), hostTask),
          hostTask,
          new RankQuery(
              readId,
              request.ranking(),
              request.windowStartMillis(),
              request.isDefaultWindow(),
              request.rowCount()));
    }
  }

  /** One unavailable row fails the read, because a list without it would have wrong positions. */
  private static TopResult sortRows(
      BestRows sortedRows, List<byte[]> keys, List<ReadResult> rows, long rankedThroughMillis) {
    if (rows.stream().anyMatch(row -> row.status() == ReadResult.Status.EXPIRED)) {
      return TopResult.ofFailure(TopResult.Status.EXPIRED);
    }

    for (int index = 0; index < keys.size(); index++) {
      ReadResult row = rows.get(index);
      if (row.status() == ReadResult.Status.UNAVAILABLE) {
        return TopResult.ofFailure(TopResult.Status.UNAVAILABLE);
      }
      if (row.status() == ReadResult.Status.OK) {
        sortedRows.addRow(keys.get(index), row);
      }
    }
    return new TopResult(
        TopResult.Status.OK, sortedRows.listKeys(), sortedRows.listRows(), rankedThroughMillis);
  }
}
