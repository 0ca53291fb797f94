package dev.braid.state.format;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.table.BlobTable;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.KeyHash;
import dev.braid.state.table.RowMerger;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;
import java.util.List;

/** Rows with distinct keys, copied on the event loop so that another thread can encode them. */
public final class RowBatch {
  private static final int EXPECTED_KEY_BYTES = 16;

  private final int originalWidth;
  private final int width;
  private final int requiredBlobCount;
  private final ByteWriter keys;
  private final int[] keyOffsets;
  private final long[] words;
  private final BlobTable blobs;
  private final byte[][] blobBuffer;
  private final BitSet deltaRows = new BitSet();
  private int rowCount;

  public RowBatch(int width, int blobCount, int rowCapacity) {
    this(width, width, blobCount, blobCount, rowCapacity);
  }

  public RowBatch(RowMerger layout, int rowCapacity) {
    this(
        layout.getOriginalWidth(),
        layout.getWidth(),
        layout.getRequiredBlobCount(),
        layout.getBlobCount(),
        rowCapacity);
  }

  private RowBatch(
      int originalWidth, int width, int requiredBlobCount, int blobCount, int rowCapacity) {
    this.requiredBlobCount = requiredBlobCount;
    this.originalWidth = originalWidth;
    this.blobs = new BlobTable(blobCount);
    this.blobBuffer = Blobs.createBlobs(blobCount);
    this.width = width;
    this.keys = new ByteWriter(Math.multiplyExact(rowCapacity, EXPECTED_KEY_BYTES));
    this.keyOffsets = new int[rowCapacity + 1];
    this.words = new long[Math.multiplyExact(rowCapacity, width)];
  }

  /** Returns the writer to which the caller appends a row's key before {@link #addRow}. */
  public ByteWriter getKeyWriter() {
    return keys;
  }

  public void addRow(long[] source, int offset, byte[][] rowBlobs, boolean isDelta) {
    blobs.writeRow(rowCount, rowBlobs);
    System.arraycopy(source, offset, words, rowCount * width, width);
    if (isDelta) {
      deltaRows.set(rowCount);
    }
    keyOffsets[++rowCount] = keys.size();
  }

  public long getMemoryBytes() {
    return keys.getArray().length
        + (long) keyOffsets.length * Integer.BYTES
        + (long) words.length * Long.BYTES;
  }

  /** Encodes the rows as entries in the order in which they were added. */
  public byte[] encodeEntries() {
    ByteWriter target = new ByteWriter();
    EntryWriter entries = new EntryWriter(target, requiredBlobCount);
    for (int row = 0; row < rowCount; row++) {
      writeEntry(row, entries);
    }
    return target.toByteArray();
  }

  /**
   * Encodes the rows as one run. They are encoded before they are sorted, so that the pass in hash
   * order reads one short range for each row.
   */
  public List<EncodedSegment> encodeRun(int segmentBytes, int blockBytes) {
    ByteWriter encoded =
        new ByteWriter(
            Math.toIntExact(keys.size() + rowCount * (2 * width + 2) + blobs.getMemoryBytes()));
    EntryWriter entries = new EntryWriter(encoded, requiredBlobCount);
    long[] hashes = new long[rowCount];
    long[] ranges = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      int offset = encoded.size();
      writeEntry(row, entries);
      hashes[row] = KeyHash.hashKey(keys.getArray(), keyOffsets[row], getKeyLength(row));
      ranges[row] = ((long) offset << Integer.SIZE) | (encoded.size() - offset);
    }
    HashSorter.sortPairs(hashes, ranges);
    sortCollisions(hashes, ranges, encoded.getArray());
    RunBuilder run = new RunBuilder(segmentBytes, blockBytes);
    run.reserveCapacity(encoded.size());
    for (int index = 0; index < rowCount; index++) {
      run.addEntry(
          hashes[index], encoded.getArray(), getOffset(ranges[index]), (int) ranges[index]);
    }
    run.finishRun();
    return run.takeSegments();
  }

  private static void sortCollisions(long[] hashes, long[] ranges, byte[] encoded) {
    int start = 0;
    for (int end = 1; end <= hashes.length; end++) {
      if (end == hashes.length || hashes[end] != hashes[start]) {
        if (end - start > 1) {
          LongArrays.quickSort(
              ranges,
              start,
              end,
              (left, right) -> openEntry(encoded, left).compareKeys(openEntry(encoded, right)));
        }
        start = end;
      }
    }
  }

  private static EntryCursor openEntry(byte[] encoded, long range) {
    EntryCursor entry = new EntryCursor(encoded, getOffset(range), (int) range);
    entry.advanceEntry();
    return entry;
  }

  private static int getOffset(long range) {
    return (int) (range >>> Integer.SIZE);
  }

  private void writeEntry(int row, EntryWriter entries) {
    blobs.readRow(row, blobBuffer);
    entries.writeKey(
        keys.getArray(), keyOffsets[row], getKeyLength(row), deltaRows.get(row), blobBuffer);
    entries.writeValue(words, row * width, originalWidth, width, blobBuffer);
  }

  private int getKeyLength(int row) {
    return keyOffsets[row + 1] - keyOffsets[row];
  }
}
