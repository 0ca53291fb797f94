package dev.braid.core.aggregate;

import dev.braid.core.channel.ExpiryBackup;
import dev.braid.core.channel.ExpiryBackup.Version;
import dev.braid.core.task.Checkpointer.Urgency;
import dev.braid.core.task.TaskContext;
import dev.braid.state.TaskStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partial task's copy of each owner's {@link ExpiryBackup} (R13). A backup is durable once the
 * last two confirmed checkpoints of this epoch hold it, since a restore may fall back by one.
 */
final class StoredExpiryBackups {
  /** By edge. An element is null if it may have been lost, or an earlier release stored none. */
  private final @Nullable ExpiryBackup[] backups;

  private final BitSet urgentEdges = new BitSet();
  private List<Version> capturedVersions;
  private List<Version> confirmedVersions;
  private List<Version> durableVersions;

  StoredExpiryBackups(TaskContext context, TaskStore store, @Nullable ExpiryBackup[] stored) {
    backups = stored.clone();
    // A later epoch cannot tell whether its predecessors wrote no checkpoint or all were deleted.
    if (store.getRestoredCheckpoint().isEmpty() && context.isFirstEpoch()) {
      Arrays.fill(backups, ExpiryBackup.INITIAL);
    }
    durableVersions = Collections.nCopies(backups.length, ExpiryBackup.INITIAL.version());
    confirmedVersions = durableVersions;
    capturedVersions = durableVersions;
  }

  void recordBackup(int edge, ExpiryBackup backup, boolean isUrgent) {
    urgentEdges.set(edge, isUrgent);
    if (backups[edge] == null || backup.version().isAfter(getVersion(backups[edge]))) {
      backups[edge] = backup;
    }
  }

  @Nullable ExpiryBackup getBackup(int edge) {
    return backups[edge];
  }

  Version getDurableVersion(int edge) {
    return durableVersions.get(edge);
  }

  Urgency getUrgency() {
    Urgency urgency = Urgency.NONE;
    for (int edge = 0; edge < backups.length; edge++) {
      if (getVersion(backups[edge]).isAfter(durableVersions.get(edge))) {
        if (urgentEdges.get(edge)) {
          return Urgency.IMMEDIATE;
        }
        urgency = Urgency.BY_VOLUME;
      }
    }
    return urgency;
  }

  @Nullable ExpiryBackup[] captureState() {
    capturedVersions = Arrays.stream(backups).map(StoredExpiryBackups::getVersion).toList();
    return backups.clone();
  }

  void handleConfirmation(boolean isRestoreVerified) {
    if (isRestoreVerified) {
      durableVersions = confirmedVersions;
    }
    confirmedVersions = capturedVersions;
  }

  private static Version getVersion(@Nullable ExpiryBackup backup) {
    return (backup == null ? ExpiryBackup.INITIAL : backup).version();
  }
}
