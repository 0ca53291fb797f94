package dev.braid.core.source;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Reads ranges of a partition that mostly ascend, and keeps one Kafka reader open across them. */
final class BackfillReader {
  private final TaskContext context;
  private final InputPartition input;
  private @Nullable RecordReader reader;
  private @Nullable RecordBatch lastBatch;
  private long nextOffset;

  BackfillReader(TaskContext context, InputPartition input) {
    this.context = context;
    this.input = input;
  }

  /**
   * Returns a batch that contains {@code offset}, or null until one is available.
   *
   * @throws PermanentFailureException if the record at {@code offset} cannot be read any more
   */
  @Nullable RecordBatch pollBatch(long offset) {
    if (lastBatch != null && offset >= lastBatch.fromOffset() && offset < lastBatch.toOffset()) {
      return lastBatch;
    }
    boolean isNear =
        offset >= nextOffset && offset - nextOffset <= context.getSettings().backfillRecords();
    if (reader == null || !isNear) {
      close();
      nextOffset = offset;
      reader = input.openReader(offset, context::requestStep);
    }
    try {
      for (RecordBatch batch = reader.pollBatch(); batch != null; batch = reader.pollBatch()) {
        nextOffset = batch.toOffset();
        if (offset < nextOffset) {
          lastBatch = batch;
          return batch;
        }
      }
      return null;
    } catch (PermanentFailureException failure) {
      close();
      if (nextOffset < offset) {
        // Only records that were to be skipped are known to be gone.
        return pollBatch(offset);
      }
      throw failure;
    }
  }

  void close() {
    if (reader != null) {
      reader.close();
    }
    reader = null;
    lastBatch = null;
  }
}
