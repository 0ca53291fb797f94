package dev.braid.core.edge;

import dev.braid.base.bytes.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * A receiver's next offset in each partition: now, and in its checkpoints. The store keeps two
 * checkpoints, so that it can fall back if the newest is corrupt. Sources are therefore told the
 * cursors of the older one.
 */
final class Cursors {
  private long[] current;
  private long[] captured;
  private long[] confirmed;
  private long[] retained = new long[0];
  private boolean isAheadOfRetained;
  private boolean isAheadOfCaptured;
  private long largestAdvance;

  Cursors(long[] restored) {
    current = restored.clone();
    captured = restored;
    confirmed = restored;
    isAheadOfRetained = restored.length > 0;
  }

  int size() {
    return current.length;
  }

  /** Adds a cursor at the start offset of each partition that has none (R1). */
  void addPartitions(List<Long> startOffsets) {
    int knownCount = current.length;
    current = Arrays.copyOf(current, Math.max(knownCount, startOffsets.size()));
    captured = Arrays.copyOf(captured, current.length);
    for (int partition = knownCount; partition < current.length; partition++) {
      current[partition] = startOffsets.get(partition);
      captured[partition] = current[partition];
    }
  }

  long get(int partition) {
    return current[partition];
  }

  long getRetained(int partition) {
    return partition < retained.length ? retained[partition] : 0;
  }

  void advance(int partition, long cursor) {
    current[partition] = cursor;
    largestAdvance = Math.max(largestAdvance, cursor - captured[partition]);
    isAheadOfCaptured = true;
    isAheadOfRetained = true;
  }

  /** Returns the most offsets that one cursor has moved since the last capture. */
  long getLargestAdvance() {
    return largestAdvance;
  }

  boolean isAheadOfRetained() {
    return isAheadOfRetained;
  }

  void capture(ByteWriter metadata) {
    captured = current.clone();
    isAheadOfCaptured = false;
    largestAdvance = 0;
    metadata.writeSizedWords(captured);
  }

  void confirmCapture() {
    retained = confirmed;
    confirmed = captured;
    isAheadOfRetained = isAheadOfCaptured || !Arrays.equals(retained, confirmed);
  }
}
