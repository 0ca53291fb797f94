package dev.braid.core.source;

import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.routing.HotSetHistory;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the hot sets of a backfill's pieces (R8). They come from the source's history. Where
 * that has a gap, a detector derives them again, which takes the records of one more block.
 *
 * <p>While a piece is derived, only the background thread may use the detector.
 */
final class BackfillHotSets {
  private final HotKeyPolicy policy;
  private final JobTopology topology;
  private final int partition;
  private final HotSetHistory history;
  private final PartitionGaps gaps;
  private @Nullable PartitionObserver detector;

  /** The offsets that the detector has seen by the end of the last piece. */
  private long detectorFromOffset;

  private long detectorToOffset;

  BackfillHotSets(JobTopology topology, int partition, HotSetHistory history) {
    this.policy = topology.hotKeyPolicy();
    this.topology = topology;
    this.partition = partition;
    this.history = history;
    this.gaps = new PartitionGaps(topology, partition);
  }

  /** Returns the first record that is needed to route all records from {@code offset} on. */
  long findFirstNeededOffset(long offset) {
    return gaps.findFirstNeededOffset(
        history, offset, topology.input().startOffsets().get(partition));
  }

  /** Returns where reading has to begin for a piece that starts at {@code fromOffset}. */
  long findReadOffset(long fromOffset) {
    if (isInHistory(fromOffset) || gaps.skipUnsplit(fromOffset) > fromOffset) {
      return fromOffset;
    }
    long sampleOffset = getSampleOffset(fromOffset / policy.blockSize());
    boolean canContinue =
        detector != null
            && detectorFromOffset <= sampleOffset
            && sampleOffset <= detectorToOffset
            && detectorToOffset <= fromOffset;
    return canContinue ? detectorToOffset : sampleOffset;
  }

  /** Returns the offset by which a piece that starts at {@code fromOffset} has to end. */
  long findPieceLimit(long fromOffset) {
    if (gaps.skipUnsplit(fromOffset) > fromOffset) {
      return gaps.skipUnsplit(fromOffset);
    }
    OptionalLong missingBlock = history.findMissingBlock(fromOffset / policy.blockSize());
    return isInHistory(fromOffset) && missingBlock.isPresent()
        ? missingBlock.getAsLong() * policy.blockSize()
        : Long.MAX_VALUE;
  }

  /**
   * Positions {@code builder} at {@link #findReadOffset}, with the hot sets up to {@code toOffset}.
   * The source does not modify them.
   */
  void preparePiece(BatchBuilder builder, long fromOffset, long toOffset) {
    if (isInHistory(fromOffset)) {
      detector = null;
      builder.seek(
          new PartitionObserver(topology, partition, fromOffset),
          history.copyRange(fromOffset / policy.blockSize(), toOffset / policy.blockSize()),
          fromOffset);
      return;
    }
    long readOffset = findReadOffset(fromOffset);
    if (detector == null || readOffset != detectorToOffset) {
      detector = new PartitionObserver(topology, partition, readOffset);
      detectorFromOffset = readOffset;
    }
    detectorToOffset = toOffset;
    detector.getHistory().discardBefore(readOffset / policy.blockSize());
    builder.seek(detector, detector.getHistory(), readOffset);
  }

  /**
   * Records that a piece has stopped at {@code toOffset}, before the end that it was prepared for.
   */
  void truncatePiece(long toOffset) {
    detectorToOffset = toOffset;
  }

  /**
   * Returns the first offset that can be routed with only the records from {@code readOffset} on.
   */
  long findFirstRoutableOffset(long readOffset) {
    long offset = readOffset;
    while (findFirstNeededOffset(offset) < readOffset) {
      offset = (offset / policy.blockSize() + 1) * policy.blockSize();
    }
    return offset;
  }

  /** Returns whether the hot set of {@code block} is missing, and Kafka has its sample. */
  boolean isDerivationNeeded(long block, long logStartOffset) {
    long blockOffset = block * policy.blockSize();
    return !history.hasHotSet(block)
        && gaps.skipUnsplit(blockOffset) == blockOffset
        && getSampleOffset(block) >= logStartOffset;
  }

  /**
   * Adds the missing hot set of the block that begins at {@code blockOffset} to the history, if
   * that takes no further record. No piece may be in progress.
   */
  boolean tryInsertHotSet(long blockOffset) {
    if (findReadOffset(blockOffset) < blockOffset) {
      return false;
    }
    long block = blockOffset / policy.blockSize();
    // The job's first blocks have no sample, and so no hot key.
    PartitionObserver observer =
        detector != null && getSampleOffset(block) < blockOffset
            ? detector
            : new PartitionObserver(topology, partition, blockOffset);
    history.insertHotSet(block, observer.getHistory().getHotSet(block));
    return true;
  }

  /** Returns whether a piece can start at {@code offset} without the detector. */
  boolean isInHistory(long offset) {
    return history.hasHotSet(offset / policy.blockSize());
  }

  private long getSampleOffset(long block) {
    return policy.findSampleOffset(block, topology.input().startOffsets().get(partition));
  }
}
