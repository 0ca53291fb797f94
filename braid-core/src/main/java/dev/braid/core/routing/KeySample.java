package dev.braid.core.routing;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of one view's sampled keys in one block (R8). Once it has reached its limit, it only
 * counts the hashes that it already has.
 */
final class KeySample {
  private static final int NO_LIMIT = Integer.MAX_VALUE;
  private static final int COUNT_BUCKETS = 512;

  /** With {@link #counts}, these are sorted and distinct. */
  private LongArrayList hashes;

  private long @Nullable [] counts;
  private int sampleCount;
  private int maxHashCount = NO_LIMIT;

  KeySample(StoredHotKeys.Sample stored) {
    long[] storedCounts = stored.counts();
    hashes = new LongArrayList(stored.hashes());
    counts = storedCounts == null ? null : storedCounts.clone();
    sampleCount = stored.sampleCount();
  }

  /** Returns the number of all added hashes, whether or not they were kept. */
  int getSampleCount() {
    return sampleCount;
  }

  boolean hasLimit() {
    return maxHashCount != NO_LIMIT;
  }

  /** Declares that each frequent hash is among the first {@code hashCount} that are added. */
  void setLimit(int hashCount) {
    maxHashCount = hashCount;
  }

  void addHash(long hash) {
    if (counts == null && sampleCount >= maxHashCount) {
      long[] addedHashes = hashes.toLongArray();
      hashes = LongArrayList.wrap(Arrays.stream(addedHashes).sorted().distinct().toArray());
      counts = new long[hashes.size()];
      for (long addedHash : addedHashes) {
        incrementCount(counts, addedHash);
      }
    }
    sampleCount++;
    if (counts == null) {
      hashes.add(hash);
    } else {
      incrementCount(counts, hash);
    }
  }

  /** Returns, in ascending order, the hashes that were added at least {@code minCount} times. */
  long[] selectFrequentHashes(long minCount) {
    long[] elements = hashes.elements();
    long[] knownCounts = counts;
    if (knownCounts != null) {
      return IntStream.range(0, knownCounts.length)
          .filter(index -> knownCounts[index] >= minCount)
          .mapToLong(index -> elements[index])
          .toArray();
    }
    // A key's count is at most that of all keys with its lowest hash bits, which rules out most.
    int[] bucketCounts = new int[COUNT_BUCKETS];
    for (int index = 0; index < hashes.size(); index++) {
      bucketCounts[(int) elements[index] & (COUNT_BUCKETS - 1)]++;
    }
    Long2IntOpenHashMap countsByHash = new Long2IntOpenHashMap();
    LongArrayList frequentHashes = new LongArrayList();
    for (int index = 0; index < hashes.size(); index++) {
      if (bucketCounts[(int) elements[index] & (COUNT_BUCKETS - 1)] >= minCount
          && countsByHash.addTo(elements[index], 1) + 1 == minCount) {
        frequentHashes.add(elements[index]);
      }
    }
    long[] sorted = frequentHashes.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }

  /** Removes all hashes, and the limit. */
  void clear() {
    hashes.clear();
    counts = null;
    sampleCount = 0;
    maxHashCount = NO_LIMIT;
  }

  StoredHotKeys.Sample captureState() {
    return new StoredHotKeys.Sample(
        hashes.toLongArray(), counts == null ? null : counts.clone(), sampleCount);
  }

  private void incrementCount(long[] knownCounts, long hash) {
    int index = Arrays.binarySearch(hashes.elements(), 0, hashes.size(), hash);
    if (index >= 0) {
      knownCounts[index]++;
    }
  }
}
