package dev.braid.server.api;

import dev.braid.base.runtime.Callback;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.coordinator.OperationException;
import dev.braid.server.http.HttpException;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SerialQueries;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Calls a coordinator on its loop. Results complete on {@code executor}, because that loop plans
 * recoveries and must not format replies.
 */
public record CoordinatorAccess(
    Coordinator coordinator, EventLoop loop, Executor executor, SerialQueries queries) {
  public CoordinatorAccess(Coordinator coordinator, EventLoop loop, Executor executor) {
    this(coordinator, loop, executor, new SerialQueries(loop));
  }

  /**
   * Evaluates {@code query}, or fails with 503 while the coordinator is not ready or is cut off.
   */
  <T> CompletableFuture<T> submitQuery(Function<Coordinator, T> query) {
    return queries
        .submitQuery(
            () ->
                coordinator.isReady()
                        && coordinator.isClusterEstablished()
                        && !coordinator.isCutOff()
                    ? Optional.of(query.apply(coordinator))
                    : Optional.<T>empty())
        .thenApplyAsync(
            result ->
                result.orElseThrow(
                    () -> HttpException.ofUnavailable("the coordinator is not ready")),
            executor);
  }

  <T> CompletableFuture<T> runOperation(BiConsumer<Coordinator, Callback<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Callback<T> callback =
        Callback.of(
            value -> executor.execute(() -> result.complete(value)),
            failure -> executor.execute(() -> result.completeExceptionally(mapFailure(failure))));
    loop.execute(() -> operation.accept(coordinator, callback));
    return result;
  }

  private static Exception mapFailure(Exception failure) {
    if (!(failure instanceof OperationException refusal)) {
      return failure;
    }
    String message = String.valueOf(refusal.getMessage());
    return switch (refusal.getReason()) {
      case NOT_FOUND -> HttpException.ofNotFound(message);
      case CONFLICT -> HttpException.ofConflict(message);
      case UNAVAILABLE -> HttpException.ofUnknownOutcome(message);
    };
  }
}
