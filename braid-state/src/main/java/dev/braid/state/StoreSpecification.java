package dev.braid.state;

import dev.braid.state.table.RowMerger;
import org.jspecify.annotations.Nullable;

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
 * @param parent null unless the store may reference the objects of a task that was split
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
    BackupSpecification backup,
    @Nullable ParentStore parent) {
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
        new BackupSpecification("backups/" + prefix, 0, BackupSpecification.Fallback.BACKUP),
        null);
  }

  /** Returns whether the objects that {@code objectEpoch} has written belong to the parent. */
  public boolean isInherited(int objectEpoch) {
    return parent != null && objectEpoch < parent.firstChildEpoch();
  }

  /** Returns the state name that the checkpoints of {@code checkpointEpoch} must have. */
  public String getStateName(int checkpointEpoch) {
    return parent != null && isInherited(checkpointEpoch) ? parent.stateName() : stateName;
  }

  /** Returns the keys of the runs that the task may see. */
  public KeyFilter getKeyFilter() {
    return parent == null ? KeyFilter.ALL : parent.childKeys();
  }
}
