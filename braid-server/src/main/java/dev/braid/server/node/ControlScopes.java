package dev.braid.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;

/** The handshake scopes of control connections, which name the sender's store. */
final class ControlScopes {
  private ControlScopes() {}

  static String formatScope(String storage) {
    return "control traffic for the storage " + storage;
  }

  /**
   * Returns whether both scopes name one store, also through a symbolic link, a bind mount or
   * another letter case of the scheme. It blocks on this machine's file system.
   */
  static boolean haveSameStorage(String ownScope, String peerScope) {
    int locationIndex = ownScope.indexOf("://") + "://".length();
    String prefix = ownScope.substring(0, locationIndex);
    if (!peerScope.regionMatches(/* ignoreCase= */ true, 0, prefix, 0, locationIndex)) {
      return false;
    }
    String ownLocation = ownScope.substring(locationIndex);
    String peerLocation = peerScope.substring(locationIndex);
    return ownLocation.equals(peerLocation)
        || (prefix.equalsIgnoreCase(formatScope("file://"))
            && isSameFile(ownLocation, peerLocation));
  }

  private static boolean isSameFile(String ownPath, String peerPath) {
    try {
      return Files.isSameFile(Path.of(ownPath), Path.of(peerPath));
    } catch (IOException | InvalidPathException inaccessible) {
      return false;
    }
  }
}
