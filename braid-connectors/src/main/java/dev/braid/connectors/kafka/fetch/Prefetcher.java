package dev.braid.connectors.kafka.fetch;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.RequestClass;
import dev.braid.connectors.kafka.client.Retry;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.InputStall;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.ThrottlingQuotaExceededException;
import org.apache.kafka.common.errors.UnknownLeaderEpochException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches on the client thread, ahead of a reader on another thread as far as the budget permits.
 */
final class Prefetcher {
  private static final Logger LOG = LoggerFactory.getLogger(Prefetcher.class);
  private static final int MAX_QUEUED_BYTES = 2_000_000;
  private static final int MAX_QUEUED_RESPONSES = 8;

  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);
  private static final long REFUSAL_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  /** Records, and the reservation that the reader releases once it has read them. */
  record Response(FetchedRecords records, FetchBudget.Reservation reservation) {}

  private final ClientThread thread;
  private final FetchScheduler scheduler;
  private final FetchBudget.Share share;
  private final PartitionFetcher fetcher;
  private final Runnable onAvailable;
  private volatile boolean isClosed;
  private volatile long lastStableOffset;

  // The following fields are for the client thread only.
  private RequestClass fetchClass = RequestClass.CATCH_UP_FETCH;
  private final FetchSize fetchSize = new FetchSize();
  private final HedgedFetcher replicas;
  private final ReaderLagLog lagLog;
  private long lastServedNanos = System.nanoTime();
  private long fetchStartNanos = lastServedNanos;
  private long lastFetchNanos;

  /** Whether the current fetch has waited longer for the reader than the last one took. */
  private boolean wasPaused;

  // The following fields are guarded by this.
  private final ArrayDeque<Response> responses = new ArrayDeque<>();
  private long queuedBytes;
  private boolean isPaused;
  private boolean isReaderWaiting = true;
  private @Nullable PermanentFailureException failure;
  private @Nullable Exception transientFailure;
  private long stallStartNanos;
  private long notificationNanos;

  /** {@code onAvailable} runs on the client thread. */
  Prefetcher(
      FetchScheduler scheduler,
      FetchBudget.Share share,
      PartitionFetcher fetcher,
      Runnable onAvailable) {
    this.thread = scheduler.getThread();
    this.scheduler = scheduler;
    this.share = share;
    this.fetcher = fetcher;
    this.onAvailable = onAvailable;
    this.replicas = new HedgedFetcher(new ScheduledFetches(), share, fetcher::listFollowers);
    this.lagLog = new ReaderLagLog(fetcher.describePartition());
  }

  void startFetching() {
    thread.execute(
        () -> {
          long nowNanos = System.nanoTime();
          wasPaused = nowNanos - fetchStartNanos > lastFetchNanos;
          fetchStartNanos = nowNanos;
          fetchNextRange();
        });
  }

  /** Returns the next response. A permanent failure is thrown after the responses before it. */
  synchronized @Nullable Response pollResponse() {
    Response response = responses.poll();
    if (response == null) {
      if (failure != null) {
        throw failure;
      }
      isReaderWaiting = true;
      return null;
    }
    queuedBytes -= response.records().sizeBytes();
    if (isPaused && !isFull()) {
      isPaused = false;
      startFetching();
    }
    return response;
  }

  /** Returns the checksum of the last batch that has not been polled, if there is one. */
  synchronized BatchChecksum getLastChecksum() {
    return responses.isEmpty() ? BatchChecksum.NONE : responses.getLast().records().lastChecksum();
  }

  synchronized @Nullable InputStall findStall() {
    if (transientFailure == null) {
      return null;
    }
    return new InputStall(
        classifyFailure(transientFailure),
        System.nanoTime() - stallStartNanos,
        String.valueOf(transientFailure.getMessage()));
  }

  /** Returns true if the reader has had the time to poll a response, and has not done so. */
  synchronized boolean hasUnreadResponses() {
    return !responses.isEmpty()
        && System.nanoTime() - notificationNanos >= FetchBudget.MAX_IDLE_NANOS;
  }

  /** Returns true if the reader has asked for records, and there are none. */
  synchronized boolean isReaderWaiting() {
    return isReaderWaiting;
  }

  synchronized void close() {
    isClosed = true;
    responses.forEach(response -> response.reservation().release());
    responses.clear();
  }

  boolean isClosed() {
    return isClosed;
  }

  long getLastStableOffset() {
    return lastStableOffset;
  }

  FetchBudget.Share getShare() {
    return share;
  }

  FetchSize getFetchSize() {
    return fetchSize;
  }

  /** Returns when a fetch last brought records, or else when the reader was opened. */
  long getLastServedNanos() {
    return lastServedNanos;
  }

  private void fetchNextRange() {
    Futures.handleOutcome(
        Retry.repeatAttempt(thread, WARNING_INTERVAL, this::attemptFetch),
        this::handleResponse,
        this::handleFailure);
  }

  private CompletableFuture<Response> attemptFetch() {
    if (isClosed) {
      return CompletableFuture.failedFuture(new CancellationException("The reader is closed"));
    }
    AtomicReference<HedgedFetcher.Response> received = new AtomicReference<>();
    return fetcher
        .fetchRecords(
            position ->
                replicas
                    .fetchPartition(fetchClass, position)
                    .thenApply(
                        response -> {
                          received.set(response);
                          return response.data();
                        }))
        .thenApply(records -> recordResponse(records, Objects.requireNonNull(received.get())))
        .whenComplete(
            (response, cause) -> {
              if (cause != null) {
                Optional.ofNullable(received.get()).ifPresent(failed -> failed.memory().release());
                recordStall(Futures.unwrapFailure(cause));
              }
            });
  }

  private Response recordResponse(FetchedRecords records, HedgedFetcher.Response response) {
    long stableOffset = response.data().lastStableOffset();
    lastStableOffset = stableOffset;
    fetchSize.recordResponse(records, stableOffset, wasPaused);
    lagLog.recordResponse(response.broker(), records, stableOffset, fetchStartNanos);
    return new Response(records, response.memory());
  }

  private synchronized void handleResponse(Response response) {
    FetchedRecords records = response.records();
    transientFailure = null;
    if (records.toOffset() > records.fromOffset() && !isClosed) {
      response.reservation().setSize(records.sizeBytes());
      responses.add(response);
      queuedBytes += records.sizeBytes();
      lastServedNanos = System.nanoTime();
      notifyReader();
    } else {
      response.reservation().release();
    }
    fetchClass = selectNextClass(records);
    isPaused = isFull();
    lastFetchNanos = System.nanoTime() - fetchStartNanos;
    fetchStartNanos += lastFetchNanos;
    wasPaused = false;
    if (!isPaused) {
      fetchNextRange();
    }
  }

  private RequestClass selectNextClass(FetchedRecords records) {
    if (!records.hasBacklog() && !fetchSize.isEnlarged()) {
      return RequestClass.LIVE_FETCH;
    }
    return fetchClass == RequestClass.LIVE_FETCH
        ? RequestClass.CATCH_UP_FETCH
        : RequestClass.BACKLOG_FETCH;
  }

  private synchronized void recordStall(Exception cause) {
    if (transientFailure == null) {
      stallStartNanos = System.nanoTime();
    }
    transientFailure = cause instanceof PermanentFailureException ? null : cause;
  }

  static InputStall.Cause classifyFailure(Exception cause) {
    if (cause instanceof ThrottlingQuotaExceededException) {
      return InputStall.Cause.THROTTLED;
    }
    return cause instanceof RetriableException && !(cause instanceof UnknownLeaderEpochException)
        ? InputStall.Cause.UNREACHABLE
        : InputStall.Cause.REFUSED;
  }

  private void handleFailure(Exception cause) {
    if (cause instanceof PermanentFailureException permanent) {
      recordFailure(permanent);
    } else if (!isClosed) {
      LOG.warn("Cannot fetch {}, retrying: {}", fetcher.describePartition(), cause.toString());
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
      notificationNanos = System.nanoTime();
      onAvailable.run();
    }
  }

  private final class ScheduledFetches implements HedgedFetcher.Environment {
    @Override
    public long getNanos() {
      return System.nanoTime();
    }

    @Override
    public void scheduleAction(long delayNanos, Runnable action) {
      thread.scheduleAction(delayNanos, action);
    }

    @Override
    public CompletableFuture<PartitionData> enqueueFetch(
        RequestClass requestClass,
        Node broker,
        FetchPosition position,
        FetchBudget.Reservation memory,
        Runnable onSend) {
      PendingFetch fetch =
          new PendingFetch(
              Prefetcher.this,
              broker,
              position,
              getNanos(),
              memory,
              onSend,
              new CompletableFuture<>());
      scheduler.enqueueFetch(requestClass, fetch);
      return fetch.response();
    }
  }
}
