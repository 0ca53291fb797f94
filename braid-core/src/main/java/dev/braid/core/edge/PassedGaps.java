package dev.braid.core.edge;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.task.TaskContext;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the accepted gaps that both retained checkpoints of a receiver have passed. The cluster
 * state records that count, so a checkpoint that precedes one of those gaps is a backup. Its replay
 * would lack the events of the gap that the task had counted.
 */
public final class PassedGaps {
  private final TaskContext context;
  private final Cursors cursors;
  private final int group;

  /** The first gap that concerns the task and that a retained checkpoint precedes. */
  private @Nullable AcceptedGap pendingGap;

  private int nextGapIndex;
  private int passedCount;

  PassedGaps(TaskContext context, Cursors cursors, int group) {
    this.context = context;
    this.cursors = cursors;
    this.group = group;
  }

  /** Returns whether the cluster state records that {@code receiver} has passed all its gaps. */
  public static boolean areRecorded(TaskContext context, TaskId receiver) {
    int group = context.getTopology().findGroup(receiver.stage());
    return context.getTopology().repairs().gaps().stream()
        .skip(context.getPlacement().getCheckpointRecord(receiver).passedGapCount())
        .noneMatch(
            gap -> concernsTask(context, group, receiver, gap) || rebuildsOwner(receiver, gap));
  }

  /** Stops the task if its restored cursors precede a gap that an earlier epoch had passed. */
  void checkRestoredCursors(boolean hasCheckpoint) {
    nextGapIndex = context.getPlacement().getCheckpointRecord(context.getId()).passedGapCount();
    List<AcceptedGap> crossedGaps =
        context.getTopology().repairs().gaps().stream()
            .limit(nextGapIndex)
            .filter(
                gap ->
                    concernsTask(gap) && cursors.getCaptured(gap.source().index()) < gap.toOffset())
            .toList();
    if (crossedGaps.isEmpty()) {
      return;
    }
    AcceptedGap gap =
        crossedGaps.stream().filter(this::resetsCandidate).findFirst().orElse(crossedGaps.get(0));
    Diagnosis.Kind cause =
        resetsCandidate(gap) ? Diagnosis.Kind.SPLIT_EVENTS_LOST : Diagnosis.Kind.STATE_PRECEDES_GAP;
    int partition = gap.source().index();
    throw new PermanentFailureException(
        "the task's saved state ends at offset %d of %s, before an accepted gap that its checkpoints had already passed"
            .formatted(
                JobOffsets.toKafkaOffset(cursors.getCaptured(partition)),
                context.getTopology().formatPartition(partition)),
        Diagnosis.ofKind(
            hasCheckpoint && context.getId().kind() != TaskKind.PARTIAL
                ? cause
                : Diagnosis.Kind.STATE_LOST));
  }

  /** May be called only once no successor can fall back behind the retained cursors (R11). */
  void updateCount() {
    List<AcceptedGap> gaps = context.getTopology().repairs().gaps();
    for (; nextGapIndex < gaps.size(); nextGapIndex++) {
      AcceptedGap gap = gaps.get(nextGapIndex);
      if (pendingGap != null || concernsTask(gap) || rebuildsOwner(context.getId(), gap)) {
        if (cursors.getRetained(gap.source().index()) < gap.toOffset()) {
          pendingGap = gap;
          return;
        }
        pendingGap = null;
        passedCount = nextGapIndex + 1;
      }
    }
  }

  int getCount() {
    return passedCount;
  }

  boolean needsCheckpoint() {
    return pendingGap != null && cursors.get(pendingGap.source().index()) >= pendingGap.toOffset();
  }

  private boolean concernsTask(AcceptedGap gap) {
    return concernsTask(context, group, context.getId(), gap);
  }

  private static boolean concernsTask(
      TaskContext context, int group, TaskId task, AcceptedGap gap) {
    return (!gap.isSkip() && gap.omitsRecordsFor(group, task))
        || resetsCandidate(context, task, gap);
  }

  /**
   * One epoch of a rebuilt owner may get the gap's records from an output buffer, and the next may
   * skip them. A backup may precede such a gap, since the loss of all its events was accepted.
   */
  private static boolean rebuildsOwner(TaskId task, AcceptedGap gap) {
    return task.kind() == TaskKind.AGGREGATE
        && gap.cause() == Diagnosis.Kind.STATE_LOST
        && gap.tasks().contains(task);
  }

  private boolean resetsCandidate(AcceptedGap gap) {
    return resetsCandidate(context, context.getId(), gap);
  }

  private static boolean resetsCandidate(TaskContext context, TaskId task, AcceptedGap gap) {
    return task.kind() == TaskKind.AGGREGATE
        && gap.cause() == Diagnosis.Kind.STATE_LOST
        && !Collections.disjoint(gap.tasks(), context.getRouter().listCandidates(task));
  }
}
