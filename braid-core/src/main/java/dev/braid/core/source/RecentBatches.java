package dev.braid.core.source;

import dev.braid.core.connector.BatchChecksum;
import java.util.ArrayDeque;

/**
 * A sample of the Kafka batches that this epoch of a source has fetched, which is densest for the
 * latest ones. After a truncation they show whether the records just before it are those that the
 * source has read. See journal/bugs/skip-starts-after-replaced-records.md.
 */
final class RecentBatches {
  private static final int MAX_BATCH_COUNT = 256;

  private final ArrayDeque<BatchChecksum> batches = new ArrayDeque<>();

  /** Has no effect unless {@code batch} follows the last one. */
  void recordBatch(BatchChecksum batch) {
    if (batch.isNone()
        || (!batches.isEmpty() && batch.lastOffset() <= batches.getLast().lastOffset())) {
      return;
    }
    if (batches.size() == MAX_BATCH_COUNT) {
      for (int remaining = MAX_BATCH_COUNT / 2; remaining > 0; remaining--) {
        batches.removeFirst();
        batches.add(batches.removeFirst());
      }
    }
    batches.add(batch);
  }

  /** Returns the last batch that ends before {@code offset}, or {@link BatchChecksum#NONE}. */
  BatchChecksum findBatchBefore(long offset) {
    return batches.stream()
        .filter(batch -> batch.lastOffset() < offset)
        .reduce(BatchChecksum.NONE, (earlier, later) -> later);
  }
}
