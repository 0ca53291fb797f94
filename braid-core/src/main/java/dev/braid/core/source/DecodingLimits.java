package dev.braid.core.source;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.MemoryBudget;
import dev.braid.core.job.JobTopology;
import dev.braid.core.task.TaskContext;
import dev.braid.core.task.TaskSettings;
import java.util.stream.IntStream;

/**
 * The bounds of a batch and of one background job, which is a chunk or a piece of a backfill. They
 * decide only where batches end, so workers may differ in them.
 *
 * @param maxOverrunBytes a batch cannot end inside a record, so once a record has taken it this far
 *     beyond {@code maxBatchBytes}, it leaves further views to a backfill
 * @param maxInputBytes a job takes no further records once those that it has occupy this much
 * @param maxOutputBytes a job starts no further batch once those that it has occupy this much
 */
record DecodingLimits(
    int maxBatchDeltas,
    int maxBatchBytes,
    int maxOverrunBytes,
    long maxInputBytes,
    long maxOutputBytes) {
  /** A job's records take at most this fraction of its area, so that a few jobs fit. */
  private static final int INPUT_DIVISOR = 6;

  private static final int OUTPUT_FRAME_COUNT = 4;

  /** A larger batch combines the panes of more groups, each of which can expand to 40 KB. */
  private static final int PANE_BATCH_DIVISOR = 8;

  private static final int MAX_PANE_BATCH_BYTES = 8 << 20;

  /** Finishing a batch takes a buffer of up to twice its size, and a copy. */
  private static final int OVERRUN_DIVISOR = 3;

  private static final int MIN_OVERRUN_BYTES = 4 << 20;
  private static final int MAX_OVERRUN_BYTES = 512 << 20;

  /** The hash tables for a batch with the default number of deltas. */
  private static final int COMBINER_TABLE_BYTES = 2 << 20;

  /** A builder has two buffers for a batch's bytes, and each may have doubled. */
  private static final int BUFFER_BYTES_PER_BATCH_BYTE = 4;

  /** With this much of the area for each multiple, a batch stays below half a region of G1. */
  private static final long AREA_BYTES_PER_BATCH_FACTOR = 100 << 20;

  private static final int MAX_BATCH_FACTOR = 8;

  static DecodingLimits of(TaskContext context, MemoryArea area) {
    TaskSettings settings = context.getSettings();
    MemoryBudget memory = context.getServices().memory();
    JobTopology topology = context.getTopology();
    boolean usesPanes =
        IntStream.range(0, topology.plan().views().size())
            .anyMatch(view -> Combiner.usesPanes(topology, view));
    long paneBatchBytes =
        Math.min(
            MAX_PANE_BATCH_BYTES, memory.getLimitBytes(MemoryArea.DECODING) / PANE_BATCH_DIVISOR);
    long inputBytes =
        Math.min(settings.getMaxDecodingJobBytes(), memory.getLimitBytes(area) / INPUT_DIVISOR);
    int batchFactor =
        computeBatchFactor(
            context.getSendIntervals().getFlushIntervalNanos() / settings.flushIntervalNanos(),
            memory.getLimitBytes(area));
    return new DecodingLimits(
        batchFactor * settings.maxBatchDeltas(),
        (int)
            Math.max(
                (long) batchFactor * BatchBuilder.DEFAULT_MAX_BATCH_BYTES,
                usesPanes ? paneBatchBytes : 0),
        (int)
            Math.min(
                MAX_OVERRUN_BYTES,
                Math.max(
                    MIN_OVERRUN_BYTES,
                    memory.getLimitBytes(MemoryArea.DECODING) / OVERRUN_DIVISOR)),
        inputBytes,
        Math.min(inputBytes / 2, (long) OUTPUT_FRAME_COUNT * settings.maxFrameBytes()));
  }

  /**
   * A full batch is sent before its tick, in a TCP segment of its own to every worker. So batches
   * grow by the {@code intervalFactor} of a large job, if memory permits. See
   * journal/slow-sources.md.
   */
  static int computeBatchFactor(long intervalFactor, long areaBytes) {
    long memoryFactor = Math.min(MAX_BATCH_FACTOR, areaBytes / AREA_BYTES_PER_BATCH_FACTOR);
    return (int) Math.max(1, Math.min(intervalFactor, memoryFactor));
  }

  /** Returns what a running job needs beside its records: its builder and its output. */
  long getWorkingBytes() {
    return maxOutputBytes
        + COMBINER_TABLE_BYTES
        + (long) BUFFER_BYTES_PER_BATCH_BYTE * maxBatchBytes;
  }
}
