package dev.braid.core.aggregate;

import dev.braid.core.plan.RowLayout;
import dev.braid.state.ResidentTable;
import dev.braid.state.table.Blobs;

/**
 * An owner's copies of its partial tasks' rows (R9). A split key has one resident row, which holds
 * one slot for each candidate. A slot is replaced, never added to, and stays when its key cools.
 */
final class Slots {
  private final ResidentTable table;
  private final RowLayout layout;
  private final long[] slotWords;
  private final byte[][] slotBlobs;

  Slots(ResidentTable table, RowLayout layout, int fanOut) {
    this.table = table;
    this.layout = layout;
    this.slotWords = new long[fanOut * layout.getWidth()];
    this.slotBlobs = Blobs.createBlobs(fanOut * layout.getBlobCount());
  }

  /** Stores {@code value} if its version is above the slot's, and returns whether it was. */
  boolean replaceSlot(
      int candidate, byte[] key, int offset, int length, long[] value, byte[][] blobs) {
    int row = table.findOrInsertRow(key, offset, length);
    table.readRow(row, slotWords);
    int slotOffset = candidate * layout.getWidth();
    if (value[RowLayout.VERSION] <= slotWords[slotOffset + RowLayout.VERSION]) {
      return false;
    }
    System.arraycopy(value, 0, slotWords, slotOffset, layout.getWidth());
    table.writeRow(row, slotWords);
    table.readBlobs(row, slotBlobs);
    System.arraycopy(blobs, 0, slotBlobs, candidate * blobs.length, blobs.length);
    table.writeBlobs(row, slotBlobs);
    return true;
  }

  /**
   * Merges the key's slots into {@code total}, and returns a bit for each candidate that has one.
   */
  int mergeSlots(byte[] key, int offset, int length, long[] total, byte[][] totalBlobs) {
    int row = table.getRowCount() == 0 ? -1 : table.findRow(key, offset, length);
    if (row < 0) {
      return 0;
    }
    table.readRow(row, slotWords);
    table.readBlobs(row, slotBlobs);
    int candidateMask = 0;
    for (int candidate = 0; candidate * layout.getWidth() < slotWords.length; candidate++) {
      int slotOffset = candidate * layout.getWidth();
      if (slotWords[slotOffset + RowLayout.VERSION] > 0) {
        layout.merge(total, 0, slotWords, slotOffset);
        layout.mergeBlobs(totalBlobs, slotBlobs, candidate * totalBlobs.length);
        candidateMask |= 1 << candidate;
      }
    }
    return candidateMask;
  }
}
