package dev.braid.state.store;

import dev.braid.base.runtime.Clock;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the objects that no restore can need (R11). An object is garbage if it is not newer than
 * the last confirmed checkpoint, and neither that checkpoint, nor the one before, nor a future one
 * references it. Garbage stays garbage, so safety does not depend on the grace period.
 */
final class GarbageCollector {
  private static final int MAX_RUNNING_DELETES = 8;

  /** A listing finds unreferenced compaction output, and the PUTs that landed late. */
  private static final int GRACE_PERIODS_PER_LISTING = 30;

  private final StoreContext context;
  private final Set<ObjectName> knownObjects = new TreeSet<>();
  private final Set<ObjectName> unreferencedObjects = new TreeSet<>();
  private final Set<ObjectName> objectsPendingDeletion = new HashSet<>();
  private final ArrayDeque<ObjectName> dueObjects = new ArrayDeque<>(0);
  private @Nullable Set<ObjectName> confirmedObjects;
  private Set<ObjectName> pinnedObjects = Set.of();
  private long nextListingNanos;
  private int runningDeleteCount;

  /** The restored manifest, until the restore is verified or its fallback objects are known. */
  private @Nullable Manifest unverifiedManifest;

  /** What an unverified restore must keep. Null while that is unknown, and nothing is deleted. */
  private @Nullable Set<ObjectName> fallbackObjects;

  GarbageCollector(StoreContext context, @Nullable Manifest restoredManifest) {
    this.context = context;
    this.nextListingNanos =
        context.getNanos() + context.hashDelayNanos("listing", context.getSpreadNanos());
    this.unverifiedManifest = restoredManifest;
  }

  /**
   * Schedules the deletions that a confirmed checkpoint allows.
   *
   * <p>The first confirmation of an epoch allows none: a successor that falls back from that
   * checkpoint may choose any of an earlier epoch, even one whose PUT landed late.
   *
   * @param liveObjects the objects that a future manifest may reference
   * @param isRestoreVerified false while the download may still find the restored checkpoint
   *     corrupt, so that the result of a {@link FallbackSearch} has to stay
   */
  void handleConfirmation(
      Manifest manifest, Set<ObjectName> liveObjects, boolean isRestoreVerified) {
    Set<ObjectName> previousObjects = confirmedObjects;
    Set<ObjectName> currentObjects = manifest.collectObjects();
    confirmedObjects = currentObjects;
    knownObjects.addAll(currentObjects);
    knownObjects.addAll(liveObjects);
    long nowNanos = context.getNanos();
    long graceNanos = context.settings.deletionGraceNanos();
    if (isRestoreVerified) {
      unverifiedManifest = null;
      fallbackObjects = Set.of();
    }
    boolean isListingDeferred = context.getSpreadNanos() > 0 && context.isObjectStoreSlow();
    if ((nowNanos >= nextListingNanos && !isListingDeferred)
        || (previousObjects == null && !isRestoreVerified)) {
      nextListingNanos = Clock.NEVER;
      context.listObjects(
          listing -> {
            knownObjects.addAll(listing.sizes().keySet());
            nextListingNanos =
                context.getNanos()
                    + Math.max(GRACE_PERIODS_PER_LISTING * graceNanos, context.getSpreadNanos());
            if (unverifiedManifest != null) {
              context.scheduleAction(
                  context.getNanos() + graceNanos, () -> searchFallbackObjects(listing));
            }
          });
    }
    if (previousObjects == null) {
      return;
    }
    for (Iterator<ObjectName> names = knownObjects.iterator(); names.hasNext(); ) {
      ObjectName name = names.next();
      if (name.getCheckpointId().compareTo(manifest.id()) <= 0
          && !currentObjects.contains(name)
          && !previousObjects.contains(name)
          && !liveObjects.contains(name)) {
        names.remove();
        unreferencedObjects.add(name);
      }
    }
    scheduleDeletes();
  }

  /**
   * Defers the deletion of {@code objects}, which a retained checkpoint has, until the next call.
   */
  void pinObjects(Set<ObjectName> objects) {
    pinnedObjects = objects;
    scheduleDeletes();
  }

  /** Repeats the deletions that are running, since {@code onDeleted} must follow those too. */
  void deleteSupersededCheckpoints(Runnable onDeleted) {
    List<ObjectName> names =
        Stream.concat(unreferencedObjects.stream(), objectsPendingDeletion.stream())
            .filter(name -> name.isCheckpoint() && name.epoch() == context.specification.epoch())
            .sorted()
            .toList();
    deleteNextObject(names.iterator(), onDeleted);
  }

  private void deleteNextObject(Iterator<ObjectName> names, Runnable onDeleted) {
    if (!names.hasNext()) {
      onDeleted.run();
      context.requestStep();
      return;
    }
    ObjectName name = names.next();
    context.deleteObject(
        name,
        () -> {
          unreferencedObjects.remove(name);
          objectsPendingDeletion.remove(name);
          deleteNextObject(names, onDeleted);
        });
  }

  private void scheduleDeletes() {
    if (fallbackObjects == null) {
      return;
    }
    List<ObjectName> garbage = new ArrayList<>();
    for (Iterator<ObjectName> names = unreferencedObjects.iterator(); names.hasNext(); ) {
      ObjectName name = names.next();
      if (!fallbackObjects.contains(name) && !pinnedObjects.contains(name)) {
        names.remove();
        if (objectsPendingDeletion.add(name)) {
          garbage.add(name);
        }
      }
    }
    if (!garbage.isEmpty()) {
      context.scheduleAction(
          context.getNanos() + context.settings.deletionGraceNanos(),
          () -> dueObjects.addAll(garbage));
    }
  }

  /** Most downloads end within the grace period, and so need no request for older checkpoints. */
  private void searchFallbackObjects(ObjectListing listing) {
    if (unverifiedManifest != null && context.getPendingBytes() > 0) {
      new FallbackSearch(
              context,
              listing,
              unverifiedManifest,
              objects -> {
                unverifiedManifest = null;
                fallbackObjects = objects;
                scheduleDeletes();
              })
          .readNextCheckpoint();
    }
  }

  void startDeletes() {
    while (!dueObjects.isEmpty() && runningDeleteCount < MAX_RUNNING_DELETES) {
      ObjectName name = dueObjects.remove();
      runningDeleteCount++;
      context.deleteObject(
          name,
          () -> {
            runningDeleteCount--;
            objectsPendingDeletion.remove(name);
          });
    }
  }
}
