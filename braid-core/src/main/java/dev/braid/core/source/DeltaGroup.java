package dev.braid.core.source;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.record.ColumnarEvaluator;
import dev.braid.core.record.ColumnarView;
import dev.braid.state.table.KeyHash;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some consecutive deltas of one view that are not combined yet. Each stage handles the whole group
 * in a loop of its own, which overlaps cache misses and makes branches predictable
 * (journal/cost-per-event.md).
 */
final class DeltaGroup {
  static final int CAPACITY = ColumnarEvaluator.CAPACITY;

  /** A group of long keys, wide rows or large blobs is full at this size. */
  private static final int MAX_BYTES = 32 << 10;

  final long[] hashes = new long[CAPACITY];
  final long[] words;
  final byte[][][] blobs;

  /** The first {@link #sampleCount} are the indexes of the deltas in the hot-key sample. */
  final int[] sampledIndexes = new int[CAPACITY];

  /** The offset of each delta's record. {@link #setKeys} leaves them to {@link #setOffsets}. */
  final long[] recordOffsets = new long[CAPACITY];

  int deltaCount;
  int sampleCount;

  private final int width;
  private final ByteWriter copiedKeys = new ByteWriter(0);
  private final int[] keyOffsets = new int[CAPACITY];
  private final int[] keyLengths = new int[CAPACITY];

  /** The array of the records, while the keys are not copies. */
  private byte @Nullable [] recordArray;

  private int sizeBytes;

  DeltaGroup(RowLayout layout) {
    width = layout.getWidth();
    words = new long[Math.min(CAPACITY * width, MAX_BYTES / Long.BYTES + width)];
    blobs = new byte[layout.getBlobCount() == 0 ? 0 : CAPACITY][][];
  }

  /** Copies a delta, and returns whether the group is full. {@code sampleBit} is 0 or 1. */
  boolean addDelta(
      byte[] key,
      int offset,
      int length,
      long[] delta,
      byte[][] deltaBlobs,
      int sampleBit,
      long recordOffset) {
    int index = deltaCount++;
    recordOffsets[index] = recordOffset;
    keyOffsets[index] = copiedKeys.size();
    keyLengths[index] = length;
    copiedKeys.writeBytes(key, offset, length);
    System.arraycopy(delta, 0, words, index * width, width);
    sampledIndexes[sampleCount] = index;
    sampleCount += sampleBit;
    sizeBytes += length + Long.BYTES * width;
    if (deltaBlobs.length > 0) {
      blobs[index] = deltaBlobs.clone();
      for (byte[] blob : deltaBlobs) {
        sizeBytes += blob == null ? 0 : blob.length;
      }
    }
    return deltaCount == CAPACITY || sizeBytes >= MAX_BYTES;
  }

  /**
   * Fills the empty group with the keys of {@code view}'s deltas, but not with their words. {@code
   * sampleBits} has a 0 or 1 for each of the records, which lie in {@code records}.
   */
  void setKeys(ColumnarView view, byte[] records, int[] sampleBits) {
    recordArray = records;
    deltaCount = view.getDeltaCount();
    int sampledCount = 0;
    for (int index = 0; index < deltaCount; index++) {
      int row = view.getRow(index);
      keyOffsets[index] = view.getKeyOffset(row);
      keyLengths[index] = view.getKeyLength(row);
      sampledIndexes[sampledCount] = index;
      sampledCount += sampleBits[row];
    }
    sampleCount = sampledCount;
  }

  /** Follows {@link #setKeys}. {@code offsets} has the offset of each of the records. */
  void setOffsets(ColumnarView view, long[] offsets) {
    for (int index = 0; index < deltaCount; index++) {
      recordOffsets[index] = offsets[view.getRow(index)];
    }
  }

  long getMemoryBytes() {
    return copiedKeys.getArray().length
        + (long) Long.BYTES * (hashes.length + recordOffsets.length + words.length + blobs.length)
        + (long) Integer.BYTES * (sampledIndexes.length + keyOffsets.length + keyLengths.length);
  }

  void hashKeys() {
    byte[] keys = getKeyArray();
    for (int index = 0; index < deltaCount; index++) {
      hashes[index] = KeyHash.hashKey(keys, keyOffsets[index], keyLengths[index]);
    }
  }

  byte[] getKeyArray() {
    return recordArray != null ? recordArray : copiedKeys.getArray();
  }

  int getKeyOffset(int index) {
    return keyOffsets[index];
  }

  int getKeyLength(int index) {
    return keyLengths[index];
  }

  byte[] copyKey(int index) {
    return Arrays.copyOfRange(
        getKeyArray(), keyOffsets[index], keyOffsets[index] + keyLengths[index]);
  }

  void clear() {
    Arrays.fill(blobs, null);
    copiedKeys.clear();
    recordArray = null;
    deltaCount = 0;
    sampleCount = 0;
    sizeBytes = 0;
  }
}
