package dev.braid.core.coordinator.store;

import dev.braid.base.bytes.FormatException;
import dev.braid.core.placement.ClusterState;
import java.util.Optional;

/** Decides from the start of a store's state object whether a node's cluster runs on that store. */
public final class StoreOrigin {
  public static final String OBJECT_NAME = StoredState.OBJECT_NAME;

  /** The number of leading bytes that {@link #findMismatch} needs. */
  public static final int PREFIX_BYTES = 64;

  private StoreOrigin() {}

  /**
   * Returns why the store is not that of {@code knownState}, which must be from before the read of
   * {@code objectPrefix}.
   */
  public static Optional<String> findMismatch(
      Optional<byte[]> objectPrefix, ClusterState knownState) {
    if (objectPrefix.isEmpty()) {
      return Optional.of(OBJECT_NAME + " does not exist");
    }
    try {
      StoredState.Identity stored = StoredState.decodeIdentity(objectPrefix.get());
      if (stored.clusterId() != knownState.getClusterId()) {
        return Optional.of(OBJECT_NAME + " belongs to another cluster");
      }
      return stored.stateVersion() < knownState.getVersion()
          ? Optional.of(OBJECT_NAME + " is an outdated copy")
          : Optional.empty();
    } catch (FormatException unreadable) {
      return Optional.of(OBJECT_NAME + " is unreadable: " + unreadable.getMessage());
    }
  }
}
