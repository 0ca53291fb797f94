package dev.braid.core.source;

import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.LogPosition;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.InputStall;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.task.TaskContext;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks Kafka for the partition's bounds at intervals. They give a restarted source its head (R7),
 * tell how fresh its output is, and reveal added partitions and truncation.
 */
final class PartitionMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionMonitor.class);
  private static final int MAX_PENDING_MARKS = 256;

  /** No broker restarts within this time. */
  private static final long MIN_RESTORE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A stable offset is recent for this many progress intervals after its request. */
  private static final int RECENT_INTERVAL_COUNT = 3;

  /**
   * Every record that was acknowledged before {@code wallMillis} lies before {@code endOffset}.
   *
   * @param nanos the same instant on the monotonic clock
   * @param eventMillis the time of each {@link PartitionClock} at that instant
   */
  record TimeMark(long wallMillis, long nanos, long[] eventMillis, long endOffset) {}

  private final TaskContext context;
  private final InputPartition input;
  private final PartitionClocks clocks;
  private final Consumer<PartitionOffsets> onOffsets;
  private final ArrayDeque<TimeMark> pendingMarks = new ArrayDeque<>();
  private TimeMark reachedMark = new TimeMark(0, 0, new long[0], 0);
  private @Nullable PartitionOffsets offsets;
  private @Nullable PermanentFailureException truncation;
  private final LeaderEpochHistory leaderEpochs;

  /** The checks of both ends of the last accepted gap that have not passed yet. */
  private final ArrayDeque<TruncationCheck> pendingGapChecks = new ArrayDeque<>(2);

  /** The last of those, which is repeated until the source has read a record beyond it. */
  private final TruncationCheck gapCheck;

  private boolean hasReadBeyondGap;

  /** Whether the partition has the records of the source's stored {@link InputLoss} again. */
  private boolean isLossReverted;

  /** Whether the running request is for the first of {@link #pendingGapChecks}. */
  private boolean isCheckPending;

  /** The leader epoch with which {@link #offsets} were requested. */
  private int checkedEpoch = RecordBatch.UNKNOWN_LEADER_EPOCH;

  private boolean isRequesting;
  private boolean mayFollowRestore;
  private @Nullable Exception lastFailure;
  private long unansweredSinceNanos;
  private long nextRequestNanos;
  private long offsetsRequestNanos;

  PartitionMonitor(
      TaskContext context,
      InputPartition input,
      PartitionClocks clocks,
      LeaderEpochHistory leaderEpochs,
      PartitionGaps gaps,
      Consumer<PartitionOffsets> onOffsets) {
    this.context = context;
    this.input = input;
    this.clocks = clocks;
    this.onOffsets = onOffsets;
    this.leaderEpochs = leaderEpochs;
    gaps.findLastGap().ifPresent(this::addGapChecks);
    this.gapCheck = pendingGapChecks.isEmpty() ? TruncationCheck.NONE : pendingGapChecks.getLast();
  }

  private void addGapChecks(AcceptedGap gap) {
    if (gap.leaderEpoch() != null) {
      pendingGapChecks.add(new TruncationCheck(gap.fromOffset(), gap.leaderEpoch()));
    }
    if (gap.endLeaderEpoch() != null) {
      pendingGapChecks.add(new TruncationCheck(gap.toOffset(), gap.endLeaderEpoch()));
    }
  }

  /**
   * Returns whether the partition is known to be intact up to the end of the last accepted gap. A
   * reader cannot tell, because it starts after the gap without a leader epoch.
   */
  boolean isGapChecked() {
    return pendingGapChecks.isEmpty() || hasReadBeyondGap;
  }

  /** Returns whether an earlier epoch has found a loss that may still exist. */
  boolean hasUncheckedLoss() {
    return !isLossReverted
        && !context.getPlacement().listInputLosses().isEmpty()
        && findLoss().isPresent();
  }

  /**
   * Returns whether the partition reaches {@code offset}, and has passed every truncation check.
   */
  boolean isIntactThrough(long offset) {
    return offsets != null
        && offset <= offsets.endOffset()
        && !hasPendingGapCheck()
        && areReadRecordsInPartition();
  }

  @Nullable PartitionOffsets getOffsets() {
    return offsets;
  }

  /** Describes the requests after the last successful one. The duration is zero without any. */
  InputStall describeStall(long nowNanos) {
    long durationNanos = isRequesting || lastFailure != null ? nowNanos - unansweredSinceNanos : 0;
    return lastFailure == null
        ? new InputStall(InputStall.Cause.UNREACHABLE, durationNanos, "Kafka does not answer")
        : new InputStall(
            input.classifyFailure(lastFailure),
            durationNanos,
            String.valueOf(lastFailure.getMessage()));
  }

  /** Returns whether {@code position} has reached a stable offset that was requested recently. */
  boolean hasReachedRecentEnd(long position, long nowNanos) {
    return offsets != null
        && position >= offsets.stableOffset()
        && isRecent(offsetsRequestNanos, nowNanos);
  }

  /** Like {@link #hasReachedRecentEnd}, but any recent request counts, not only the last. */
  boolean hasReachedAnyRecentEnd(long position, long nowNanos) {
    return hasReachedRecentEnd(position, nowNanos)
        || (reachedMark.wallMillis() > 0 && isRecent(reachedMark.nanos(), nowNanos));
  }

  /** Returns whether Kafka may have been restored between the last two responses. */
  boolean mayFollowRestore() {
    return mayFollowRestore;
  }

  /** Returns the last result of {@link #findReachedMark}. */
  TimeMark getReachedMark() {
    return reachedMark;
  }

  /** Returns the newest mark that {@code offset} has reached. Arguments must not decrease. */
  TimeMark findReachedMark(long offset) {
    if (hasPendingGapCheck() || !areReadRecordsInPartition()) {
      return reachedMark;
    }
    while (!pendingMarks.isEmpty() && pendingMarks.getFirst().endOffset() <= offset) {
      reachedMark = pendingMarks.removeFirst();
    }
    return reachedMark;
  }

  /**
   * Requests the bounds if they are due. The partition must not end before {@code
   * highestSeenOffset}.
   */
  long step(long nowNanos, long highestSeenOffset) {
    if (!isRequesting && nowNanos >= nextRequestNanos) {
      if (truncation != null) {
        throw truncation;
      }
      isRequesting = true;
      unansweredSinceNanos = lastFailure == null ? nowNanos : unansweredSinceNanos;
      nextRequestNanos = nowNanos + context.getSettings().progressIntervalNanos();
      if (hasUncheckedLoss()) {
        requestLossCheck(findLoss().orElseThrow());
        return Clock.NEVER;
      }
      long wallMillis = context.getLease().getConfirmedWallMillis();
      long[] eventMillis = clocks.advanceTimes(wallMillis);
      TruncationCheck check = chooseCheck();
      isCheckPending = hasPendingGapCheck();
      input.requestOffsetsAndEpochEnd(
          check.leaderEpoch(),
          context.createCallback(
              result ->
                  handleOffsets(
                      result,
                      new TimeMark(wallMillis, nowNanos, eventMillis, result.endOffset()),
                      highestSeenOffset,
                      check),
              this::handleFailure));
    }
    return isRequesting ? Clock.NEVER : nextRequestNanos;
  }

  private boolean isRecent(long requestNanos, long nowNanos) {
    return nowNanos - requestNanos
        <= RECENT_INTERVAL_COUNT * context.getSettings().progressIntervalNanos();
  }

  private Optional<InputLoss> findLoss() {
    return context.getPlacement().findInputLoss(context.getId());
  }

  /** Stops the task with {@code loss}, unless the partition may have its records again. */
  private void requestLossCheck(InputLoss loss) {
    LogPosition lost = loss.diagnosis().lastRead();
    input.requestOffsetsAndEpochEnd(
        lost.leaderEpoch(),
        context.createCallback(
            result -> {
              if (isStillLost(loss.diagnosis(), result)) {
                throw loss.createFailure();
              }
              isLossReverted = true;
              isRequesting = false;
              nextRequestNanos = context.getNanos();
            },
            this::handleFailure));
  }

  /**
   * Only reading tells whether an unreadable record still is, and a changed topic gives no reply.
   */
  private static boolean isStillLost(Diagnosis loss, PartitionOffsets result) {
    LogPosition lost = loss.lastRead();
    long endOffset =
        Math.min(result.epochEndOffset(), JobOffsets.toKafkaOffset(result.endOffset()));
    if (loss.isTruncation()) {
      // Only a later election brings records back. Until then, new ones can reach any offset.
      return lost.leaderEpoch() == RecordBatch.UNKNOWN_LEADER_EPOCH
          || result.leaderEpoch() <= lost.leaderEpoch()
          || endOffset < lost.offset();
    }
    return loss.kind() == Diagnosis.Kind.DELETED && result.startOffset() >= loss.toOffset();
  }

  private TruncationCheck chooseCheck() {
    if (hasPendingGapCheck()) {
      return pendingGapChecks.getFirst();
    }
    return hasReadBeyondGap ? leaderEpochs.createCheck() : gapCheck;
  }

  /**
   * The first fetch after a gap names no leader epoch, so the gap is checked once more after it.
   */
  private boolean hasPendingGapCheck() {
    if (!hasReadBeyondGap && leaderEpochs.createCheck().offset() > gapCheck.offset()) {
      hasReadBeyondGap = true;
      if (pendingGapChecks.isEmpty() && !gapCheck.equals(TruncationCheck.NONE)) {
        pendingGapChecks.add(gapCheck);
      }
    }
    return !pendingGapChecks.isEmpty();
  }

  /** Otherwise the source may have passed a mark's offset with records that Kafka has replaced. */
  private boolean areReadRecordsInPartition() {
    TruncationCheck check = chooseCheck();
    return offsets == null
        || check.equals(TruncationCheck.NONE)
        || check.leaderEpoch() >= offsets.leaderEpoch()
        || (check.leaderEpoch() == checkedEpoch && check.isPassed(offsets));
  }

  private PermanentFailureException describeTruncation(String finding, Diagnosis diagnosis) {
    return new PermanentFailureException(
        context.getTopology().describePartition(context.getId().index())
            + " was truncated: "
            + finding,
        diagnosis);
  }

  private void handleOffsets(
      PartitionOffsets result, TimeMark mark, long highestSeenOffset, TruncationCheck check) {
    if (!check.isPassed(result)) {
      long offset = result.epochEndOffset();
      TruncationCheck lastRead = leaderEpochs.createCheck();
      boolean mayHaveReadReplacements =
          lastRead.offset() > check.offset() && lastRead.leaderEpoch() > check.leaderEpoch();
      throw describeTruncation(
          "it has lost the records that the job has read from offset " + offset + " on",
          mayHaveReadReplacements
              ? Diagnosis.ofKind(Diagnosis.Kind.DIVERGED)
              : Diagnosis.ofRange(Diagnosis.Kind.TRUNCATED, offset, offset));
    }
    if (result.endOffset() < highestSeenOffset) {
      // The reader gets the time to report the truncation first, since it learns the exact offset.
      isRequesting = false;
      nextRequestNanos =
          context.getNanos()
              + RECENT_INTERVAL_COUNT * context.getSettings().progressIntervalNanos();
      truncation =
          describeTruncation(
              "it ends at offset %d, but the job has read up to %d"
                  .formatted(result.endOffset(), highestSeenOffset),
              new Diagnosis(Diagnosis.Kind.DIVERGED, 0, 0, 0, result.endOffset()));
      return;
    }
    if (isCheckPending) {
      pendingGapChecks.removeFirst();
    }
    checkedEpoch = check.leaderEpoch();
    // After a truncation above the source's position, these would hold back all later marks.
    pendingMarks.removeIf(earlier -> earlier.endOffset() > mark.endOffset());
    mayFollowRestore =
        offsets != null
            && (context.getNanos() - offsetsRequestNanos > MIN_RESTORE_NANOS
                || result.endOffset() < offsets.endOffset());
    isRequesting = false;
    lastFailure = null;
    offsets = result;
    offsetsRequestNanos = mark.nanos();
    // A partition that the job does not list yet may hold earlier events.
    if (result.isPartitionCountCurrent()
        && result.partitionCount()
            <= context.getTopology().countTopicPartitions(context.getId().index())) {
      if (pendingMarks.size() == MAX_PENDING_MARKS) {
        discardEverySecondMark();
      }
      pendingMarks.add(mark);
    }
    onOffsets.accept(result);
  }

  private void handleFailure(Exception failure) {
    if (failure instanceof PermanentFailureException permanentFailure) {
      throw permanentFailure;
    }
    if (lastFailure == null) {
      LOGGER.warn(
          "Task {} cannot get its partition's end offset, and will retry: {}",
          context.getName(),
          failure.toString());
    }
    isRequesting = false;
    lastFailure = failure;
  }

  private void discardEverySecondMark() {
    for (int remaining = pendingMarks.size() / 2; remaining > 0; remaining--) {
      pendingMarks.removeFirst();
      pendingMarks.add(pendingMarks.removeFirst());
    }
  }
}
