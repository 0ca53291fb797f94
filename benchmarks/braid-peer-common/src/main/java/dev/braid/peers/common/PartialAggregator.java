package dev.braid.peers.common;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The stage before the shuffle. It sums events by item, and sends the sums of items and sellers in
 * batches, so that the engine's cost for each record applies to a batch. The engine must call
 * {@link #flushRows} before each commit.
 *
 * <p>A batch is a view's code, and for each row the key's one or two words and the counters.
 */
public final class PartialAggregator {
  private static final int BATCH_BYTES = 8 << 10;
  private static final int MAX_ROW_BYTES = 2 * Long.BYTES + CounterRow.MAX_COUNTER_BYTES;

  /** The engine's shuffle. */
  public interface Shuffle {
    /** Returns the index of the aggregate task that owns {@code key}. */
    int selectTask(long key);

    /** Sends rows that one task owns. {@code firstKey} is the key of one of them. */
    void sendBatch(long firstKey, byte[] batch);
  }

  private final Shuffle shuffle;
  private final KeyFormat keyFormat;
  private final int maxRowCount;
  private final EventScanner scanner;
  private final CounterRow event = new CounterRow();
  private final CounterTable items = new CounterTable();
  private final CounterTable sellers = new CounterTable();
  private final ByteBuffer[] batches;

  public PartialAggregator(JobSettings settings, Shuffle shuffle) {
    this.shuffle = shuffle;
    keyFormat = settings.keyFormat();
    maxRowCount = settings.maxPartialRowCount();
    scanner = new EventScanner(keyFormat);
    batches = new ByteBuffer[settings.parallelism()];
    Arrays.setAll(batches, unused -> ByteBuffer.allocate(BATCH_BYTES));
  }

  public void addEvent(byte[] json) {
    scanner.scanEvent(json, event);
    items.addRow(event);
    if (items.getRowCount() >= maxRowCount) {
      flushRows();
    }
  }

  public void flushRows() {
    items.drainRows(
        row -> {
          appendRow(CounterView.ITEMS, row);
          row.key = row.parentKey;
          row.keySuffix = row.parentKeySuffix;
          sellers.addRow(row);
        });
    Arrays.stream(batches).forEach(this::sendBatch);
    sellers.drainRows(row -> appendRow(CounterView.SELLERS, row));
    Arrays.stream(batches).forEach(this::sendBatch);
  }

  private void appendRow(CounterView view, CounterRow row) {
    ByteBuffer batch = batches[shuffle.selectTask(row.key)];
    if (batch.position() == 0) {
      batch.put(view.getCode());
    }
    batch.putLong(row.key);
    if (keyFormat == KeyFormat.UUID) {
      batch.putLong(row.keySuffix);
    }
    row.writeCounters(batch);
    if (batch.remaining() < MAX_ROW_BYTES) {
      sendBatch(batch);
    }
  }

  private void sendBatch(ByteBuffer batch) {
    if (batch.position() > 0) {
      byte[] bytes = new byte[batch.position()];
      batch.get(0, bytes);
      shuffle.sendBatch(batch.getLong(1), bytes);
      batch.clear();
    }
  }
}
