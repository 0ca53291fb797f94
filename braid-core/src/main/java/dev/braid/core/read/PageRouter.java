package dev.braid.core.read;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Outbox;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.TaskId;
import dev.braid.core.routing.Shard;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The asking side of exports on one event loop. It repeats each query to the owner's current epoch
 * until the timeout, unless its reply may be in transit ({@link PendingQueries}). As with {@link
 * ReadRouter}, a reply was computed after its read began (P2).
 */
public final class PageRouter {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final class PendingPage {
    final PageRequest request;
    final Consumer<Optional<PageResult>> onResult;
    final long endNanos;
    TaskId target;
    PendingQueries query;
    long retryNanos = Long.MIN_VALUE;

    PendingPage(
        PageRequest request,
        Consumer<Optional<PageResult>> onResult,
        TaskId target,
        PendingQueries query,
        long nowNanos) {
      this.target = target;
      this.query = query;
      this.request = request;
      this.onResult = onResult;
      this.endNanos = nowNanos + request.timeoutNanos();
    }
  }

  private final Clock clock;
  private final RandomGenerator random;
  private final Outbox outbox;
  private final ReadRouter rowReads;
  private final IntFunction<@Nullable JobPlacement> jobs;
  private final AbandonedQueries abandonedQueries = new AbandonedQueries();

  /** Ids are random, so that a late reply to an earlier process matches no read. */
  private final Long2ObjectLinkedOpenHashMap<PendingPage> reads =
      new Long2ObjectLinkedOpenHashMap<>();

  public PageRouter(
      Clock clock,
      RandomGenerator random,
      Outbox outbox,
      IntFunction<@Nullable JobPlacement> jobs,
      ReadRouter rowReads) {
    this.rowReads = rowReads;
    this.clock = clock;
    this.random = random;
    this.outbox = outbox;
    this.jobs = jobs;
  }

  public void startRead(PageRequest request, Consumer<Optional<PageResult>> onResult) {
    long readId = random.nextLong();
    TaskId target = findTarget(request);
    reads.put(
        readId,
        new PendingPage(
            request, onResult, target, createQuery(readId, request, target), clock.getNanos()));
  }

  private PendingQueries createQuery(long readId, PageRequest request, TaskId target) {
    int ownerCount = request.parallelism().aggregateCount();
    Shard shard =
        ownerCount == request.parallelism().countOriginalOwners()
            ? null
            : new Shard(request.owner().index(), ownerCount);
    PendingQueries query =
        new PendingQueries(
            outbox,
            abandonedQueries,
            selectRelays(request),
            new MessageHeader(MessageType.PAGE_QUERY, request.jobId(), target),
            readId);
    query.addQuery(
        0,
        new PageQuery(
            readId, request.fromHash(), request.maxRowCount(), request.selection(), shard));
    return query;
  }

  public void handleReply(Message message) {
    PageReply reply = PageReply.readFrom(message.payload());
    PendingPage read = reads.remove(reply.readId());
    if (read != null) {
      read.onResult.accept(Optional.of(reply.page()));
    }
  }

  public void handleProbeReply(Message message, ReadProbe probe) {
    Endpoint relayedSender = RelayHeader.findSender(message);
    abandonedQueries.handleProbeReply(
        relayedSender == null ? message.origin() : relayedSender, probe);
    PendingPage read = reads.get(probe.readId());
    if (read != null) {
      read.query.handleProbeReply(
          probe, relayedSender == null ? null : message.origin(), clock.getNanos());
    }
  }

  /** Ends or sends the reads that are due, and returns the time of the next call. */
  public long step(long nowNanos) {
    long deadline = Clock.NEVER;
    if (reads.isEmpty()) {
      return deadline;
    }
    for (long readId : reads.keySet().toLongArray()) {
      PendingPage read = reads.get(readId);
      if (nowNanos >= read.endNanos || read.request.isEvicted().getAsBoolean()) {
        reads.remove(readId);
        read.query.abandonQueries(nowNanos, nowNanos);
        read.onResult.accept(Optional.empty());
        continue;
      }
      if (nowNanos >= read.retryNanos) {
        read.retryNanos = nowNanos + RETRY_INTERVAL_NANOS;
        TaskId target = findTarget(read.request);
        if (!target.equals(read.target)) {
          read.target = target;
          read.query = createQuery(readId, read.request, target);
        }
        JobPlacement job = jobs.apply(read.request.jobId());
        read.query.sendQueriesOrProbe(job == null ? null : job.getEndpoint(target), nowNanos);
      }
      deadline = Math.min(deadline, Math.min(read.retryNanos, read.endNanos));
    }
    return deadline;
  }

  public void close() {
    while (!reads.isEmpty()) {
      reads.removeFirst().onResult.accept(Optional.empty());
    }
  }

  private TaskId findTarget(PageRequest request) {
    JobPlacement job = jobs.apply(request.jobId());
    return job == null
        ? request.owner()
        : job.getTopology().parallelism().findCurrentOwner(request.owner());
  }

  /**
   * Reads by prefix take the relays of row reads. An export needs one connection at a time, and its
   * pages would load a relay's network.
   */
  private RelaySelector selectRelays(PageRequest request) {
    JobPlacement job = jobs.apply(request.jobId());
    return job == null || request.selection() == null
        ? new RelaySelector(outbox.getOrigin().address())
        : rowReads.getRelays(job, request.owner().stage());
  }
}
