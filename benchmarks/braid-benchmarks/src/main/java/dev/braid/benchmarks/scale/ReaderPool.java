package dev.braid.benchmarks.scale;

import dev.braid.cli.CommandException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.pollenfeed.View;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Spreads reads over workers in turn. It avoids those that are slow or have failed, so that a lost
 * reader does not occupy the threads that poll, which would count as staleness. Thread-safe.
 */
final class ReaderPool {
  /** A recovering key delays its whole batch by this, which the other keys' times then include. */
  static final Duration READ_TIMEOUT = Duration.ofMillis(100);

  private static final long FAILURE_BACKOFF_MILLIS = 30_000;

  /** {@code results} is empty if the request to the worker {@code origin} failed. */
  record Reply(String origin, List<KeyResult> results) {}

  /** Sends one request to a worker, or throws {@link CommandException}. */
  interface RowClient {
    List<KeyResult> getRows(View view, List<String> keys, Duration timeout);
  }

  private static final class Reader {
    final String origin;
    final RowClient client;
    int openRequestCount;
    long lastRequestNumber;
    long backoffEndMillis;

    Reader(String origin, RowClient client) {
      this.origin = origin;
      this.client = client;
    }
  }

  private final List<Reader> readers;
  private long requestCount;
  private long failedRequestCount;

  ReaderPool(List<URI> workers, Function<URI, RowClient> clientFactory) {
    readers =
        workers.stream()
            .map(url -> new Reader(url.getAuthority(), clientFactory.apply(url)))
            .toList();
  }

  static ReaderPool forJob(String jobName, List<URI> workers) {
    return new ReaderPool(
        workers,
        url -> {
          BraidClient client = new BraidClient(List.of(url));
          return (view, keys, timeout) ->
              client.getRows(jobName, view.getViewName(), keys, timeout);
        });
  }

  Reply readRows(View view, List<String> keys) {
    return readRows(view, keys, READ_TIMEOUT);
  }

  Reply readRows(View view, List<String> keys, Duration timeout) {
    Reader reader = acquireReader();
    boolean hasFailed = false;
    try {
      return new Reply(reader.origin, reader.client.getRows(view, keys, timeout));
    } catch (CommandException failure) {
      hasFailed = true;
      return new Reply(reader.origin, List.of());
    } finally {
      releaseReader(reader, hasFailed);
    }
  }

  synchronized String describeRequests() {
    return "%d reads through %d workers, of which %d failed"
        .formatted(requestCount, readers.size(), failedRequestCount);
  }

  private synchronized Reader acquireReader() {
    long nowMillis = System.currentTimeMillis();
    Reader selected =
        Collections.min(
            readers,
            Comparator.comparing((Reader reader) -> reader.backoffEndMillis > nowMillis)
                .thenComparingInt(reader -> reader.openRequestCount)
                .thenComparingLong(reader -> reader.lastRequestNumber));
    selected.openRequestCount++;
    selected.lastRequestNumber = ++requestCount;
    return selected;
  }

  private synchronized void releaseReader(Reader reader, boolean hasFailed) {
    reader.openRequestCount--;
    if (hasFailed) {
      failedRequestCount++;
      reader.backoffEndMillis = System.currentTimeMillis() + FAILURE_BACKOFF_MILLIS;
    }
  }
}
