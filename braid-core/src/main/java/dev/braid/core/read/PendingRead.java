package dev.braid.core.read;

import dev.braid.core.plan.RowLayout;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The results that one read has so far, and its timers. */
final class PendingRead {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * A query without a reply is repeated after this time. The first one may outlast a shorter
   * timeout.
   */
  private static final long REPLY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final ReadRequest request;
  private final Consumer<List<ReadResult>> onResults;
  private final ReadResult[] results;
  private final long startNanos;
  private int unavailableCount;
  private int outstandingQueryCount;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long retryNanos;

  PendingRead(ReadRequest request, Consumer<List<ReadResult>> onResults, long nowNanos) {
    this.request = request;
    this.onResults = onResults;
    this.results = new ReadResult[request.keys().size()];
    this.startNanos = nowNanos;
    this.unavailableCount = results.length;
    Arrays.fill(results, ReadResult.UNAVAILABLE);
  }

  ReadRequest getRequest() {
    return request;
  }

  boolean isUnavailable(int index) {
    return results[index].status() == ReadResult.Status.UNAVAILABLE;
  }

  void recordQueries(int queryCount, long nowNanos) {
    outstandingQueryCount = queryCount;
    retryNanos = nowNanos + REPLY_TIMEOUT_NANOS;
  }

  void recordReply(ReadReply reply, long nowNanos) {
    for (int position = 0; position < reply.results().size(); position++) {
      int index = reply.indexes().getInt(position);
      if (isUnavailable(index) && isAcceptable(reply.results().get(position))) {
        results[index] = reply.results().get(position);
        unavailableCount--;
      }
    }
    if (--outstandingQueryCount == 0) {
      retryNanos = nowNanos + backoffNanos;
      backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    }
  }

  long getRetryNanos() {
    return retryNanos;
  }

  /** Returns when the read ends, which is in the past once every key has a result. */
  long getEndNanos() {
    if (unavailableCount == 0) {
      return startNanos;
    }
    return startNanos
        + Math.max(request.timeoutNanos(), outstandingQueryCount > 0 ? REPLY_TIMEOUT_NANOS : 0);
  }

  void complete() {
    onResults.accept(Arrays.asList(results));
  }

  private boolean isAcceptable(ReadResult result) {
    return switch (result.status()) {
      case OK -> result.row()[RowLayout.VERSION] >= request.minimumVersion();
      case ABSENT -> request.minimumVersion() <= 0;
      case EXPIRED -> true;
      case UNAVAILABLE -> false;
    };
  }
}
