package dev.braid.state.store;

import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the objects that a fallback from an unverified restore can need (R11). If a restored object
 * proves corrupt, the loader takes the newest checkpoint that does not reference it. So of the
 * older checkpoints that share the same objects with the restored one, only the newest is needed.
 */
final class FallbackSearch {
  private final StoreContext context;
  private final ObjectListing listing;
  private final Set<ObjectName> restoredObjects;
  private final Set<ObjectName> neededObjects;
  private final Set<Set<ObjectName>> sharedObjectSets = new HashSet<>();
  private final Iterator<ObjectName> olderCheckpoints;
  private final Consumer<Set<ObjectName>> onResult;

  FallbackSearch(
      StoreContext context,
      ObjectListing listing,
      Manifest restored,
      Consumer<Set<ObjectName>> onResult) {
    this.context = context;
    this.listing = listing;
    this.restoredObjects = restored.collectObjects();
    this.neededObjects = new HashSet<>(restoredObjects);
    this.olderCheckpoints =
        listing.listCheckpoints().stream()
            .filter(name -> name.getCheckpointId().compareTo(restored.id()) < 0)
            .toList()
            .iterator();
    this.onResult = onResult;
  }

  /** Gives no result if a checkpoint is corrupt, or too large to read without a permit. */
  void readNextCheckpoint() {
    if (!olderCheckpoints.hasNext()) {
      onResult.accept(neededObjects);
      return;
    }
    ObjectName name = olderCheckpoints.next();
    if (context.restorePermit.isNeededFor(listing.sizes().getOrDefault(name, 0L))) {
      return;
    }
    context.getObject(
        name,
        stored ->
            stored.ifPresentOrElse(
                object ->
                    context.decodeInBackground(
                        () -> CheckpointObject.decodeManifest(name, object.content()),
                        this::handleManifest,
                        corruption -> {}),
                this::readNextCheckpoint));
  }

  private void handleManifest(Manifest manifest) {
    Set<ObjectName> sharedObjects = manifest.collectObjects();
    sharedObjects.retainAll(restoredObjects);
    if (manifest.listSections().stream().allMatch(listing::containsSection)
        && sharedObjectSets.add(sharedObjects)) {
      neededObjects.addAll(manifest.collectObjects());
    }
    readNextCheckpoint();
  }
}
