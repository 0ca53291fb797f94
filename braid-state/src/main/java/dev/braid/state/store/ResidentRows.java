package dev.braid.state.store;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.ResidentTable;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.EntryCursor;
import dev.braid.state.format.RowBatch;
import dev.braid.state.format.Section;
import dev.braid.state.table.KeyHash;
import dev.braid.state.table.RowTable;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The resident table. A large one is stored as a base, which later checkpoints reference, and the
 * rows that have changed since.
 */
final class ResidentRows implements ResidentTable {
  /** The buckets of a row, and the slack of arrays that grow by doubling. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  private final int width;
  private final RowTable rows;
  private final BitSet changedRows = new BitSet();
  private @Nullable Section base;

  /** The rows that checkpoints have written since the base. */
  private long rewrittenRowCount;

  /** The rows that a checkpoint has to write, and whether they become the base. */
  record Snapshot(RowBatch rows, boolean isBase) {}

  ResidentRows(int width) {
    this.width = width;
    this.rows = new RowTable(width);
  }

  /** Decodes the sections that {@link #listSections} returned, from their {@code contents}. */
  static ResidentRows decodeRows(int width, List<Section> sections, List<byte[]> contents) {
    ResidentRows table = new ResidentRows(width);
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
        entry.readValue(table.rows.getWords(), table.getValueOffset(row), width);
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
  public void copyKey(int row, ByteWriter target) {
    target.writeBytes(rows.getKeyArray(), rows.getKeyOffset(row), rows.getKeyLength(row));
  }

  long getMemoryBytes() {
    return (long) rows.getWords().length * Long.BYTES
        + rows.getKeyArray().length
        + (long) rows.getRowCount() * ROW_OVERHEAD_BYTES;
  }

  /**
   * Copies the changed rows. It copies all rows, as a new base, once writing the changed ones has
   * cost as much as that, unless the table has at most {@code maxRowsWithoutBase}.
   */
  Snapshot takeSnapshot(int maxRowsWithoutBase) {
    int rowCount = rows.getRowCount();
    rewrittenRowCount += changedRows.cardinality();
    boolean isBase = rowCount > maxRowsWithoutBase && rewrittenRowCount >= rowCount;
    if (isBase) {
      changedRows.set(0, rowCount);
    }
    RowBatch batch = new RowBatch(width, changedRows.cardinality());
    for (int row = changedRows.nextSetBit(0); row >= 0; row = changedRows.nextSetBit(row + 1)) {
      copyKey(row, batch.getKeyWriter());
      batch.addRow(rows.getWords(), getValueOffset(row), false);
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

  private int getValueOffset(int row) {
    return rows.getValueOffset(Objects.checkIndex(row, rows.getRowCount()));
  }
}
