package dev.braid.core.source;

import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.routing.HotSetHistory;
import dev.braid.core.task.TaskContext;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Derives batches again that the output buffer lacks (R3). It always works on the lowest offset
 * that a receiver waits for, so all who wait share one pass. Decoding runs off the event loop, one
 * piece at a time. With nobody waiting, it refills the buffer of a restarted source.
 */
final class Backfill {
  private static final long NONE = Long.MAX_VALUE;

  private final TaskContext context;
  private final Receivers receivers;
  private final DeltaSender sender;
  private final OutputBuffer buffer;
  private final BackfillHotSets hotSets;
  private final BackfillReader reader;
  private final LeaderEpochHistory leaderEpochs;

  /** Where this epoch began to read. */
  private final long liveStartOffset;

  private @Nullable BatchBuilder builder;
  private boolean isDeriving;
  private long refillNanos;
  private long pieceFromOffset;
  private long pieceToOffset;
  private long pieceExpiryNanos;
  private long backfilledRecordCount;

  Backfill(
      TaskContext context,
      InputPartition input,
      Receivers receivers,
      DeltaSender sender,
      OutputBuffer buffer,
      HotSetHistory history,
      LeaderEpochHistory leaderEpochs) {
    this.leaderEpochs = leaderEpochs;
    this.context = context;
    this.receivers = receivers;
    this.sender = sender;
    this.buffer = buffer;
    this.hotSets = new BackfillHotSets(context.getTopology(), context.getId().index(), history);
    this.reader =
        new BackfillReader(input, context.getSettings().backfillRecords(), context::requestStep);
    this.liveStartOffset = sender.getEndOffset();
    this.refillNanos = context.getNanos() + context.getSettings().refillDelayNanos();
  }

  /** Returns the number of records that were read again while a receiver waited for them. */
  long getBackfilledRecordCount() {
    return backfilledRecordCount;
  }

  /** Returns the first offset that a later backfill may have to read. */
  long findFirstNeededOffset() {
    return hotSets.findFirstNeededOffset(sender.getTrimOffset());
  }

  long step(long nowNanos) {
    if (isDeriving) {
      return Clock.NEVER;
    }
    if (buffer.hasEvicted() && nowNanos < pieceExpiryNanos && isPieceInUse()) {
      return pieceExpiryNanos;
    }
    buffer.pinRange(0, 0);
    long waitedOffset = findWaitedOffset();
    long offset = waitedOffset != NONE ? waitedOffset : findRefillOffset(nowNanos);
    if (offset != NONE) {
      readPiece(offset, waitedOffset != NONE);
      return Clock.NEVER;
    }
    if (receivers.findNextBehind(0) < 0 || nowNanos >= pieceExpiryNanos) {
      close();
    }
    return nowNanos < refillNanos ? refillNanos : Clock.NEVER;
  }

  void close() {
    reader.close();
    builder = null;
  }

  /** Returns whether a receiver has yet to get the last piece, which the next one may evict. */
  private boolean isPieceInUse() {
    return !listCursorsBetween(pieceFromOffset - 1, pieceToOffset).isEmpty();
  }

  private long findWaitedOffset() {
    if (!sender.isStarted() && buffer.hasEvicted()) {
      return NONE;
    }
    // A rebuild may read for hours, so it yields to ordinary recoveries.
    long offset = findLowestMissingOffset(receiver -> !receivers.isRebuilt(receiver));
    return offset != NONE ? offset : findLowestMissingOffset(receivers::isRebuilt);
  }

  private long findLowestMissingOffset(IntPredicate isSelected) {
    long lowest = NONE;
    for (int receiver = receivers.findNextBehind(0);
        receiver >= 0;
        receiver = receivers.findNextBehind(receiver + 1)) {
      if (receivers.hasCredit(receiver) && isSelected.test(receiver)) {
        lowest = Math.min(lowest, findMissingOffset(receiver));
      }
    }
    return lowest;
  }

  /** Before the start no cursor moves, so this looks ahead to all that the receiver will need. */
  private long findMissingOffset(int receiver) {
    long offset = receivers.getCursor(receiver);
    do {
      DeltaBatch batch = buffer.findBatch(receiver, offset);
      if (batch == null) {
        return offset;
      }
      offset = batch.toOffset();
    } while (!sender.isStarted() && offset < liveStartOffset);
    return NONE;
  }

  private long findRefillOffset(long nowNanos) {
    if (nowNanos < refillNanos) {
      return NONE;
    }
    long gapStart = buffer.findGapStart(sender.getTrimOffset());
    if (gapStart >= liveStartOffset || buffer.hasEvicted()) {
      refillNanos = Clock.NEVER;
      return NONE;
    }
    return gapStart;
  }

  private void readPiece(long fromOffset, boolean isWaitedFor) {
    long readOffset = hotSets.findReadOffset(fromOffset);
    long gapEnd =
        Math.min(
            hotSets.findPieceLimit(fromOffset),
            buffer.findNextBatchStart(fromOffset, sender.getEndOffset()));
    List<RecordBatch> records;
    try {
      records = reader.pollPiece(readOffset, gapEnd);
    } catch (PermanentFailureException failure) {
      refuseReceivers(fromOffset, failure);
      return;
    }
    records.forEach(leaderEpochs::checkBatch);
    if (!records.isEmpty()) {
      long toOffset = Math.min(records.get(records.size() - 1).toOffset(), gapEnd);
      derivePiece(records, fromOffset, toOffset, isWaitedFor);
    }
  }

  /** Stops only the receivers that need the lost records. The others are unaffected. */
  private void refuseReceivers(long lostOffset, PermanentFailureException failure) {
    refillNanos = Clock.NEVER;
    Diagnosis loss = failure.getDiagnosis();
    long resumeOffset =
        Math.min(
            hotSets.findFirstRoutableOffset(loss.toOffset()),
            buffer.findNextBatchStart(lostOffset, sender.getEndOffset()));
    for (int receiver = receivers.findNextBehind(0);
        receiver >= 0;
        receiver = receivers.findNextBehind(receiver + 1)) {
      if (findMissingOffset(receiver) == lostOffset) {
        sender.refuseReplay(
            receiver, loss.kind(), resumeOffset, String.valueOf(failure.getMessage()));
      }
    }
    context.requestStep();
  }

  /** The records before {@code fromOffset} yield only hot sets, no batch. */
  private void derivePiece(
      List<RecordBatch> records, long fromOffset, long toOffset, boolean isWaitedFor) {

    if (builder == null) {
      builder = new BatchBuilder(context.getTopology(), context.getId().index());
    }
    BatchBuilder pieceBuilder = builder;
    hotSets.preparePiece(pieceBuilder, fromOffset, toOffset);
    long previousRecordCount = pieceBuilder.getRecordCount();
    LongSortedSet cuts = listCursorsBetween(fromOffset, toOffset);
    cuts.add(Math.min(fromOffset, toOffset));
    cuts.add(toOffset);
    int maxBatchDeltas = context.getSettings().maxBatchDeltas();
    isDeriving = true;
    context.computeInBackground(
        () -> BatchCutter.buildBatches(pieceBuilder, records, cuts, maxBatchDeltas),
        batches -> {
          isDeriving = false;
          backfilledRecordCount +=
              isWaitedFor ? pieceBuilder.getRecordCount() - previousRecordCount : 0;
          pieceFromOffset = fromOffset;
          pieceToOffset = toOffset;
          pieceExpiryNanos = context.getNanos() + context.getSettings().activityTimeoutNanos();
          buffer.pinRange(fromOffset, toOffset);
          batches.stream()
              .filter(batch -> batch.fromOffset() >= fromOffset)
              .forEach(buffer::addBatch);
        });
  }

  /** Returns the cursors of receivers that are behind, within the exclusive bounds. */
  private LongSortedSet listCursorsBetween(long lowerBound, long upperBound) {
    LongSortedSet cursors = new LongRBTreeSet();
    for (int receiver = receivers.findNextBehind(0);
        receiver >= 0;
        receiver = receivers.findNextBehind(receiver + 1)) {
      long cursor = receivers.getCursor(receiver);
      if (cursor > lowerBound && cursor < upperBound) {
        cursors.add(cursor);
      }
    }
    return cursors;
  }
}
