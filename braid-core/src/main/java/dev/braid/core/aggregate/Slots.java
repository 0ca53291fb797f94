package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.plan.RowLayout;
import dev.braid.state.Horizon;
import dev.braid.state.ResidentTable;
import dev.braid.state.table.Blobs;
import java.util.Arrays;
import java.util.function.Consumer;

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

  /** Stores {@code value} if it is newer than the slot, and returns whether it was. */
  boolean replaceSlot(
      int candidate,
      byte[] key,
      int offset,
      int length,
      long[] value,
      byte[][] blobs,
      boolean mayDecrease) {
    int row = table.findOrInsertRow(key, offset, length);
    table.readRow(row, slotWords);
    int slotOffset = candidate * layout.getWidth();
    if (mayDecrease
        && !Arrays.equals(
            value, 0, layout.getWidth(), slotWords, slotOffset, slotOffset + layout.getWidth())) {
      slotWords[slotOffset + RowLayout.VERSION] = 0;
    }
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

  /** Removes the expired keys, and returns the sum of their slots' versions for each candidate. */
  long[] removeExpiredSlots(Horizon horizon) {
    long[] eventCounts = new long[slotWords.length / layout.getWidth()];
    ByteWriter key = new ByteWriter();
    table.removeRows(
        row -> {
          key.clear();
          table.copyKey(row, key);
          if (!horizon.isExpired(key.getArray(), 0, key.size())) {
            return false;
          }
          table.readRow(row, slotWords);
          for (int candidate = 0; candidate < eventCounts.length; candidate++) {
            eventCounts[candidate] += slotWords[candidate * layout.getWidth() + RowLayout.VERSION];
          }
          return true;
        });
    return eventCounts;
  }

  int countKeys() {
    return table.getRowCount();
  }

  void visitKeys(Consumer<byte[]> visitor) {
    ByteWriter key = new ByteWriter();
    for (int row = 0; row < table.getRowCount(); row++) {
      key.clear();
      table.copyKey(row, key);
      visitor.accept(key.toByteArray());
    }
  }

  /** Clears one slot of a split key, and appends its value to {@code entries} if it had one. */
  void takeSlot(int candidate, byte[] key, ByteWriter entries) {
    int row = table.findRow(key, 0, key.length);
    int slotOffset = candidate * layout.getWidth();
    table.readRow(row, slotWords);
    if (slotWords[slotOffset + RowLayout.VERSION] == 0) {
      return;
    }
    table.readBlobs(row, slotBlobs);
    int blobOffset = candidate * layout.getBlobCount();
    int blobEnd = blobOffset + layout.getBlobCount();
    EntryCodec.writeEntry(
        entries,
        key,
        0,
        key.length,
        slotWords,
        slotOffset,
        layout.getWidth(),
        Arrays.copyOfRange(slotBlobs, blobOffset, blobEnd));
    Arrays.fill(slotWords, slotOffset, slotOffset + layout.getWidth(), 0);
    Arrays.fill(slotBlobs, blobOffset, blobEnd, null);
    table.writeRow(row, slotWords);
    table.writeBlobs(row, slotBlobs);
  }
}
