package dev.braid.core.source;

import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.job.JobOffsets;
import java.util.ArrayList;
import java.util.List;

/**
 * The first fetched Kafka batch of each leader epoch. After a truncation they show whether the
 * epochs that remain are those that the source has read. See journal/reused-leader-epochs.md.
 */
final class FirstBatches {
  private static final int MAX_EPOCH_COUNT = 64;

  private final List<BatchChecksum> batches;

  FirstBatches(List<BatchChecksum> storedBatches) {
    this.batches = new ArrayList<>(storedBatches);
  }

  /** Has no effect unless {@code batch} begins a leader epoch or a generation. */
  void recordBatch(BatchChecksum batch) {
    if (batch.isNone()
        || (!batches.isEmpty() && !isOfLaterEpoch(batch, batches.get(batches.size() - 1)))) {
      return;
    }
    if (batches.size() == MAX_EPOCH_COUNT) {
      batches.remove(0);
    }
    batches.add(batch);
  }

  List<BatchChecksum> listBatches() {
    return List.copyOf(batches);
  }

  private static boolean isOfLaterEpoch(BatchChecksum batch, BatchChecksum previous) {
    return batch.leaderEpoch() > previous.leaderEpoch()
        || JobOffsets.getGeneration(batch.lastOffset())
            > JobOffsets.getGeneration(previous.lastOffset());
  }
}
