package dev.braid.core.aggregate;

import dev.braid.core.channel.RejectedRow;
import java.util.List;

/**
 * Records in an erased row's mark that a sink has its tombstone, so that the key's later events
 * cause no second one (R18). The record holds for one mark generation, so a sink that needs all
 * rows again also gets the tombstones.
 */
final class Tombstones {
  /**
   * What a confirmation adds to the cleared mark. It is a multiple of {@link
   * SpilledRows#MARK_RANGE}, so the row does not count as spilled.
   */
  static final long MARK_OFFSET = 1L << 62;

  private final OwnedRows ownedRows;
  private final int mark;
  private final SentRows sentRows;

  Tombstones(OwnedRows ownedRows, int mark, SentRows sentRows) {
    this.ownedRows = ownedRows;
    this.mark = mark;
    this.sentRows = sentRows;
  }

  static boolean isConfirmed(long markValue, long clearedValue) {
    long spillCount = markValue - clearedValue - MARK_OFFSET;
    return spillCount >= 0 && spillCount < SpilledRows.MARK_RANGE;
  }

  /** Takes a row that the edge's frame has an entry for. */
  void recordSentRow(int edge, int row) {
    if (ownedRows.isErased(row)) {
      sentRows.addRow(edge, row);
    }
  }

  void recordConfirmation(int edge, List<RejectedRow> rejectedRows) {
    sentRows.confirmRows(
        edge,
        rejectedRows,
        key -> ownedRows.addToMark(mark, MARK_OFFSET, key.getArray(), 0, key.size()));
  }
}
