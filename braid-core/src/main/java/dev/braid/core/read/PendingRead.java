package dev.braid.core.read;

import dev.braid.base.memory.MemoryPool;
import dev.braid.base.runtime.Clock;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.task.SendIntervals;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The results that one read has so far, and its timers. */
final class PendingRead {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * A query without a reply is followed by a probe after this time. The first query may outlast a
   * shorter timeout.
   */
  static final long REPLY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A relayed query and its reply can each wait for a round at two workers. */
  private static final int ROUNDS_PER_REPLY = 4;

  /**
   * On a busy event loop, a query to a local owner and its reply can each wait in the inbox for
   * longer than the timeout. So a reply is missing only once the loop has twice handled all entries
   * that were queued, after the reply timeout.
   */
  private static final int INBOX_PASS_COUNT = 2;

  /** The HTTP routes have reserved memory for a row of this size with each key. */
  private static final int SMALL_ROW_BYTES = 256;

  private final ReadRequest request;
  private final MemoryPool memory;
  private final Consumer<List<ReadResult>> onResults;
  private final ReadResult[] results;
  private final Map<TaskId, PendingQueries> queriesByOwner = new LinkedHashMap<>();

  /** The owners that have answered a whole set of this read's queries. */
  private final Set<TaskId> responsiveOwners = new HashSet<>();

  private final long startNanos;
  private final long replyTimeoutNanos;
  private long largeRowBytes;
  private boolean endsEarly;
  private int unavailableCount;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long retryNanos;
  private long progressNanos;
  private int remainingInboxPassCount = INBOX_PASS_COUNT;

  PendingRead(
      ReadRequest request,
      Consumer<List<ReadResult>> onResults,
      long nowNanos,
      long replyTimeoutNanos,
      MemoryPool memory) {
    this.replyTimeoutNanos = replyTimeoutNanos;
    this.memory = memory;
    this.request = request;
    this.onResults = onResults;
    this.results = new ReadResult[request.keys().size()];
    this.startNanos = nowNanos;
    this.progressNanos = nowNanos;
    this.unavailableCount = results.length;
    Arrays.fill(results, ReadResult.UNAVAILABLE);
  }

  /** Returns {@link #REPLY_TIMEOUT_NANOS} plus the delay of the rounds in the job's cluster. */
  static long computeReplyTimeoutNanos(@Nullable JobPlacement job) {
    return REPLY_TIMEOUT_NANOS
        + (job == null
            ? 0
            : ROUNDS_PER_REPLY * SendIntervals.computeRoundNanos(job.countWorkers()));
  }

  ReadRequest getRequest() {
    return request;
  }

  boolean isUnavailable(int index) {
    return results[index].status() == ReadResult.Status.UNAVAILABLE;
  }

  /** Returns the unanswered queries. The id of each is the index of its first key. */
  Map<TaskId, PendingQueries> getQueriesByOwner() {
    return queriesByOwner;
  }

  void startReplyTimeout(long nowNanos) {
    retryNanos = nowNanos + replyTimeoutNanos;
  }

  void recordReply(TaskId owner, ReadReply reply, long nowNanos) {
    for (int position = 0; position < reply.results().size(); position++) {
      int index = reply.indexes().getInt(position);
      ReadResult result = reply.results().get(position);
      if (isUnavailable(index) && isAcceptable(result) && tryReserveMemory(result)) {
        results[index] = result;
        unavailableCount--;
        backoffNanos = MIN_BACKOFF_NANOS;
        progressNanos = nowNanos;
      }
    }
    if (removeQuery(owner, reply) && queriesByOwner.isEmpty()) {
      // Every owner has answered, so the read now only waits for a recovery or a version.
      remainingInboxPassCount = 0;
      retryNanos = nowNanos + backoffNanos;
      backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    }
  }

  /**
   * Returns whether the read has got no result for its reply timeout, and is not queued behind
   * other reads at an owner that {@code isOwnerAnswering}.
   */
  boolean isStalled(long nowNanos, Predicate<TaskId> isOwnerAnswering) {
    return nowNanos - progressNanos >= replyTimeoutNanos
        && !mayHaveQueuedReply()
        && queriesByOwner.keySet().stream()
            .noneMatch(owner -> !responsiveOwners.contains(owner) && isOwnerAnswering.test(owner));
  }

  /** A read does not hold large rows while it waits for a job that has stopped. */
  void handleMissingJob() {
    queriesByOwner.clear();
    endsEarly |= largeRowBytes > 0;
  }

  long getRetryNanos() {
    return mayHaveQueuedReply() ? Clock.NEVER : retryNanos;
  }

  long getInboxPassNanos() {
    return remainingInboxPassCount == 0 ? Clock.NEVER : startNanos + replyTimeoutNanos;
  }

  void finishInboxPass() {
    remainingInboxPassCount--;
  }

  /** Returns when the read ends, which is in the past once it can take no further result. */
  long getEndNanos() {
    if (unavailableCount == 0 || endsEarly || request.eviction().isRequested()) {
      return startNanos;
    }
    if (mayHaveQueuedReply()) {
      return Clock.NEVER;
    }
    return startNanos
        + Math.max(request.timeoutNanos(), queriesByOwner.isEmpty() ? 0 : replyTimeoutNanos);
  }

  /**
   * A read that polls for a version often ends with a recent query, or with one to an owner that
   * has answered the previous ones. Neither is a sign of a congested link.
   */
  void abandonQueries(long nowNanos) {
    queriesByOwner.forEach(
        (owner, queries) -> {
          if (!responsiveOwners.contains(owner)) {
            queries.abandonQueries(nowNanos - replyTimeoutNanos / 2, nowNanos);
          }
        });
  }

  void complete() {
    onResults.accept(Arrays.asList(results));
    if (largeRowBytes > 0) {
      memory.addBytes(-largeRowBytes);
    }
  }

  /** Returns true if {@code reply} answers the last pending query to {@code owner}. */
  private boolean removeQuery(TaskId owner, ReadReply reply) {
    PendingQueries queries = queriesByOwner.get(owner);
    if (queries == null || reply.indexes().isEmpty()) {
      return false;
    }
    queries.removeQuery(reply.indexes().getInt(0));
    if (queries.isEmpty() && unavailableCount > 0) {
      responsiveOwners.add(owner);
    }
    return queries.isEmpty() && queriesByOwner.remove(owner) != null;
  }

  /**
   * Large rows may take half of the pool. Every read gets one, so a single key is always answered.
   */
  private boolean tryReserveMemory(ReadResult result) {
    int sizeBytes = result.computeValueBytes();
    if (sizeBytes <= SMALL_ROW_BYTES) {
      return true;
    }
    if (largeRowBytes > 0 && largeRowBytes + sizeBytes > memory.getLimitBytes() / 2) {
      request.eviction().markOversized();
    }
    endsEarly |=
        largeRowBytes > 0 && memory.getUsedBytes() + sizeBytes > memory.getLimitBytes() / 2;
    if (!endsEarly) {
      largeRowBytes += sizeBytes;
      memory.addBytes(sizeBytes);
    }
    return !endsEarly;
  }

  private boolean mayHaveQueuedReply() {
    return !queriesByOwner.isEmpty() && remainingInboxPassCount > 0;
  }

  private boolean isAcceptable(ReadResult result) {
    return switch (result.status()) {
      case OK -> result.row()[RowLayout.VERSION] >= request.minimumVersion();
      case ABSENT -> request.minimumVersion() <= 0;
      case EXPIRED, ERASED, MERGE_FAILED -> true;
      case UNAVAILABLE -> false;
    };
  }
}
