package dev.braid.connectors.kafka.topic;

import dev.braid.connectors.kafka.client.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shares one request among its callers, and reuses a successful result for a limited time. */
final class CachedRequest<T> {
  private final long maxAgeNanos;
  private final Supplier<CompletableFuture<T>> request;
  private @Nullable CompletableFuture<T> result;
  private long requestNanos;

  CachedRequest(Duration maxAge, Supplier<CompletableFuture<T>> request) {
    this.maxAgeNanos = maxAge.toNanos();
    this.request = request;
  }

  CompletableFuture<T> requestResult() {
    long nowNanos = System.nanoTime();
    if (result == null
        || result.isCompletedExceptionally()
        || (result.isDone() && nowNanos - requestNanos > maxAgeNanos)) {
      requestNanos = nowNanos;
      result = Futures.startOperation(request);
    }
    return result;
  }

  void invalidateResult() {
    if (result != null && result.isDone()) {
      result = null;
    }
  }
}
