package dev.braid.core.edge;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.SourceChecksum;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Estimates which deltas of a replay the previous epoch has not published. Deltas have no time, so
 * it assumes a constant input rate between the checkpoint and the source's head. A wrong estimate
 * changes only the order of lookups. See journal/cold-keys-after-restore.md.
 */
public final class ReplayAge {
  public static final long PUBLISHED = Long.MIN_VALUE;

  /** Covers the sink's delay, the failure's detection and the restore of the metadata. */
  private static final long MAX_OUTAGE_MILLIS = 6000;

  /** A task with input checkpoints more often, so an earlier time includes an idle period. */
  private static final long MAX_REPLAY_MILLIS = 60_000;

  private final Clock clock;
  private final long[] restoredCursors;
  private final @Nullable SourceChecksum[] restoredChecksums;
  private final long checkpointMillis;
  private final long failureMillis;

  ReplayAge(
      Clock clock,
      long[] restoredCursors,
      @Nullable SourceChecksum[] restoredChecksums,
      long checkpointMillis) {
    this.clock = clock;
    this.restoredCursors = restoredCursors;
    this.restoredChecksums = restoredChecksums;
    this.checkpointMillis = Math.max(checkpointMillis, clock.getWallMillis() - MAX_REPLAY_MILLIS);
    this.failureMillis = clock.getWallMillis() - MAX_OUTAGE_MILLIS;
  }

  /**
   * Returns a function from a position in the array of the unread {@code frame} to the time of that
   * entry's input, or to {@link #PUBLISHED} if that precedes the failure.
   *
   * <p>One frame can hold a whole replay. Its batches are in the order of the input, but each lists
   * its latest key first. A backfill's batch can be as long as the replay, so both ends of a frame
   * count as late if the source has restarted.
   */
  IntToLongFunction estimateTimes(
      int partition, DeltaFrame frame, long head, @Nullable SourceChecksum checksum) {
    long nowMillis = clock.getWallMillis();
    if (partition >= restoredCursors.length) {
      return position -> nowMillis;
    }
    SourceChecksum restored = restoredChecksums[partition];
    boolean mayBeBackfill =
        restored == null || checksum == null || restored.sourceEpoch() != checksum.sourceEpoch();
    long endOffset = Math.max(head, frame.toOffset());
    double millisPerOffset =
        (double) (nowMillis - checkpointMillis)
            / (double) Math.max(1, endOffset - restoredCursors[partition]);
    int startPosition = frame.deltas().getPosition();
    int byteCount = frame.deltas().getRemaining();
    double offsetsPerByte =
        (double) (frame.toOffset() - frame.fromOffset()) / Math.max(1, byteCount);
    return position -> {
      int laterByteCount = startPosition + byteCount - position;
      if (mayBeBackfill) {
        laterByteCount = Math.min(laterByteCount, position - startPosition);
      }
      double laterOffsetCount =
          (double) (endOffset - frame.toOffset()) + offsetsPerByte * laterByteCount;
      long millis = nowMillis - (long) (laterOffsetCount * millisPerOffset);
      return millis >= failureMillis ? millis : PUBLISHED;
    };
  }
}
