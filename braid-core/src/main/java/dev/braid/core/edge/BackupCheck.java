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
  private boolean mayBeOutdated;

  /** Whether this partial task begins or continues the replay of a rebuild or a backup. */
  private boolean isReplayingLostState;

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
    Repairs repairs = context.getTopology().repairs();
    this.isReplayingLostState = beginsReplayOfLostState(context, hasCheckpoint);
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

  /** Declares that the restored checkpoint was captured while {@link #mayPrecedeLostState}. */
  void resumeReplay() {
    isReplayingLostState = true;
  }

  /**
   * Returns whether a recovering partial task may lack events that it had once saved. Its owners'
   * slots count those events, so it must skip no offset before its barrier.
   */
  boolean mayPrecedeLostState() {
    return isReplayingLostState;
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
    if (!hasCheckpoint
        && context.getPlacement().getCheckpointRecord(context.getId()).hasCheckpoints()) {
      throw new PermanentFailureException(
          "the task has written checkpoints, but none is left under its storage prefix",
          Diagnosis.ofKind(Kind.STATE_LOST));
    }
    if (context.getId().kind() == TaskKind.PARTIAL || !hasCheckpoint) {
      checkResets();
    }
    checkSourceGaps();
  }

  /** Stops a recovering partial task whose replay of lost state would cross a gap of a source. */
  void checkSourceGaps() {
    if (!isReplayingLostState) {
      return;
    }
    Repairs repairs = context.getTopology().repairs();
    for (int partition = 0; partition < cursors.size(); partition++) {
      TaskId source = TaskId.ofSource(group, partition);
      if (repairs.hasUnacceptedGapAfter(context.getId(), source, cursors.get(partition))) {
        throw new PermanentFailureException(
            "the task lacks its last checkpoint, and its replay would cross an accepted gap of partition "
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
      throw new PermanentFailureException(refusal.cause(), Diagnosis.ofKind(Kind.STATE_LOST));
    }
    checkResets();
    throw new PermanentFailureException(
        refusal.cause(),
        Diagnosis.ofKind(crossesGap ? Kind.STATE_PRECEDES_GAP : Kind.STATE_OUTDATED));
  }

  /**
   * Stops a recovering partial task whose replay of lost state lacks the range of {@code refusal}.
   * The diagnosis names that range, so that the repair resets the task.
   */
  void checkSkipKeepsSlots(ReplayRefusal refusal) {
    Diagnosis loss = refusal.diagnosis();
    if ((loss.kind() == Kind.DELETED || loss.kind() == Kind.UNREADABLE) && isReplayingLostState) {
      throw new PermanentFailureException(
          "the task lacks its last checkpoint, and its source " + refusal.cause(),
          new Diagnosis(
              Kind.STATE_LOST,
              loss.partition(),
              loss.fromOffset(),
              loss.toOffset(),
              loss.sentOffset()));
    }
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
   * A checkpoint's epoch is no evidence of a backup, since an epoch may end without a checkpoint.
   * The repair that permits a backup clears {@code CheckpointRecord.hasCheckpoints()} until the
   * next checkpoint. A reset task replays nothing that it had counted.
   */
  private static boolean beginsReplayOfLostState(TaskContext context, boolean hasCheckpoint) {
    TaskId task = context.getId();
    Repairs repairs = context.getTopology().repairs();
    if (mayReplayAcrossGap(task)) {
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
