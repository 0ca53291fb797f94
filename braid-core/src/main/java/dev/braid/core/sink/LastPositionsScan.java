package dev.braid.core.sink;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.InputPosition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.task.TaskContext;
import java.util.Arrays;
import java.util.Collection;

/**
 * Reads a sink task's partitions backwards, up to the input positions of each one's last
 * transaction (R7). The task's next record may let compaction remove those.
 */
final class LastPositionsScan {
  private static final int FIRST_OFFSET_COUNT = 4;
  private static final int GROWTH_FACTOR = 16;

  /** Ends the scan of a partition in which an earlier release has written no positions. */
  private static final int MAX_RECORD_COUNT = 16;

  private final TaskContext context;
  private final ResultWriter writer;
  private final long[] startOffsets;
  private final long[] endOffsets;
  private final Callback<Collection<InputPosition>> callback;
  private final InputPositionSet positions = new InputPositionSet();
  private int pendingPartitionCount;
  private boolean hasFailed;

  LastPositionsScan(
      TaskContext context,
      ResultWriter writer,
      long[] endOffsets,
      Callback<Collection<InputPosition>> callback) {
    this.context = context;
    this.writer = writer;
    this.endOffsets = endOffsets;
    this.callback = callback;
    ResultTopic topic = context.getTopology().results().get(context.getId().stage());
    int[] partitions = topic.listPartitions(context.getId().index());
    this.startOffsets = new long[endOffsets.length];
    Arrays.setAll(
        startOffsets,
        index ->
            Math.max(
                topic.startOffsets().get(partitions[index]),
                JobOffsets.fromKafkaOffset(JobOffsets.getGeneration(endOffsets[index]), 0)));
  }

  void startScan() {
    pendingPartitionCount = endOffsets.length;
    for (int index = 0; index < endOffsets.length; index++) {
      scanBefore(index, endOffsets[index], FIRST_OFFSET_COUNT);
    }
  }

  private void scanBefore(int index, long toOffset, long offsetCount) {
    if (toOffset <= startOffsets[index]) {
      finishPartition();
      return;
    }
    long[] fromOffsets = endOffsets.clone();
    long[] toOffsets = endOffsets.clone();
    fromOffsets[index] = Math.max(startOffsets[index], toOffset - offsetCount);
    toOffsets[index] = toOffset;
    // Only the visitor's thread uses this array until the scan completes.
    byte[][] lastHeader = {new byte[0]};
    writer.scanRecords(
        fromOffsets,
        toOffsets,
        new ResultWriter.RecordVisitor() {
          @Override
          public void visitRecord(byte[] key, byte[] value) {}

          @Override
          public void visitInputPositions(byte[] inputPositions) {
            lastHeader[0] = inputPositions.clone();
          }
        },
        context.createCallback(
            recordCount -> {
              if (hasFailed) {
                return;
              }
              if (lastHeader[0].length > 0) {
                InputPosition.readList(new ByteReader(lastHeader[0]))
                    .forEach(positions::addPosition);
              } else if (recordCount < MAX_RECORD_COUNT) {
                scanBefore(index, fromOffsets[index], GROWTH_FACTOR * offsetCount);
                return;
              }
              finishPartition();
            },
            this::handleFailure));
  }

  private void finishPartition() {
    if (--pendingPartitionCount == 0) {
      callback.handleSuccess(positions.getPositions());
    }
  }

  private void handleFailure(Exception failure) {
    if (!hasFailed) {
      hasFailed = true;
      callback.handleFailure(failure);
    }
  }
}
