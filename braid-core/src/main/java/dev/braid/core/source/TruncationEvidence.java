package dev.braid.core.source;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.DeltaStatus;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.SiblingReport;
import dev.braid.core.channel.TruncationStatus;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.TaskId;
import dev.braid.core.task.TaskContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Derives a restarted source's {@link TruncationStatus} from its receivers' statuses (R7). Their
 * cursors can cover records that the source's checkpoint does not. See journal/input-truncation.md.
 */
final class TruncationEvidence {
  /**
   * Without this limit, one failed owner would keep all other owners from recovering after a
   * routine election. It does not apply to a topic that permits unclean elections.
   */
  private static final long CURSOR_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final TaskContext context;
  private final ReceiverIndex index;

  /** The receivers that have sent a status, and those that have passed their barrier. */
  private final BitSet knownReceivers = new BitSet(0);

  private final BitSet recoveredReceivers = new BitSet(0);

  /** The owners that have passed their barrier, and have no unfinished version check. */
  private final BitSet checkedOwners = new BitSet(0);

  /** Whether an owner has outlived the source's previous epoch, and so knows what that had sent. */
  private boolean hasSurvivingOwner;

  /**
   * Whether an owner has recovered since the last head that was {@link TruncationStatus#EXCLUDED}.
   */
  private boolean hasUncheckedOwner;

  private int headLeaderEpoch = Integer.MAX_VALUE;
  private int groupLeaderEpoch = RecordBatch.UNKNOWN_LEADER_EPOCH;

  /** The last leader epoch in which the other groups of views have found no truncation. */
  private int siblingLeaderEpoch;

  private TruncationCheck highestCursor = TruncationCheck.NONE;
  private long cursorDeadlineNanos = Clock.NEVER;
  private boolean permitsUncleanElection;
  private int checkedLeaderEpoch;
  private int checkProgressCount;
  private int siblingProgressCount;
  private TruncationStatus status;

  TruncationEvidence(TaskContext context, int checkedLeaderEpoch, TruncationStatus knownStatus) {
    this.context = context;
    this.index = ReceiverIndex.of(context.getTopology(), context.getFirstView());
    this.checkedLeaderEpoch = checkedLeaderEpoch;
    this.siblingLeaderEpoch =
        SiblingSources.listSiblings(context).isEmpty()
            ? Integer.MAX_VALUE
            : RecordBatch.UNKNOWN_LEADER_EPOCH;
    if (context.isFirstEpoch()) {
      this.status = TruncationStatus.EXCLUDED;
    } else {
      this.status = knownStatus.isExcludedByCursors() ? knownStatus : TruncationStatus.CHECKING;
    }
    adoptDroppedViews();
  }

  /** Ends the wait for the receivers of dropped views, which publish nothing any more. */
  void adoptDroppedViews() {
    BitSet dropped = index.selectReceivers(context.getTopology().plan().computeDroppedViewMask());
    knownReceivers.or(dropped);
    recoveredReceivers.or(dropped);
    dropped.stream().filter(index::isAggregate).forEach(checkedOwners::set);
  }

  TruncationStatus getStatus() {
    return status;
  }

  /** Their owners keep waiting, because such a task may run and know of lost records. */
  List<TaskId> listSilentPartialTasks() {
    if (!status.isPossible()) {
      return List.of();
    }
    List<TaskId> tasks = new ArrayList<>();
    for (int receiver = knownReceivers.nextClearBit(0);
        receiver < index.size();
        receiver = knownReceivers.nextClearBit(receiver + 1)) {
      if (!index.isAggregate(receiver)) {
        tasks.add(index.getTask(receiver));
      }
    }
    return tasks;
  }

  /** Returns a number that rises while any owner's version check advances. */
  int getCheckProgressCount() {
    return isFinal() ? 0 : checkProgressCount + siblingProgressCount;
  }

  TruncationCheck getHighestCursor() {
    return highestCursor;
  }

  /** Returns whether the cursors exclude a truncation. */
  boolean isExcluded() {
    return status.isExcludedByCursors();
  }

  /** Returns whether the result topics exclude it too, so that the status is final. */
  boolean isFinal() {
    return status == TruncationStatus.EXCLUDED;
  }

  /** An exact head (R14) needs no further cursor, but says nothing about the result topics. */
  TruncationStatus getStatusForExactHead() {
    return isFinal() ? status : TruncationStatus.EXCLUDED_BY_CURSORS;
  }

  /** Returns the last leader epoch that is known to hold all records that were sent before it. */
  int getCheckedLeaderEpoch() {
    return checkedLeaderEpoch;
  }

  /** Declares that the leader of {@code leaderEpoch} holds all records that the source has read. */
  void recordCheckedLeader(int leaderEpoch) {
    if (isFinal()) {
      checkedLeaderEpoch = Math.max(0, leaderEpoch);
    }
    if (isFinal() || (isExcluded() && areOwnersChecked())) {
      groupLeaderEpoch = Math.max(0, leaderEpoch);
    }
  }

  /** Declares that an earlier epoch may have sent records of a later leader epoch than this one. */
  void limitCheckedLeaderEpoch(int leaderEpoch) {
    checkedLeaderEpoch = Math.min(checkedLeaderEpoch, leaderEpoch);
  }

  /** Returns whether an owner's rows may lack lost records that only another group knows of. */
  boolean dependsOnSiblings() {
    return !isFinal() && hasUncheckedOwner && headLeaderEpoch != Integer.MAX_VALUE;
  }

  void recordSiblings(int leaderEpoch, boolean hasCheckProgress) {
    siblingLeaderEpoch = leaderEpoch;
    siblingProgressCount += hasCheckProgress ? 1 : 0;
  }

  SiblingReport createReport(boolean needsReply, boolean hasStoredLoss) {
    int settledLeaderEpoch = isFinal() ? groupLeaderEpoch : RecordBatch.UNKNOWN_LEADER_EPOCH;
    return new SiblingReport(
        needsReply,
        groupLeaderEpoch,
        hasStoredLoss ? Integer.MAX_VALUE : settledLeaderEpoch,
        checkProgressCount);
  }

  /** Takes the response from which the source has its head. */
  void recordHeadLeader(PartitionOffsets offsets) {
    permitsUncleanElection = offsets.permitsUncleanElection();
    headLeaderEpoch = offsets.leaderEpoch();
    cursorDeadlineNanos = context.getNanos() + CURSOR_TIMEOUT_NANOS;
    if (offsets.leaderEpoch() <= checkedLeaderEpoch) {
      status = TruncationStatus.EXCLUDED;
    }
  }

  void recordStatus(MessageHeader header, DeltaStatus report) {
    if (report.subscription().senderEpoch() != context.getEpoch()) {
      return;
    }
    checkProgressCount += report.hasCheckProgress() ? 1 : 0;
    for (int receiver : index.listCoveredReceivers(context.getTopology().parallelism(), header)) {
      knownReceivers.set(receiver);
      hasUncheckedOwner |=
          index.isAggregate(receiver) && (report.isRecovering() || report.isAwaitingChecks());
      if (!report.isRecovering()) {
        recoveredReceivers.set(receiver);
        if (index.isAggregate(receiver) && !report.isCheckingVersions()) {
          checkedOwners.set(receiver);
        }
        hasSurvivingOwner |= index.isAggregate(receiver) && !report.mayBeTruncated();
      }
    }
    if (report.getAppliedLeaderEpoch() != RecordBatch.UNKNOWN_LEADER_EPOCH
        && report.getAppliedOffset() > highestCursor.offset()) {
      highestCursor =
          new TruncationCheck(report.getAppliedOffset(), report.getAppliedLeaderEpoch());
    }
  }

  /**
   * Returns whether the status has changed.
   *
   * @param isCheckedThrough whether all cursors up to its argument match the partition's records
   */
  boolean updateStatus(LongPredicate isCheckedThrough) {
    if (isFinal() || cursorDeadlineNanos == Clock.NEVER) {
      return false;
    }
    TruncationStatus previous = status;
    boolean hasEnoughCursors =
        hasSurvivingOwner
            || containsAll(knownReceivers)
            || (!permitsUncleanElection && context.getNanos() >= cursorDeadlineNanos);
    if (isExcluded()) {
      status = computeExcludedStatus();
    } else if (!hasEnoughCursors || !isCheckedThrough.test(highestCursor.offset())) {
      status = TruncationStatus.CHECKING;
    } else if (hasSurvivingOwner || containsAll(recoveredReceivers)) {
      status = computeExcludedStatus();
    } else {
      status =
          permitsUncleanElection
              ? TruncationStatus.POSSIBLE_BY_UNCLEAN_ELECTION
              : TruncationStatus.POSSIBLE;
    }
    return status != previous;
  }

  /** The cursor of a surviving owner can trail the rows that another owner has published. */
  private TruncationStatus computeExcludedStatus() {
    return areOwnersChecked() && (!hasUncheckedOwner || siblingLeaderEpoch >= headLeaderEpoch)
        ? TruncationStatus.EXCLUDED
        : TruncationStatus.EXCLUDED_BY_CURSORS;
  }

  private boolean areOwnersChecked() {
    return checkedOwners.cardinality() == index.viewCount() * index.aggregateCount();
  }

  private boolean containsAll(BitSet receivers) {
    return receivers.nextClearBit(0) >= index.size();
  }
}
