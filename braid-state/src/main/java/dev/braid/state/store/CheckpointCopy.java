package dev.braid.state.store;

import dev.braid.state.format.ObjectName;
import dev.braid.state.object.ObjectStore.StoredObject;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gives a target prefix verified copies of the parts of a checkpoint. It never overwrites an intact
 * object, because the source's may be corrupt.
 */
final class CheckpointCopy {
  private static final int MAX_RUNNING_PARTS = 4;

  private final StoreContext context;
  private final String sourcePrefix;
  private final String targetPrefix;
  private final ObjectListing targetListing;
  private final Consumer<List<ObjectName>> onFinished;
  private final ArrayDeque<CheckpointPart> queue = new ArrayDeque<>();
  private final List<ObjectName> unreadableObjects = new ArrayList<>();
  private boolean isRestore;
  private boolean isUrgent;
  private long downloadPosition;
  private int runningCount;

  /** {@code onFinished} gets the objects that are missing or corrupt under both prefixes. */
  CheckpointCopy(
      StoreContext context,
      String sourcePrefix,
      String targetPrefix,
      ObjectListing targetListing,
      Consumer<List<ObjectName>> onFinished) {
    this.context = context;
    this.sourcePrefix = sourcePrefix;
    this.targetPrefix = targetPrefix;
    this.targetListing = targetListing;
    this.onFinished = onFinished;
  }

  /**
   * Copies {@code parts} with the priority of a preload. A stop must not wait for the store's own
   * download, so a copy during that has a queue of its own.
   */
  void startBackup(List<CheckpointPart> parts) {
    isUrgent = context.getPendingBytes() > 0;
    downloadPosition = DownloadQueue.PRELOAD_POSITION;
    queue.addAll(parts);
    startParts();
  }

  /** Copies {@code parts} as a part of the store's restore, which waits for them. */
  void startRestore(List<CheckpointPart> parts) {
    isRestore = true;
    parts.forEach(part -> context.addPendingBytes(part.computeMinBytes()));
    queue.addAll(parts);
    startParts();
  }

  private void startParts() {
    if (queue.isEmpty() && runningCount == 0) {
      onFinished.accept(unreadableObjects);
    }
    int limit = context.memory.isOverBudget() ? 1 : MAX_RUNNING_PARTS;
    while (!queue.isEmpty() && runningCount < limit) {
      CheckpointPart part = queue.remove();
      runningCount++;
      if (part.isListedIn(targetListing)) {
        verifyPart(part, () -> copyPart(part), 1);
      } else {
        copyPart(part);
      }
    }
  }

  private void copyPart(CheckpointPart part) {
    Runnable onUnreadable =
        () -> {
          unreadableObjects.add(part.name());
          finishPart(part);
        };
    context.copyObject(
        sourcePrefix + part.name(),
        targetPrefix + part.name(),
        exists -> {
          if (exists) {
            verifyPart(part, onUnreadable, 1);
          } else {
            onUnreadable.run();
          }
        });
  }

  private void verifyPart(CheckpointPart part, Runnable onUnreadable, int attempt) {
    Runnable onFailure =
        attempt < SegmentReader.MAX_READ_ATTEMPTS
            ? () -> verifyPart(part, onUnreadable, attempt + 1)
            : onUnreadable;
    downloadPosition += part.computeMinBytes();
    context.downloads.addDownload(
        downloadPosition,
        part.computeMinBytes(),
        isUrgent,
        // Uploads have no budget, so a backup that had one for them could fall behind for good.
        /* isBudgeted= */ part.name().getCheckpointId().epoch() != context.specification.epoch(),
        onArrived ->
            context.getObject(
                targetPrefix + part.name(),
                stored -> {
                  byte[] content = stored.map(StoredObject::content).orElse(new byte[0]);
                  context.addRestoredBytes(isRestore ? content.length : 0);
                  // The slot in the window also bounds the memory of the objects that wait for a
                  // thread.
                  context.decodeInBackground(
                      () -> part.verifyContent(content),
                      verified -> {
                        onArrived.run();
                        finishPart(part);
                      },
                      corruption -> {
                        onArrived.run();
                        onFailure.run();
                      });
                }));
  }

  private void finishPart(CheckpointPart part) {
    context.addPendingBytes(isRestore ? -part.computeMinBytes() : 0);
    runningCount--;
    startParts();
  }
}
