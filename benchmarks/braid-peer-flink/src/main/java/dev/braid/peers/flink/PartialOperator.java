package dev.braid.peers.flink;

import dev.braid.peers.common.JobSettings;
import dev.braid.peers.common.PartialAggregator;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.BoundedOneInput;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/** Runs a {@link PartialAggregator}. It is empty at each barrier, and so needs no state. */
@SuppressWarnings("NullAway.Init") // Flink serializes the operator, and then calls open.
final class PartialOperator extends AbstractStreamOperator<Tuple2<Long, byte[]>>
    implements OneInputStreamOperator<byte[], Tuple2<Long, byte[]>>,
        BoundedOneInput,
        PartialAggregator.Shuffle {
  private final JobSettings settings;
  private transient PartialAggregator aggregator;
  private transient int keyGroupCount;

  PartialOperator(JobSettings settings) {
    this.settings = settings;
  }

  @Override
  public void open() {
    aggregator = new PartialAggregator(settings, this);
    keyGroupCount = getRuntimeContext().getTaskInfo().getMaxNumberOfParallelSubtasks();
  }

  @Override
  public void processElement(StreamRecord<byte[]> event) {
    aggregator.addEvent(event.getValue());
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    aggregator.flushRows();
  }

  @Override
  public void endInput() {
    aggregator.flushRows();
  }

  @Override
  public int selectTask(long key) {
    return KeyGroupRangeAssignment.assignKeyToParallelOperator(
        key, keyGroupCount, settings.parallelism());
  }

  @Override
  public void sendBatch(long firstKey, byte[] batch) {
    output.collect(new StreamRecord<>(Tuple2.of(firstKey, batch)));
  }
}
