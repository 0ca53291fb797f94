package dev.braid.core.edge;

import dev.braid.core.channel.DeltaStatus;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.metadata.MetadataCodec;
import dev.braid.core.metadata.ReceiverMetadata;
import dev.braid.core.task.TaskContext;
import dev.braid.state.CheckpointId;
import dev.braid.state.RestoredCheckpoint;
import dev.braid.state.TaskBackup;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The cursors in a receiver's backup (R15). */
final class BackupCursors {
  private final TaskContext context;
  private final TaskBackup backup;
  private final Cursors cursors;
  private final int group;
  private @Nullable CheckpointId checkpointId;
  private long[] offsets = new long[0];

  /** The checkpoint that a refresh was copying when the retained cursors last advanced. */
  private @Nullable CheckpointId pendingCheckpointId;

  private long[] pendingOffsets = new long[0];

  BackupCursors(TaskContext context, TaskBackup backup, Cursors cursors, int group) {
    this.context = context;
    this.backup = backup;
    this.cursors = cursors;
    this.group = group;
    pollChange();
  }

  /** Returns whether the backup has changed since the last call. */
  boolean pollChange() {
    RestoredCheckpoint checkpoint = backup.getCheckpoint().orElse(null);
    if (checkpoint == null || checkpoint.id().equals(checkpointId)) {
      return false;
    }
    checkpointId = checkpoint.id();
    offsets =
        ((ReceiverMetadata)
                MetadataCodec.decodeMetadata(
                    checkpoint.metadata(), context.getTopology(), context.getId()))
            .cursors()
            .offsets();
    return true;
  }

  /** Returns the {@link DeltaStatus#backupCursor} of {@code partition}. */
  long getCursor(int partition) {
    if (checkpointId == null) {
      return DeltaStatus.NO_BACKUP;
    }
    return partition < offsets.length
        ? offsets[partition]
        : context.getTopology().getGroup(group).startOffsets().get(partition);
  }

  /**
   * Call this before the retained cursors advance. A refresh that has begun since the last call
   * copies the checkpoint that has them.
   */
  void recordPendingCursors() {
    CheckpointId copiedId = backup.findCopiedCheckpoint().orElse(null);
    if (!Objects.equals(copiedId, pendingCheckpointId)) {
      pendingCheckpointId = copiedId;
      pendingOffsets = new long[copiedId == null ? 0 : cursors.size()];
      Arrays.setAll(pendingOffsets, cursors::getRetained);
    }
  }

  /** Returns the {@link DeltaStatus#pendingBackupCursor} of {@code partition}. */
  long getPendingCursor(int partition) {
    boolean isPending =
        partition < pendingOffsets.length
            && getCursor(partition) < pendingOffsets[partition]
            && pendingOffsets[partition] < cursors.getRetained(partition);
    return isPending ? pendingOffsets[partition] : DeltaStatus.NO_BACKUP;
  }

  /**
   * Returns whether both checkpoints and the backup hold the current cursors, or asks for that
   * backup.
   */
  boolean prepareFinalBackup() {
    if (!cursors.areRetained()) {
      return false;
    }
    if (IntStream.range(0, cursors.size())
        .allMatch(partition -> getCursor(partition) == cursors.get(partition))) {
      return true;
    }
    if (context.areFinalWritesPermitted()) {
      backup.requestBackup();
    }
    return false;
  }

  /** No replay may cross an accepted gap, so a backup from before one is replaced at once. */
  void maybeReplaceBackupBeforeGap() {
    for (AcceptedGap gap : context.getTopology().repairs().gaps()) {
      int partition = gap.source().index();
      long minCursor = Objects.requireNonNullElse(gap.headOffset(), gap.toOffset());
      if (gap.resultLoss() == null
          && gap.source().stage() == group
          && (isRetainedOnly(partition, minCursor) || isRetainedOnly(partition, gap.toOffset()))) {
        backup.requestBackup();
      }
    }
  }

  private boolean isRetainedOnly(int partition, long offset) {
    return getCursor(partition) < offset && offset <= cursors.getRetained(partition);
  }
}
