package dev.braid.core.source;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.Diagnosis.HeadStatus;
import dev.braid.core.channel.DeltaStatus;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.job.Parallelism;
import dev.braid.core.task.TaskContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalLong;

/**
 * The state of a source that has found input lost or unreadable, and reads no more (R14). It
 * derives the source's head, and whether every receiver has saved it. See journal/skips.md.
 */
final class InputHalt {
  private Diagnosis loss;
  private final ReceiverIndex index;
  private final Parallelism parallelism;
  private final int epoch;

  /**
   * The receivers that have passed their barrier, so that their cursor covers all they published.
   */
  private final BitSet recoveredReceivers = new BitSet();

  private final long[] retainedCursors;

  /** At least every offset that this epoch may send, and every cursor that it has seen. */
  private long sentOffset;

  /** No earlier epoch has sent more than this or {@link #sentOffset}. */
  private long earlierHead;

  /** The number of receivers whose retained cursor has reached {@link #countedHead}. */
  private int savedReceiverCount;

  private long countedHead = EmitLimit.NONE;
  private boolean isServing;

  /**
   * Begins a halt.
   *
   * @param sentOffset at least every offset that this epoch has sent, or may still send
   * @param earlierHead the same for all earlier epochs, or {@link EmitLimit#NONE} if unknown
   */
  InputHalt(
      TaskContext context, Diagnosis loss, long sentOffset, long earlierHead, boolean isServing) {
    long startOffset = context.getTopology().input().startOffsets().get(context.getId().index());
    this.loss = loss;
    this.parallelism = context.getTopology().parallelism();
    this.index = ReceiverIndex.of(context.getTopology(), context.getFirstView());
    this.epoch = context.getEpoch();
    this.sentOffset = Math.max(startOffset, sentOffset);
    this.earlierHead = earlierHead;
    this.isServing = isServing;
    this.retainedCursors = new long[index.size()];
    // A receiver that has never got a record has nothing to save.
    Arrays.fill(retainedCursors, startOffset);
    maybeRecountReceivers();
    excludeViews(context.getTopology().plan().computeDroppedViewMask());
  }

  /** Ends the wait for the receivers of the dropped views in {@code viewMask}. */
  void excludeViews(long viewMask) {
    index.selectReceivers(viewMask).stream()
        .forEach(receiver -> recordReceiver(receiver, Long.MAX_VALUE, 0, /* isRecovered= */ true));
  }

  /** Returns whether the source still sends the records that it has read. */
  boolean isServing() {
    return isServing;
  }

  Diagnosis getLoss() {
    return loss;
  }

  /** Takes the finding that the loss begins earlier than the leader epochs show. */
  void replaceLoss(Diagnosis mismatch) {
    loss = mismatch;
  }

  /**
   * Takes the finding that records were lost within the present leader epoch. Kafka then reports
   * the end of its log as the truncation, although new records may precede that offset. Offsets
   * cannot show that such a loss is reverted either.
   */
  void discardTruncationOffset() {
    if (loss.isTruncation() && !BatchChecksum.isMismatch(loss)) {
      loss =
          new Diagnosis(Diagnosis.Kind.DIVERGED, loss.partition(), 0, 0, loss.sentOffset())
              .withLastRead(
                  BatchChecksum.diagnoseUnlocatedLoss(loss.lastRead().offset()).lastRead());
    }
  }

  void stopServing() {
    isServing = false;
  }

  void recordStatus(MessageHeader header, DeltaStatus status) {
    // On an earlier epoch's subscription, the receiver may still apply that epoch's frames.
    if (status.subscription().senderEpoch() != epoch) {
      return;
    }
    for (int receiver : index.listCoveredReceivers(parallelism, header)) {
      recordReceiver(
          receiver, status.retainedCursor(), status.getAppliedOffset(), isCoveredByCursor(status));
    }
  }

  /** An owner that has recovered after the truncation may have published more than its cursor. */
  private boolean isCoveredByCursor(DeltaStatus status) {
    return !status.isRecovering() && !(loss.isTruncation() && status.isAwaitingChecks());
  }

  private void recordReceiver(
      int receiver, long retainedCursor, long appliedOffset, boolean isRecovered) {
    if (retainedCursors[receiver] < countedHead && retainedCursor >= countedHead) {
      savedReceiverCount++;
    }
    retainedCursors[receiver] = Math.max(retainedCursors[receiver], retainedCursor);
    sentOffset = Math.max(sentOffset, appliedOffset);
    if (isRecovered) {
      recoveredReceivers.set(receiver);
    }
    if (recoveredReceivers.nextClearBit(0) == index.size()) {
      earlierHead = sentOffset;
    }
    maybeRecountReceivers();
  }

  /** Returns the offset from which no task has published a record, if that is known. */
  OptionalLong findHead() {
    return earlierHead == EmitLimit.NONE ? OptionalLong.empty() : OptionalLong.of(countedHead);
  }

  /** {@code isSourceSaved} is whether the source has written its own last checkpoints. */
  Diagnosis describeLoss(boolean isSourceSaved) {
    HeadStatus status = HeadStatus.UNKNOWN;
    if (findHead().isPresent()) {
      status =
          isSourceSaved && savedReceiverCount == index.size() ? HeadStatus.SAVED : HeadStatus.KNOWN;
    }
    return loss.withHead(countedHead, status);
  }

  private void maybeRecountReceivers() {
    long head = Math.max(sentOffset, earlierHead);
    if (head != countedHead) {
      countedHead = head;
      savedReceiverCount =
          (int) Arrays.stream(retainedCursors).filter(cursor -> cursor >= head).count();
    }
  }
}
