package dev.braid.core.aggregate;

import dev.braid.core.connector.OffsetRanges;
import java.util.Arrays;

/**
 * The ranges of one sink task's partitions in which every record of this owner is confirmed (R10).
 * The owner never sends a confirmed version again, so a sink's scan can skip them.
 *
 * <p>Each subscription settles one range, from its first confirmation to its last. Between two such
 * ranges lie the frame that was in flight when the sink failed, or the rows that a failed owner
 * sent after its last checkpoint. So a scan stays short although spilled rows hold the scan offsets
 * back.
 */
final class SettledRanges {
  /** Forgetting a range only lengthens a scan. */
  private static final int MAX_RANGE_COUNT = 32;

  private OffsetRanges earlierRanges;
  private long[] fromOffsets = new long[0];
  private long[] toOffsets = fromOffsets;

  /**
   * The offsets that a successor need not scan, by the last captured and the last confirmed
   * checkpoint.
   */
  private OffsetRanges capturedRanges = OffsetRanges.NONE;

  private OffsetRanges checkpointRanges = OffsetRanges.NONE;

  SettledRanges(OffsetRanges restoredRanges) {
    this.earlierRanges = restoredRanges;
  }

  /**
   * Extends the range of the subscription that was first confirmed at {@code subscriptionOffsets}.
   */
  void extendRange(long[] subscriptionOffsets, long[] confirmedOffsets) {
    if (!Arrays.equals(subscriptionOffsets, fromOffsets)) {
      earlierRanges = listAllRanges().selectLongestRanges(MAX_RANGE_COUNT);
      fromOffsets = subscriptionOffsets;
    }
    toOffsets = confirmedOffsets;
  }

  /**
   * Returns the ranges from {@code scanOffsets} on, and forgets the earlier subscriptions' others.
   */
  OffsetRanges retainRangesFrom(long[] scanOffsets) {
    OffsetRanges prefix = OffsetRanges.ofPrefix(scanOffsets);
    earlierRanges = earlierRanges.subtractRanges(prefix);
    return listAllRanges().subtractRanges(prefix);
  }

  /** Like {@link #retainRangesFrom}, for a checkpoint. */
  OffsetRanges captureRanges(long[] scanOffsets) {
    OffsetRanges retained = retainRangesFrom(scanOffsets);
    capturedRanges = retained.addRanges(OffsetRanges.ofPrefix(scanOffsets));
    return retained;
  }

  void confirmCapture() {
    checkpointRanges = capturedRanges;
  }

  /** Returns the offsets that the confirmed checkpoint does not need, once for each checkpoint. */
  OffsetRanges takeCheckpointRanges() {
    OffsetRanges taken = checkpointRanges;
    checkpointRanges = OffsetRanges.NONE;
    return taken;
  }

  private OffsetRanges listAllRanges() {
    return earlierRanges.addRanges(OffsetRanges.ofRange(fromOffsets, toOffsets));
  }
}
