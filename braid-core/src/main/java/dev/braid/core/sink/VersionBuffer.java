package dev.braid.core.sink;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A hash table of {@link VersionEntry entries} in primitive arrays, with linear probing. */
final class VersionBuffer {
  /** A table is at most half full, and a larger one replaces it while both are in memory. */
  static final int PEAK_BYTES_PER_ENTRY = 3 * VersionEntry.BYTES;

  private long[] keyHashes = new long[2];

  /** Zero in a free slot. No entry has this hash. */
  private long[] seededKeyHashes = new long[2];

  private long[] valueHashes = new long[2];
  private long[] versions = new long[2];
  private int entryCount;

  int getEntryCount() {
    return entryCount;
  }

  long getSizeBytes() {
    return (long) keyHashes.length * VersionEntry.BYTES;
  }

  /** Returns the entry that has the same key as {@code key}, or null. */
  @Nullable VersionEntry findEntry(VersionEntry key) {
    int slot = findSlot(key);
    return seededKeyHashes[slot] == 0 ? null : getEntry(slot);
  }

  /** Adds the entry of a record that follows those of all earlier calls. */
  void mergeEntry(VersionEntry later) {
    if (findEntry(later) == null && 2 * ++entryCount > keyHashes.length) {
      doubleCapacity();
    }
    storeEntry(later);
  }

  void visitSortedEntries(Consumer<VersionEntry> visitor) {
    int[] slots =
        IntStream.range(0, keyHashes.length).filter(slot -> seededKeyHashes[slot] != 0).toArray();
    LongArrays.radixSortIndirect(
        slots, keyHashes, seededKeyHashes, 0, slots.length, /* stable= */ false);
    for (int slot : slots) {
      visitor.accept(getEntry(slot));
    }
  }

  /** Removes all entries and keeps the capacity. */
  void clear() {
    Arrays.fill(seededKeyHashes, 0);
    entryCount = 0;
  }

  private VersionEntry getEntry(int slot) {
    return new VersionEntry(
        keyHashes[slot], seededKeyHashes[slot], valueHashes[slot], versions[slot]);
  }

  private void storeEntry(VersionEntry entry) {
    int slot = findSlot(entry);
    keyHashes[slot] = entry.keyHash();
    seededKeyHashes[slot] = entry.seededKeyHash();
    valueHashes[slot] = entry.valueHash();
    versions[slot] = entry.version();
  }

  /** Returns the slot of the entry for {@code key}, or else a free one. */
  private int findSlot(VersionEntry key) {
    int mask = keyHashes.length - 1;
    int slot = (int) (key.seededKeyHash() >>> Integer.SIZE) & mask;
    while (seededKeyHashes[slot] != 0
        && (seededKeyHashes[slot] != key.seededKeyHash() || keyHashes[slot] != key.keyHash())) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void doubleCapacity() {
    long[][] columns = {keyHashes, seededKeyHashes, valueHashes, versions};
    int capacity = 2 * keyHashes.length;
    keyHashes = new long[capacity];
    seededKeyHashes = new long[capacity];
    valueHashes = new long[capacity];
    versions = new long[capacity];
    for (int slot = 0; slot < capacity / 2; slot++) {
      VersionEntry entry =
          new VersionEntry(columns[0][slot], columns[1][slot], columns[2][slot], columns[3][slot]);
      if (entry.seededKeyHash() != 0) {
        storeEntry(entry);
      }
    }
  }
}
