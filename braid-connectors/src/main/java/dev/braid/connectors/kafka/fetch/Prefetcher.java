package dev.braid.connectors.kafka.fetch;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.Retry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches on the client thread, a bounded amount ahead of a reader on another thread. */
final class Prefetcher {
  private static final Logger LOG = LoggerFactory.getLogger(Prefetcher.class);
  private static final int MAX_QUEUED_BYTES = 2_000_000;
  private static final int MAX_QUEUED_RESPONSES = 8;

  /** Without a backlog, trades up to this much freshness for fewer and larger fetches. */
  private static final long FETCH_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);
  private static final long REFUSAL_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private final ClientThread thread;
  private final PartitionFetcher fetcher;
  private final Executor loop;
  private final Runnable onAvailable;
  private volatile boolean isClosed;

  // The following fields are guarded by this.
  private final ArrayDeque<FetchedRecords> responses = new ArrayDeque<>();
  private long queuedBytes;
  private boolean isPaused;
  private boolean isReaderWaiting = true;
  private @Nullable PermanentFailureException failure;

  Prefetcher(ClientThread thread, PartitionFetcher fetcher, Executor loop, Runnable onAvailable) {
    this.thread = thread;
    this.fetcher = fetcher;
    this.loop = loop;
    this.onAvailable = onAvailable;
  }

  void startFetching() {
    thread.execute(this::fetchNextRange);
  }

  /** Returns the next response. A permanent failure is thrown after the responses before it. */
  synchronized @Nullable FetchedRecords pollRecords() {
    FetchedRecords records = responses.poll();
    if (records == null) {
      if (failure != null) {
        throw failure;
      }
      isReaderWaiting = true;
      return null;
    }
    queuedBytes -= records.sizeBytes();
    if (isPaused && !isFull()) {
      isPaused = false;
      startFetching();
    }
    return records;
  }

  void close() {
    isClosed = true;
  }

  String describePartition() {
    return fetcher.describePartition();
  }

  private void fetchNextRange() {
    long startNanos = System.nanoTime();
    Futures.handleOutcome(
        Retry.repeatAttempt(thread, WARNING_INTERVAL, this::attemptFetch),
        records -> handleRecords(records, startNanos),
        this::handleFailure);
  }

  private CompletableFuture<FetchedRecords> attemptFetch() {
    return isClosed
        ? CompletableFuture.failedFuture(new CancellationException("The reader is closed"))
        : fetcher.fetchRecords();
  }

  private synchronized void handleRecords(FetchedRecords records, long startNanos) {
    if (records.toOffset() > records.fromOffset()) {
      responses.add(records);
      queuedBytes += records.sizeBytes();
      notifyReader();
    }
    isPaused = isFull();
    if (!isPaused) {
      // All readers fetch at the same multiples of the interval, so that threads wake once for all.
      long nextNanos = (Math.floorDiv(startNanos, FETCH_INTERVAL_NANOS) + 1) * FETCH_INTERVAL_NANOS;
      long delayNanos = records.hasBacklog() ? 0 : nextNanos - System.nanoTime();
      thread.scheduleAction(delayNanos, this::fetchNextRange);
    }
  }

  private void handleFailure(Exception cause) {
    if (cause instanceof PermanentFailureException permanent) {
      recordFailure(permanent);
    } else if (!isClosed) {
      LOG.warn("Cannot fetch {}, retrying: {}", describePartition(), cause.toString());
      thread.scheduleAction(
          cause instanceof RetriableException ? 0 : REFUSAL_DELAY_NANOS, this::fetchNextRange);
    }
  }

  private synchronized void recordFailure(PermanentFailureException permanent) {
    failure = permanent;
    notifyReader();
  }

  private boolean isFull() {
    return queuedBytes >= MAX_QUEUED_BYTES || responses.size() >= MAX_QUEUED_RESPONSES;
  }

  private void notifyReader() {
    if (isReaderWaiting && !isClosed) {
      isReaderWaiting = false;
      loop.execute(
          () -> {
            if (!isClosed) {
              onAvailable.run();
            }
          });
    }
  }
}
