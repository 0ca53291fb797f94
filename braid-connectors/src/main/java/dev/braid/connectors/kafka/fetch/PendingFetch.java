package dev.braid.connectors.kafka.fetch;

import dev.braid.connectors.kafka.client.Futures;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;

/** A reader's next fetch, while it waits to become part of a {@link BrokerFetch}. */
record PendingFetch(
    Prefetcher reader,
    Node broker,
    FetchPosition position,
    long creationNanos,
    FetchBudget.Reservation reservation,
    Runnable onSend,
    CompletableFuture<PartitionData> response) {

  /**
   * Reserves {@code byteCount}, or else runs {@code onRelease} when that may have become possible.
   */
  boolean tryReserve(int byteCount, Runnable onRelease) {
    if (reservation.tryGrow(byteCount, onRelease)) {
      return true;
    }
    if (reader.isReaderWaiting()) {
      reservation.maybeReclaimMemory();
    }
    return false;
  }

  void joinRequest(BrokerFetch request, int maxBytes) {
    Futures.handleOutcome(
        request.addPartition(position, maxBytes),
        response::complete,
        response::completeExceptionally);
    onSend.run();
  }
}
