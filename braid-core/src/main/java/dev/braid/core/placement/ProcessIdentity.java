package dev.braid.core.placement;

/**
 * What a coordinator's process presents to show that its predecessor has ended (R12).
 *
 * @param token names a kernel resource that only one live process can hold
 * @param directoryId the random id of the data directory that the process has locked. A copy of the
 *     directory has the same id. It is empty in a record from before format 7.
 */
public record ProcessIdentity(String token, String directoryId) {
  public boolean hasDirectoryId() {
    return !directoryId.isEmpty();
  }

  /** Returns whether {@code successor} is known to have this identity's directory. */
  public boolean matchesDirectory(ProcessIdentity successor) {
    return hasDirectoryId() && directoryId.equals(successor.directoryId);
  }
}
