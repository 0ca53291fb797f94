package dev.braid.core.edge;

import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.metadata.StoredCursors;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A receiver's next offset in each partition: now, and in its checkpoints. The store keeps two
 * checkpoints, so that it can fall back if the newest is corrupt. Sources are therefore told the
 * cursors of the older one.
 */
final class Cursors {
  private long[] current;

  /** The Kafka leader epoch of the offset before each current cursor. Sources check it. */
  private int[] leaderEpochs;

  private @Nullable SourceChecksum[] checksums;
  private long[] captured;
  private long[] confirmed;
  private long[] retained = new long[0];
  private boolean isAheadOfRetained;
  private boolean isAheadOfCaptured;
  private long largestAdvance;
  private long totalAdvance;

  Cursors(StoredCursors stored) {
    long[] restored = stored.offsets().clone();
    leaderEpochs = stored.leaderEpochs().clone();
    checksums = stored.checksums().clone();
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
    leaderEpochs = Arrays.copyOf(leaderEpochs, current.length);
    checksums = Arrays.copyOf(checksums, current.length);
    for (int partition = knownCount; partition < current.length; partition++) {
      current[partition] = startOffsets.get(partition);
      captured[partition] = current[partition];
      leaderEpochs[partition] = RecordBatch.UNKNOWN_LEADER_EPOCH;
    }
  }

  /** Makes the task checkpoint, and so acknowledge its cursors, even if they never move. */
  void requireCheckpoint() {
    isAheadOfRetained = true;
  }

  long get(int partition) {
    return current[partition];
  }

  int getLeaderEpoch(int partition) {
    return leaderEpochs[partition];
  }

  @Nullable SourceChecksum getChecksum(int partition) {
    return checksums[partition];
  }

  void setChecksum(int partition, SourceChecksum checksum) {
    checksums[partition] = checksum;
  }

  /**
   * Returns the cursor of the last checkpoint that was restored or begun, or else the initial one.
   */
  long getCaptured(int partition) {
    return captured[partition];
  }

  boolean hasRetainedCheckpoint() {
    return retained.length > 0;
  }

  long getRetained(int partition) {
    return partition < retained.length ? retained[partition] : 0;
  }

  void advance(int partition, long cursor, int leaderEpoch) {
    totalAdvance += cursor - current[partition];
    current[partition] = cursor;
    leaderEpochs[partition] = leaderEpoch;
    largestAdvance = Math.max(largestAdvance, cursor - captured[partition]);
    isAheadOfCaptured = true;
    isAheadOfRetained = true;
  }

  /** Returns the most offsets that one cursor has moved since the last capture. */
  long getLargestAdvance() {
    return largestAdvance;
  }

  /** Returns the offsets that all cursors together have moved since the last capture. */
  long getTotalAdvance() {
    return totalAdvance;
  }

  boolean isAheadOfRetained() {
    return isAheadOfRetained;
  }

  /** Returns whether both checkpoints hold the current cursors, even those that never moved. */
  boolean areRetained() {
    return Arrays.equals(retained, current);
  }

  StoredCursors captureState(long completeThroughMillis) {
    captured = current.clone();
    isAheadOfCaptured = false;
    largestAdvance = 0;
    totalAdvance = 0;
    return new StoredCursors(
        captured, leaderEpochs.clone(), completeThroughMillis, checksums.clone());
  }

  void confirmCapture() {
    retained = confirmed;
    confirmed = captured;
    isAheadOfRetained = isAheadOfCaptured || !Arrays.equals(retained, confirmed);
  }
}
