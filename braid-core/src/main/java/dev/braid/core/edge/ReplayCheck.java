package dev.braid.core.edge;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.Diagnosis.Kind;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.task.TaskContext;
import dev.braid.state.TaskStore;
import java.util.Collections;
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
    if (replaysLostState
        && !hasCheckpoint
        && (context.getTopology().sealsWindows(task)
            || context.getRouter().mayHaveSplitExpiry(task))) {
      throw new PermanentFailureException(
          "the task has written checkpoints, but none is left under its storage prefix, and it has no backup",
          Diagnosis.ofKind(Kind.STATE_LOST));
    }
    // The gaps of a job that has started from another's state precede all that it has published.
    if (context.getTopology().origin() == null) {
      checkGaps(context, cursors);
    }
  }

  /**
   * Stops the task if {@code cursors} precede a gap of an earlier release. It may have published
   * the events of that gap, or an owner's replay would route them to a task that was reset.
   */
  private static void checkGaps(TaskContext context, long[] cursors) {
    TaskId task = context.getId();
    int group = context.getTopology().findGroup(task.stage());
    for (AcceptedGap gap : context.getTopology().repairs().gaps()) {
      int partition = gap.source().index();
      if (!gap.isSkip()
          && ((gap.affectsAnyTask(group, List.of(task)) && mayHideEvents(gap))
              || resetsCandidate(context, gap))
          && cursors[partition] < gap.toOffset()) {
        throw new PermanentFailureException(
            "the task's saved state ends at offset %d of %s, before a gap that an earlier release has accepted"
                .formatted(
                    JobOffsets.toKafkaOffset(cursors[partition]),
                    context.getTopology().formatPartition(partition)),
            Diagnosis.ofKind(Kind.STATE_PRECEDES_GAP));
      }
    }
  }

  /**
   * Returns whether a replay across {@code gap} can succeed and still lack events. A gap for
   * deleted or unreadable records only permitted its receivers to skip them. No receiver does so
   * any more, so their source either supplies every record or refuses the replay.
   */
  private static boolean mayHideEvents(AcceptedGap gap) {
    return gap.tasks().isEmpty()
        ? gap.fromOffset() < gap.toOffset()
        : gap.cause() != Kind.DELETED && gap.cause() != Kind.UNREADABLE;
  }

  private static boolean resetsCandidate(TaskContext context, AcceptedGap gap) {
    return context.getId().kind() == TaskKind.AGGREGATE
        && gap.cause() == Kind.STATE_LOST
        && !Collections.disjoint(gap.tasks(), context.getRouter().listCandidates(context.getId()));
  }
}
