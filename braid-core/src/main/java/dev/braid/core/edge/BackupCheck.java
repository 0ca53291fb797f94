package dev.braid.core.edge;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.Diagnosis.Kind;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.ReplayRefusal;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.task.TaskContext;
import dev.braid.state.TaskStore;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides whether a receiver may have restored a backup, and stops it if a replay from there would
 * not be exact.
 *
 * <p>A source refuses a cursor below its trim offset, unless a repair permits it. That misses a
 * backup if the source's own state is missing or was replaced too. {@link PassedGaps} does not
 * depend on the source.
 */
final class BackupCheck {
  private final TaskContext context;
  private final Cursors cursors;
  private final int group;
  private final boolean hasCheckpoint;
  private final boolean isRestoredFromPredecessor;
  private final boolean hasLostCheckpoints;
  private boolean mayBeOutdated;

  /**
   * For each partition, the {@link Repairs#findResetOffset} of this task. Empty without a reset.
   */
  private long[] resetOffsets = new long[0];

  BackupCheck(TaskContext context, TaskStore store, Cursors cursors, int group) {
    this.context = context;
    this.cursors = cursors;
    this.group = group;
    this.hasCheckpoint = store.getRestoredCheckpoint().isPresent();
    this.isRestoredFromPredecessor = store.isRestoredFromPredecessor();
    this.hasLostCheckpoints =
        !hasCheckpoint
            && context.getPlacement().getCheckpointRecord(context.getId()).hasCheckpoints();
    Repairs repairs = context.getTopology().repairs();
    boolean hasRebuiltSource =
        IntStream.range(0, context.getTopology().countSources())
            .anyMatch(partition -> repairs.countRebuilds(TaskId.ofSource(group, partition)) > 0);
    this.mayBeOutdated =
        repairs.permitsRewind(context.getId())
            || (hasCheckpoint && (hasRebuiltSource || !store.isRestoredFromPredecessor()));
  }

  /**
   * Returns whether a backup of {@code task} may skip events that the task had counted. The rows of
   * a partial task would then replace its owners' slots with lower ones, so it is reset instead.
   */
  static boolean mayReplayAcrossGap(TaskId task) {
    return task.kind() != TaskKind.PARTIAL;
  }

  boolean mayBeOutdated() {
    return mayBeOutdated;
  }

  /** Must be called after {@code cursors} has all partitions of the new placement. */
  void handlePlacement() {
    TaskId task = context.getId();
    Repairs repairs = context.getTopology().repairs();
    List<TaskId> partials =
        task.kind() == TaskKind.AGGREGATE
            ? context.getRouter().listCandidates(task)
            : List.of(task);
    if (partials.stream().anyMatch(partial -> repairs.countResets(partial) > 0)) {
      resetOffsets =
          IntStream.range(0, cursors.size())
              .mapToLong(partition -> repairs.findResetOffset(partials, partition))
              .toArray();
    }
  }

  /** An owner's newest checkpoint may precede a reset, so {@link PassedGaps} checks its cursors. */
  void checkAtStart() {
    if (context.getId().kind() == TaskKind.PARTIAL || !hasCheckpoint) {
      checkResets();
    }
    checkSourceGaps();
  }

  /**
   * Stops a partial task whose checkpoints were deleted, if its replay would cross a gap of a
   * source. A source that has lost its own state has no trim offset, and refuses no cursor.
   */
  void checkSourceGaps() {
    TaskId task = context.getId();
    if (!hasLostCheckpoints || mayReplayAcrossGap(task)) {
      return;
    }
    Repairs repairs = context.getTopology().repairs();
    for (int partition = 0; partition < cursors.size(); partition++) {
      if (repairs.hasUnacceptedGapAfter(
          task, TaskId.ofSource(group, partition), cursors.get(partition))) {
        throw new PermanentFailureException(
            "the task's checkpoints are missing, and its replay would cross an accepted gap of partition "
                + partition,
            Diagnosis.ofKind(Kind.STATE_LOST));
      }
    }
  }

  /** A replay task without its source's checkpoint has neither a trim offset nor a time. */
  void handleReplay(SourceProgress progress) {
    if (hasCheckpoint && !mayBeOutdated && progress.completeThroughMillis() == 0) {
      mayBeOutdated = true;
    }
  }

  /** Stops the task after a source has refused its cursor, unless a repair permits that cursor. */
  void checkRewindIsPermitted(ReplayRefusal refusal) {
    Repairs repairs = context.getTopology().repairs();
    boolean crossesGap =
        IntStream.range(0, cursors.size())
            .anyMatch(
                partition ->
                    repairs.hasUnacceptedGapAfter(
                        context.getId(),
                        TaskId.ofSource(group, partition),
                        cursors.getCaptured(partition)));
    if (repairs.permitsRewind(context.getId()) && !crossesGap) {
      return;
    }
    if (!hasCheckpoint || (crossesGap && !mayReplayAcrossGap(context.getId()))) {
      throw new PermanentFailureException(refusal.cause(), refusal.diagnosis());
    }
    checkResets();
    throw new PermanentFailureException(
        refusal.cause(),
        Diagnosis.ofKind(crossesGap ? Kind.STATE_PRECEDES_GAP : Kind.STATE_OUTDATED));
  }

  /**
   * Stops a recovering task whose replay needs deleted records, if it has no checkpoint or is a
   * partial task with a backup. After a repair has permitted its rewind, no source reports that its
   * state is lost. A partial task that skipped those records would replace its owners' slots with
   * lower rows.
   */
  void checkReplayReplacesState(ReplayRefusal refusal) {
    TaskId task = context.getId();
    Repairs repairs = context.getTopology().repairs();
    Diagnosis loss = refusal.diagnosis();
    boolean keepsState = hasCheckpoint && (isRestoredFromPredecessor || mayReplayAcrossGap(task));
    if (keepsState || loss.kind() != Kind.DELETED || !repairs.permitsRewind(task)) {
      return;
    }
    long[] startOffsets =
        context.getTopology().getGroup(group).startOffsets().stream()
            .mapToLong(Long::longValue)
            .toArray();
    // An owner keeps what it has replayed, and can extend a gap without another rebuild.
    if (task.kind() == TaskKind.PARTIAL
        || (loss.fromOffset() <= startOffsets[loss.partition()]
            && !repairs.hasGapAfter(group, task, startOffsets))) {
      throw new PermanentFailureException(
          "the task lacks its last checkpoint, and its source " + refusal.cause(),
          Diagnosis.ofKind(Kind.STATE_LOST));
    }
  }

  /**
   * Stops the task if its state precedes the reset of a partial task. An owner's replay would route
   * events to a task that starts after them. The partial task's own rows would count twice.
   */
  private void checkResets() {
    TaskId task = context.getId();
    boolean isOwner = task.kind() == TaskKind.AGGREGATE;
    Repairs repairs = context.getTopology().repairs();
    for (int partition = 0; partition < resetOffsets.length; partition++) {
      long resetOffset = resetOffsets[partition];
      long savedCursor = cursors.getCaptured(partition);
      if (savedCursor < resetOffset
          && !repairs.permitsSplitEventLoss(task, partition, resetOffset)) {
        throw new PermanentFailureException(
            "the task's saved state ends at offset %d of partition %d, but %s was rebuilt without the events before offset %d"
                .formatted(
                    JobOffsets.toKafkaOffset(savedCursor),
                    partition,
                    isOwner ? "one of its partial tasks" : "the task",
                    JobOffsets.toKafkaOffset(resetOffset)),
            Diagnosis.ofKind(isOwner && hasCheckpoint ? Kind.SPLIT_EVENTS_LOST : Kind.STATE_LOST));
      }
    }
  }
}
