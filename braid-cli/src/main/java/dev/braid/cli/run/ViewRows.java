package dev.braid.cli.run;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.RowFormatter;
import dev.braid.state.table.BlobTable;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.KeyHash;
import dev.braid.state.table.RowTable;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The rows of one view, in memory. */
final class ViewRows {
  private static final int PRINT_BATCH_BYTES = 1 << 16;

  private final ViewPlan view;
  private final RowLayout layout;
  private final RowTable table;
  private final BlobTable blobTable;

  ViewRows(ViewPlan view) {
    this.view = view;
    layout = view.layout();
    table = new RowTable(layout.getWidth());
    blobTable = new BlobTable(layout.getBlobCount());
  }

  int getRowCount() {
    return table.getRowCount();
  }

  void mergeRow(byte[] key, int offset, int length, long[] words, int wordOffset, byte[][] blobs) {
    int row = table.findOrInsertRow(KeyHash.hashKey(key, offset, length), key, offset, length);
    layout.merge(table.getWords(), table.getValueOffset(row), words, wordOffset);
    blobTable.mergeRow(row, blobs, layout);
  }

  /** Merges all rows of {@code source} into these, and empties it. Threads may share the target. */
  synchronized void drainFrom(ViewRows source) {
    RowTable rows = source.table;
    byte[][] blobs = Blobs.createBlobs(layout.getBlobCount());
    for (int row = 0; row < rows.getRowCount(); row++) {
      source.blobTable.readRow(row, blobs);
      mergeRow(
          rows.getKeyArray(),
          rows.getKeyOffset(row),
          rows.getKeyLength(row),
          rows.getWords(),
          rows.getValueOffset(row),
          blobs);
    }
    rows.clear();
    source.blobTable.clear();
  }

  /** Prints one JSON line for each row, in the order of the encoded keys. */
  void printRows(PrintWriter output) {
    Integer[] order = new Integer[table.getRowCount()];
    Arrays.setAll(order, row -> row);
    Arrays.parallelSort(order, this::compareKeys);
    RowFormatter formatter = new RowFormatter(view);
    byte[] prefix = ("{\"view\":\"" + view.name() + "\",").getBytes(StandardCharsets.UTF_8);
    long[] words = new long[layout.getWidth()];
    byte[][] blobs = Blobs.createBlobs(layout.getBlobCount());
    ByteWriter lines = new ByteWriter();
    for (int index = 0; index < order.length; index++) {
      int row = order[index];
      System.arraycopy(table.getWords(), table.getValueOffset(row), words, 0, words.length);
      blobTable.readRow(row, blobs);
      layout.computeResults(blobs);
      lines.writeBytes(prefix, 0, prefix.length);
      formatter.writeFields(
          table.getKeyArray(),
          table.getKeyOffset(row),
          table.getKeyLength(row),
          words,
          blobs,
          lines);
      lines.writeByte('}');
      lines.writeByte('\n');
      if (lines.size() >= PRINT_BATCH_BYTES || index == order.length - 1) {
        output.write(new String(lines.getArray(), 0, lines.size(), StandardCharsets.UTF_8));
        lines.clear();
      }
    }
  }

  private int compareKeys(int leftRow, int rightRow) {
    byte[] keys = table.getKeyArray();
    int left = table.getKeyOffset(leftRow);
    int right = table.getKeyOffset(rightRow);
    return Arrays.compareUnsigned(
        keys,
        left,
        left + table.getKeyLength(leftRow),
        keys,
        right,
        right + table.getKeyLength(rightRow));
  }
}
