package dev.braid.cli.run;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWords;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.read.ReadResult;
import dev.braid.core.record.RowFormatter;
import dev.braid.state.table.BlobTable;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.DistributedKey;
import dev.braid.state.table.KeyHash;
import dev.braid.state.table.RowTable;
import java.util.Arrays;

/** Some rows of one view, in memory and numbered in insertion order. It is not thread-safe. */
final class ViewRows {
  /** A row's key prefix, location and buckets in the table, and its reference during a sort. */
  private static final int ROW_OVERHEAD_BYTES = 80;

  private final RowLayout layout;
  private final RowTable table;
  private final BlobTable blobTable;
  private long sizeBytes;

  ViewRows(ViewPlan view) {
    layout = view.layout();
    table = new RowTable(layout.getWidth());
    blobTable = new BlobTable(layout.getBlobCount());
  }

  int getRowCount() {
    return table.getRowCount();
  }

  long getSizeBytes() {
    return sizeBytes + blobTable.getMemoryBytes();
  }

  long hashKey(int row) {
    return KeyHash.hashKey(table.getKeyArray(), table.getKeyOffset(row), table.getKeyLength(row));
  }

  /** Returns eight bytes of the key, padded with zeros, in an order that is that of the bytes. */
  long getKeyWord(int row, int wordIndex) {
    int start = findEncodedKeyStart(row) + wordIndex * Long.BYTES;
    return Long.reverseBytes(
        ByteWords.readPrefix(table.getKeyArray(), start, getKeyEnd(row) - start));
  }

  int compareKeys(int row, ViewRows other, int otherRow) {
    return Arrays.compareUnsigned(
        table.getKeyArray(),
        findEncodedKeyStart(row),
        getKeyEnd(row),
        other.table.getKeyArray(),
        other.findEncodedKeyStart(otherRow),
        other.getKeyEnd(otherRow));
  }

  void mergeDelta(byte[] key, int offset, int length, long[] delta, byte[][] blobs) {
    int row = findOrInsertRow(KeyHash.hashKey(key, offset, length), key, offset, length);
    layout.merge(table.getWords(), table.getValueOffset(row), delta, 0);
    blobTable.mergeRow(row, blobs, layout);
  }

  /** {@code hash} is that of the key of {@code sourceRow}. */
  void mergeRow(ViewRows source, int sourceRow, long hash) {
    RowTable rows = source.table;
    int row =
        findOrInsertRow(
            hash, rows.getKeyArray(), rows.getKeyOffset(sourceRow), rows.getKeyLength(sourceRow));
    layout.merge(
        table.getWords(),
        table.getValueOffset(row),
        rows.getWords(),
        rows.getValueOffset(sourceRow));
    blobTable.mergeRow(row, source.readBlobs(sourceRow), layout);
  }

  void writeEntry(int row, ByteWriter entries) {
    EntryCodec.writeEntry(
        entries,
        table.getKeyArray(),
        table.getKeyOffset(row),
        table.getKeyLength(row),
        table.getWords(),
        table.getValueOffset(row),
        layout.getWidth(),
        readBlobs(row));
  }

  void mergeEntries(byte[] entries) {
    EntryCodec.readEntries(new ByteReader(entries), layout, this::mergeDelta);
  }

  byte[] copyKey(int row) {
    int start = table.getKeyOffset(row);
    return Arrays.copyOfRange(table.getKeyArray(), start, start + table.getKeyLength(row));
  }

  boolean isErased(int row) {
    return layout.isErased(table.getWords(), table.getValueOffset(row));
  }

  ReadResult readResult(int row) {
    int start = table.getValueOffset(row);
    long[] words = Arrays.copyOfRange(table.getWords(), start, start + layout.getWidth());
    byte[][] blobs = readBlobs(row);
    layout.computeResults(blobs);
    return new ReadResult(ReadResult.Status.OK, words, blobs, 0, 0);
  }

  void writeFields(int row, RowFormatter formatter, ByteWriter json) {
    ReadResult result = readResult(row);
    formatter.writeFields(
        table.getKeyArray(),
        table.getKeyOffset(row),
        table.getKeyLength(row),
        result.row(),
        result.blobs(),
        json);
  }

  void clear() {
    table.clear();
    blobTable.clear();
    sizeBytes = 0;
  }

  private int findEncodedKeyStart(int row) {
    return DistributedKey.skipHeader(
        table.getKeyArray(), table.getKeyOffset(row), table.getKeyLength(row));
  }

  private int getKeyEnd(int row) {
    return table.getKeyOffset(row) + table.getKeyLength(row);
  }

  private byte[][] readBlobs(int row) {
    byte[][] blobs = Blobs.createBlobs(layout.getBlobCount());
    blobTable.readRow(row, blobs);
    return blobs;
  }

  private int findOrInsertRow(long hash, byte[] key, int offset, int length) {
    int rowCount = table.getRowCount();
    int row = table.findOrInsertRow(hash, key, offset, length);
    if (row == rowCount) {
      sizeBytes += ROW_OVERHEAD_BYTES + length + (long) Long.BYTES * layout.getWidth();
    }
    return row;
  }
}
