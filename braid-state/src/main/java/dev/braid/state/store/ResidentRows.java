package dev.braid.state.store;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.ResidentTable;
import dev.braid.state.StoreSpecification;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.EntryCursor;
import dev.braid.state.format.RowBatch;
import dev.braid.state.format.Section;
import dev.braid.state.table.BlobTable;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.KeyHash;
import dev.braid.state.table.RowTable;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The resident table. A large one is stored as a base, which later checkpoints reference, and the
 * rows that have changed since.
 */
final class ResidentRows implements ResidentTable {
  /** The buckets of a row, and the slack of arrays that grow by doubling. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  /** A table with more bytes in blobs than this is large, whatever its row count. */
  private static final int MAX_BLOB_BYTES_WITHOUT_BASE = 64 << 10;

  private final int width;
  private RowTable rows;
  private BlobTable blobs;
  private final byte[][] blobBuffer;
  private final BitSet changedRows = new BitSet();
  private @Nullable Section base;

  /** Rows were removed since the last snapshot, whose checkpoint may still use or set the base. */
  private boolean isBaseOutdated;

  /** The rows that checkpoints have written since the base. */
  private long rewrittenRowCount;

  /** The rows that a checkpoint has to write, and whether they become the base. */
  record Snapshot(RowBatch rows, boolean isBase) {}

  ResidentRows(StoreSpecification specification) {
    this.width = specification.residentWidth();
    this.blobs = new BlobTable(specification.residentBlobCount());
    this.blobBuffer = Blobs.createBlobs(specification.residentBlobCount());
    this.rows = new RowTable(width);
  }

  /** Decodes the sections that {@link #listSections} returned, from their {@code contents}. */
  static ResidentRows decodeRows(
      StoreSpecification specification, List<Section> sections, List<byte[]> contents) {
    ResidentRows table = new ResidentRows(specification);
    for (int index = 0; index < sections.size(); index++) {
      byte[] content = contents.get(index);
      sections.get(index).verifyContent(content);
      if (index > 0) {
        table.base = sections.get(0);
        table.changedRows.clear();
      }
      EntryCursor entry = new EntryCursor(content, 0, content.length);
      while (entry.advanceEntry()) {
        int row =
            table.findOrInsertRow(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength());
        entry.readValue(
            table.rows.getWords(), table.getValueOffset(row), table.width, table.blobBuffer);
        table.blobs.writeRow(row, table.blobBuffer);
        table.changedRows.set(row);
      }
    }
    return table;
  }

  @Override
  public int getRowCount() {
    return rows.getRowCount();
  }

  @Override
  public int findRow(byte[] key, int offset, int length) {
    return rows.findRow(KeyHash.hashKey(key, offset, length), key, offset, length);
  }

  @Override
  public int findOrInsertRow(byte[] key, int offset, int length) {
    int rowCount = rows.getRowCount();
    int row = rows.findOrInsertRow(KeyHash.hashKey(key, offset, length), key, offset, length);
    if (row == rowCount) {
      changedRows.set(row);
    }
    return row;
  }

  @Override
  public void readRow(int row, long[] target) {
    System.arraycopy(rows.getWords(), getValueOffset(row), target, 0, width);
  }

  @Override
  public void writeRow(int row, long[] value) {
    System.arraycopy(value, 0, rows.getWords(), getValueOffset(row), width);
    changedRows.set(row);
  }

  @Override
  public void readBlobs(int row, byte[][] target) {
    blobs.readRow(row, target);
  }

  @Override
  public void writeBlobs(int row, byte[][] value) {
    blobs.writeRow(row, value);
    changedRows.set(row);
  }

  @Override
  public void copyKey(int row, ByteWriter target) {
    target.writeBytes(rows.getKeyArray(), rows.getKeyOffset(row), rows.getKeyLength(row));
  }

  @Override
  public int[] removeRows(IntPredicate filter) {
    int[] newNumbers = new int[rows.getRowCount()];
    int keptCount = 0;
    for (int row = 0; row < newNumbers.length; row++) {
      newNumbers[row] = filter.test(row) ? RowTable.NO_ROW : keptCount++;
    }
    if (keptCount < newNumbers.length) {
      copyKeptRows(newNumbers);
    }
    return newNumbers;
  }

  long getMemoryBytes() {
    return (long) rows.getWords().length * Long.BYTES
        + rows.getKeyArray().length
        + blobs.getMemoryBytes()
        + (long) rows.getRowCount() * ROW_OVERHEAD_BYTES;
  }

  /**
   * Copies the changed rows. It copies all rows, as a new base, once writing the changed ones has
   * cost as much as that, unless the table has at most {@code maxRowsWithoutBase}.
   */
  Snapshot takeSnapshot(int maxRowsWithoutBase) {
    if (isBaseOutdated) {
      base = null;
      isBaseOutdated = false;
    }
    int rowCount = rows.getRowCount();
    rewrittenRowCount += changedRows.cardinality();
    boolean isLarge =
        rowCount > maxRowsWithoutBase || blobs.getMemoryBytes() > MAX_BLOB_BYTES_WITHOUT_BASE;
    boolean isBase = isLarge && rewrittenRowCount >= rowCount;
    if (isBase) {
      changedRows.set(0, rowCount);
    }
    RowBatch batch = new RowBatch(width, blobBuffer.length, changedRows.cardinality());
    for (int row = changedRows.nextSetBit(0); row >= 0; row = changedRows.nextSetBit(row + 1)) {
      copyKey(row, batch.getKeyWriter());
      blobs.readRow(row, blobBuffer);
      batch.addRow(rows.getWords(), getValueOffset(row), blobBuffer, false);
    }
    if (isBase) {
      changedRows.clear();
      rewrittenRowCount = 0;
    }
    return new Snapshot(batch, isBase);
  }

  /**
   * Adds a snapshot's entries to {@code object}. Returns the base, if any, and then the changes.
   */
  List<Section> listSections(CheckpointObject object, byte[] entries, boolean isBase) {
    if (isBase) {
      base = object.addSection(entries);
    }
    Section changes = object.addSection(isBase ? new byte[0] : entries);
    return base == null ? List.of(changes) : List.of(base, changes);
  }

  /** The base holds the removed rows, so the next checkpoint writes all others again. */
  private void copyKeptRows(int[] newNumbers) {
    RowTable oldRows = rows;
    BlobTable oldBlobs = blobs;
    rows = new RowTable(width);
    blobs = new BlobTable(blobBuffer.length);
    isBaseOutdated = true;
    changedRows.clear();
    for (int row = 0; row < newNumbers.length; row++) {
      if (newNumbers[row] != RowTable.NO_ROW) {
        int copy =
            findOrInsertRow(
                oldRows.getKeyArray(), oldRows.getKeyOffset(row), oldRows.getKeyLength(row));
        System.arraycopy(
            oldRows.getWords(),
            oldRows.getValueOffset(row),
            rows.getWords(),
            getValueOffset(copy),
            width);
        oldBlobs.readRow(row, blobBuffer);
        blobs.writeRow(copy, blobBuffer);
      }
    }
  }

  private int getValueOffset(int row) {
    return rows.getValueOffset(Objects.checkIndex(row, rows.getRowCount()));
  }
}
