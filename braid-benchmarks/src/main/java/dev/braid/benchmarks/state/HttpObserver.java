package dev.braid.benchmarks.state;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.pollenfeed.Violations;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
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
  private final Violations violations;
  private final Supplier<List<URI>> liveWorkers;
  private final Set<Read> waitingReads = ConcurrentHashMap.newKeySet();
  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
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

  /**
   * A wait for an account's row.
   *
   * @param eventCount the events that the row must cover; 0 for a read of the old totals
   */
  record Read(int rank, int eventCount, long startNanos) {}

  record Sample(Read read, long endNanos) {}

  HttpObserver(AccountJob job, Violations violations, Supplier<List<URI>> liveWorkers) {
    this.job = job;
    this.violations = violations;
    this.liveWorkers = liveWorkers;
    var unused =
        scheduler.scheduleAtFixedRate(
            this::startPoll, 0, POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Thread-safe. */
  void startRead(int rank, int eventCount) {
    waitingReads.add(new Read(rank, eventCount, System.nanoTime()));
  }

  /** Waits for all reads. One that does not end is a violation. */
  List<Sample> finishReads(Duration timeout) {
    if (!new Deadline(timeout).waitUntil(waitingReads::isEmpty)) {
      violations.addViolation(waitingReads.size() + " reads got no current row in " + timeout);
    }
    close();
    return List.copyOf(samples);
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
        waitingReads.stream().filter(read -> nowNanos - read.startNanos() < maxAgeNanos).toList();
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
        acceptRow(reads.get(index), parseResult(results.get(index)), arrivalNanos);
      }
    }
  }

  private void acceptRow(Read read, Totals row, long arrivalNanos) {
    long coveredCount = job.countCoveredEvents(read.rank(), row);
    if (coveredCount < 0) {
      violations.addViolation("HTTP has the wrong " + row + " for " + job.formatKey(read.rank()));
      waitingReads.remove(read);
    } else if (coveredCount >= read.eventCount() && waitingReads.remove(read)) {
      samples.add(new Sample(read, arrivalNanos));
    }
  }
}
