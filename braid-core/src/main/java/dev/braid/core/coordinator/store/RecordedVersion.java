package dev.braid.core.coordinator.store;

/**
 * A version of the cluster's state that an earlier process of this coordinator knew as stored.
 *
 * @param path the file that holds it, which an operator deletes to accept an older state
 */
public record RecordedVersion(long clusterId, long version, String path) {
  String describeLoss(long storedVersion) {
    return ("%s has version %d, but this coordinator has read version %d before, so the store has"
            + " lost an acknowledged write or was restored to an earlier time. Continuing can issue"
            + " a task's epoch twice. Restore the newer object, or accept that by deleting %s on"
            + " each coordinator while all nodes are stopped")
        .formatted(StoredState.OBJECT_NAME, storedVersion, version, path);
  }
}
