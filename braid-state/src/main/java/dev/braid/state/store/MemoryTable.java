package dev.braid.state.store;

import static dev.braid.state.store.RowFlags.AWAITED;
import static dev.braid.state.store.RowFlags.DIRTY;
import static dev.braid.state.store.RowFlags.DIRTY_EVEN;
import static dev.braid.state.store.RowFlags.LOADING;
import static dev.braid.state.store.RowFlags.PINS;
import static dev.braid.state.store.RowFlags.REFERENCED;
import static dev.braid.state.store.RowFlags.STORED_DELTA;
import static dev.braid.state.store.RowFlags.WHOLE;

import dev.braid.state.format.EntryCursor;
import dev.braid.state.format.RowBatch;
import dev.braid.state.table.BlobTable;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.PagedRowTable;
import dev.braid.state.table.RowMerger;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the lazy table that are in memory. A key's value is its row if that is {@link
 * RowFlags#WHOLE}, and otherwise its row merged with its entries in the snapshot and the runs.
 *
 * <p>A snapshot is copy-on-write: its rows are copied over several steps, or just before they
 * change.
 */
final class MemoryTable {
  private static final int CAPTURED_ROWS_PER_STEP = 4096;
  private static final int CAPTURED_ROWS_PER_GROUP = 32;

  /** A row's own size covers a checkpoint's copies of a key up to this length. */
  private static final int SHORT_KEY_BYTES = 64;

  /** The growing snapshot, the encoded entries and the segments exist at the same time. */
  private static final int LONG_KEY_COPY_COUNT = 4;

  /** A short key, the flags and the index entry. */
  private static final int ROW_OVERHEAD_BYTES = 48;

  private static final int ASSUMED_BLOB_BYTES = 16 << 10;
  private static final int BLOB_SAMPLE_COUNT = 16;

  final PagedRowTable rows;
  final BlobTable blobs;
  private final RowMerger merger;
  private final boolean canErase;
  private final int width;
  private final byte[][] blobBuffer;
  private final MemoryAccount memory;
  private final Int2ObjectMap<Lookup> lookups = new Int2ObjectOpenHashMap<>(0);

  /** The rows with {@link #dirtyFlag}. A snapshot reads them in memory order. */
  private BitSet dirtyRows = new BitSet();

  private int dirtyRowCount;
  private long dirtyExtraBytes;
  private int dirtyFlag = DIRTY_EVEN;
  private BitSet snapshotRows = new BitSet();
  private int nextSnapshotRow;
  private @Nullable RowBatch snapshot;

  /** Whether every stored key has a row, so that a key without one is new. */
  private boolean hasAllKeys;

  private boolean hasEvicted;

  /** A moving average over the rows that were read. It starts high, since no row is known then. */
  private long recentBlobBytes;

  MemoryTable(RowMerger merger, MemoryAccount memory, boolean hasAllKeys) {
    this.merger = merger;
    this.canErase = merger.canErase();
    this.width = merger.getWidth();
    this.memory = memory;
    this.hasAllKeys = hasAllKeys;
    this.rows = new PagedRowTable(width);
    this.blobs = new BlobTable(merger.getBlobCount());
    this.recentBlobBytes = (long) ASSUMED_BLOB_BYTES * merger.getBlobCount();
    this.blobBuffer = Blobs.createBlobs(merger.getBlobCount());
  }

  int acquireRow(long hash, byte[] key, int offset, int length) {
    int row = rows.findRow(hash, key, offset, length);
    if (row == PagedRowTable.NO_ROW) {
      row = rows.insertRow(hash, key, offset, length);
      rows.setFlags(row, hasAllKeys ? WHOLE : 0);
    }
    return row;
  }

  void mergeDelta(int row, long[] delta) {
    int flags = rows.getFlags(row);
    if ((flags & WHOLE) == 0 && (flags & (DIRTY | STORED_DELTA)) != 0) {
      rows.setFlags(row, flags | RowFlags.REPEATED);
    }
    amendRow(row, delta);
  }

  /** Like {@link #mergeDelta}, but it does not set {@link RowFlags#REPEATED}. */
  void amendRow(int row, long[] delta) {
    int flags = rows.getFlags(row);
    if ((flags & dirtyFlag) == 0) {
      if ((flags & DIRTY) != 0) {
        captureRow(row);
        flags = rows.getFlags(row);
      }
      addDirtyRow(row);
    }
    rows.setFlags(row, flags | dirtyFlag | REFERENCED);
    merger.merge(rows.getPage(row), rows.getValueOffset(row), delta, 0);
    if (isErased(row)) {
      blobs.clearRow(row);
    }
  }

  void mergeBlobs(int row, byte[][] source) {
    if (isErased(row)) {
      blobs.clearRow(row);
      return;
    }
    int growthBytes = blobs.mergeRow(row, source, merger);
    dirtyExtraBytes += hasFlag(row, dirtyFlag) ? growthBytes : 0;
  }

  /** Copies the row's value if it is known. */
  boolean readValue(int row, long[] target) {
    int flags = rows.getFlags(row);
    if (!isWhole(flags)) {
      return false;
    }
    rows.setFlags(row, (flags | REFERENCED) & ~AWAITED);
    System.arraycopy(rows.getPage(row), rows.getValueOffset(row), target, 0, width);
    recentBlobBytes += (blobs.getRowBytes(row) - recentBlobBytes) / BLOB_SAMPLE_COUNT;
    return true;
  }

  /** Returns the expected size of one more row with its whole value. */
  long estimateRowBytes() {
    return ROW_OVERHEAD_BYTES + (long) Long.BYTES * width + recentBlobBytes;
  }

  boolean hasAllKeys() {
    return hasAllKeys;
  }

  boolean hasFlag(int row, int flag) {
    return (rows.getFlags(row) & flag) != 0;
  }

  long getMemoryBytes() {
    return rows.getMemoryBytes() + blobs.getMemoryBytes();
  }

  /** Returns what the next checkpoint needs for blobs, and for its copies of long keys. */
  long getDirtyExtraBytes() {
    return dirtyExtraBytes;
  }

  /** Returns an estimate of the memory that a checkpoint would make evictable. */
  long getDirtyBytes() {
    return rows.getMemoryBytes() * dirtyRowCount / Math.max(1, rows.getRowCount())
        + dirtyExtraBytes;
  }

  @Nullable Lookup getLookup(int row) {
    return lookups.get(row);
  }

  int getLookupCount() {
    return lookups.size();
  }

  void addLookup(Lookup lookup) {
    lookups.put(lookup.row, lookup);
    memory.addBufferBytes(lookup.getMemoryBytes());
    rows.setFlags(lookup.row, rows.getFlags(lookup.row) | LOADING);
  }

  /** Ends a lookup, whether or not it was added or has found the value. */
  void endLookup(Lookup lookup) {
    lookup.isFinished = true;
    if (lookups.remove(lookup.row) != null) {
      memory.addBufferBytes(-lookup.getMemoryBytes());
      rows.setFlags(lookup.row, rows.getFlags(lookup.row) & ~LOADING);
    }
  }

  /**
   * Merges the key's stored value into its row and ends its lookup. If that value came from several
   * entries, the row becomes dirty, so that the next run holds it whole.
   */
  void completeRow(int row, long[] storedValue, byte[][] storedBlobs, boolean includesDelta) {
    int flags = rows.getFlags(row);
    merger.merge(rows.getPage(row), rows.getValueOffset(row), storedValue, 0);
    mergeBlobs(row, storedBlobs);
    if ((flags & LOADING) != 0) {
      endLookup(lookups.get(row));
    }
    if ((includesDelta || (flags & STORED_DELTA) != 0) && (flags & DIRTY) == 0) {
      addDirtyRow(row);
      flags |= dirtyFlag;
    }
    rows.setFlags(
        row,
        (flags | WHOLE) & ~(LOADING | STORED_DELTA | RowFlags.REPEATED | RowFlags.MAY_BE_STORED));
  }

  /**
   * Returns whether {@link #preloadEntry} may be called. After an eviction, a missing row no longer
   * shows that no newer run has the key.
   */
  boolean canPreload() {
    return !hasEvicted;
  }

  /** Loads an entry of a restored run. All entries of newer runs must have been passed before. */
  void preloadEntry(EntryCursor entry, long[] scratch) {
    int row =
        acquireRow(entry.hashKey(), entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
    int flags = rows.getFlags(row);
    if ((flags & (WHOLE | STORED_DELTA)) != 0) {
      return;
    }
    if (entry.isDelta()) {
      rows.setFlags(row, flags | STORED_DELTA | ((flags & DIRTY) != 0 ? RowFlags.REPEATED : 0));
    } else {
      entry.readValue(merger, scratch, blobBuffer);
      completeRow(row, scratch, blobBuffer, false);
    }
  }

  /** Declares that every entry of the restored runs was preloaded, and none evicted. */
  void finishPreload() {
    hasAllKeys = true;
  }

  /** Returns whether the row's number may be taken away. */
  boolean isMovable(int row) {
    return !hasFlag(row, PINS | LOADING | AWAITED);
  }

  /** Removes a row, changed or not. Needs no snapshot to be open. */
  void discardRow(int row) {
    if (hasFlag(row, DIRTY)) {
      dirtyRows.clear(row);
      dirtyRowCount--;
    }
    rows.removeRow(row);
    blobs.clearRow(row);
  }

  void evictRow(int row) {
    hasEvicted = true;
    hasAllKeys = false;
    discardRow(row);
  }

  /**
   * Frees the value of an unchanged row, and keeps its number and pins. Needs no snapshot to be
   * open.
   */
  void evictValue(int row) {
    hasEvicted = true;
    hasAllKeys = false;
    clearValue(row);
    rows.setFlags(row, rows.getFlags(row) & PINS);
  }

  /** Moves the row to a lower number if that helps to free a page. Needs no snapshot to be open. */
  boolean compactRow(int row) {
    int target = rows.compactRow(row);
    blobs.moveRow(row, target);
    if (target != row && hasFlag(target, DIRTY)) {
      dirtyRows.clear(row);
      dirtyRows.set(target);
    }
    return target != row;
  }

  /** Returns the batch that {@link #captureRows} fills with the dirty rows as they are now. */
  RowBatch beginSnapshot() {
    RowBatch batch = new RowBatch(merger, dirtyRowCount, rows.getInlineKeyBytes());
    snapshot = batch;
    snapshotRows = dirtyRows;
    nextSnapshotRow = snapshotRows.nextSetBit(0);
    dirtyRows = new BitSet(snapshotRows.length());
    dirtyRowCount = 0;
    dirtyExtraBytes = 0;
    dirtyFlag ^= DIRTY;
    return batch;
  }

  /** Copies some more rows to the snapshot, and returns whether it is complete. */
  boolean captureRows() {
    int[] group = new int[CAPTURED_ROWS_PER_GROUP];
    for (int count = 0; count < CAPTURED_ROWS_PER_STEP && nextSnapshotRow >= 0; ) {
      // This loop has no branch on a row's content, so the rows' cache misses overlap.
      int groupSize = 0;
      for (int end = count + group.length; count < end && nextSnapshotRow >= 0; count++) {
        group[groupSize] = nextSnapshotRow;
        groupSize += Integer.bitCount(rows.getFlags(nextSnapshotRow) & (dirtyFlag ^ DIRTY));
        nextSnapshotRow = snapshotRows.nextSetBit(nextSnapshotRow + 1);
      }
      for (int index = 0; index < groupSize; index++) {
        captureRow(group[index]);
      }
    }
    return nextSnapshotRow < 0;
  }

  /** Declares that the snapshot's rows are in the newest run. */
  void endSnapshot() {
    snapshot = null;
    snapshotRows = new BitSet();
  }

  /** Returns whether the row may have a delta that is in the open snapshot, and in no run yet. */
  boolean hasDeltaInSnapshot(int row) {
    return snapshotRows.get(row) && hasFlag(row, STORED_DELTA);
  }

  /** Returns whether some values are in a snapshot but in no run yet. */
  boolean hasOpenSnapshot() {
    return snapshot != null;
  }

  private boolean isErased(int row) {
    return canErase && merger.isErased(rows.getPage(row), rows.getValueOffset(row));
  }

  private void addDirtyRow(int row) {
    dirtyRows.set(row);
    dirtyRowCount++;
    dirtyExtraBytes += blobs.getRowBytes(row);
    dirtyExtraBytes += LONG_KEY_COPY_COUNT * Math.max(0L, rows.getKeyLength(row) - SHORT_KEY_BYTES);
  }

  private void captureRow(int row) {
    RowBatch batch = Objects.requireNonNull(snapshot);
    long[] page = rows.getPage(row);
    int offset = rows.getValueOffset(row);
    int flags = rows.getFlags(row) & ~DIRTY;
    boolean isDelta = !isWhole(flags);
    rows.copyKey(row, batch.getKeyWriter());
    blobs.readRow(row, blobBuffer);
    batch.addRow(page, offset, blobBuffer, isDelta);
    if (isDelta) {
      if ((flags & LOADING) != 0) {
        merger.merge(lookups.get(row).value, 0, page, offset);
        merger.mergeBlobs(lookups.get(row).blobs, blobBuffer, 0);
      }
      clearValue(row);
      rows.setFlags(row, flags | STORED_DELTA);
    } else {
      rows.setFlags(row, flags | WHOLE);
    }
  }

  private void clearValue(int row) {
    int offset = rows.getValueOffset(row);
    Arrays.fill(rows.getPage(row), offset, offset + width, 0);
    blobs.clearRow(row);
  }

  /** A row that the complete preload did not reach belongs to a new key. */
  boolean isWhole(int flags) {
    return (flags & WHOLE) != 0 || (hasAllKeys && (flags & (STORED_DELTA | LOADING)) == 0);
  }
}
