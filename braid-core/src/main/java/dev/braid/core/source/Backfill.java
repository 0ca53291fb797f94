package dev.braid.core.source;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.PoolAccount;
import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.routing.HotSetHistory;
import dev.braid.core.task.TaskContext;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives batches again that the output buffer lacks (R3). Except for the first piece of a running
 * receiver, it works on the lowest offset that a receiver waits for, so all who wait share one
 * pass, unless the views take {@link BackfillTurns}. Decoding runs off the event loop, in pieces,
 * several at a time while the {@link ChunkBudget} allows it. With nobody waiting, it refills the
 * buffer of a restarted source, from the newest offsets to the oldest.
 */
final class Backfill {
  private static final long NONE = Long.MAX_VALUE;
  private static final int MAX_CONCURRENT_PIECE_COUNT = 3;

  /** The refill opens a reader for each range, which has at least this many pieces. */
  private static final int MIN_REFILL_RANGE_PIECE_COUNT = 4;

  /**
   * A range also has at least this fraction of the offsets above it, since offsets can be sparse.
   */
  private static final int REFILL_RANGE_DIVISOR = 4;

  /** The task that the backfill works for. */
  interface Listener {
    /** Throws if {@code batch} has other records than the job has read at its offsets before. */
    void checkBatch(RecordBatch batch);

    /** Returns the last Kafka batch that the job is known to have read. */
    BatchChecksum getKnownBatch();

    /** Unsubscribes a receiver that cannot be served before {@code resumeOffset}. */
    void handleLoss(int receiver, Diagnosis.Kind kind, long resumeOffset, String cause);
  }

  private static final class Piece {
    final long fromOffset;
    long toOffset;

    /** Whether the piece serves only a requested hot set. */
    final boolean isSampleOnly;

    /** Whether the gap in the buffer continues at {@code toOffset}. */
    boolean hasSuccessor;

    @Nullable List<DeltaBatch> batches;
    long memoryBytes;

    Piece(long fromOffset, long toOffset, boolean hasSuccessor, boolean isSampleOnly) {
      this.isSampleOnly = isSampleOnly;
      this.fromOffset = fromOffset;
      this.toOffset = toOffset;
      this.hasSuccessor = hasSuccessor;
    }
  }

  private final TaskContext context;
  private final Receivers receivers;
  private final DeltaSender sender;
  private final OutputBuffer buffer;
  private final BackfillHotSets hotSets;
  private final BackfillReader reader;
  private final Listener listener;
  private final ChunkBudget budget;
  private final PoolAccount memory;
  private final DecodingLimits limits;
  private final PartitionGaps gaps;
  private final BackfillTurns turns;

  /** Where this epoch began to read. */
  private final long liveStartOffset;

  /** Consecutive pieces that are not in the buffer yet. Each but the first has a permit. */
  private final ArrayDeque<Piece> pieces = new ArrayDeque<>(0);

  /**
   * The length of a piece that reached the output limit. It doubles with each one that does not.
   */
  private long maxPieceOffsets = Integer.MAX_VALUE;

  /** The size of the last piece, while the buffer may not evict it. */
  private long pinnedBytes;

  /** Whether the reader's last piece was for restoring receivers only. */
  private boolean isReadingForRebuild;

  /** The blocks whose missing hot sets the backfill derives while no receiver needs it. */
  private final ArrayDeque<Long> requestedBlocks = new ArrayDeque<>(0);

  private Runnable onHotSetInserted = () -> {};

  /** The view for which the last piece was started. */
  private int pieceView = BackfillTurns.ALL_VIEWS;

  private int permitCount;
  private long refillNanos;

  /** Where the range that the refill reads begins. All ranges above it are complete. */
  private long refillFromOffset;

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
      Listener listener,
      ChunkBudget budget) {
    this.budget = budget;
    this.gaps = new PartitionGaps(context.getTopology(), context.getId().index());
    this.memory = context.openMemoryAccount(MemoryArea.BACKFILL);
    this.limits = DecodingLimits.of(context, MemoryArea.BACKFILL);
    this.listener = listener;
    this.context = context;
    this.receivers = receivers;
    this.turns = new BackfillTurns(context, receivers);
    this.sender = sender;
    this.buffer = buffer;
    this.hotSets = new BackfillHotSets(context.getTopology(), context.getId().index(), history);
    this.reader =
        new BackfillReader(
            input,
            context.getSettings(),
            limits.maxInputBytes(),
            listener::getKnownBatch,
            context::requestStep);
    this.liveStartOffset = sender.getEndOffset();
    this.refillFromOffset = liveStartOffset;
    this.refillNanos = context.getNanos() + context.getSettings().refillDelayNanos();
  }

  /** Makes the backfill read only what a receiver waits for. */
  void disableRefill() {
    refillNanos = Clock.NEVER;
  }

  /** Ends the delay of a refill that has not ended. */
  void startRefill() {
    refillNanos = hasEndedRefill() ? refillNanos : Math.min(refillNanos, context.getNanos());
  }

  boolean hasEndedRefill() {
    return refillNanos == Clock.NEVER;
  }

  /** Returns the number of records that were read again while a receiver waited for them. */
  long getBackfilledRecordCount() {
    return backfilledRecordCount;
  }

  /** See {@link BackfillReader#getPolledChecksum}. */
  BatchChecksum getPolledChecksum() {
    return reader.getPolledChecksum();
  }

  /** See {@link BackfillReader#findUnreadOffset}. */
  OptionalLong findUnreadOffset(long sinceNanos) {
    return reader.findUnreadOffset(sinceNanos);
  }

  /** Returns the first offset that a later backfill may have to read. */
  long findFirstNeededOffset() {
    return hotSets.findFirstNeededOffset(sender.getTrimOffset());
  }

  /**
   * Replaces the {@code blocks} whose hot sets are to return to the history before Kafka deletes
   * their samples (R15). {@code onInserted} runs after each one.
   */
  void requestHotSets(Collection<Long> blocks, long logStartOffset, Runnable onInserted) {
    onHotSetInserted = onInserted;
    requestedBlocks.clear();
    blocks.stream()
        .filter(block -> hotSets.isDerivationNeeded(block, logStartOffset))
        .forEach(requestedBlocks::add);
  }

  long step(long nowNanos) {
    long deadlineNanos = pieces.isEmpty() ? maybeStartPiece(nowNanos) : Clock.NEVER;
    readAhead();
    reportMemory();
    return deadlineNanos;
  }

  /** Replaces a reservation by what the pieces hold. */
  private void reportMemory() {
    long memoryBytes = pinnedBytes;
    for (Piece piece : pieces) {
      memoryBytes += piece.memoryBytes;
    }
    memory.setUsedBytes(memoryBytes);
  }

  private boolean tryReservePiece() {
    reportMemory();
    return memory.tryReserve(limits.maxInputBytes() + limits.getWorkingBytes());
  }

  private long maybeStartPiece(long nowNanos) {
    if (buffer.hasEvicted() && nowNanos < pieceExpiryNanos && isPieceInUse()) {
      return pieceExpiryNanos;
    }
    buffer.pinRange(0, 0);
    pinnedBytes = 0;
    pieceView =
        turns.selectView(nowNanos, buffer.hasEvicted(), view -> findViewOffset(view) != NONE);
    long waitedOffset = findWaitedOffset();
    long offset = waitedOffset != NONE ? waitedOffset : findRefillOffset(nowNanos);
    if (offset != NONE) {
      if (!tryReservePiece()) {
        return nowNanos + context.getSettings().retryIntervalNanos();
      }
      closeReaderAfterRebuild(offset, waitedOffset != NONE && findRecoveryOffset() == NONE);
      readPiece(offset, waitedOffset != NONE, failure -> refuseReceivers(offset, failure));
      return Clock.NEVER;
    }
    if (receivers.findNextBehind(0) < 0 || nowNanos >= pieceExpiryNanos) {
      if (!requestedBlocks.isEmpty() && sender.isStarted()) {
        return deriveRequestedHotSet(nowNanos);
      }
      close();
    }
    return Math.min(
        isRecoveryAwaitingCredit() ? pieceExpiryNanos : Clock.NEVER,
        nowNanos < refillNanos ? refillNanos : Clock.NEVER);
  }

  /** Reads a piece of the first requested block's sample. Returns the time of the next step. */
  private long deriveRequestedHotSet(long nowNanos) {
    long blockOffset =
        requestedBlocks.getFirst() * context.getTopology().hotKeyPolicy().blockSize();
    if (hotSets.tryInsertHotSet(blockOffset)) {
      requestedBlocks.removeFirst();
      onHotSetInserted.run();
      return nowNanos;
    }
    if (tryReservePiece()) {
      // The next request omits a block whose sample Kafka has deleted.
      readRange(blockOffset, blockOffset, false, failure -> requestedBlocks.removeFirst());
    }
    return nowNanos + context.getSettings().retryIntervalNanos();
  }

  /** An open reader would fetch and discard all records from the rebuild up to {@code offset}. */
  private void closeReaderAfterRebuild(long offset, boolean isForRebuild) {
    if (isReadingForRebuild && !isForRebuild) {
      reader.closeIfBefore(hotSets.findReadOffset(offset));
    }
    isReadingForRebuild = isForRebuild;
  }

  void close() {
    reader.close();

    releasePermits(0);
  }

  /** Returns whether a receiver has yet to get the last piece, which the next one may evict. */
  private boolean isPieceInUse() {
    return !listCursorsBetween(pieceView, pieceFromOffset - 1, pieceToOffset).isEmpty();
  }

  private long findWaitedOffset() {
    if (!sender.isStarted() && buffer.hasEvicted()) {
      return NONE;
    }
    // A running receiver lacks only the rest of the batch with its cursor, and must not wait for
    // the replays of others (P3). After an eviction, it may lack as much as they do.
    long resumeOffset = buffer.hasEvicted() ? NONE : findLowestMissingOffset(receivers::isResuming);
    if (resumeOffset != NONE) {
      return resumeOffset;
    }
    // A rebuild may read for hours, so it yields to ordinary recoveries.
    long offset = findRecoveryOffset();
    return offset != NONE || isRecoveryAwaitingCredit()
        ? offset
        : findLowestMissingOffset(receivers::isRestoring);
  }

  private long findRecoveryOffset() {
    return findViewOffset(pieceView);
  }

  private long findViewOffset(int view) {
    return findLowestMissingOffset(
        receiver -> !receivers.isRestoring(receiver) && isInView(receiver, view));
  }

  private boolean isInView(int receiver, int view) {
    return view == BackfillTurns.ALL_VIEWS || receivers.getView(receiver) == view;
  }

  /**
   * Returns whether an ordinary recovery has used its credit on the last piece. If a rebuild moved
   * the reader until the credit arrives, the reader would have to move back for each piece.
   */
  private boolean isRecoveryAwaitingCredit() {
    for (int receiver = receivers.findNextBehind(0);
        receiver >= 0 && context.getNanos() < pieceExpiryNanos;
        receiver = receivers.findNextBehind(receiver + 1)) {
      if (!receivers.isRestoring(receiver)
          && !receivers.hasCredit(receiver)
          && receivers.getCursor(receiver) == pieceToOffset) {
        return true;
      }
    }
    return false;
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
      DeltaBatch batch = receivers.findBatch(buffer, receiver, offset);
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
    while (!buffer.hasEvicted()) {
      long gapStart = buffer.findGapStart(Math.max(refillFromOffset, sender.getTrimOffset()));
      if (gapStart < liveStartOffset) {
        return gapStart;
      }
      if (refillFromOffset <= sender.getTrimOffset()) {
        break;
      }
      refillFromOffset = findNextRefillRange();
    }
    refillNanos = Clock.NEVER;
    return NONE;
  }

  /**
   * Returns the start of the range below {@link #refillFromOffset}. A recovery needs the offsets
   * after its receivers' newest checkpoints, but the trim offset follows their older ones.
   */
  private long findNextRefillRange() {
    long minLength = (long) MIN_REFILL_RANGE_PIECE_COUNT * context.getSettings().backfillRecords();
    long offset =
        refillFromOffset
            - Math.max(minLength, (liveStartOffset - refillFromOffset) / REFILL_RANGE_DIVISOR);
    boolean canStartPiece =
        offset > sender.getTrimOffset()
            && hotSets.isInHistory(offset)
            && gaps.findOmittedStart(offset).isEmpty();
    return canStartPiece ? offset : sender.getTrimOffset();
  }

  /** Starts the pieces after the last one, while the lowest waiting receiver needs the first. */
  private void readAhead() {
    while (canReadAhead() && acquirePermits(pieces.size()) && tryReservePiece()) {
      Piece last = pieces.getLast();
      // A read that fails here fails again once a receiver waits for its offset.
      if (!readPiece(last.toOffset, true, failure -> last.hasSuccessor = false)) {
        break;
      }
    }
    releasePermits(Math.max(0, pieces.size() - 1));
  }

  private boolean canReadAhead() {
    return !pieces.isEmpty()
        && pieces.size() < MAX_CONCURRENT_PIECE_COUNT
        && pieces.getLast().hasSuccessor
        && hotSets.isInHistory(pieces.getLast().toOffset)
        && !buffer.hasEvicted()
        && findWaitedOffset() == pieces.getFirst().fromOffset;
  }

  private boolean acquirePermits(int neededCount) {
    while (permitCount < neededCount && budget.tryAcquireChunk()) {
      permitCount++;
    }
    return permitCount >= neededCount;
  }

  private void releasePermits(int keptCount) {
    if (permitCount > keptCount) {
      budget.releaseChunks(permitCount - keptCount);
      permitCount = keptCount;
    }
  }

  /** Returns whether a piece has started. */
  private boolean readPiece(
      long fromOffset, boolean isWaitedFor, Consumer<PermanentFailureException> onReadFailure) {
    long gapEnd =
        Math.min(
            hotSets.findPieceLimit(fromOffset),
            buffer.findNextBatchStart(fromOffset, sender.getEndOffset()));
    return readRange(fromOffset, gapEnd, isWaitedFor, onReadFailure);
  }

  /** If {@code gapEnd} is {@code fromOffset}, this reads only the sample of that offset's block. */
  private boolean readRange(
      long fromOffset,
      long gapEnd,
      boolean isWaitedFor,
      Consumer<PermanentFailureException> onReadFailure) {
    long readOffset = hotSets.findReadOffset(fromOffset);
    long endOffset = Math.min(gapEnd, gaps.skipOmitted(fromOffset) + maxPieceOffsets);
    List<RecordBatch> records;
    try {
      records = reader.pollPiece(readOffset, endOffset);
    } catch (PermanentFailureException failure) {
      if (BatchChecksum.isMismatch(failure.getDiagnosis())) {
        throw failure;
      }
      onReadFailure.accept(failure);
      return false;
    }
    records.forEach(listener::checkBatch);
    if (records.isEmpty()) {
      return false;
    }
    long toOffset = Math.min(records.get(records.size() - 1).toOffset(), endOffset);
    derivePiece(
        records,
        new Piece(
            fromOffset, toOffset, fromOffset < toOffset && toOffset < gapEnd, gapEnd == fromOffset),
        isWaitedFor);
    return true;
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
        listener.handleLoss(
            receiver, loss.kind(), resumeOffset, String.valueOf(failure.getMessage()));
      }
    }
    context.requestStep();
  }

  /** The records before {@code fromOffset} yield only hot sets, no batch. */
  private void derivePiece(List<RecordBatch> records, Piece piece, boolean isWaitedFor) {
    long fromOffset = piece.fromOffset;
    long toOffset = piece.toOffset;
    BatchBuilder pieceBuilder = new BatchBuilder(context.getTopology(), context.getId().index());
    hotSets.preparePiece(pieceBuilder, fromOffset, toOffset);

    LongSortedSet cuts = listCursorsBetween(BackfillTurns.ALL_VIEWS, fromOffset, toOffset);

    cuts.add(toOffset);
    piece.memoryBytes = reader.getPieceBytes() + limits.getWorkingBytes();
    pieces.add(piece);
    if (fromOffset < toOffset) {
      turns.recordPiece(context.getNanos());
    }
    pieceBuilder.setCombining(!sender.getUncombinedRange().containsOffset(fromOffset));
    pieceBuilder.requireView(findWaitingView(fromOffset));
    // The detector of missing hot sets has to see every view.
    if (pieceView != BackfillTurns.ALL_VIEWS && isWaitedFor && hotSets.isInHistory(fromOffset)) {
      int view = pieceView;
      pieceBuilder.restrictToView(
          view,
          IntStream.range(0, receivers.size())
              .filter(receiver -> receivers.getView(receiver) != view)
              .toArray());
    }
    context.computeInBackground(
        () -> {
          BatchCutter.observeRecords(pieceBuilder, records, Math.min(fromOffset, toOffset), limits);
          return BatchCutter.buildBatches(pieceBuilder, records, cuts, limits);
        },
        batches -> {
          piece.batches = batches;
          piece.memoryBytes = DeltaBatch.sumMemoryBytes(batches);
          backfilledRecordCount += isWaitedFor ? pieceBuilder.getRecordCount() : 0;
          recordPieceEnd(piece, pieceBuilder.getPosition());
          bufferDerivedPieces();
        });
  }

  /** Returns the view of a receiver that can take a batch at {@code offset}, and lacks one. */
  private int findWaitingView(long offset) {
    for (int receiver = receivers.findNextBehind(0);
        receiver >= 0;
        receiver = receivers.findNextBehind(receiver + 1)) {
      if (receivers.hasCredit(receiver) && findMissingOffset(receiver) == offset) {
        return receivers.getView(receiver);
      }
    }
    return BatchBuilder.NO_VIEW;
  }

  /** A piece that has stopped early leaves a gap in the buffer, which a later piece fills. */
  private void recordPieceEnd(Piece piece, long endOffset) {
    if (endOffset < piece.toOffset) {
      piece.toOffset = endOffset;
      piece.hasSuccessor = false;
      maxPieceOffsets = endOffset - piece.fromOffset;
      hotSets.truncatePiece(endOffset);
    } else {
      maxPieceOffsets = Math.min(Integer.MAX_VALUE, 2 * maxPieceOffsets);
    }
  }

  private void bufferDerivedPieces() {
    for (Piece piece = pieces.peek();
        piece != null && piece.batches != null;
        piece = pieces.peek()) {
      pieces.remove();
      if (piece.isSampleOnly) {
        continue;
      }
      pieceFromOffset = piece.fromOffset;
      pieceToOffset = piece.toOffset;
      pieceExpiryNanos = context.getNanos() + context.getSettings().activityTimeoutNanos();
      buffer.pinRange(pieceFromOffset, pieceToOffset);
      pinnedBytes = piece.memoryBytes;
      piece.batches.forEach(buffer::addBatch);
    }
  }

  /** Returns the cursors of receivers that are behind, within the exclusive bounds. */
  private LongSortedSet listCursorsBetween(int view, long lowerBound, long upperBound) {
    LongSortedSet cursors = new LongRBTreeSet();
    for (int receiver = receivers.findNextBehind(0);
        receiver >= 0;
        receiver = receivers.findNextBehind(receiver + 1)) {
      long cursor = receivers.getCursor(receiver);
      if (cursor > lowerBound && cursor < upperBound && isInView(receiver, view)) {
        cursors.add(cursor);
      }
    }
    return cursors;
  }
}
