package dev.braid.state.table;

import java.util.Arrays;

/**
 * Maps 32-bit hashes to row numbers by extendible hashing. The hash's upper bits select a shard and
 * its lower bits a bucket, with linear probing. A full shard splits, so an insert rehashes at most
 * one shard, whatever the table's size. An occupied bucket holds the hash, then the row plus one.
 */
final class ShardedIndex {
  private static final int MIN_BUCKETS = 8;
  private static final int SPLIT_BUCKETS = 1 << 14;
  private static final int MAX_DEPTH = 16;

  private Shard[] directory;
  private int depth;
  private long bucketCount;

  private static final class Shard {
    final int depth;
    long[] buckets = new long[0];
    int entryCount;

    Shard(int depth) {
      this.depth = depth;
    }

    void addEntry(long entry) {
      int mask = buckets.length - 1;
      int bucket = getHash(entry) & mask;
      while (buckets[bucket] != 0) {
        bucket = (bucket + 1) & mask;
      }
      buckets[bucket] = entry;
      entryCount++;
    }
  }

  ShardedIndex() {
    directory = new Shard[] {new Shard(0)};
    resizeShard(directory[0], MIN_BUCKETS);
  }

  static int getHash(long entry) {
    return (int) (entry >>> 32);
  }

  static int getRow(long entry) {
    return (int) entry - 1;
  }

  long getMemoryBytes() {
    return bucketCount * Long.BYTES;
  }

  /** Returns the buckets in which {@code hash} is probed. Their count is a power of two. */
  long[] getBuckets(int hash) {
    return directory[getDirectoryIndex(hash)].buckets;
  }

  /** Returns the highest signed hash of the shard that has {@code hash}. */
  int getLastHash(int hash) {
    int shardDepth = directory[getDirectoryIndex(hash)].depth;
    return shardDepth == 0 ? Integer.MAX_VALUE : hash | (-1 >>> shardDepth);
  }

  /** Returns the first row that has {@code hash}, or -1. */
  int findFirstRow(int hash) {
    long[] buckets = getBuckets(hash);
    int mask = buckets.length - 1;
    int bucket = hash & mask;
    while (buckets[bucket] != 0 && getHash(buckets[bucket]) != hash) {
      bucket = (bucket + 1) & mask;
    }
    return getRow(buckets[bucket]);
  }

  void addRow(int hash, int row) {
    Shard shard = directory[getDirectoryIndex(hash)];
    while (shard.entryCount >= shard.buckets.length / 4 * 3) {
      if (shard.buckets.length < SPLIT_BUCKETS || shard.depth == MAX_DEPTH) {
        resizeShard(shard, 2 * shard.buckets.length);
      } else {
        splitShard(shard, hash);
        shard = directory[getDirectoryIndex(hash)];
      }
    }
    shard.addEntry(encodeEntry(hash, row));
  }

  void replaceRow(int hash, int row, int replacement) {
    long[] buckets = getBuckets(hash);
    buckets[findBucket(buckets, hash, row)] = encodeEntry(hash, replacement);
  }

  /** Removes the row, and shifts later entries of its cluster back so that no tombstone remains. */
  void removeRow(int hash, int row) {
    Shard shard = directory[getDirectoryIndex(hash)];
    long[] buckets = shard.buckets;
    int mask = buckets.length - 1;
    int gap = findBucket(buckets, hash, row);
    for (int bucket = (gap + 1) & mask; buckets[bucket] != 0; bucket = (bucket + 1) & mask) {
      if (((bucket - getHash(buckets[bucket])) & mask) >= ((bucket - gap) & mask)) {
        buckets[gap] = buckets[bucket];
        gap = bucket;
      }
    }
    buckets[gap] = 0;
    if (--shard.entryCount < buckets.length / 4 && buckets.length > MIN_BUCKETS) {
      resizeShard(shard, buckets.length / 2);
    }
  }

  private void resizeShard(Shard shard, int newBucketCount) {
    long[] previous = shard.buckets;
    bucketCount += newBucketCount - previous.length;
    shard.buckets = new long[newBucketCount];
    shard.entryCount = 0;
    for (long entry : previous) {
      if (entry != 0) {
        shard.addEntry(entry);
      }
    }
  }

  private void splitShard(Shard shard, int hash) {
    if (shard.depth == depth) {
      Shard[] previous = directory;
      directory = new Shard[2 * previous.length];
      Arrays.setAll(directory, index -> previous[index / 2]);
      depth++;
    }
    int halfSpan = 1 << (depth - shard.depth - 1);
    int first = getDirectoryIndex(hash) & -(2 * halfSpan);
    for (int start = first; start < first + 2 * halfSpan; start += halfSpan) {
      Shard half = new Shard(shard.depth + 1);
      resizeShard(half, SPLIT_BUCKETS);
      Arrays.fill(directory, start, start + halfSpan, half);
    }
    bucketCount -= shard.buckets.length;
    for (long entry : shard.buckets) {
      if (entry != 0) {
        directory[getDirectoryIndex(getHash(entry))].addEntry(entry);
      }
    }
  }

  private int getDirectoryIndex(int hash) {
    return (int) (Integer.toUnsignedLong(hash) >>> (Integer.SIZE - depth));
  }

  private static int findBucket(long[] buckets, int hash, int row) {
    int mask = buckets.length - 1;
    int bucket = hash & mask;
    while (getRow(buckets[bucket]) != row) {
      bucket = (bucket + 1) & mask;
    }
    return bucket;
  }

  private static long encodeEntry(int hash, int row) {
    return ((long) hash << 32) | (row + 1);
  }
}
