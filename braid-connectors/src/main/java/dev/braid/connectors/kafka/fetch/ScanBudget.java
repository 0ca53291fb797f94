package dev.braid.connectors.kafka.fetch;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.RequestClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;

/**
 * Makes the fetches of one scan of a result topic count toward the worker's {@link FetchBudget}.
 */
public final class ScanBudget implements AutoCloseable {
  /** An account calls back only one waiter, and a job can have many scans. So they poll. */
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();

  private final ClientThread thread;
  private final FetchBudget.Share share;

  public ScanBudget(ClientThread thread, FetchBudget budget, int jobId) {
    this.thread = thread;
    this.share = budget.openShare(jobId, () -> {});
  }

  /**
   * Starts {@code fetchAndRead} on the client thread once the budget has room for a full response,
   * and holds that memory until its result completes. Its argument corrects the reserved size.
   */
  public <T> CompletableFuture<T> runWithReservation(
      Function<IntConsumer, CompletableFuture<T>> fetchAndRead) {
    FetchBudget.Reservation reservation = share.createReservation(RequestClass.SCAN_FETCH);
    CompletableFuture<IntConsumer> granted = new CompletableFuture<>();
    pollReservation(reservation, granted);
    return granted
        .thenCompose(fetchAndRead)
        .whenComplete((result, failure) -> reservation.release());
  }

  @Override
  public void close() {
    share.close();
  }

  private void pollReservation(
      FetchBudget.Reservation reservation, CompletableFuture<IntConsumer> granted) {
    if (reservation.tryGrow(PartitionFetcher.MAX_FETCH_BYTES, () -> {})) {
      granted.complete(reservation::setSize);
    } else {
      thread.scheduleAction(POLL_INTERVAL_NANOS, () -> pollReservation(reservation, granted));
    }
  }
}
