package dev.braid.core.source;

import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Checks that Kafka still has the last batch that the source's earlier epochs have reported to the
 * coordinators (R7). Its caller takes no head until then. See journal/sent-positions.md.
 */
final class InheritedPositionCheck {
  private final TaskContext context;
  private final InputPartition input;
  private final ChecksumCheck checksums;

  /** Null once the check has passed, or if there is nothing to check. */
  private @Nullable SourceChecksum pendingPosition;

  private TruncationCheck check = TruncationCheck.NONE;
  private boolean isRequesting;
  private boolean isEpochEndChecked;
  private long retryNanos = Long.MIN_VALUE;

  InheritedPositionCheck(TaskContext context, InputPartition input, ChecksumCheck checksums) {
    this.context = context;
    this.input = input;
    this.checksums = checksums;
  }

  /** A position of an earlier generation is ignored, because a repair has accepted its loss. */
  void startCheck(@Nullable SourceChecksum position, PartitionGaps gaps) {
    if (position != null
        && JobOffsets.getGeneration(position.batch().lastOffset()) == gaps.getGeneration()) {
      pendingPosition = position;
      check =
          new TruncationCheck(position.batch().lastOffset() + 1, position.batch().leaderEpoch());
      checksums.addChecksum(position);
    }
  }

  /** Returns the end and leader epoch of the position, or {@link TruncationCheck#NONE}. */
  TruncationCheck getCheck() {
    return check;
  }

  boolean isPassed() {
    return pendingPosition == null;
  }

  /**
   * Returns the time of the next call. Call it only once the caller's {@link PartitionMonitor} has
   * offsets, because a loss that the checkpoint covers has a more exact diagnosis.
   */
  long step(long nowNanos) {
    SourceChecksum position = pendingPosition;
    if (position == null || isRequesting || !checksums.isChecked(position)) {
      return Clock.NEVER;
    }
    if (isEpochEndChecked || checksums.isCoveredByLaterBatch(position)) {
      pendingPosition = null;
      return Clock.NEVER;
    }
    if (nowNanos < retryNanos) {
      return retryNanos;
    }
    isRequesting = true;
    input.requestOffsetsAndEpochEnd(
        check.leaderEpoch(), context.createCallback(this::handleOffsets, this::handleFailure));
    return Clock.NEVER;
  }

  private void handleOffsets(PartitionOffsets offsets) {
    if (!check.isPassed(offsets) || offsets.endOffset() < check.offset()) {
      throw new PermanentFailureException(
          "%s was truncated: it has lost records before offset %d that the job has read in leader epoch %d"
              .formatted(
                  context.getTopology().describePartition(context.getId().index()),
                  JobOffsets.toKafkaOffset(check.offset()),
                  check.leaderEpoch()),
          Diagnosis.ofKind(Diagnosis.Kind.DIVERGED).withLastRead(check.toLogPosition()));
    }
    isRequesting = false;
    isEpochEndChecked = true;
  }

  /** The monitor reports a permanent failure. */
  private void handleFailure(Exception failure) {
    isRequesting = false;
    retryNanos = context.getNanos() + context.getSettings().retryIntervalNanos();
  }
}
