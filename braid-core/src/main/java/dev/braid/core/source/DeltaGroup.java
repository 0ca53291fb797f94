package dev.braid.core.source;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.RowLayout;
import dev.braid.state.table.KeyHash;
import java.util.Arrays;

/**
 * Some consecutive deltas of one view that are not combined yet. Each stage handles the whole group
 * in a loop of its own, which overlaps cache misses and makes branches predictable
 * (journal/cost-per-event.md).
 */
final class DeltaGroup {
  static final int CAPACITY = 256;

  /** A group of long keys, wide rows or large blobs is full at this size. */
  private static final int MAX_BYTES = 32 << 10;

  final ByteWriter keys = new ByteWriter(0);
  final long[] hashes = new long[CAPACITY];
  final long[] words;
  final byte[][][] blobs;

  /** The first {@link #sampleCount} are the indexes of the deltas in the hot-key sample. */
  final int[] sampledIndexes = new int[CAPACITY];

  int deltaCount;
  int sampleCount;

  private final int width;
  private final int[] keyOffsets = new int[CAPACITY + 1];
  private int sizeBytes;

  DeltaGroup(RowLayout layout) {
    width = layout.getWidth();
    words = new long[Math.min(CAPACITY * width, MAX_BYTES / Long.BYTES + width)];
    blobs = new byte[layout.getBlobCount() == 0 ? 0 : CAPACITY][][];
  }

  /** Copies a delta, and returns whether the group is full. {@code sampleBit} is 0 or 1. */
  boolean addDelta(
      byte[] key, int offset, int length, long[] delta, byte[][] deltaBlobs, int sampleBit) {
    int index = deltaCount++;
    keys.writeBytes(key, offset, length);
    keyOffsets[index + 1] = keys.size();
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

  long getMemoryBytes() {
    return keys.getArray().length
        + (long) Long.BYTES * (hashes.length + words.length + blobs.length)
        + (long) Integer.BYTES * (sampledIndexes.length + keyOffsets.length);
  }

  void hashKeys() {
    for (int index = 0; index < deltaCount; index++) {
      hashes[index] = KeyHash.hashKey(keys.getArray(), getKeyOffset(index), getKeyLength(index));
    }
  }

  int getKeyOffset(int index) {
    return keyOffsets[index];
  }

  int getKeyLength(int index) {
    return keyOffsets[index + 1] - keyOffsets[index];
  }

  byte[] copyKey(int index) {
    return Arrays.copyOfRange(keys.getArray(), keyOffsets[index], keyOffsets[index + 1]);
  }

  void clear() {
    Arrays.fill(blobs, null);
    keys.clear();
    deltaCount = 0;
    sampleCount = 0;
    sizeBytes = 0;
  }
}
