package dev.braid.connectors.kafka.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.RetriableException;

/** Repeats an attempt on the client thread while it fails with a {@link RetriableException}. */
public final class Retry<T> {
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  private final ClientThread client;
  private final long timeoutNanos;
  private final long minDelayNanos;
  private final Supplier<CompletableFuture<T>> attempt;
  private final long startNanos = System.nanoTime();
  private final CompletableFuture<T> result = new CompletableFuture<>();

  private Retry(
      ClientThread client,
      Duration timeout,
      long minDelayNanos,
      Supplier<CompletableFuture<T>> attempt) {
    this.client = client;
    this.timeoutNanos = timeout.toNanos();
    this.minDelayNanos = Math.max(MIN_DELAY_NANOS, minDelayNanos);
    this.attempt = attempt;
  }

  /** Returns the first result, or the first failure that is final or comes after the timeout. */
  public static <T> CompletableFuture<T> repeatAttempt(
      ClientThread client, Duration timeout, Supplier<CompletableFuture<T>> attempt) {
    return repeatAttempt(client, timeout, MIN_DELAY_NANOS, attempt);
  }

  /** Like the method above, for a cause that is known to last about {@code minDelayNanos}. */
  public static <T> CompletableFuture<T> repeatAttempt(
      ClientThread client,
      Duration timeout,
      long minDelayNanos,
      Supplier<CompletableFuture<T>> attempt) {
    Retry<T> retry = new Retry<>(client, timeout, minDelayNanos, attempt);
    retry.startAttempt();
    return retry.result;
  }

  private void startAttempt() {
    Futures.handleOutcome(Futures.startOperation(attempt), result::complete, this::handleFailure);
  }

  private void handleFailure(Exception failure) {
    long elapsedNanos = System.nanoTime() - startNanos;
    if (failure instanceof RetriableException && elapsedNanos < timeoutNanos) {
      // The delay adds at most a quarter to the time for which the cause lasts.
      long delayNanos = Math.min(Math.max(minDelayNanos, elapsedNanos / 4), MAX_DELAY_NANOS);
      client.scheduleAction(delayNanos, this::startAttempt);
    } else {
      result.completeExceptionally(failure);
    }
  }
}
