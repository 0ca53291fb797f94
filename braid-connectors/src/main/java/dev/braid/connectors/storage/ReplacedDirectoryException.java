package dev.braid.connectors.storage;

import java.io.IOException;
import java.nio.file.Path;

/** The path of a store now names another directory, as after an unmount or a new mount. */
final class ReplacedDirectoryException extends IOException {
  ReplacedDirectoryException(Path path) {
    super("storage directory " + path + " was replaced by another directory");
  }
}
