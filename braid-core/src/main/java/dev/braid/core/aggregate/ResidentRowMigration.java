package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.plan.RowLayout;
import dev.braid.state.ResidentTable;
import dev.braid.state.TaskStore;
import dev.braid.state.table.Blobs;

/** Moves the rows of split keys out of the resident table, where earlier releases stored them. */
final class ResidentRowMigration {

  private ResidentRowMigration() {}

  /**
   * Empties the table, whose rows hold {@code valueCount} values of generation 0 of {@code layout}
   * each.
   */
  static void drainRows(
      TaskStore store, RowLayout layout, int valueCount, EntryCodec.EntryConsumer consumer) {
    ResidentTable table = store.getResidentTable();
    ByteWriter key = new ByteWriter();
    long[] words = new long[valueCount * layout.getWidth(0)];
    byte[][] blobs = Blobs.createBlobs(valueCount * layout.getBlobCount(0));
    for (int row = 0; row < table.getRowCount(); row++) {
      key.clear();
      table.copyKey(row, key);
      table.readRow(row, words);
      table.readBlobs(row, blobs);
      // The table may fill most of the heap, so each row is freed before it is copied.
      table.writeBlobs(row, Blobs.createBlobs(blobs.length));
      consumer.acceptEntry(key.getArray(), 0, key.size(), words, blobs);
    }
    table.removeRows(row -> true);
  }
}
