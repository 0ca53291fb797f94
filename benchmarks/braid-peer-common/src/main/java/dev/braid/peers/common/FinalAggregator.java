package dev.braid.peers.common;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The stage after the shuffle. It sums the batches of {@link PartialAggregator}, so that a flush
 * reads, writes and publishes each key once. The engine must call {@link #flushRows} before each
 * commit.
 */
public final class FinalAggregator {
  /** The size of the values of {@link CounterStore#getSortKeys}. */
  public static final int SORT_KEY_BITS = 39;

  /** The engine's fault-tolerant state. */
  public interface CounterStore {
    /** Returns the counters of {@code row}'s key, and selects that key for the next write. */
    byte @Nullable [] readCounters(CounterView view, CounterRow row);

    void writeCounters(byte[] counters);

    /** Returns the order in which keys are cheapest to access, or null for any. */
    @Nullable LongUnaryOperator getSortKeys();
  }

  private final JobSettings settings;
  private final CounterStore store;
  private final Consumer<ResultRecord> results;
  private final CounterTable items = new CounterTable();
  private final CounterTable sellers = new CounterTable();
  private final CounterRow receivedRow = new CounterRow();
  private final ByteBuffer counterBuffer = ByteBuffer.allocate(CounterRow.MAX_COUNTER_BYTES);
  private final int taskIndex;

  public FinalAggregator(
      JobSettings settings, int taskIndex, CounterStore store, Consumer<ResultRecord> results) {
    this.settings = settings;
    this.taskIndex = taskIndex;
    this.store = store;
    this.results = results;
  }

  public void addBatch(byte[] batch) {
    ByteBuffer input = ByteBuffer.wrap(batch);
    CounterTable table = getTable(CounterView.ofCode(input.get()));
    while (input.hasRemaining()) {
      receivedRow.key = input.getLong();
      receivedRow.keySuffix = settings.keyFormat() == KeyFormat.UUID ? input.getLong() : 0;
      receivedRow.clearCounters();
      receivedRow.addCounters(input);
      table.addRow(receivedRow);
    }
    if (items.getRowCount() + sellers.getRowCount() >= settings.maxFinalRowCount()) {
      flushRows();
    }
  }

  public void flushRows() {
    LongUnaryOperator sortKeys = store.getSortKeys();
    for (CounterView view : CounterView.values()) {
      if (sortKeys == null) {
        getTable(view).drainRows(row -> publishRow(view, row));
      } else {
        getTable(view).drainSortedRows(sortKeys, row -> publishRow(view, row));
      }
    }
  }

  private CounterTable getTable(CounterView view) {
    return view == CounterView.SELLERS ? sellers : items;
  }

  private void publishRow(CounterView view, CounterRow row) {
    byte[] storedCounters = store.readCounters(view, row);
    if (storedCounters != null) {
      row.addCounters(ByteBuffer.wrap(storedCounters));
    }
    row.writeCounters(counterBuffer.clear());
    store.writeCounters(Arrays.copyOf(counterBuffer.array(), counterBuffer.position()));
    String key = settings.keyFormat().formatKey(view, row);
    results.accept(
        new ResultRecord(
            settings.getTopic(view),
            taskIndex,
            key.getBytes(ISO_8859_1),
            formatValue(view, key, row).getBytes(ISO_8859_1)));
  }

  private static String formatValue(CounterView view, String key, CounterRow row) {
    return "{\""
        + view.getKeyColumn()
        + "\":\""
        + key
        + "\",\"clicks\":"
        + row.clicks
        + ",\"carts\":"
        + row.carts
        + ",\"payments\":"
        + row.payments
        + ",\"revenue_cents\":"
        + row.revenueCents
        + ",\"version\":"
        + (row.clicks + row.carts + row.payments)
        + "}";
  }
}
