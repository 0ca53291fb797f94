package dev.braid.core.host;

import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.task.TaskContext;
import dev.braid.state.TaskStore;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether an owner without a checkpoint had one under a release that stored no {@link
 * CheckpointRecord} (R13). Those releases committed an offset to the job's consumer group only if
 * the checkpoints of all receivers covered it. No source commits again before this owner has
 * subscribed. See journal/bugs/deletion-at-upgrade-goes-unnoticed.md.
 */
final class GroupOffsetCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupOffsetCheck.class);

  private final TaskContext context;
  private final int group;
  private final Runnable onCompletion;
  private Map<Integer, Long> offsetsBySourceIndex = Map.of();
  private long requestNanos = Long.MIN_VALUE;
  private boolean hasLoggedFailure;

  /** {@code onCompletion} runs once Kafka has answered. */
  GroupOffsetCheck(TaskContext context, Runnable onCompletion) {
    this.context = context;
    this.group = context.getTopology().findGroup(context.getId().stage());
    this.onCompletion = onCompletion;
  }

  /** Returns whether only the group offsets can show that the task has expired windows. */
  static boolean isRequired(TaskContext context, TaskStore store) {
    JobTopology job = context.getPlacement().getTopology();
    TaskId task = context.getId();
    return job.sealsWindows(task)
        && job.plan().views().get(task.stage()).isFromReleaseWithoutStateNames()
        && !context.isFirstEpoch()
        && store.getRestoredCheckpoint().isEmpty()
        && job.repairs().countRebuilds(task) == 0
        && context.getPlacement().getCheckpointRecord(task).equals(CheckpointRecord.NONE);
  }

  /** Sends the request if it is due. Returns the time of the next call. */
  long step(long nowNanos) {
    if (nowNanos >= requestNanos) {
      requestNanos = Clock.NEVER;
      context
          .getServices()
          .connectors()
          .requestGroupOffsets(
              context.getPlacement().getTopology(),
              group,
              context.createCallback(this::handleOffsets, this::handleFailure));
    }
    return requestNanos;
  }

  /** Throws if the group has no offset, or one above the start offset of the task's view. */
  void checkOffsets() {
    if (offsetsBySourceIndex.isEmpty()) {
      throw new PermanentFailureException(
          "the task has no checkpoint, and the job's consumer group has no readable offset that shows whether it had one before the upgrade. If it had, a replay returns its expired windows",
          Diagnosis.ofKind(Diagnosis.Kind.EXPIRY_UNKNOWN));
    }
    JobTopology job = context.getPlacement().getTopology();
    List<Long> startOffsets = job.getGroup(group).startOffsets();
    for (int partition = 0; partition < startOffsets.size(); partition++) {
      long offset = offsetsBySourceIndex.getOrDefault(partition, 0L);
      if (offset > JobOffsets.toKafkaOffset(startOffsets.get(partition))) {
        throw new PermanentFailureException(
            "the job's consumer group shows that the task had saved the offsets before %d of %s, but no checkpoint is left under its storage prefix, and it has no backup"
                .formatted(offset, job.formatPartition(partition)),
            Diagnosis.ofKind(Diagnosis.Kind.STATE_LOST));
      }
    }
  }

  private void handleOffsets(Map<Integer, Long> offsets) {
    offsetsBySourceIndex = offsets;
    onCompletion.run();
  }

  private void handleFailure(Exception failure) {
    if (!hasLoggedFailure) {
      hasLoggedFailure = true;
      LOGGER.warn(
          "Task {} has no checkpoint, and waits for the offsets of its job's consumer group: {}",
          context.getName(),
          failure.getMessage());
    }
    requestNanos = context.getNanos() + context.getSettings().getMaxRetryIntervalNanos();
  }
}
