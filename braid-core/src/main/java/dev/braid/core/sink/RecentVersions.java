package dev.braid.core.sink;

import dev.braid.base.memory.PoolAccount;
import dev.braid.core.connector.OffsetRanges;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The records that a sink has committed for one owner since that owner's last checkpoint. If the
 * owner fails, they replace the scan of the topic, which would read all other owners' records too.
 * They are only a cache, and are forgotten when memory is short.
 */
final class RecentVersions {
  /** The rest of the area is left to queues, transactions and scans. */
  private static final double MAX_POOL_FRACTION = 0.5;

  private static final int COMMIT_OVERHEAD_BYTES = 64;

  private record Commit(long[] fromOffsets, long[] toOffsets, byte[] entries) {}

  private final PoolAccount memory;
  private final ArrayDeque<Commit> commits = new ArrayDeque<>(0);

  /** The offsets that may hold records of the owner that are not in {@link #commits}. */
  private OffsetRanges unknownRanges;

  private long memoryBytes;

  /**
   * Every record of the owner from {@code startOffsets} on must be passed to {@link #addCommit}.
   */
  RecentVersions(PoolAccount memory, long[] startOffsets) {
    this.memory = memory;
    this.unknownRanges = OffsetRanges.ofPrefix(startOffsets);
  }

  /** Adds the encoded {@link VersionEntry entries} of the owner's records in one transaction. */
  void addCommit(long[] fromOffsets, long[] toOffsets, byte[] entries) {
    commits.add(new Commit(fromOffsets, toOffsets, entries));
    setMemoryBytes(memoryBytes + COMMIT_OVERHEAD_BYTES + entries.length);
    if (memory.getPool().getUsedBytes()
        > MAX_POOL_FRACTION * (double) memory.getPool().getLimitBytes()) {
      forgetRanges(OffsetRanges.ofPrefix(toOffsets));
    }
  }

  void forgetRanges(OffsetRanges ranges) {
    if (!ranges.isEmpty()) {
      unknownRanges = unknownRanges.addRanges(ranges);
      commits.removeIf(commit -> ranges.containsRange(commit.fromOffsets(), commit.toOffsets()));
      setMemoryBytes(
          commits.stream()
              .mapToLong(commit -> (long) COMMIT_OVERHEAD_BYTES + commit.entries().length)
              .sum());
    }
  }

  /**
   * Returns the offsets before {@code endOffsets} whose records are all in {@link #listEntries}.
   */
  OffsetRanges listKnownRanges(long[] endOffsets) {
    return OffsetRanges.ofPrefix(endOffsets).subtractRanges(unknownRanges);
  }

  /** Returns the entries of each commit, in the order of the topic. */
  List<byte[]> listEntries() {
    return commits.stream().map(Commit::entries).toList();
  }

  void close() {
    setMemoryBytes(0);
  }

  private void setMemoryBytes(long byteCount) {
    memory.addBytes(byteCount - memoryBytes);
    memoryBytes = byteCount;
  }
}
