package dev.braid.core.edge;

import dev.braid.core.channel.SourceProgress;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * Waits until a recovered task's cursors have reached the first head that each source reported
 * (R7).
 */
final class Barrier {
  private final BitSet pendingPartitions = new BitSet();
  private long[] heads = new long[0];

  Barrier(int partitionCount) {
    addPartitions(partitionCount);
  }

  /** Extends a barrier that has not been passed to {@code partitionCount} partitions. */
  void addPartitions(int partitionCount) {
    int knownCount = heads.length;
    pendingPartitions.set(knownCount, partitionCount);
    heads = Arrays.copyOf(heads, partitionCount);
    Arrays.fill(heads, knownCount, partitionCount, SourceProgress.UNKNOWN_HEAD);
  }

  void recordProgress(int partition, long head, long cursor) {
    if (!pendingPartitions.get(partition)) {
      return;
    }
    if (heads[partition] == SourceProgress.UNKNOWN_HEAD) {
      heads[partition] = head;
    } else if (head != SourceProgress.UNKNOWN_HEAD) {
      // Every head is valid, and a truncated partition may never reach the first one.
      heads[partition] = Math.min(heads[partition], head);
    }
    if (heads[partition] != SourceProgress.UNKNOWN_HEAD && cursor >= heads[partition]) {
      pendingPartitions.clear(partition);
    }
    if (isPassed()) {
      heads = new long[0];
    }
  }

  boolean isPending(int partition) {
    return pendingPartitions.get(partition);
  }

  void forEachPending(IntConsumer action) {
    pendingPartitions.stream().forEach(action);
  }

  boolean isPassed() {
    return pendingPartitions.isEmpty();
  }
}
