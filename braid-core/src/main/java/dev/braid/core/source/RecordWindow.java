package dev.braid.core.source;

import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The batches that a source has polled from its reader and has not passed yet. */
final class RecordWindow {
  private final RecordReader reader;
  private final LeaderEpochHistory leaderEpochs;
  private final ArrayDeque<RecordBatch> batches = new ArrayDeque<>(1);
  private long endOffset;

  /** {@code reader} starts at {@code offset}. */
  RecordWindow(RecordReader reader, LeaderEpochHistory leaderEpochs, long offset) {
    this.reader = reader;
    this.leaderEpochs = leaderEpochs;
    this.endOffset = offset;
  }

  long getEndOffset() {
    return endOffset;
  }

  /**
   * Discards the batches before {@code position}, and returns its batch, or null until that is
   * available.
   */
  @Nullable RecordBatch advanceTo(long position) {
    while (!batches.isEmpty() && batches.getFirst().toOffset() <= position) {
      batches.removeFirst();
    }
    return batches.isEmpty() ? pollBatch() : batches.getFirst();
  }

  /** Appends the reader's next batch and returns it, or returns null if none is available. */
  @Nullable RecordBatch pollBatch() {
    RecordBatch batch = reader.pollBatch();
    if (batch != null) {
      leaderEpochs.appendBatch(batch);
      batches.add(batch);
      endOffset = batch.toOffset();
    }
    return batch;
  }

  /** Returns the batches that overlap {@code [fromOffset, toOffset)}. */
  List<RecordBatch> listBatches(long fromOffset, long toOffset) {
    return batches.stream()
        .filter(batch -> batch.toOffset() > fromOffset && batch.fromOffset() < toOffset)
        .toList();
  }

  void close() {
    reader.close();
  }
}
