package dev.braid.connectors.kafka.fetch;

import dev.braid.connectors.kafka.client.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;

/**
 * A reader's next fetch, while it waits to become part of a {@link BrokerFetch}.
 *
 * @param maxReaderCount how many readers may share the request
 * @param expectedBytes the size of the response if it is expected to be large, or else zero
 */
record PendingFetch(
    Prefetcher reader,
    FetchPosition position,
    long creationNanos,
    int maxReaderCount,
    int expectedBytes,
    FetchBudget.Reservation reservation,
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

  /**
   * Like {@link #tryReserve(int, Runnable)}, and also admits the large response that is expected
   * for {@code request}.
   */
  boolean tryReserve(BrokerFetch request, int byteCount, Runnable onRelease) {
    if (expectedBytes == 0) {
      return tryReserve(byteCount, onRelease);
    }
    // The transfer covers the response, so the account only has to be below its limit.
    if (!tryReserve(0, onRelease)) {
      return false;
    }
    if (request.tryStartTransfer(List.of(reader.getShare()), expectedBytes)) {
      return true;
    }
    if (reader.isReaderWaiting()) {
      reader.getShare().requestLargeRelease(onRelease);
    }
    return false;
  }

  void joinRequest(BrokerFetch request, int maxBytes) {
    request.addReader(reader.getShare(), maxReaderCount);
    Futures.handleOutcome(
        request.addPartition(position, maxBytes),
        response::complete,
        failure -> {
          reader.setLastReaderCount(request.getReaderCount());
          response.completeExceptionally(failure);
        });
  }
}
