package dev.braid.core.read;

import dev.braid.base.memory.MemoryPool;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Outbox;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.TaskId;
import dev.braid.core.routing.KeyRouter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The asking side of reads on one event loop. It sends each key to its owner, and asks again for
 * the unavailable ones until the timeout. Any reply to a read was computed after the read began,
 * under the owner's lease, so versions never decrease for a reader (P2). That holds whichever
 * {@link ReadRelay} it has passed.
 */
public final class ReadRouter {
  private static final int MAX_QUERY_KEYS = 1024;

  /** A query takes no further key from this size on. */
  private static final int TARGET_QUERY_BYTES = 1 << 20;

  private static final long MIN_SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** An owner that has answered no read of this event loop for this long is silent, not busy. */
  private static final long OWNER_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Clock clock;
  private final RandomGenerator random;
  private final int maxDirectWorkerCount;
  private final Outbox outbox;
  private final Consumer<Runnable> inbox;
  private final MemoryPool memory;
  private final IntFunction<@Nullable JobPlacement> jobs;
  private final AbandonedQueries abandonedQueries = new AbandonedQueries();
  private final Long2ObjectLinkedOpenHashMap<PendingRead> reads =
      new Long2ObjectLinkedOpenHashMap<>();

  private final Long2ObjectOpenHashMap<RelaySelector> relaysByView = new Long2ObjectOpenHashMap<>();

  /** Only a view that is read pays for a change of the placement. */
  private final LongOpenHashSet viewsWithCurrentRelays = new LongOpenHashSet();

  private final Long2LongOpenHashMap replyNanosByOwner = new Long2LongOpenHashMap();
  private final Queue<PendingRead> answeredReads = new ArrayDeque<>();

  /** The reads for which the current inbox pass counts. One pass at a time bounds the work. */
  private final List<PendingRead> readsInPass = new ArrayList<>();

  /** Starts at a random value, so that a late reply to an earlier process matches no read. */
  private long nextReadId;

  private long nextSweepNanos = Clock.NEVER;

  public ReadRouter(
      Clock clock,
      RandomGenerator random,
      Outbox outbox,
      Consumer<Runnable> inbox,
      IntFunction<@Nullable JobPlacement> jobs,
      MemoryPool memory,
      int maxDirectWorkerCount) {
    this.memory = memory;
    this.random = random;
    this.maxDirectWorkerCount = maxDirectWorkerCount;
    this.clock = clock;
    this.outbox = outbox;
    this.inbox = inbox;
    this.jobs = jobs;
    this.nextReadId = random.nextLong();
  }

  public void startRead(ReadRequest request, Consumer<List<ReadResult>> onResults) {
    long readId = nextReadId++;
    long replyTimeoutNanos = PendingRead.computeReplyTimeoutNanos(jobs.apply(request.jobId()));
    PendingRead read =
        new PendingRead(request, onResults, clock.getNanos(), replyTimeoutNanos, memory);
    reads.put(readId, read);
    sendQueries(readId, read);
    scheduleSweep(read);
  }

  public void handleReply(Message message) {
    ReadReply reply = ReadReply.readFrom(message.payload());
    long nowNanos = clock.getNanos();
    replyNanosByOwner.put(packOwner(message.header().jobId(), message.header().sender()), nowNanos);
    PendingRead read = reads.get(reply.readId());
    if (read != null) {
      read.recordReply(message.header().sender(), reply, nowNanos);
      if (nowNanos >= read.getEndNanos()) {
        reads.remove(reply.readId());
        answeredReads.add(read);
      } else {
        scheduleSweep(read);
      }
    }
  }

  public void handleProbeReply(Message message, ReadProbe probe) {
    TaskId owner = message.header().sender();
    Endpoint relayedSender = RelayHeader.findSender(message);
    Endpoint relay = relayedSender == null ? null : message.origin();
    long nowNanos = clock.getNanos();
    abandonedQueries.handleProbeReply(
        relayedSender == null ? message.origin() : relayedSender, probe);
    RelaySelector relays = relaysByView.get(packView(message.header().jobId(), owner.stage()));
    if (relay != null
        && relays != null
        && nowNanos - probe.sendNanos()
            < PendingRead.computeReplyTimeoutNanos(jobs.apply(message.header().jobId()))) {
      relays.preferRelay(relay);
    }
    PendingRead read = reads.get(probe.readId());
    PendingQueries queries = read == null ? null : read.getQueriesByOwner().get(owner);
    if (queries != null) {
      queries.handleProbeReply(probe, relay, nowNanos);
    }
  }

  /** Must follow each change of the jobs' placements. */
  public void handlePlacementChange() {
    relaysByView.keySet().removeIf(view -> jobs.apply((int) (view >>> 32)) == null);
    replyNanosByOwner.keySet().removeIf(owner -> jobs.apply((int) (owner >>> 32)) == null);
    viewsWithCurrentRelays.clear();
  }

  /** Runs the callbacks that {@link #handleReply} deferred, because they write to sockets. */
  public void completeAnsweredReads() {
    while (!answeredReads.isEmpty()) {
      answeredReads.remove().complete();
    }
  }

  /** Ends or repeats the reads that are due, and returns the time of the next call. */
  public long step(long nowNanos) {
    if (nowNanos >= nextSweepNanos) {
      nextSweepNanos = Clock.NEVER;
      boolean mayStartPass = readsInPass.isEmpty();
      for (long readId : reads.keySet().toLongArray()) {
        PendingRead read = reads.get(readId);
        if (nowNanos >= read.getEndNanos()) {
          reads.remove(readId);
          read.abandonQueries(nowNanos);
          read.complete();
          continue;
        }
        if (mayStartPass && nowNanos >= read.getInboxPassNanos()) {
          readsInPass.add(read);
        }
        if (nowNanos >= read.getRetryNanos()) {
          reportStall(read, nowNanos);
          sendQueries(readId, read);
        }
        scheduleSweep(read);
      }
      if (mayStartPass && !readsInPass.isEmpty()) {
        inbox.accept(this::finishInboxPass);
      }
      nextSweepNanos = Math.max(nextSweepNanos, nowNanos + MIN_SWEEP_INTERVAL_NANOS);
    }
    return nextSweepNanos;
  }

  /** Ends every read with the results that it has. */
  public void close() {
    completeAnsweredReads();
    while (!reads.isEmpty()) {
      reads.removeFirst().complete();
    }
  }

  private void finishInboxPass() {
    readsInPass.forEach(PendingRead::finishInboxPass);
    readsInPass.clear();
    nextSweepNanos = Math.min(nextSweepNanos, clock.getNanos() + MIN_SWEEP_INTERVAL_NANOS);
  }

  private void scheduleSweep(PendingRead read) {
    if (readsInPass.isEmpty()) {
      nextSweepNanos = Math.min(nextSweepNanos, read.getInboxPassNanos());
    }
    nextSweepNanos = Math.min(nextSweepNanos, Math.min(read.getEndNanos(), read.getRetryNanos()));
  }

  private void sendQueries(long readId, PendingRead read) {
    JobPlacement job = jobs.apply(read.getRequest().jobId());
    long nowNanos = clock.getNanos();
    // This loop may not know a view yet that was just added.
    if (job != null && read.getRequest().view() < job.getTopology().plan().views().size()) {
      RelaySelector relays = getRelays(job, read.getRequest().view());
      read.getQueriesByOwner().putAll(createQueries(readId, read, job, relays));
      read.getQueriesByOwner()
          .forEach(
              (owner, queries) -> queries.sendQueriesOrProbe(job.getEndpoint(owner), nowNanos));
    } else {
      read.handleMissingJob();
    }
    read.startReplyTimeout(nowNanos);
  }

  RelaySelector getRelays(JobPlacement job, int view) {
    long key = packView(job.getTopology().id(), view);
    RelaySelector relays =
        relaysByView.computeIfAbsent(
            key, absent -> new RelaySelector(outbox.getOrigin().address()));
    if (viewsWithCurrentRelays.add(key)) {
      relays.updateRelays(job, view, maxDirectWorkerCount, random);
    }
    return relays;
  }

  private void reportStall(PendingRead read, long nowNanos) {
    ReadRequest request = read.getRequest();
    Predicate<TaskId> isOwnerAnswering =
        owner ->
            replyNanosByOwner.getOrDefault(packOwner(request.jobId(), owner), Long.MIN_VALUE)
                > nowNanos - OWNER_SILENCE_NANOS;
    request.eviction().setAllowed(read.isStalled(nowNanos, isOwnerAnswering));
  }

  private static long packOwner(int jobId, TaskId owner) {
    return (long) jobId << 32 | owner.pack();
  }

  private static long packView(int jobId, int view) {
    return (long) jobId << 32 | view;
  }

  /** Creates the queries for the unavailable keys of the owners that have no pending query. */
  private Map<TaskId, PendingQueries> createQueries(
      long readId, PendingRead read, JobPlacement job, RelaySelector relays) {
    ReadRequest request = read.getRequest();
    KeyRouter router = new KeyRouter(job.getTopology());
    Map<TaskId, IntList> indexesByOwner = new LinkedHashMap<>();
    for (int index = 0; index < request.keys().size(); index++) {
      if (read.isUnavailable(index)) {
        byte[] key = request.keys().get(index);
        TaskId owner =
            router.getOwner(
                request.view(),
                request.hasWindowSubsets() ? WindowSubsets.readOldestKey(key) : key);
        if (!read.getQueriesByOwner().containsKey(owner)) {
          indexesByOwner.computeIfAbsent(owner, unused -> new IntArrayList()).add(index);
        }
      }
    }
    Map<TaskId, PendingQueries> queriesByOwner = new LinkedHashMap<>();
    indexesByOwner.forEach(
        (owner, indexes) ->
            queriesByOwner.put(owner, splitKeys(readId, request, owner, indexes, relays)));
    return queriesByOwner;
  }

  private PendingQueries splitKeys(
      long readId, ReadRequest request, TaskId owner, IntList indexes, RelaySelector relays) {
    MessageType type =
        request.hasWindowSubsets() ? MessageType.WINDOW_QUERY : MessageType.READ_QUERY;
    PendingQueries queries =
        new PendingQueries(
            outbox,
            abandonedQueries,
            relays,
            new MessageHeader(type, request.jobId(), owner),
            readId);
    for (int position = 0; position < indexes.size(); ) {
      ReadQuery query = new ReadQuery(readId, new IntArrayList(), new ArrayList<>());
      int keyBytes = 0;
      while (position < indexes.size()
          && query.keys().size() < MAX_QUERY_KEYS
          && keyBytes < TARGET_QUERY_BYTES) {
        int index = indexes.getInt(position++);
        query.indexes().add(index);
        query.keys().add(request.keys().get(index));
        keyBytes += request.keys().get(index).length;
      }
      queries.addQuery(query.indexes().getInt(0), query);
    }
    return queries;
  }
}
