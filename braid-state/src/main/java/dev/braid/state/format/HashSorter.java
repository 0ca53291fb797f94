package dev.braid.state.format;

import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Sorts uniformly distributed hashes in linear time. A counting pass on their upper bits leaves
 * each within a few positions of its final one, and an insertion sort finishes.
 */
final class HashSorter {
  /** Keys that were chosen to share a bucket would make the insertion sort quadratic. */
  private static final int MAX_BUCKET_SIZE = 32;

  private HashSorter() {}

  /** Sorts {@code hashes} in signed order, and permutes {@code values} alike. */
  static void sortPairs(long[] hashes, long[] values) {
    if (hashes.length < 2) {
      return;
    }
    int bucketBits = Integer.SIZE - Integer.numberOfLeadingZeros(hashes.length - 1);
    int shift = Long.SIZE - bucketBits;
    int[] bucketStarts = new int[1 << bucketBits];
    for (long hash : hashes) {
      if (++bucketStarts[getBucket(hash, shift)] > MAX_BUCKET_SIZE) {
        LongArrays.radixSort(hashes, values);
        return;
      }
    }
    for (int bucket = 1; bucket < bucketStarts.length; bucket++) {
      bucketStarts[bucket] += bucketStarts[bucket - 1];
    }
    long[] pairs = new long[2 * hashes.length];
    for (int index = 0; index < hashes.length; index++) {
      int position = 2 * --bucketStarts[getBucket(hashes[index], shift)];
      pairs[position] = hashes[index];
      pairs[position + 1] = values[index];
    }
    for (int index = 0; index < hashes.length; index++) {
      long hash = pairs[2 * index];
      int position = index;
      for (; position > 0 && hashes[position - 1] > hash; position--) {
        hashes[position] = hashes[position - 1];
        values[position] = values[position - 1];
      }
      hashes[position] = hash;
      values[position] = pairs[2 * index + 1];
    }
  }

  private static int getBucket(long hash, int shift) {
    return (int) ((hash ^ Long.MIN_VALUE) >>> shift);
  }
}
