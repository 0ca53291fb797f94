package dev.braid.state.store;

import dev.braid.base.runtime.Clock;
import dev.braid.state.Horizon;
import dev.braid.state.LazyTable;
import dev.braid.state.ResidentTable;
import dev.braid.state.RestoredCheckpoint;
import dev.braid.state.TaskBackup;
import dev.braid.state.TaskStore;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The life cycle of one epoch's store: loading, restored, closed. */
final class LogStructuredStore implements TaskStore {
  private final StoreContext context;
  private @Nullable RestoredStore restored;
  private Optional<RestoredCheckpoint> restoredCheckpoint = Optional.empty();
  private Optional<ObjectName> newestListedCheckpoint = Optional.empty();
  private Optional<String> damage = Optional.empty();
  private int lastStoredEpoch;
  private boolean isRestoredWithoutStateName;
  private boolean isClosed;
  private boolean isWritingCheckpoint;

  LogStructuredStore(StoreContext context) {
    this.context = context;
    context.downloads.setRestoreAwaited(true);
    CheckpointLoader.loadCheckpoint(context, this::handleLoaded);
  }

  @Override
  public long step(long nowNanos) {
    if (isClosed) {
      return Clock.NEVER;
    }
    context.runDueActions(nowNanos);
    if (restored == null) {
      long downloadDeadline =
          context.downloads.startDownloads(nowNanos, /* isReaderWaiting= */ false);
      return Math.min(downloadDeadline, context.getNextDeadline());
    }
    long deadline = restored.step(nowNanos);
    context.restorePermit.releasePermit();
    return Math.min(deadline, context.getNextDeadline());
  }

  @Override
  public boolean isRestored() {
    return restored != null;
  }

  @Override
  public Optional<RestoredCheckpoint> getRestoredCheckpoint() {
    getRestored();
    return restoredCheckpoint;
  }

  @Override
  public Optional<FailingRequest> findFailingBackupRequest() {
    return context.findFailingBackupRequest();
  }

  @Override
  public boolean isRestoredFromPredecessor() {
    return getRestoredCheckpoint()
        .filter(checkpoint -> checkpoint.isLastBefore(context.specification.epoch()))
        .isPresent();
  }

  @Override
  public boolean isRestoredFromParent() {
    return getRestoredCheckpoint()
        .filter(checkpoint -> context.specification.isInherited(checkpoint.id().epoch()))
        .isPresent();
  }

  @Override
  public boolean isRestoredWithoutStateName() {
    getRestored();
    return isRestoredWithoutStateName;
  }

  @Override
  public int getLastStoredEpoch() {
    getRestored();
    return lastStoredEpoch;
  }

  @Override
  public void checkNoNewerCheckpoint(Consumer<Boolean> onResult) {
    getRestored();
    Consumer<ObjectListing> compareNewest =
        listing -> onResult.accept(listing.findNewestCheckpoint().equals(newestListedCheckpoint));
    // The task waits for this listing, and a whole one grows with the state.
    newestListedCheckpoint.ifPresentOrElse(
        newest -> context.listObjectsFrom(newest, compareNewest),
        () -> context.listObjects(compareNewest));
  }

  @Override
  public void deleteSupersededCheckpoints(Runnable onDeleted) {
    getRestored().deleteSupersededCheckpoints(onDeleted);
  }

  @Override
  public Optional<String> describeDamage() {
    return damage;
  }

  @Override
  public TaskBackup getBackup() {
    return getRestored().backup;
  }

  @Override
  public LazyTable getLazyTable() {
    return getRestored().lazyRows;
  }

  @Override
  public ResidentTable getResidentTable() {
    return getRestored().resident;
  }

  @Override
  public void writeCheckpoint(byte[] metadata, Runnable onStored) {
    isWritingCheckpoint = true;
    getRestored()
        .writeCheckpoint(
            metadata,
            () -> {
              isWritingCheckpoint = false;
              onStored.run();
            });
  }

  @Override
  public boolean trySpillRows(Runnable onSpilled) {
    return getRestored().trySpillRows(onSpilled);
  }

  @Override
  public void confirmCheckpoint() {
    getRestored().confirmCheckpoint();
  }

  @Override
  public void expireRows(Horizon horizon) {
    getRestored().expireRows(horizon);
  }

  @Override
  public boolean hasExpiredObjects() {
    return getRestored().hasExpiredObjects();
  }

  @Override
  public boolean isCheckpointNeeded() {
    return getRestored().isCheckpointNeeded();
  }

  @Override
  public boolean isFull() {
    return getRestored().isFull();
  }

  @Override
  public boolean isOverBudget() {
    return context.memory.isOverBudget();
  }

  @Override
  public long estimateRowCapacity() {
    return getRestored().estimateRowCapacity();
  }

  @Override
  public long getRestoredBytes() {
    return context.getRestoredBytes();
  }

  @Override
  public long getStateBytes() {
    return restored == null ? 0 : restored.getStateBytes();
  }

  @Override
  public boolean isIndependent() {
    return restored != null && restored.inheritedRuns.isIndependent();
  }

  @Override
  public long getInheritedBytes() {
    return restored == null ? 0 : restored.inheritedRuns.sumBytes();
  }

  @Override
  public long getUncachedBytes() {
    return restored == null ? 0 : restored.getUncachedBytes();
  }

  @Override
  public long getPendingBytes() {
    return context.getPendingBytes();
  }

  @Override
  public boolean isObjectStoreSlow() {
    return context.isObjectStoreSlow();
  }

  @Override
  public boolean isWritingCheckpoint() {
    return isWritingCheckpoint;
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (restored != null) {
      restored.close();
      restored = null;
    }
    context.close();
  }

  private void handleLoaded(CheckpointLoader.Result loaded) {
    newestListedCheckpoint = loaded.listing().findNewestCheckpoint();
    int backupEpoch = loaded.backup().getManifest().writerEpoch();
    Manifest backup = loaded.backup().getManifest().checkpoint();
    if (backupEpoch == context.specification.epoch()) {
      // An earlier load of this epoch may have fenced the manifest.
      backupEpoch = backup == null ? 0 : backup.id().epoch();
    }
    lastStoredEpoch = Math.max(loaded.listing().findLastEpoch(), backupEpoch);
    damage = Optional.ofNullable(loaded.damage());
    restoredCheckpoint =
        Optional.ofNullable(loaded.checkpoint())
            .map(
                checkpoint ->
                    new RestoredCheckpoint(
                        checkpoint.manifest().id(),
                        checkpoint.manifest().metadata(),
                        checkpoint.isNewest()));
    CheckpointLoader.Checkpoint loadedCheckpoint = loaded.checkpoint();
    isRestoredWithoutStateName =
        loadedCheckpoint != null && loadedCheckpoint.manifest().stateName() == null;
    restored = new RestoredStore(context, loaded);
  }

  private RestoredStore getRestored() {
    if (restored == null) {
      throw new IllegalStateException(
          "store " + context.specification.prefix() + (isClosed ? " is closed" : " is loading"));
    }
    return restored;
  }
}
