package dev.braid.peers.flink;

import dev.braid.peers.common.FinalAggregator;
import dev.braid.peers.common.JobEvent;
import dev.braid.peers.common.JobSettings;
import dev.braid.peers.common.ResultRecord;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.BoundedOneInput;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/** Runs a {@link FinalAggregator}, which writes to keyed state before each barrier. */
@SuppressWarnings("NullAway.Init") // Flink serializes the operator, and then calls open.
final class FinalOperator extends AbstractStreamOperator<ResultRecord>
    implements OneInputStreamOperator<Tuple2<Long, byte[]>, ResultRecord>, BoundedOneInput {
  private final JobSettings settings;
  private transient FinalAggregator aggregator;

  FinalOperator(JobSettings settings) {
    this.settings = settings;
  }

  @Override
  public void open() throws Exception {
    int taskIndex = getRuntimeContext().getTaskInfo().getIndexOfThisSubtask();
    int keyGroupCount = getRuntimeContext().getTaskInfo().getMaxNumberOfParallelSubtasks();
    aggregator =
        new FinalAggregator(
            settings,
            taskIndex,
            new KeyedCounterStore(getKeyedStateBackend(), keyGroupCount, settings),
            result -> output.collect(new StreamRecord<>(result)));
    JobEvent.printEvent(settings, JobEvent.AGGREGATE_PREFIX + taskIndex);
  }

  @Override
  public void processElement(StreamRecord<Tuple2<Long, byte[]>> batch) {
    aggregator.addBatch(batch.getValue().f1);
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    aggregator.flushRows();
  }

  @Override
  public void endInput() {
    aggregator.flushRows();
  }
}
