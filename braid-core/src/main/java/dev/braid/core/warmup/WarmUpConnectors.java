package dev.braid.core.warmup;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Shows a range of a real partition as the whole input, and discards all results. */
final class WarmUpConnectors implements Connectors {
  private final InputPartition input;
  private final Consumer<Runnable> loop;
  private final long startOffset;
  private long endOffset;
  private long highestReadOffset;
  private boolean hasLostInput;

  WarmUpConnectors(InputPartition input, Consumer<Runnable> loop, long startOffset) {
    this.input = input;
    this.loop = loop;
    this.startOffset = startOffset;
  }

  /**
   * Makes later readers stop after the batch that contains {@code offset}, or one that was read
   * before.
   */
  void setEndOffset(long offset) {
    endOffset = Math.max(offset, highestReadOffset);
  }

  /** Returns whether Kafka has deleted records of the range, or they are unreadable. */
  boolean hasLostInput() {
    return hasLostInput;
  }

  @Override
  public InputPartition openInputPartition(JobTopology job, int partition) {
    return new PartitionRange();
  }

  @Override
  public ResultWriter openResultWriter(JobTopology job, TaskId sinkTask) {
    return new DiscardingWriter();
  }

  private final class PartitionRange implements InputPartition {
    @Override
    public RecordReader openReader(long offset, int lastLeaderEpoch, Runnable onAvailable) {
      return new RangeReader(input.openReader(offset, lastLeaderEpoch, onAvailable), offset);
    }

    @Override
    public void requestOffsetsAndEpochEnd(int leaderEpoch, Callback<PartitionOffsets> callback) {
      PartitionOffsets offsets = new PartitionOffsets(startOffset, endOffset, Long.MAX_VALUE, 1);
      loop.accept(() -> callback.handleSuccess(offsets));
    }

    @Override
    public void close() {}
  }

  private final class RangeReader implements RecordReader {
    private final RecordReader reader;
    private long nextOffset;

    RangeReader(RecordReader reader, long offset) {
      this.reader = reader;
      this.nextOffset = offset;
    }

    @Override
    public @Nullable RecordBatch pollBatch() {
      RecordBatch batch = nextOffset < endOffset && !hasLostInput ? pollInput() : null;
      nextOffset = batch == null ? nextOffset : batch.toOffset();
      highestReadOffset = Math.max(highestReadOffset, nextOffset);
      return batch;
    }

    /** The job may no longer need these records, so the copy's source must report no loss. */
    private @Nullable RecordBatch pollInput() {
      try {
        return reader.pollBatch();
      } catch (PermanentFailureException recordsAreLost) {
        hasLostInput = true;
        return null;
      }
    }

    @Override
    public void close() {
      reader.close();
    }
  }

  private final class DiscardingWriter implements ResultWriter {
    private long recordCount;

    @Override
    public void initialize(Callback<long[]> callback) {
      long[] endOffsets = {recordCount};
      loop.accept(() -> callback.handleSuccess(endOffsets));
    }

    @Override
    public void commitBatch(ResultBatch batch, Callback<long[]> callback) {
      recordCount += batch.getRecordCount();
      initialize(callback);
    }

    @Override
    public void scanRecords(
        long[] fromOffsets, long[] toOffsets, RecordVisitor visitor, Callback<Long> callback) {
      loop.accept(() -> callback.handleSuccess(0L));
    }

    @Override
    public void findEpochEnds(int[] leaderEpochs, Callback<ResultPosition> callback) {
      ResultPosition end = new ResultPosition(new long[] {recordCount}, new int[1]);
      loop.accept(() -> callback.handleSuccess(end));
    }

    @Override
    public void close() {}
  }
}
