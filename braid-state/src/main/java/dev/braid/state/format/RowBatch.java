package dev.braid.state.format;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.table.KeyHash;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Rows with distinct keys, copied on the event loop so that another thread can encode them. */
public final class RowBatch {
  private static final int EXPECTED_KEY_BYTES = 16;

  private final int width;
  private final ByteWriter keys;
  private final int[] keyOffsets;
  private final long[] words;
  private final BitSet deltaRows = new BitSet();
  private int rowCount;

  public RowBatch(int width, int rowCapacity) {
    this.width = width;
    this.keys = new ByteWriter(Math.multiplyExact(rowCapacity, EXPECTED_KEY_BYTES));
    this.keyOffsets = new int[rowCapacity + 1];
    this.words = new long[Math.multiplyExact(rowCapacity, width)];
  }

  /** Returns the writer to which the caller appends a row's key before {@link #addRow}. */
  public ByteWriter getKeyWriter() {
    return keys;
  }

  public void addRow(long[] source, int offset, boolean isDelta) {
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
    EntryWriter entries = new EntryWriter(target);
    for (int row = 0; row < rowCount; row++) {
      writeEntry(row, entries);
    }
    return target.toByteArray();
  }

  /** Encodes the rows as one run. */
  public List<EncodedSegment> encodeRun(int segmentBytes, int blockBytes) {
    long[] hashes = new long[rowCount];
    int[] order = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = KeyHash.hashKey(keys.getArray(), keyOffsets[row], getKeyLength(row));
      order[row] = row;
    }
    LongArrays.radixSortIndirect(order, hashes, false);
    sortCollisions(order, hashes);
    RunBuilder run = new RunBuilder(segmentBytes, blockBytes);
    for (int row : order) {
      writeEntry(row, run.addEntry(hashes[row]));
    }
    run.finishRun();
    return run.takeSegments();
  }

  private void sortCollisions(int[] order, long[] hashes) {
    int start = 0;
    for (int end = 1; end <= rowCount; end++) {
      if (end == rowCount || hashes[order[end]] != hashes[order[start]]) {
        if (end - start > 1) {
          IntArrays.quickSort(order, start, end, this::compareKeys);
        }
        start = end;
      }
    }
  }

  private int compareKeys(int left, int right) {
    byte[] bytes = keys.getArray();
    return Arrays.compareUnsigned(
        bytes,
        keyOffsets[left],
        keyOffsets[left + 1],
        bytes,
        keyOffsets[right],
        keyOffsets[right + 1]);
  }

  private void writeEntry(int row, EntryWriter entries) {
    entries.writeKey(keys.getArray(), keyOffsets[row], getKeyLength(row), deltaRows.get(row));
    entries.writeValue(words, row * width, width);
  }

  private int getKeyLength(int row) {
    return keyOffsets[row + 1] - keyOffsets[row];
  }
}
