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
  private final Set<ObjectName> doomedObjects = new HashSet<>();
  private final ArrayDeque<ObjectName> dueObjects = new ArrayDeque<>(0);
  private @Nullable Set<ObjectName> confirmedObjects;
  private long nextListingNanos;
  private int runningDeleteCount;

  GarbageCollector(StoreContext context) {
    this.context = context;
  }

  /**
   * Schedules the deletions that a confirmed checkpoint allows.
   *
   * <p>The first confirmation of an epoch allows none: a successor that falls back from that
   * checkpoint may choose any of an earlier epoch, even one whose PUT landed late.
   *
   * @param liveObjects the objects that a future manifest may reference
   * @param isRestoreVerified false while the download may still find the restored checkpoint
   *     corrupt, so that older ones have to stay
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
    if (nowNanos >= nextListingNanos) {
      nextListingNanos = Clock.NEVER;
      context.listObjects(
          listing -> {
            knownObjects.addAll(listing.sizes().keySet());
            nextListingNanos = context.getNanos() + GRACE_PERIODS_PER_LISTING * graceNanos;
          });
    }
    if (previousObjects == null || !isRestoreVerified) {
      return;
    }
    List<ObjectName> garbage = new ArrayList<>();
    for (Iterator<ObjectName> names = knownObjects.iterator(); names.hasNext(); ) {
      ObjectName name = names.next();
      if (name.getCheckpointId().compareTo(manifest.id()) <= 0
          && !currentObjects.contains(name)
          && !previousObjects.contains(name)
          && !liveObjects.contains(name)) {
        names.remove();
        if (doomedObjects.add(name)) {
          garbage.add(name);
        }
      }
    }
    if (!garbage.isEmpty()) {
      context.scheduleAction(nowNanos + graceNanos, () -> dueObjects.addAll(garbage));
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
            doomedObjects.remove(name);
          });
    }
  }
}
