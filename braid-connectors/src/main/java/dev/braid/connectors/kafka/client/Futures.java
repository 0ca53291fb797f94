package dev.braid.connectors.kafka.client;

import dev.braid.base.runtime.Callback;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Combines futures, and converts between them, callbacks and Kafka's error codes. */
public final class Futures {
  private static final Logger LOG = LoggerFactory.getLogger(Futures.class);

  private Futures() {}

  /** Passes the outcome to one of the consumers, on the thread that completes {@code future}. */
  public static <T> void handleOutcome(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    CompletableFuture<T> unused =
        future.whenComplete(
            (result, failure) -> {
              try {
                if (failure == null) {
                  onSuccess.accept(result);
                } else {
                  onFailure.accept(unwrapFailure(failure));
                }
              } catch (RuntimeException unexpected) {
                LOG.error("Unexpected failure in a Kafka response handler", unexpected);
              }
            });
  }

  /** Passes the outcome to {@code callback} on {@code loop}. */
  public static <T> void deliverOutcome(
      CompletableFuture<T> future, Executor loop, Callback<T> callback) {
    handleOutcome(
        future,
        result -> loop.execute(() -> callback.handleSuccess(result)),
        failure -> loop.execute(() -> callback.handleFailure(failure)));
  }

  /** Runs {@code operation} for its side effects; a later, repeated one reports any failure. */
  public static void ignoreOutcome(CompletableFuture<?> operation) {
    handleOutcome(operation, result -> {}, failure -> LOG.debug("Ignored a failure", failure));
  }

  /** Starts {@code operation}, and turns an exception that it throws into a failed future. */
  public static <T> CompletableFuture<T> startOperation(Supplier<CompletableFuture<T>> operation) {
    try {
      return operation.get();
    } catch (RuntimeException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  /** Returns the results once every future has completed. It fails if any of them did. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(ignored -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Returns the first result. If every future fails, a final failure outranks a retriable one. */
  public static <T> CompletableFuture<T> selectFirstSuccess(List<CompletableFuture<T>> futures) {
    CompletableFuture<T> first = new CompletableFuture<>();
    List<Exception> failures = new ArrayList<>();
    for (CompletableFuture<T> future : futures) {
      handleOutcome(
          future,
          first::complete,
          failure -> {
            failures.add(failure instanceof RetriableException ? failures.size() : 0, failure);
            if (failures.size() == futures.size()) {
              first.completeExceptionally(failures.get(0));
            }
          });
    }
    return first;
  }

  /** Throws Kafka's exception for {@code errorCode}, with {@code subject} in its message. */
  public static void checkErrorCode(short errorCode, Object subject) {
    Errors error = Errors.forCode(errorCode);
    if (error == Errors.UNKNOWN_LEADER_EPOCH) {
      throw error.exception(
          ("Kafka answered %s for %s: the leader epoch is lower than before. If that lasts, Kafka was"
                  + " restored from an older copy, and may have lost records")
              .formatted(error, subject));
    }
    if (error != Errors.NONE) {
      throw error.exception(
          "Kafka answered %s for %s: %s".formatted(error, subject, error.message()));
    }
  }

  public static Exception unwrapFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    return cause instanceof Exception exception ? exception : new CompletionException(cause);
  }
}
