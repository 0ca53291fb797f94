package dev.braid.core.source;

import dev.braid.core.channel.DeltaStatus;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobTopology;
import dev.braid.core.metadata.MetadataCodec;
import dev.braid.core.metadata.SourceMetadata;
import dev.braid.core.metadata.SourceOffsets;
import dev.braid.core.routing.PinnedBlocks;
import dev.braid.core.task.TaskContext;
import dev.braid.state.CheckpointId;
import dev.braid.state.RestoredCheckpoint;
import dev.braid.state.TaskBackup;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What the backups of a source and of its receivers need of the partition (R15). */
final class SourceBackup {
  private final TaskContext context;
  private final TaskBackup backup;
  private final long restoredTrimBlock;
  private @Nullable CheckpointId checkpointId;
  private long position = DeltaStatus.NO_BACKUP;
  private long trimBlock = -1;

  SourceBackup(TaskContext context, TaskBackup backup, long restoredTrimOffset) {
    this.context = context;
    this.backup = backup;
    this.restoredTrimBlock = restoredTrimOffset / context.getTopology().hotKeyPolicy().blockSize();
  }

  /**
   * Returns the block of each backup's cursor and the next one, whose hot sets derive from records
   * before that cursor. Until every receiver has named its backup, any restored hot set below the
   * trim offset may be one of those.
   */
  PinnedBlocks findPinnedBlocks(Receivers receivers) {
    int blockSize = context.getTopology().hotKeyPolicy().blockSize();
    NavigableSet<Long> blocks = new TreeSet<>();
    receivers
        .streamRestorableCursors()
        .forEach(
            cursor -> {
              blocks.add(cursor / blockSize);
              blocks.add(cursor / blockSize + 1);
            });
    return new PinnedBlocks(
        receivers.streamBackupCursors().isPresent() ? 0 : restoredTrimBlock + 2, blocks);
  }

  /** Saves the source's current state in both checkpoints and in its backup. */
  void requestFreshBackup() {
    backup.requestFreshBackup();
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
    // For any other block, the source may have to derive the hot set again from the previous one.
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
