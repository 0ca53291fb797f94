package dev.braid.state.format;

import dev.braid.base.bytes.ByteWords;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.table.BlobTable;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.KeyHash;
import dev.braid.state.table.RowExtension;
import dev.braid.state.table.RowMerger;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows with distinct keys, copied on the event loop so that another thread can encode them. */
public final class RowBatch {
  private static final int EXPECTED_KEY_BYTES = 16;
  private static final int PREFETCHED_ROW_COUNT = 32;

  private final int originalWidth;
  private final int width;
  private final int requiredBlobCount;
  private final @Nullable RowExtension extension;
  private final ByteWriter keys;
  private final int[] keyOffsets;
  private final long[] words;
  private final BlobTable blobs;
  private final byte[][] blobBuffer;
  private final BitSet deltaRows = new BitSet();
  private int rowCount;

  /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
  private long prefetchedSum;

  public RowBatch(int width, int blobCount, int rowCapacity) {
    this(width, width, blobCount, blobCount, null, rowCapacity, EXPECTED_KEY_BYTES);
  }

  public RowBatch(RowMerger layout, int rowCapacity, int expectedKeyBytes) {
    this(
        layout.getOriginalWidth(),
        layout.getWidth(),
        layout.getRequiredBlobCount(),
        layout.getBlobCount(),
        layout.getExtension(),
        rowCapacity,
        expectedKeyBytes);
  }

  private RowBatch(
      int originalWidth,
      int width,
      int requiredBlobCount,
      int blobCount,
      @Nullable RowExtension extension,
      int rowCapacity,
      int expectedKeyBytes) {
    this.extension = extension;
    this.requiredBlobCount = requiredBlobCount;
    this.originalWidth = originalWidth;
    this.blobs = new BlobTable(blobCount);
    this.blobBuffer = Blobs.createBlobs(blobCount);
    this.width = width;
    this.keys = new ByteWriter(Math.multiplyExact(rowCapacity, expectedKeyBytes));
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
    EntryWriter entries = new EntryWriter(target, requiredBlobCount, extension);
    for (int row = 0; row < rowCount; row++) {
      writeEntry(row, entries);
    }
    return target.toByteArray();
  }

  /** Encodes the rows as one run, whose segments are the only copy that this makes of them. */
  public List<EncodedSegment> encodeRun(int segmentBytes, int blockBytes) {
    long[] hashes = new long[rowCount];
    long[] rows = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = KeyHash.hashKey(keys.getArray(), keyOffsets[row], getKeyLength(row));
      rows[row] = row;
    }
    HashSorter.sortPairs(hashes, rows);
    sortCollisions(hashes, rows);
    RunBuilder run = new RunBuilder(segmentBytes, blockBytes);
    run.reserveCapacity(keys.size() + rowCount * (2L * width + 2) + blobs.getMemoryBytes());
    ByteWriter entry = new ByteWriter();
    EntryWriter entryWriter = new EntryWriter(entry, requiredBlobCount, extension);
    for (int index = 0; index < rowCount; index++) {
      if (index % PREFETCHED_ROW_COUNT == 0) {
        prefetchRows(rows, index, Math.min(rowCount, index + PREFETCHED_ROW_COUNT));
      }
      entry.clear();
      writeEntry((int) rows[index], entryWriter);
      run.addEntry(hashes[index], entry.getArray(), 0, entry.size());
    }
    run.finishRun();
    return run.takeSegments();
  }

  /** The order of hashes is random in memory, so these loads overlap the rows' cache misses. */
  private void prefetchRows(long[] rows, int fromIndex, int toIndex) {
    long sum = prefetchedSum;
    for (int index = fromIndex; index < toIndex && width > 0; index++) {
      int row = (int) rows[index];
      sum += keyOffsets[row] + words[row * width] + words[(row + 1) * width - 1];
    }
    for (int index = fromIndex; index < toIndex; index++) {
      int row = (int) rows[index];
      sum += ByteWords.readWord(keys.getArray(), keyOffsets[row]);
      sum += ByteWords.readWord(keys.getArray(), keyOffsets[row + 1]);
    }
    prefetchedSum = sum;
  }

  private void sortCollisions(long[] hashes, long[] rows) {
    int start = 0;
    for (int end = 1; end <= hashes.length; end++) {
      if (end == hashes.length || hashes[end] != hashes[start]) {
        if (end - start > 1) {
          LongArrays.quickSort(
              rows, start, end, (left, right) -> compareKeys((int) left, (int) right));
        }
        start = end;
      }
    }
  }

  private int compareKeys(int leftRow, int rightRow) {
    return Arrays.compareUnsigned(
        keys.getArray(),
        keyOffsets[leftRow],
        keyOffsets[leftRow + 1],
        keys.getArray(),
        keyOffsets[rightRow],
        keyOffsets[rightRow + 1]);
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
