package dev.braid.connectors.kafka.fetch;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.BatchChecksum;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Finds a transaction whose marker Kafka has lost (KAFKA-20734), and which therefore gets the
 * outcome of its producer's next one. A producer raises its epoch only after a marker, and with
 * {@code transaction.version=2} after each. See journal/bugs/kafka-exposes-aborted-records.md.
 */
final class LostMarkerCheck {
  /** The batches in {@code [fromOffset, toOffset)} that no marker has followed yet. */
  private record OpenTransaction(short producerEpoch, long fromOffset, long toOffset) {}

  /** By producer id, the open transactions at the reader's position. */
  private final Map<Long, OpenTransaction> openTransactions = new HashMap<>();

  /**
   * Returns the offset up to which {@code response} may be read, and throws if that is {@code
   * fromOffset}. The failure's range covers all such transactions that the response shows.
   */
  long findReadLimit(PartitionData response, long fromOffset) {
    Map<Long, OpenTransaction> transactions = new HashMap<>(openTransactions);
    long lostFromOffset = Long.MAX_VALUE;
    long lostToOffset = 0;
    for (RecordBatch batch : FetchResponse.recordsOrFail(response).batches()) {
      // A reader that starts within a batch may follow a skip of this very loss.
      OpenTransaction previous =
          batch.isTransactional() && batch.baseOffset() >= fromOffset
              ? applyBatch(transactions, batch)
              : null;
      if (previous != null
          && !batch.isControlBatch()
          && previous.producerEpoch() < batch.producerEpoch()) {
        lostFromOffset = Math.min(lostFromOffset, previous.fromOffset());
        lostToOffset = Math.max(lostToOffset, previous.toOffset());
      }
    }
    if (lostFromOffset <= fromOffset) {
      // A later reader would not see the batches before fromOffset, so that loss must stay stored.
      throw new PermanentFailureException(
          ("Kafka has lost the marker of a transaction between offsets %d and %d, so its records"
                  + " may be aborted or committed. Kafka 4.3 and 4.4.0 have this fault (KAFKA-20734)")
              .formatted(lostFromOffset, lostToOffset - 1),
          lostFromOffset == fromOffset
              ? Diagnosis.ofRange(Diagnosis.Kind.UNREADABLE, fromOffset, lostToOffset)
              : BatchChecksum.diagnoseUnlocatedLoss(fromOffset));
    }
    return lostFromOffset;
  }

  /**
   * Declares that the reader has passed the batches of {@code response} before {@code toOffset}.
   */
  void recordResponse(PartitionData response, long toOffset) {
    for (RecordBatch batch : FetchResponse.recordsOrFail(response).batches()) {
      if (batch.lastOffset() >= toOffset) {
        return;
      }
      if (batch.isTransactional()) {
        var unused = applyBatch(openTransactions, batch);
      }
    }
  }

  /** Returns the transaction that the producer of {@code batch} had open before it. */
  private static @Nullable OpenTransaction applyBatch(
      Map<Long, OpenTransaction> transactions, RecordBatch batch) {
    OpenTransaction previous = transactions.remove(batch.producerId());
    if (!batch.isControlBatch()) {
      long fromOffset =
          previous != null && previous.producerEpoch() == batch.producerEpoch()
              ? previous.fromOffset()
              : batch.baseOffset();
      transactions.put(
          batch.producerId(),
          new OpenTransaction(batch.producerEpoch(), fromOffset, batch.nextOffset()));
    }
    return previous;
  }
}
