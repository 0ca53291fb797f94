package dev.braid.server.api;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Lets a poll's request outlive the poll, and sends that node no other until it has ended. The TLS
 * handshakes with thousands of workers take longer than a poll, so each poll would otherwise abort
 * them, and the next would start them again.
 */
final class PollGate {
  private final Duration pollTimeout;
  private final Map<String, CompletableFuture<?>> overdueRequestsByUrl = new ConcurrentHashMap<>();

  PollGate(Duration pollTimeout) {
    this.pollTimeout = pollTimeout;
  }

  /** The result is empty if the node is overdue, or does not reply within the poll's timeout. */
  <T> CompletableFuture<Optional<T>> pollNode(String url, Supplier<CompletableFuture<T>> sender) {
    if (overdueRequestsByUrl.containsKey(url)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CompletableFuture<T> request = sender.get();
    return request
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), pollTimeout.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete(
            (reply, failure) -> {
              if (!request.isDone()) {
                overdueRequestsByUrl.put(url, request);
                var unused =
                    request.whenComplete(
                        (late, cause) -> overdueRequestsByUrl.remove(url, request));
              }
            });
  }
}
