package dev.braid.peers.streams;

import dev.braid.peers.common.CounterRow;
import dev.braid.peers.common.CounterView;
import dev.braid.peers.common.FinalAggregator;
import dev.braid.peers.common.JobEvent;
import dev.braid.peers.common.JobSettings;
import dev.braid.peers.common.KeyFormat;
import dev.braid.peers.common.ResultRecord;
import java.nio.ByteBuffer;
import java.util.function.LongUnaryOperator;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.state.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** Runs a {@link FinalAggregator} on a store whose keys are a view's code and a row's key. */
@SuppressWarnings("NullAway.Init") // Kafka Streams calls init first.
final class FinalProcessor extends BufferingProcessor<Integer, byte[], ResultRecord>
    implements FinalAggregator.CounterStore {
  private final JobSettings settings;
  private final boolean hasKeySuffix;
  private FinalAggregator aggregator;
  private KeyValueStore<byte[], byte[]> store;
  private byte[] selectedKey;

  FinalProcessor(JobSettings settings, String hookName) {
    super(hookName);
    this.settings = settings;
    hasKeySuffix = settings.keyFormat() == KeyFormat.UUID;
  }

  @Override
  void openBuffer(ProcessorContext<byte[], ResultRecord> context) {
    int taskIndex = context.taskId().partition();
    store = context.getStateStore(CounterTopology.COUNTER_STORE);
    aggregator =
        new FinalAggregator(
            settings, taskIndex, this, result -> forwardRecord(result.key(), result));
    JobEvent.printEvent(settings, JobEvent.AGGREGATE_PREFIX + taskIndex);
  }

  @Override
  void addValue(byte[] batch) {
    aggregator.addBatch(batch);
  }

  @Override
  void flushBuffer() {
    aggregator.flushRows();
  }

  @Override
  public byte @Nullable [] readCounters(CounterView view, CounterRow row) {
    ByteBuffer key =
        ByteBuffer.allocate(hasKeySuffix ? 17 : 9).put(view.getCode()).putLong(row.key);
    selectedKey = (hasKeySuffix ? key.putLong(row.keySuffix) : key).array();
    return store.get(selectedKey);
  }

  @Override
  public void writeCounters(byte[] counters) {
    store.put(selectedKey, counters);
  }

  @Override
  public LongUnaryOperator getSortKeys() {
    return key -> hasKeySuffix ? key >>> -FinalAggregator.SORT_KEY_BITS : key;
  }
}
