package dev.braid.state;

import java.util.function.UnaryOperator;

/**
 * Locates a task's backup.
 *
 * @param prefix the prefix of the backup's objects, ending with a slash
 * @param refreshCount the number of refreshes in each {@link
 *     dev.braid.state.store.StoreSettings#backupIntervalNanos}; with 0, only requests cause one
 * @param spreadNanos the least time over which the job spreads one backup, listing or verification
 *     of each of its tasks, or 0 for a small job
 * @param fallback what the store restores if no checkpoint is readable
 * @param summarizeMetadata reduces a checkpoint's metadata to what the manifest holds. It runs on
 *     any thread.
 */
public record BackupSpecification(
    String prefix,
    int refreshCount,
    long spreadNanos,
    Fallback fallback,
    UnaryOperator<byte[]> summarizeMetadata) {
  public BackupSpecification(String prefix, int refreshCount, Fallback fallback) {
    this(prefix, refreshCount, 0, fallback, UnaryOperator.identity());
  }

  /** Restoring a backup writes objects, so all earlier epochs must be fenced (R6). */
  public enum Fallback {
    NONE,
    BACKUP,
    /** A task that has never had a backup starts empty, and replays all of its job's input. */
    BACKUP_OR_EMPTY
  }
}
