package dev.braid.state;

import java.util.Optional;
import java.util.function.Consumer;

/**
 * The one backup of a task: a verified copy of a checkpoint under the task's backup prefix (R15).
 * The store refreshes it periodically, and restores no checkpoint that is older.
 */
public interface TaskBackup {
  /**
   * Returns the checkpoint in the backup. Before {@link #fenceManifest} has completed, a
   * predecessor may have written a newer one. The result is the same instance until the backup
   * changes.
   */
  Optional<RestoredCheckpoint> getCheckpoint();

  /**
   * Copies the older of this epoch's two confirmed checkpoints, unless the backup has it. The store
   * asks for checkpoints while the epoch has fewer than two. Repeated calls add no work. Returns
   * the argument for {@link #hasBackup}.
   */
  long requestBackup();

  /**
   * Backs up the next checkpoint, for which the store asks for two. Returns the argument for {@link
   * #hasBackup}.
   */
  long requestFreshBackup();

  /**
   * Like {@link #requestFreshBackup}, and also verifies every object that the backup already has.
   */
  long requestVerifiedBackup();

  /** Returns whether the backup is this epoch's checkpoint {@code sequence} or a later one. */
  boolean hasBackup(long sequence);

  /** Returns whether objects are being copied or verified, and no request for that is failing. */
  boolean isCopying();

  /**
   * Returns the checkpoint of the refresh that is in progress. It was the older of the two
   * confirmed ones when that refresh began.
   */
  Optional<CheckpointId> findCopiedCheckpoint();

  /**
   * Returns the time since the start of the last complete refresh, or since the store's restore if
   * the task has no backup.
   */
  long getAgeNanos();

  /**
   * Makes every pending manifest write of earlier epochs fail. They must be fenced (R6). The result
   * is false if the backup has replaced the restored checkpoint, so that the task must load again.
   */
  void fenceManifest(Consumer<Boolean> onResult);

  /**
   * Returns whether no successor can restore the newer checkpoints that this store has skipped as
   * unreadable, and otherwise starts to record that in the manifest.
   */
  boolean abandonSkippedCheckpoints();
}
