package dev.braid.server.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps at most one of its queries in a loop's inbox, so that a message to that loop waits for one
 * query, however many are pending. It is thread-safe.
 */
public final class SerialQueries {
  private final EventLoop loop;
  private CompletableFuture<?> lastCompletion = CompletableFuture.completedFuture(null);

  public SerialQueries(EventLoop loop) {
    this.loop = loop;
  }

  /** Evaluates {@code query} on the loop, after all earlier queries. */
  public synchronized <T> CompletableFuture<T> submitQuery(Supplier<T> query) {
    CompletableFuture<T> result = lastCompletion.thenCompose(ignored -> loop.submitQuery(query));
    // Unlike result, this future does not retain the query's value.
    lastCompletion = result.thenRun(() -> {});
    return result;
  }
}
