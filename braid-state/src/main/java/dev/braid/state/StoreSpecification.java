package dev.braid.state;

import dev.braid.state.table.RowMerger;

/**
 * Identifies one epoch's store.
 *
 * @param prefix the task's object name prefix, ending with a slash
 * @param stateName identifies the job and the task. Each checkpoint holds it, and the store
 *     restores none with another one.
 * @param requiresStateName whether the job is newer than the releases whose checkpoints have no
 *     name
 * @param merger the width and merge operation of {@link LazyTable} rows
 * @param residentWidth the number of words in a {@link ResidentTable} row
 * @param residentBlobCount the number of blobs in such a row
 * @param jobId the job whose share of the worker the store uses
 */
public record StoreSpecification(
    String prefix,
    String stateName,
    boolean requiresStateName,
    int epoch,
    RowMerger merger,
    int residentWidth,
    int residentBlobCount,
    int jobId,
    BackupSpecification backup) {
  /** Specifies a store whose resident rows have only words, and that has no periodic backup. */
  public StoreSpecification(String prefix, int epoch, RowMerger merger, int residentWidth) {
    this(
        prefix,
        prefix,
        /* requiresStateName= */ false,
        epoch,
        merger,
        residentWidth,
        0,
        0,
        new BackupSpecification("backups/" + prefix, 0, BackupSpecification.Fallback.BACKUP));
  }
}
