package dev.braid.connectors.kafka.topic;

import dev.braid.connectors.kafka.client.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shares one request among its callers, and reuses a successful result for a limited time. */
final class CachedRequest<T> {
  private final Supplier<CompletableFuture<T>> request;
  private @Nullable CompletableFuture<T> result;
  private long requestNanos;

  CachedRequest(Supplier<CompletableFuture<T>> request) {
    this.request = request;
  }

  CompletableFuture<T> requestResult(Duration maxAge) {
    if (result == null || result.isCompletedExceptionally() || isOlderThan(maxAge)) {
      requestNanos = System.nanoTime();
      result = Futures.startOperation(request);
    }
    return result;
  }

  /** Returns true if no request is in progress, and the last one began over {@code age} ago. */
  boolean isOlderThan(Duration age) {
    return (result == null || result.isDone()) && System.nanoTime() - requestNanos > age.toNanos();
  }

  void invalidateResult() {
    if (result != null && result.isDone()) {
      result = null;
    }
  }
}
