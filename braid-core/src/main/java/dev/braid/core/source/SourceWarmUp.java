package dev.braid.core.source;

import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.job.JobTopology;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs a partition's latest records through a {@link BatchBuilder}, and discards the deltas. That
 * connects to the partition's leader and lets the JIT compile a source's hot path, which a new
 * worker would otherwise do during the pause of a handover (journal/planned-moves.md).
 */
public final class SourceWarmUp {
  /** The target's own tasks share the loop, so a step is short however slow the records are. */
  private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long MAX_TOTAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int OFFSETS_PER_CLOCK_READ = 32;

  private final Clock clock;
  private final RecordReader reader;
  private final BatchBuilder builder;
  private final long endOffset;
  private @Nullable RecordBatch records;
  private boolean hasFailed;
  private long usedNanos;

  /** Starts to read the last {@code offsetCount} offsets. {@code onAvailable} asks for a step. */
  public SourceWarmUp(
      Clock clock,
      JobTopology topology,
      int partition,
      InputPartition input,
      PartitionOffsets offsets,
      long offsetCount,
      Runnable onAvailable) {
    this.clock = clock;
    endOffset = offsets.stableOffset();
    // The job's functions need not cope with the records before its start.
    long firstOffset =
        Math.max(offsets.startOffset(), topology.input().startOffsets().get(partition));
    long startOffset = Math.max(firstOffset, endOffset - offsetCount);
    PartitionObserver observer = new PartitionObserver(topology, partition, startOffset);
    builder = new BatchBuilder(topology, partition, observer, startOffset);
    reader = input.openReader(startOffset, onAvailable);
  }

  public boolean isFinished() {
    return hasFailed || usedNanos >= MAX_TOTAL_NANOS || builder.getPosition() >= endOffset;
  }

  /** Processes some records, and returns whether to call again at once. */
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
    long startNanos = clock.getNanos();
    builder.setProgressListener(clock::reportProgress);
    long stopOffset = Math.min(endOffset, records.toOffset());
    do {
      builder.addRecords(
          records, Math.min(stopOffset, builder.getPosition() + OFFSETS_PER_CLOCK_READ));
      builder.finishBatch();
    } while (builder.getPosition() < stopOffset && clock.getNanos() - startNanos < MAX_STEP_NANOS);
    usedNanos += clock.getNanos() - startNanos;
    return true;
  }

  public void close() {
    reader.close();
  }
}
