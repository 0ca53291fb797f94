package dev.braid.benchmarks.state;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.benchmarks.state.ReadChecker.Read;
import dev.braid.benchmarks.state.ReadChecker.Sample;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.pollenfeed.Violations;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Polls keys over HTTP until their rows cover enough events, and checks every answer. All waiting
 * keys are read in one batch every 10 ms, without waiting for earlier replies.
 */
final class HttpObserver implements AutoCloseable {
  private static final long POLL_PERIOD_MILLIS = 10;
  private static final int MAX_RUNNING_POLLS = 32;

  /** A key that has waited this long is read only in one of {@link #SLOW_POLL_PERIOD} polls. */
  private static final long SLOW_POLL_AGE_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final int SLOW_POLL_PERIOD = 20;

  private final AccountJob job;
  private final ReadChecker checker;
  private final Supplier<List<URI>> liveWorkers;
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService pollers =
      new ThreadPoolExecutor(
          0,
          MAX_RUNNING_POLLS,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          new ThreadPoolExecutor.DiscardPolicy());
  private int pollCount;

  HttpObserver(AccountJob job, Violations violations, Supplier<List<URI>> liveWorkers) {
    this.job = job;
    this.checker = new ReadChecker(job, violations);
    this.liveWorkers = liveWorkers;
    var unused =
        scheduler.scheduleAtFixedRate(
            this::startPoll, 0, POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Thread-safe. */
  void startRead(int rank, int eventCount) {
    checker.addRead(new Read(rank, eventCount, System.nanoTime()));
  }

  /** Waits for all reads. One that does not end is a violation. */
  List<Sample> finishReads(Duration timeout) {
    new Deadline(timeout).waitUntil(() -> checker.listWaitingReads().isEmpty());
    close();
    return checker.finishReads();
  }

  /** Returns the row of an available key. */
  static Totals parseResult(KeyResult result) {
    JsonNode row = result.row();
    return row == null ? Totals.ABSENT : Totals.parseRow(row);
  }

  static boolean isUnavailable(KeyResult result) {
    return result.status().equals("unavailable");
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
    pollers.shutdown();
  }

  private void startPoll() {
    long maxAgeNanos = pollCount % SLOW_POLL_PERIOD == 0 ? Long.MAX_VALUE : SLOW_POLL_AGE_NANOS;
    long nowNanos = System.nanoTime();
    List<Read> reads =
        checker.listWaitingReads().stream()
            .filter(read -> nowNanos - read.startNanos() < maxAgeNanos)
            .toList();
    List<URI> workers = liveWorkers.get();
    URI worker = workers.get(pollCount++ % workers.size());
    pollers.execute(() -> pollReads(worker, reads));
  }

  private void pollReads(URI worker, List<Read> reads) {
    List<String> keys = reads.stream().map(read -> job.formatKey(read.rank())).toList();
    List<KeyResult> results;
    try {
      results =
          new BraidClient(List.of(worker))
              .getRows(AccountJob.NAME, AccountJob.VIEW, keys, Duration.ZERO);
    } catch (ApiException failedRead) {
      // The keys stay stale.
      return;
    }
    long arrivalNanos = System.nanoTime();
    for (int index = 0; index < reads.size(); index++) {
      if (!isUnavailable(results.get(index))) {
        checker.acceptRow(reads.get(index), parseResult(results.get(index)), arrivalNanos);
      }
    }
  }
}
