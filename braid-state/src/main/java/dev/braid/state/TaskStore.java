package dev.braid.state;

import java.util.Optional;
import java.util.function.Consumer;

/**
 * The saved state of one epoch of a task. No method blocks, and transient storage failures are
 * retried without limit. Until {@link #isRestored}, only {@link #step}, {@link #getRestoredBytes}
 * and {@link #close} may be called. The store writes and deletes no object before the first {@link
 * #writeCheckpoint}, except to restore or fence its backup. So a successor may open it before its
 * predecessor is fenced (R6).
 */
public interface TaskStore {
  /**
   * Does a bounded amount of background work and returns the time of the next call.
   *
   * @throws dev.braid.base.runtime.PermanentFailureException if the saved state is lost
   */
  long step(long nowNanos);

  /** Returns whether the checkpoint's metadata and resident table are loaded. */
  boolean isRestored();

  /** Returns the restored checkpoint, or empty if the task has never completed one. */
  Optional<RestoredCheckpoint> getRestoredCheckpoint();

  /**
   * Returns whether a checkpoint was restored that {@link RestoredCheckpoint#isLastBefore} this
   * epoch.
   */
  boolean isRestoredFromPredecessor();

  /** Returns whether the restored checkpoint is one of the {@link ParentStore}. */
  boolean isRestoredFromParent();

  /** Returns whether the restored checkpoint is of a release that stored no state name. */
  boolean isRestoredWithoutStateName();

  /** Returns the highest epoch among the objects that opening listed, or 0 without any. */
  int getLastStoredEpoch();

  /** Lists the checkpoints again. The result is true if the newest is the one that opening saw. */
  void checkNoNewerCheckpoint(Consumer<Boolean> onResult);

  /**
   * Deletes, without the grace period, this epoch's checkpoint objects that are garbage. {@code
   * onDeleted} may run during the call.
   */
  void deleteSupersededCheckpoints(Runnable onDeleted);

  /**
   * Returns why no checkpoint was readable, if the store has therefore used the backup or the empty
   * state.
   */
  Optional<String> describeDamage();

  TaskBackup getBackup();

  /** A request whose attempts have all failed since {@code sinceNanos}. */
  record FailingRequest(long sinceNanos, String description) {}

  /** Returns the oldest such request under the backup prefix, also before the store is restored. */
  Optional<FailingRequest> findFailingBackupRequest();

  /**
   * Returns whether the restored checkpoint is the one in the backup, behind which no restore goes.
   */
  default boolean isRestoredFromBackup() {
    return getRestoredCheckpoint().isPresent()
        && getRestoredCheckpoint()
            .map(RestoredCheckpoint::id)
            .equals(getBackup().getCheckpoint().map(RestoredCheckpoint::id));
  }

  LazyTable getLazyTable();

  ResidentTable getResidentTable();

  /**
   * Saves {@code metadata} and both tables as they are during this call, and runs {@code onStored}
   * once the checkpoint is durable. The previous checkpoint must have been confirmed.
   */
  void writeCheckpoint(byte[] metadata, Runnable onStored);

  /**
   * While the object store delays the running checkpoint, writes the rows that are changed during
   * this call to the local disk. {@code onSpilled} runs before that checkpoint's {@code onStored}.
   * From then on, the spill counts for {@link LazyTable#scanKeys} as a stored checkpoint that was
   * written during this call. It is not durable.
   *
   * @return false, without any effect, if no checkpoint is delayed or another spill is running
   */
  boolean trySpillRows(Runnable onSpilled);

  /**
   * Declares that the task still owned its state after the last checkpoint was stored (R11). The
   * store keeps that checkpoint and the confirmed or restored one before it, and may delete older
   * ones.
   */
  void confirmCheckpoint();

  /**
   * Lets the store discard the expired rows of the lazy table, whose values are undefined from now
   * on. Horizons must rise. A checkpoint that is being written may lack those rows too.
   */
  void expireRows(Horizon horizon);

  /** Returns whether objects with expired rows can be deleted only after another checkpoint. */
  boolean hasExpiredObjects();

  /** Returns whether changed rows take so much memory that the task should checkpoint early. */
  boolean isCheckpointNeeded();

  /**
   * Returns whether the memory budget is exhausted or compactions are far behind, so that the task
   * should request no more input.
   */
  boolean isFull();

  /** Returns whether the memory budget is exhausted for any reason, pinned rows included. */
  boolean isOverBudget();

  /** Returns about how many rows with short keys fit this store's share of the memory budget. */
  long estimateRowCapacity();

  /** Returns the number of bytes read from the object store to restore this epoch. */
  long getRestoredBytes();

  /** Returns the bytes of the restored checkpoint that are not downloaded yet. */
  long getPendingBytes();

  /** Returns the bytes of the current runs that the disk cache is known to have lost or refused. */
  long getUncachedBytes();

  /** Returns whether a checkpoint has been captured and is not stored yet. */
  boolean isWritingCheckpoint();

  /**
   * Until the download has verified the restored segments, one of them may prove corrupt. The next
   * epoch then falls back behind all checkpoints of this one, so none of them is durable.
   */
  default boolean isRestoreVerified() {
    return getPendingBytes() == 0;
  }

  /**
   * Returns whether this worker's last small write took long, so that optional ones should wait.
   */
  boolean isObjectStoreSlow();

  /** Returns the size of the current runs, which a successor would have to download. */
  long getStateBytes();

  /**
   * Returns whether neither this epoch nor a later one needs an object of a {@link ParentStore}:
   * the store has no parent, or this epoch has written a backup without such an object.
   */
  boolean isIndependent();

  /** Returns the size of the parent's runs that the store has yet to rewrite. */
  long getInheritedBytes();

  /** Abandons all work and frees the memory. No callback runs afterwards. */
  void close();
}
