package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.RejectedRow;
import dev.braid.state.LazyTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Rows of a sink's unconfirmed frames whose record is written only once. Their edges have pinned
 * them.
 */
final class SentRows {
  private final LazyTable table;
  private final ByteWriter key = new ByteWriter();
  private final IntArrayList[] rowsByEdge;
  private final BitSet inFlightRows = new BitSet();

  SentRows(LazyTable table, int edgeCount) {
    this.table = table;
    rowsByEdge = new IntArrayList[edgeCount];
    Arrays.setAll(rowsByEdge, edge -> new IntArrayList());
  }

  /**
   * A further event of such a row must not queue it. The queue would take later scan offsets than
   * those of the frame, and the confirmation covers that event anyway.
   */
  boolean isInFlight(int row) {
    return inFlightRows.get(row);
  }

  void addRow(int edge, int row) {
    rowsByEdge[edge].add(row);
    inFlightRows.set(row);
  }

  /** Declares that the rows of the edge's frame are queued again. */
  void forgetRows(int edge) {
    rowsByEdge[edge].forEach(inFlightRows::clear);
    rowsByEdge[edge].clear();
  }

  /** Passes the keys of the edge's frame, except {@code rejectedRows}, and forgets its rows. */
  void confirmRows(int edge, List<RejectedRow> rejectedRows, Consumer<ByteWriter> onWrittenKey) {
    for (int index = 0; index < rowsByEdge[edge].size(); index++) {
      key.clear();
      table.copyKey(rowsByEdge[edge].getInt(index), key);
      if (!isRejected(rejectedRows)) {
        onWrittenKey.accept(key);
      }
    }
    forgetRows(edge);
  }

  private boolean isRejected(List<RejectedRow> rejectedRows) {
    for (RejectedRow rejected : rejectedRows) {
      if (Arrays.equals(rejected.key(), 0, rejected.key().length, key.getArray(), 0, key.size())) {
        return true;
      }
    }
    return false;
  }
}
