package dev.braid.core.source;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.task.TaskContext;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a source's delta edges: new batches, replays, and progress notices (R2 to R4).
 */
final class DeltaSender {
  private static final ByteReader NO_DELTAS = new ByteReader(new byte[0]);
  private static final int MAX_REPLAY_BATCHES_PER_STEP = 4096;

  /** The outbox holds a step's frames, and the credits of all receivers together have no bound. */
  private static final int MAX_REPLAY_BYTES_PER_STEP = 1 << 20;

  private final TaskContext context;
  private final Receivers receivers;
  private final OutputBuffer buffer;
  private final Supplier<SourceProgress> progress;
  private final UncombinedRange uncombinedRange;

  /** Cursors that an earlier epoch left beyond {@link #endOffset}. A batch should end at each. */
  private final LongRBTreeSet cutOffsets = new LongRBTreeSet();

  private @Nullable MessageHeader header;
  private boolean isStarted;

  /** Stays set after a failure has interrupted {@link #sendBatch}. */
  private boolean isSendingBatch;

  private long endOffset;
  private long trimOffset;
  private long nextNoticeNanos;
  private long replayedByteCount;

  /** Creates a sender whose first batch will start at {@code endOffset}. */
  DeltaSender(
      TaskContext context,
      Receivers receivers,
      OutputBuffer buffer,
      Supplier<SourceProgress> progress,
      long trimOffset,
      long endOffset) {
    this.context = context;
    this.receivers = receivers;
    this.buffer = buffer;
    this.progress = progress;
    this.trimOffset = trimOffset;
    this.endOffset = endOffset;
    this.uncombinedRange = new UncombinedRange(context, buffer, endOffset);
  }

  /** Until this call the sender only collects subscriptions and batches (R6). */
  void start() {
    isStarted = true;
    requestNotices();
  }

  boolean isStarted() {
    return isStarted;
  }

  /** Returns whether every live receiver has got its deltas of all batches. */
  boolean isConsistent() {
    return !isSendingBatch;
  }

  /** Makes the next step tell all receivers the current {@link SourceProgress}. */
  void requestNotices() {
    nextNoticeNanos = 0;
    header = null;
  }

  /** Makes the next frame take the current {@link SourceProgress}. */
  void invalidateHeader() {
    header = null;
  }

  /** Returns where the last batch ends. */
  long getEndOffset() {
    return endOffset;
  }

  /** Returns the offset before which every receiver's checkpoints cover the partition. */
  long getTrimOffset() {
    return trimOffset;
  }

  UncombinedRange getUncombinedRange() {
    return uncombinedRange;
  }

  long getReplayedByteCount() {
    return replayedByteCount;
  }

  /** Returns the first offset after {@code position} at which a batch should end. */
  long findNextCut(long position) {
    cutOffsets.headSet(position + 1).clear();
    return cutOffsets.isEmpty() ? Long.MAX_VALUE : cutOffsets.firstLong();
  }

  /**
   * Returns the offsets after {@code fromOffset} at which a batch should end, up to {@code
   * toOffset} itself.
   */
  LongSortedSet listCuts(long fromOffset, long toOffset) {
    LongSortedSet cuts = new LongRBTreeSet(cutOffsets.subSet(fromOffset + 1, toOffset));
    cuts.add(toOffset);
    return cuts;
  }

  /** Returns the highest offset up to which the partition is known to have had records. */
  long getHighestSeenOffset() {
    long offset = Math.max(endOffset, receivers.getUnreadSlotOffset());
    return cutOffsets.isEmpty() ? offset : Math.max(offset, cutOffsets.lastLong());
  }

  void handleStatus(Message message) {
    int receiver = receivers.recordStatus(message);
    if (receiver < 0) {
      return;
    }
    long cursor = receivers.getCursor(receiver);
    long lowestCursor = context.getTopology().repairs().findLowestCursor(context.getId());
    if (cursor < lowestCursor) {
      refuseReplay(
          receiver,
          Diagnosis.Kind.STATE_PRECEDES_GAP,
          lowestCursor,
          "lost input was skipped when the task had saved the offsets before "
              + JobOffsets.toKafkaOffset(lowestCursor));
      return;
    }
    if (receivers.mayRewind(receiver)) {
      trimOffset = Math.min(trimOffset, cursor);
    }
    if (cursor < trimOffset) {
      refuseReplay(
          receiver,
          Diagnosis.Kind.STATE_LOST,
          trimOffset,
          "its checkpoints had already covered the offsets before "
              + trimOffset
              + ", so saved state was lost");
      return;
    }
    receivers.setBehind(receiver, cursor < endOffset);
    if (cursor > endOffset) {
      cutOffsets.add(cursor);
    }
    if (isStarted) {
      sendNotice(receiver);
    }
  }

  /** {@code resumeOffset} is the first offset from which the receiver could be served. */
  void refuseReplay(int receiver, Diagnosis.Kind kind, long resumeOffset, String cause) {
    if (isStarted) {
      receivers.sendRefusal(
          receiver,
          new Diagnosis(
              kind,
              context.getId().index(),
              receivers.getCursor(receiver),
              resumeOffset,
              Long.MAX_VALUE),
          "cannot replay "
              + context.getTopology().describePartition(context.getId().index())
              + " from offset "
              + receivers.getCursor(receiver)
              + ": "
              + cause);
    }
    receivers.unsubscribe(receiver);
  }

  /** Appends a new batch to the output buffer, and sends its sections to the live receivers. */
  void sendBatch(DeltaBatch batch) {
    isSendingBatch = true;
    buffer.addBatch(batch);
    endOffset = batch.toOffset();
    header = null;
    for (int section = 0; section < batch.receivers().length; section++) {
      int receiver = batch.receivers()[section];
      if (!receivers.isParent(receiver) && awaitsBatch(receiver)) {
        sendDeltas(receiver, batch, batch.openSection(section));
      }
    }
    if (!receivers.getParents().isEmpty()) {
      receivers.getParents().forEach((int parent) -> sendParentDeltas(parent, batch));
    }
    isSendingBatch = false;
  }

  private boolean awaitsBatch(int receiver) {
    return receivers.isSubscribed(receiver)
        && !receivers.isBehind(receiver)
        && receivers.getCursor(receiver) < endOffset;
  }

  private void sendParentDeltas(int parent, DeltaBatch batch) {
    if (awaitsBatch(parent)) {
      ByteWriter deltas = new ByteWriter(0);
      receivers.copySections(batch, parent, batch.fromOffset(), deltas);
      if (deltas.size() > 0 || !batch.canServe(parent, batch.fromOffset())) {
        sendDeltas(parent, batch, new ByteReader(deltas.getArray(), 0, deltas.size()));
      }
    }
  }

  /** Empty {@code deltas} are a discarded section, for which the receiver needs a backfill. */
  private void sendDeltas(int receiver, DeltaBatch batch, ByteReader deltas) {
    long cursor = receivers.getCursor(receiver);
    if (isStarted
        && cursor <= batch.fromOffset()
        && receivers.hasCredit(receiver)
        && deltas.hasRemaining()) {
      receivers.sendFrame(receiver, getHeader(), endOffset, deltas);
    } else {
      if (isStarted && cursor < batch.fromOffset()) {
        receivers.sendFrame(receiver, getHeader(), batch.fromOffset(), NO_DELTAS);
      }
      receivers.setBehind(receiver, true);
    }
  }

  long step(long nowNanos) {
    if (!isStarted) {
      return Clock.NEVER;
    }
    boolean hasMoreToReplay = replayBatches();
    if (nowNanos >= nextNoticeNanos) {
      nextNoticeNanos = context.getSendIntervals().getNextNoticeNanos(nowNanos);
      header = null;
      sendNotices();
      trimOffset = Math.max(trimOffset, Math.min(endOffset, receivers.findLowestNeededOffset()));
      buffer.discardBefore(trimOffset);
    }
    return hasMoreToReplay ? nowNanos : nextNoticeNanos;
  }

  /** Serves the receivers that are behind, and returns whether the step's bound stopped it. */
  private boolean replayBatches() {
    int remainingBatchCount = MAX_REPLAY_BATCHES_PER_STEP;
    long byteLimit = replayedByteCount + MAX_REPLAY_BYTES_PER_STEP;
    for (int receiver = receivers.findNextBehind(0);
        receiver >= 0;
        receiver = receivers.findNextBehind(receiver + 1)) {
      while (receivers.isBehind(receiver) && receivers.hasCredit(receiver)) {
        if (remainingBatchCount == 0 || replayedByteCount >= byteLimit) {
          return true;
        }
        int batchCount = replayFrame(receiver, remainingBatchCount);
        if (batchCount == 0) {
          break;
        }
        remainingBatchCount -= batchCount;
      }
    }
    return false;
  }

  /**
   * Sends the receiver's sections of consecutive batches as one frame, and returns their number.
   */
  private int replayFrame(int receiver, int maxBatchCount) {
    long maxBytes =
        Math.min(
            context.getSettings().maxFrameBytes(), receivers.getRemainingCreditBytes(receiver));
    long toOffset = receivers.getCursor(receiver);
    int batchCount = 0;
    ByteWriter replayBytes = new ByteWriter(0);
    while (batchCount < maxBatchCount && replayBytes.size() < maxBytes) {
      DeltaBatch batch = receivers.findBatch(buffer, receiver, toOffset);
      if (batch == null) {
        break;
      }
      receivers.copySections(batch, receiver, toOffset, replayBytes);
      toOffset = batch.toOffset();
      batchCount++;
    }
    if (batchCount > 0) {
      receivers.sendFrame(
          receiver,
          getHeader(),
          toOffset,
          new ByteReader(replayBytes.getArray(), 0, replayBytes.size()));
      receivers.setBehind(receiver, toOffset < endOffset);
      replayedByteCount += replayBytes.size();
    }
    return batchCount;
  }

  private void sendNotices() {
    receivers.sendNoticeBatches(createHeader(MessageType.DELTA_NOTICES), endOffset, this::isLive);
    for (int receiver = 0; receiver < receivers.size(); receiver++) {
      if (receivers.isSubscribed(receiver) && !isLive(receiver)) {
        sendNotice(receiver);
      }
    }
  }

  /** Returns whether the receiver has no deltas between its cursor and {@link #endOffset}. */
  private boolean isLive(int receiver) {
    return receivers.isSubscribed(receiver)
        && !receivers.isBehind(receiver)
        && receivers.getCursor(receiver) <= endOffset;
  }

  /**
   * A notice needs no credit. To a receiver that is behind it covers no offset, but reveals a lost
   * frame.
   */
  private void sendNotice(int receiver) {
    long cursor = receivers.getCursor(receiver);
    receivers.sendFrame(
        receiver,
        getHeader(),
        receivers.isBehind(receiver) ? cursor : Math.max(cursor, endOffset),
        NO_DELTAS);
  }

  private MessageHeader getHeader() {
    if (header == null) {
      header = createHeader(MessageType.DELTA_FRAME);
    }
    return header;
  }

  private MessageHeader createHeader(MessageType type) {
    return new MessageHeader(
        type, context.getTopology().id(), context.getId(), progress.get().encode());
  }
}
