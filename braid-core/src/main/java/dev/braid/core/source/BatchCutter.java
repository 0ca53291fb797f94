package dev.braid.core.source;

import dev.braid.core.connector.RecordBatch;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;

/** Runs a {@link BatchBuilder} over a range whose records are all at hand. */
final class BatchCutter {
  private BatchCutter() {}

  /**
   * Returns the batches from the builder's position to the last of {@code cuts}. One ends at each
   * cut.
   */
  static List<DeltaBatch> buildBatches(
      BatchBuilder builder, List<RecordBatch> records, LongSortedSet cuts, int maxBatchDeltas) {
    List<DeltaBatch> batches = new ArrayList<>();
    int recordsIndex = 0;
    for (long cut : cuts.toLongArray()) {
      while (builder.getPosition() < cut) {
        while (builder.getPosition() >= records.get(recordsIndex).toOffset()) {
          recordsIndex++;
        }
        builder.addRecords(records.get(recordsIndex), cut);
        if (builder.getPosition() == cut || builder.isFull(maxBatchDeltas)) {
          batches.add(builder.finishBatch());
        }
      }
    }
    return batches;
  }
}
