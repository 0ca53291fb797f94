package dev.braid.core.source;

import dev.braid.core.channel.DeltaStatus;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobTopology;
import dev.braid.core.metadata.MetadataCodec;
import dev.braid.core.metadata.SourceMetadata;
import dev.braid.core.metadata.SourceOffsets;
import dev.braid.core.task.TaskContext;
import dev.braid.state.CheckpointId;
import dev.braid.state.RestoredCheckpoint;
import dev.braid.state.TaskBackup;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What the backups of a source and of its receivers need of the partition (R15). */
final class SourceBackup {
  private final TaskContext context;
  private final TaskBackup backup;
  private @Nullable CheckpointId checkpointId;
  private long position = DeltaStatus.NO_BACKUP;
  private long trimBlock = -1;

  SourceBackup(TaskContext context, TaskBackup backup) {
    this.context = context;
    this.backup = backup;
  }

  /** Returns whether the backup has both values of the retained checkpoints, or asks for that. */
  boolean prepareFinalBackup(long retainedPosition, long retainedTrimBlock) {
    readBackup();
    boolean isFinal = position >= retainedPosition && trimBlock >= retainedTrimBlock;
    if (!isFinal) {
      backup.requestBackup();
    }
    return isFinal;
  }

  /** A backup from before an accepted gap would need the records that the gap has lost. */
  void maybeReplaceBackupBeforeGap(long retainedPosition) {
    readBackup();
    for (AcceptedGap gap : context.getTopology().repairs().gaps()) {
      if (gap.resultLoss() == null
          && gap.source().equals(context.getId())
          && position < gap.toOffset()
          && gap.toOffset() <= retainedPosition) {
        backup.requestBackup();
      }
    }
  }

  /**
   * Returns the first offset that a restore of any backup reads, or nothing until every receiver
   * has named its backup.
   *
   * @param logStartOffset the first offset that Kafka has
   * @param currentTrimBlock the block of the source's trim offset
   */
  OptionalLong findFirstNeededOffset(
      Receivers receivers, long logStartOffset, long currentTrimBlock) {
    readBackup();
    long startOffset = context.getTopology().input().startOffsets().get(context.getId().index());
    // Without a backup, a task needs all input, or is lost anyway if some is deleted.
    long emptyStateOffset = logStartOffset <= startOffset ? startOffset : Long.MAX_VALUE;
    LongUnaryOperator resolveOffset =
        offset -> offset == DeltaStatus.NO_BACKUP ? emptyStateOffset : offset;
    Optional<LongStream> cursors = receivers.streamBackupCursors();
    if (cursors.isEmpty()) {
      return OptionalLong.empty();
    }
    long cursor = cursors.get().map(resolveOffset).reduce(Long.MAX_VALUE, Math::min);
    int blockSize = context.getTopology().hotKeyPolicy().blockSize();
    long block = cursor / blockSize;
    // The source may discard the hot set of any other block, and derives it from the previous one.
    boolean keepsHotSet = block == trimBlock && block == currentTrimBlock;
    long replayOffset = keepsHotSet ? cursor : Math.max(startOffset, (block - 1) * blockSize);
    // The source keeps the hot sets whose samples Kafka has already deleted.
    replayOffset = Math.max(replayOffset, Math.min(cursor, logStartOffset));
    return OptionalLong.of(Math.min(replayOffset, resolveOffset.applyAsLong(position)));
  }

  private void readBackup() {
    RestoredCheckpoint checkpoint = backup.getCheckpoint().orElse(null);
    if (checkpoint != null && !checkpoint.id().equals(checkpointId)) {
      JobTopology job = context.getPlacement().getTopology();
      SourceOffsets offsets =
          ((SourceMetadata)
                  MetadataCodec.decodeMetadata(checkpoint.metadata(), job, context.getId()))
              .offsets();
      checkpointId = checkpoint.id();
      position = offsets.position();
      trimBlock = offsets.trimOffset() / job.hotKeyPolicy().blockSize();
    }
  }
}
