package dev.braid.connectors.kafka.topic;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps at most one request in flight, so that a slow broker accumulates no queue. Callers share
 * only an unsent request, whose response is at least as new as their call.
 */
final class QueuedRequest {
  private final Supplier<CompletableFuture<Void>> request;
  private CompletableFuture<Void> predecessor = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> lastResult = predecessor;

  QueuedRequest(Supplier<CompletableFuture<Void>> request) {
    this.request = request;
  }

  CompletableFuture<Void> enqueueRequest() {
    if (predecessor.isDone()) {
      predecessor = lastResult;
      lastResult = predecessor.exceptionally(failure -> null).thenCompose(ignored -> request.get());
    }
    return lastResult;
  }
}
