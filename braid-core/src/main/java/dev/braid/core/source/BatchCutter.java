package dev.braid.core.source;

import dev.braid.core.connector.RecordBatch;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import it.unimi.dsi.fastutil.longs.LongSortedSets;
import java.util.ArrayList;
import java.util.List;

/** Runs a {@link BatchBuilder} over a range whose records are all at hand. */
final class BatchCutter {
  private BatchCutter() {}

  /**
   * Returns the batches from the builder's position to the last of {@code cuts}. One ends at each
   * cut. They end earlier, at the builder's new position, once they reach the output limit.
   */
  static List<DeltaBatch> buildBatches(
      BatchBuilder builder, List<RecordBatch> records, LongSortedSet cuts, DecodingLimits limits) {
    List<DeltaBatch> batches = new ArrayList<>();
    long outputBytes = 0;
    int recordsIndex = 0;
    builder.setLimits(limits);
    for (long cut : cuts.toLongArray()) {
      while (builder.getPosition() < cut && outputBytes <= limits.maxOutputBytes()) {
        while (builder.getPosition() >= records.get(recordsIndex).toOffset()) {
          recordsIndex++;
        }
        builder.addRecords(records.get(recordsIndex), cut);
        if (builder.getPosition() == cut || builder.isFull(limits.maxBatchDeltas())) {
          DeltaBatch batch = builder.finishBatch();
          batches.add(batch);
          outputBytes += batch.getMemoryBytes();
        }
      }
    }
    return batches;
  }

  /**
   * Lets the builder's observer see the records before {@code endOffset}, and discards their
   * deltas.
   */
  static void observeRecords(
      BatchBuilder builder, List<RecordBatch> records, long endOffset, DecodingLimits limits) {
    while (builder.getPosition() < endOffset) {
      buildBatches(builder, records, LongSortedSets.singleton(endOffset), limits);
    }
  }
}
