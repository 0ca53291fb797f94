package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.edge.UnconfirmedRows;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.read.ReadResult;
import dev.braid.state.LazyTable;

/** The values of an owner's keys: its own aggregate of each key, merged with the key's slots. */
final class OwnedRows implements UnconfirmedRows.Table {
  private final LazyTable table;
  private final Slots slots;
  private final ByteWriter keyBuffer = new ByteWriter();
  private final long[] rowBuffer;

  OwnedRows(LazyTable table, Slots slots, int rowWidth) {
    this.table = table;
    this.slots = slots;
    this.rowBuffer = new long[rowWidth];
  }

  /**
   * Returns the key's current value, or {@link ReadResult#UNAVAILABLE} while it is being loaded.
   */
  ReadResult readKey(byte[] key, long completeThroughMillis) {
    long[] row = new long[rowBuffer.length];
    if (!table.readKey(key, 0, key.length, row)) {
      return ReadResult.UNAVAILABLE;
    }
    int candidateMask = slots.mergeSlots(key, 0, key.length, row);
    return row[RowLayout.VERSION] == 0
        ? new ReadResult(ReadResult.Status.ABSENT, new long[0], completeThroughMillis, 0)
        : new ReadResult(ReadResult.Status.OK, row, completeThroughMillis, candidateMask);
  }

  @Override
  public boolean writeRow(int row, ByteWriter entries) {
    if (!table.readRow(row, rowBuffer)) {
      return false;
    }
    keyBuffer.clear();
    table.copyKey(row, keyBuffer);
    slots.mergeSlots(keyBuffer.getArray(), 0, keyBuffer.size(), rowBuffer);
    EntryCodec.writeEntry(
        entries, keyBuffer.getArray(), 0, keyBuffer.size(), rowBuffer, 0, rowBuffer.length);
    return true;
  }

  @Override
  public void retainRow(int row) {
    table.pinRow(row);
  }

  @Override
  public void releaseRow(int row) {
    table.unpinRow(row);
  }
}
