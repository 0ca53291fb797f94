package dev.braid.core.source;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.task.TaskSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads ranges of a partition that mostly ascend, and keeps one Kafka reader open across them. */
final class BackfillReader {
  /** A backfill that waits keeps no record of this size, and fetches it again if necessary. */
  private static final int LARGE_RECORD_BYTES = 16 << 10;

  /** One fetch of compressed records can expand to gigabytes. */
  private final long maxPieceBytes;

  private final InputPartition input;
  private final int maxPieceOffsets;
  private final Runnable onAvailable;

  /** Returns the last Kafka batch that the job is known to have read. Each reader verifies it. */
  private final Supplier<BatchChecksum> knownBatch;

  private BatchChecksum verifiedChecksum = BatchChecksum.NONE;
  private BatchChecksum polledChecksum = BatchChecksum.NONE;
  private @Nullable RecordReader reader;
  private @Nullable RecordBatch lastBatch;
  private long nextOffset;
  private long pieceBytes;

  BackfillReader(
      InputPartition input,
      TaskSettings settings,
      long maxPieceBytes,
      Supplier<BatchChecksum> knownBatch,
      Runnable onAvailable) {
    this.knownBatch = knownBatch;
    this.input = input;
    this.maxPieceOffsets = settings.backfillRecords();
    this.maxPieceBytes = maxPieceBytes;
    this.onAvailable = onAvailable;
  }

  /**
   * Returns the consecutive batches that are available from {@code fromOffset} on, until they reach
   * {@code endOffset} or the limits of a piece.
   *
   * @throws PermanentFailureException if the record at {@code fromOffset} cannot be read any more
   */
  List<RecordBatch> pollPiece(long fromOffset, long endOffset) {
    List<RecordBatch> batches = new ArrayList<>();
    long stopOffset = Math.min(endOffset, fromOffset + maxPieceOffsets);
    pieceBytes = 0;
    try {
      for (long offset = fromOffset; offset < stopOffset && pieceBytes < maxPieceBytes; ) {
        RecordBatch batch = pollBatch(offset);
        if (batch == null) {
          break;
        }
        pieceBytes +=
            batch.computeMemoryBytes(batches.isEmpty() ? null : batches.get(batches.size() - 1));
        batches.add(batch);
        offset = batch.toOffset();
      }
    } catch (PermanentFailureException failure) {
      if (batches.isEmpty()) {
        throw failure;
      }
    }
    if (reader != null && lastBatch != null && isLargeRecord(lastBatch)) {
      lastBatch = null;
      reader.releaseBatch();
    }
    return batches;
  }

  /**
   * Returns a batch that contains {@code offset}, or null until one is available.
   *
   * @throws PermanentFailureException if the record at {@code offset} cannot be read any more
   */
  private @Nullable RecordBatch pollBatch(long offset) {
    if (lastBatch != null && offset >= lastBatch.fromOffset() && offset < lastBatch.toOffset()) {
      return lastBatch;
    }
    boolean isNear = offset >= nextOffset && offset - nextOffset <= maxPieceOffsets;
    boolean isVerified =
        offset <= verifiedChecksum.lastOffset()
            || knownBatch.get().lastOffset() <= verifiedChecksum.lastOffset();
    if (reader == null || !isNear || !isVerified) {
      close();
      nextOffset = offset;
      verifiedChecksum = knownBatch.get();
      reader =
          input.openReader(offset, RecordBatch.UNKNOWN_LEADER_EPOCH, verifiedChecksum, onAvailable);
    }
    try {
      for (RecordBatch batch = reader.pollBatch(); batch != null; batch = reader.pollBatch()) {
        nextOffset = batch.toOffset();
        polledChecksum = polledChecksum.selectLater(reader.getLastChecksum());
        if (offset < nextOffset) {
          lastBatch = batch;
          return batch;
        }
      }
      return null;
    } catch (PermanentFailureException failure) {
      close();
      if (nextOffset < offset) {
        // Only records that were to be skipped are known to be gone.
        return pollBatch(offset);
      }
      throw failure;
    }
  }

  private static boolean isLargeRecord(RecordBatch batch) {
    return batch.recordCount() == 1 && batch.valueLengths()[0] >= LARGE_RECORD_BYTES;
  }

  /** Returns the heap that the batches of the last {@link #pollPiece} take. */
  long getPieceBytes() {
    return pieceBytes;
  }

  /** Returns the checksum of a Kafka batch at or beyond all polled records, if it has one. */
  BatchChecksum getPolledChecksum() {
    return polledChecksum;
  }

  /** Returns the offset of the next record if {@link RecordReader#isAtUnreadRecord}. */
  OptionalLong findUnreadOffset(long sinceNanos) {
    return reader != null && reader.isAtUnreadRecord(sinceNanos)
        ? OptionalLong.of(nextOffset)
        : OptionalLong.empty();
  }

  /** Makes the next read from {@code offset} seek instead of skipping records. */
  void closeIfBefore(long offset) {
    if (nextOffset < offset) {
      close();
    }
  }

  void close() {
    if (reader != null) {
      reader.close();
    }
    reader = null;
    lastBatch = null;
  }
}
