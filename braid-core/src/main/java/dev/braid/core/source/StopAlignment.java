package dev.braid.core.source;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageType;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.TaskId;
import dev.braid.core.task.FinalCheckpoint;
import dev.braid.core.task.TaskContext;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Makes the sources of one partition, of which each group of views has one, stop at the same
 * offset. During a stop each sends its position to the others, and those without lag read up to the
 * highest. The coordinator compares the reported positions itself, so a lost message loses no data.
 */
final class StopAlignment {
  /** How long the coordinator waits for a source whose final checkpoint does not advance. */
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final TaskContext context;
  private final PartitionGaps gaps;
  private final long startNanos;

  /** By group, when that source's last position arrived, or else when the stop began. */
  private final long[] receivedNanos;

  private long highestPosition;
  private boolean hasReachedEnd;
  private long progressNanos;
  private long nextSendNanos;

  StopAlignment(TaskContext context, PartitionGaps gaps) {
    this.context = context;
    this.gaps = gaps;
    this.startNanos = context.getNanos();
    this.progressNanos = startNanos;
    this.receivedNanos = new long[context.getPlacement().getTopology().countGroups()];
    Arrays.fill(receivedNanos, progressNanos);
  }

  void handlePosition(Message message) {
    highestPosition =
        Math.max(highestPosition, gaps.findJobOffset(message.payload().readVarLong()));
    int group = message.header().sender().stage();
    if (group < receivedNanos.length) {
      receivedNanos[group] = context.getNanos();
    }
  }

  long getStartNanos() {
    return startNanos;
  }

  /**
   * Declares that the source has read the input from before the stop. Reading a backlog could delay
   * the stop by hours.
   */
  void recordReachedEnd() {
    hasReachedEnd = true;
  }

  long getTargetOffset(long position) {
    return canAlign(position) ? highestPosition : 0;
  }

  /** Adds to {@code progress} whether the coordinator should wait while this source is behind. */
  FinalCheckpoint refineProgress(FinalCheckpoint progress, long position) {
    long nowNanos = context.getNanos();
    if (progress != FinalCheckpoint.COMPLETE || position >= getTargetOffset(position)) {
      progressNanos = nowNanos;
    }
    receivedNanos[context.getId().stage()] = nowNanos;
    long oldestNanos =
        context.getPlacement().getTopology().listActiveGroups().stream()
            .filter(group -> group < receivedNanos.length)
            .mapToLong(group -> receivedNanos[group])
            .reduce(progressNanos, Math::min);
    return progress == FinalCheckpoint.COMPLETE
            && canAlign(position)
            && nowNanos - oldestNanos < STALL_TIMEOUT_NANOS
        ? FinalCheckpoint.COMPLETE_WITHOUT_LAG
        : progress;
  }

  /** Sends {@code position} if that is due, and returns the time of the next call. */
  long step(long nowNanos, long position) {
    if (receivedNanos.length == 1) {
      return Clock.NEVER;
    }
    if (nowNanos >= nextSendNanos) {
      nextSendNanos = nowNanos + context.getSettings().progressIntervalNanos();
      int partition = context.getId().index();
      // A source that is at its start offset has read nothing that the others need to read.
      boolean hasReadInput = position > context.getTopology().input().startOffsets().get(partition);
      for (int group = 0; group < receivedNanos.length; group++) {
        sendPosition(TaskId.ofSource(group, partition), hasReadInput ? position : 0);
      }
    }
    return nextSendNanos;
  }

  /**
   * A restarted source stops at its head or in its replay, so it may never reach a recent end
   * offset. It reads on unless the highest position is a backlog away.
   */
  private boolean canAlign(long position) {
    return hasReachedEnd
        || (!context.isFirstEpoch()
            && highestPosition - position <= context.getSettings().backlogThresholdOffsets());
  }

  private void sendPosition(TaskId source, long position) {
    Endpoint endpoint = context.getPlacement().getEndpoint(source);
    if (endpoint != null && !source.equals(context.getId())) {
      context.sendMessage(
          endpoint,
          context.createHeader(MessageType.STOP_POSITION),
          source,
          writer -> writer.writeVarLong(JobOffsets.toKafkaOffset(position)));
    }
  }
}
