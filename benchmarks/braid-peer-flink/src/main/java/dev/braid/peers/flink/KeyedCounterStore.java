package dev.braid.peers.flink;

import dev.braid.peers.common.CounterRow;
import dev.braid.peers.common.CounterView;
import dev.braid.peers.common.FinalAggregator;
import dev.braid.peers.common.JobSettings;
import dev.braid.peers.common.KeyFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.LongUnaryOperator;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.common.typeutils.base.array.BytePrimitiveArraySerializer;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.runtime.state.KeyedStateBackend;
import org.apache.flink.runtime.state.VoidNamespace;
import org.apache.flink.runtime.state.VoidNamespaceSerializer;
import org.apache.flink.runtime.state.internal.InternalKvState;
import org.jspecify.annotations.Nullable;

/**
 * A value state for each view. The second half of a UUID is the state's namespace, which takes
 * fewer objects on the heap than a composite key.
 */
final class KeyedCounterStore implements FinalAggregator.CounterStore {
  private final KeyedStateBackend<Long> backend;
  private final int keyGroupCount;
  private final boolean hasKeySuffix;
  private final boolean isSorted;
  private final ValueState<byte[]> sellers;
  private final ValueState<byte[]> items;
  private ValueState<byte[]> selectedState;

  KeyedCounterStore(KeyedStateBackend<Long> backend, int keyGroupCount, JobSettings settings)
      throws Exception {
    this.backend = backend;
    this.keyGroupCount = keyGroupCount;
    hasKeySuffix = settings.keyFormat() == KeyFormat.UUID;
    isSorted = Boolean.parseBoolean(settings.getProperty("job.sort-keys"));
    sellers = openState(CounterView.SELLERS);
    items = openState(CounterView.ITEMS);
    selectedState = items;
  }

  @Override
  @SuppressWarnings("unchecked") // openState has chosen the namespace's type.
  public byte @Nullable [] readCounters(CounterView view, CounterRow row) {
    selectedState = view == CounterView.SELLERS ? sellers : items;
    backend.setCurrentKey(row.key);
    if (hasKeySuffix) {
      ((InternalKvState<Long, Long, byte[]>) selectedState).setCurrentNamespace(row.keySuffix);
    }
    try {
      return selectedState.value();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void writeCounters(byte[] counters) {
    try {
      selectedState.update(counters);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** RocksDB's order: the key group, then the key's leading bytes. */
  @Override
  public @Nullable LongUnaryOperator getSortKeys() {
    int keyBitCount =
        FinalAggregator.SORT_KEY_BITS
            - (Integer.SIZE - Integer.numberOfLeadingZeros(keyGroupCount - 1));
    return isSorted
        ? key ->
            (long) KeyGroupRangeAssignment.assignToKeyGroup(key, keyGroupCount) << keyBitCount
                | (hasKeySuffix ? key >>> -keyBitCount : key & ((1L << keyBitCount) - 1))
        : null;
  }

  private ValueState<byte[]> openState(CounterView view) throws Exception {
    ValueStateDescriptor<byte[]> descriptor =
        new ValueStateDescriptor<>(view.name(), BytePrimitiveArraySerializer.INSTANCE);
    return hasKeySuffix
        ? backend.getPartitionedState(0L, LongSerializer.INSTANCE, descriptor)
        : backend.getPartitionedState(
            VoidNamespace.INSTANCE, VoidNamespaceSerializer.INSTANCE, descriptor);
  }
}
