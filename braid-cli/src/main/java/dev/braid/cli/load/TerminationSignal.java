package dev.braid.cli.load;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Turns SIGINT and SIGTERM into a request that a command finishes its work. The JVM exits once the
 * command has called {@link #close}, or two minutes after the signal.
 */
public final class TerminationSignal implements AutoCloseable {
  private static final Duration MAX_EXIT_DELAY = Duration.ofMinutes(2);

  private final CompletableFuture<Boolean> request = new CompletableFuture<>();
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

  public TerminationSignal() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::delayExit, "termination"));
  }

  /** Makes the request after {@code delay}, unless a signal comes first. */
  public void requestAfter(Duration delay) {
    var unused = request.completeOnTimeout(true, delay.toMillis(), TimeUnit.MILLISECONDS);
  }

  public void runOnRequest(Runnable action) {
    var unused = request.thenRun(action);
  }

  /** Waits for at most {@code timeout}, and returns whether the request has been made. */
  public boolean awaitRequest(Duration timeout) {
    return request.copy().completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS).join();
  }

  @Override
  public void close() {
    completion.complete(true);
  }

  private void delayExit() {
    request.complete(true);
    completion.completeOnTimeout(false, MAX_EXIT_DELAY.toSeconds(), TimeUnit.SECONDS).join();
  }
}
