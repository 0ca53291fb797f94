package dev.braid.benchmarks.probe;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cli.Json;
import dev.braid.cli.client.Credentials;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.Row;
import dev.braid.cli.pollenfeed.View;
import dev.braid.cli.pollenfeed.Violations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Reads all probe keys every 10 ms, through the live workers in turn, without waiting for earlier
 * replies. A failed read shows nothing, so its probes stay stale. It also checks that no read
 * returns less than one that had completed before it began (P2).
 */
public final class HttpPoller implements AutoCloseable {
  private static final Duration POLL_PERIOD = Duration.ofMillis(10);

  /** One recovering key delays its whole batch by the timeout, so most batches have a short one. */
  private static final Duration SHORT_READ_TIMEOUT = Duration.ofMillis(20);

  /** Some batches wait longer, so that a slow cluster is measured as slow, and not as down. */
  private static final Duration LONG_READ_TIMEOUT = Duration.ofMillis(500);

  /** A prime, so that every worker gets both kinds of batch. */
  private static final int LONG_READ_PERIOD = 7;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final ProbeKeys keys;
  private final ProbeTracker tracker;
  private final Violations violations;
  private final Supplier<List<URI>> liveWorkers;
  private final Credentials credentials = Credentials.ofEnvironment();
  private final HttpClient client = credentials.createHttpClient();
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final LongAdder failedRequestCount = new LongAdder();
  private int pollCount;

  public HttpPoller(
      ProbeKeys keys,
      ProbeTracker tracker,
      Violations violations,
      Supplier<List<URI>> liveWorkers) {
    this.keys = keys;
    this.tracker = tracker;
    this.violations = violations;
    this.liveWorkers = liveWorkers;
  }

  public void startPolling() {
    var unused =
        scheduler.scheduleAtFixedRate(
            this::pollViews, 0, POLL_PERIOD.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Returns the number of requests without a valid reply. Unavailable keys do not count. */
  public long getFailedRequestCount() {
    return failedRequestCount.sum();
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }

  private void pollViews() {
    List<URI> workers = liveWorkers.get();
    URI worker = workers.get(pollCount % workers.size());
    Duration timeout = pollCount++ % LONG_READ_PERIOD == 0 ? LONG_READ_TIMEOUT : SHORT_READ_TIMEOUT;
    for (View view : View.values()) {
      List<Integer> viewKeys = keys.listKeys(view);
      long[] earlierVersions = tracker.getVersions(view, viewKeys);
      var unused =
          client
              .sendAsync(
                  createRequest(worker, view, viewKeys, timeout),
                  HttpResponse.BodyHandlers.ofByteArray())
              .thenAccept(response -> acceptResponse(response, view, viewKeys, earlierVersions))
              .exceptionally(
                  failure -> {
                    failedRequestCount.increment();
                    return null;
                  });
    }
  }

  private HttpRequest createRequest(
      URI worker, View view, List<Integer> viewKeys, Duration timeout) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("timeout_ms", timeout.toMillis());
    viewKeys.stream().map(view::formatKey).forEach(body.putArray("keys")::add);
    String path =
        "/v1/jobs/%s/views/%s/batch-get".formatted(PollenfeedJob.NAME, view.getViewName());
    return credentials
        .startRequest(worker.resolve(path))
        .header("Content-Type", "application/json")
        .timeout(REQUEST_TIMEOUT)
        .POST(HttpRequest.BodyPublishers.ofString(body.toString()))
        .build();
  }

  private void acceptResponse(
      HttpResponse<byte[]> response, View view, List<Integer> viewKeys, long[] earlierVersions) {
    long arrivalNanos = System.nanoTime();
    if (response.statusCode() != HttpURLConnection.HTTP_OK) {
      failedRequestCount.increment();
      return;
    }
    List<KeyResult> results = parseResults(response.body());
    for (int index = 0; index < viewKeys.size(); index++) {
      int key = viewKeys.get(index);
      Row row = Row.ofResult(results.get(index));
      if (row.version() >= earlierVersions[index]) {
        tracker.acceptRow(view, key, row, arrivalNanos);
      } else if (!row.equals(Row.UNAVAILABLE)) {
        violations.addViolation(
            "%s returned version %d after version %d for %s"
                .formatted(
                    response.uri(), row.version(), earlierVersions[index], view.formatKey(key)));
      }
    }
  }

  private static List<KeyResult> parseResults(byte[] body) {
    try {
      return Json.MAPPER.readValue(body, BatchResponse.class).results();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private record BatchResponse(List<KeyResult> results) {}
}
