package dev.braid.core.edge;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.Diagnosis.Kind;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.task.TaskContext;
import dev.braid.state.TaskStore;
import java.util.List;

/**
 * Stops a starting receiver whose replay would not restore all that it had counted (R15). Only
 * expired windows and the gaps of earlier releases can cause that. A source refuses the replays
 * that Kafka cannot serve.
 */
final class ReplayCheck {
  private ReplayCheck() {}

  /** Returns whether the task starts from its backup, or empty although it had checkpoints. */
  static boolean hasLostState(TaskContext context, TaskStore store) {
    return store.describeDamage().isPresent()
        || store.isRestoredFromBackup()
        || (store.getRestoredCheckpoint().isEmpty()
            && context.getPlacement().getCheckpointRecord(context.getId()).hasCheckpoints());
  }

  /**
   * Throws unless a replay from {@code cursors} is exact.
   *
   * @param replaysLostState whether the task had once saved events after {@code cursors}
   */
  static void checkReplay(
      TaskContext context, TaskStore store, long[] cursors, boolean replaysLostState) {
    TaskId task = context.getId();
    boolean hasCheckpoint = store.getRestoredCheckpoint().isPresent();
    if (replaysLostState && !hasCheckpoint && context.getTopology().sealsWindows(task)) {
      throw createFailure(
          "the task has written checkpoints, but none is left under its storage prefix, and it has no backup");
    }
    if (replaysLostState || !hasCheckpoint || task.kind() == TaskKind.PARTIAL) {
      checkResets(context, cursors);
    }
    int group = context.getTopology().findGroup(task.stage());
    if ((replaysLostState || isRewoundPartialTask(context, hasCheckpoint))
        && context.getTopology().repairs().hasGapAfter(group, task, cursors)) {
      throw createFailure(
          "the task lacks its last checkpoint, and its replay would cross an accepted gap");
    }
  }

  /**
   * Returns whether a repair has permitted the replay of a partial task that has yet to store its
   * result. Its owners' slots count the events of each gap. A reset task replays none of those.
   */
  private static boolean isRewoundPartialTask(TaskContext context, boolean hasCheckpoint) {
    TaskId task = context.getId();
    Repairs repairs = context.getTopology().repairs();
    if (task.kind() != TaskKind.PARTIAL) {
      return false;
    }
    return hasCheckpoint
        ? repairs.hasResumedFromBackup(task)
            && !context.getPlacement().getCheckpointRecord(task).hasCheckpoints()
        : repairs.permitsRewind(task) && repairs.countResets(task) == 0;
  }

  /**
   * Stops the task if its state precedes the reset of a partial task. An owner's replay would route
   * events to a task that starts after them. The partial task's own rows would count twice.
   */
  private static void checkResets(TaskContext context, long[] cursors) {
    TaskId task = context.getId();
    boolean isOwner = task.kind() == TaskKind.AGGREGATE;
    Repairs repairs = context.getTopology().repairs();
    List<TaskId> partials = isOwner ? context.getRouter().listCandidates(task) : List.of(task);
    if (partials.stream().allMatch(partial -> repairs.countResets(partial) == 0)) {
      return;
    }
    for (int partition = 0; partition < cursors.length; partition++) {
      long resetOffset = repairs.findResetOffset(partials, partition);
      if (cursors[partition] < resetOffset
          && !repairs.permitsSplitEventLoss(task, partition, resetOffset)) {
        throw createFailure(
            "the task's saved state ends at offset %d of %s, but %s was rebuilt without the events before offset %d"
                .formatted(
                    JobOffsets.toKafkaOffset(cursors[partition]),
                    context.getTopology().formatPartition(partition),
                    isOwner ? "one of its partial tasks" : "the task",
                    JobOffsets.toKafkaOffset(resetOffset)));
      }
    }
  }

  private static PermanentFailureException createFailure(String cause) {
    return new PermanentFailureException(cause, Diagnosis.ofKind(Kind.STATE_LOST));
  }
}
