package dev.braid.core.source;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.job.JobTopology;
import org.jspecify.annotations.Nullable;

/**
 * Runs a partition's latest records through a {@link BatchBuilder}, and discards the deltas. That
 * connects to the partition's leader and lets the JIT compile a source's hot path, which a new
 * worker would otherwise do during the pause of a handover (journal/planned-moves.md).
 */
public final class SourceWarmUp {
  private final RecordReader reader;
  private final BatchBuilder builder;
  private final long endOffset;
  private @Nullable RecordBatch records;
  private boolean hasFailed;

  /** Starts to read the last {@code offsetCount} offsets. {@code onAvailable} asks for a step. */
  public SourceWarmUp(
      JobTopology topology,
      int partition,
      InputPartition input,
      PartitionOffsets offsets,
      long offsetCount,
      Runnable onAvailable) {
    endOffset = offsets.stableOffset();
    long startOffset = Math.max(offsets.startOffset(), endOffset - offsetCount);
    PartitionObserver observer = new PartitionObserver(topology, partition, startOffset);
    builder = new BatchBuilder(topology, partition, observer, startOffset);
    reader = input.openReader(startOffset, onAvailable);
  }

  public boolean isFinished() {
    return hasFailed || builder.getPosition() >= endOffset;
  }

  /** Processes at most one block of records, and returns whether to call again at once. */
  public boolean processRecords() {
    if (records == null || builder.getPosition() >= records.toOffset()) {
      try {
        records = reader.pollBatch();
      } catch (PermanentFailureException offsetsAreDeleted) {
        // No task needs these records any more, so retention may have deleted them.
        hasFailed = true;
        return true;
      }
    }
    if (records == null) {
      return false;
    }
    builder.addRecords(records, endOffset);
    builder.finishBatch();
    return true;
  }

  public void close() {
    reader.close();
  }
}
