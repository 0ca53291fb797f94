package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.task.Checkpointer;
import dev.braid.state.ResidentTable;
import dev.braid.state.TaskStore;
import dev.braid.state.table.Blobs;
import java.util.Optional;

/** Moves the rows of split keys out of the resident table, where earlier releases stored them. */
final class ResidentRowMigration {
  /** From this metadata version on, the rows of split keys are in the lazy table. */
  private static final int LAZY_SPLIT_ROWS_VERSION = 3;

  private ResidentRowMigration() {}

  /** Returns {@code metadata} if it has the fields that describe split rows in the lazy table. */
  static Optional<ByteReader> selectLazyRowFields(TaskStore store, Optional<ByteReader> metadata) {
    return metadata.filter(
        unused -> Checkpointer.getMetadataVersion(store) >= LAZY_SPLIT_ROWS_VERSION);
  }

  /** Empties the table, whose rows hold {@code valueCount} values of {@code layout} each. */
  static void drainRows(
      TaskStore store, RowLayout layout, int valueCount, EntryCodec.EntryConsumer consumer) {
    ResidentTable table = store.getResidentTable();
    ByteWriter key = new ByteWriter();
    long[] words = new long[valueCount * layout.getWidth()];
    byte[][] blobs = Blobs.createBlobs(valueCount * layout.getBlobCount());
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
