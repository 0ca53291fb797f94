package dev.braid.connectors.storage;

import java.net.URI;
import java.nio.file.Path;

/** Selects the object store that a URI names. */
public final class BlockingObjectStores {
  private BlockingObjectStores() {}

  /**
   * Returns the store at {@code uri} without contacting it.
   *
   * @throws IllegalArgumentException if {@code uri} is malformed or its scheme is not supported
   */
  public static BlockingObjectStore openStore(URI uri) {
    if ("s3".equalsIgnoreCase(uri.getScheme())) {
      return S3ObjectStore.openStore(uri);
    }
    if (!"file".equalsIgnoreCase(uri.getScheme())) {
      throw new IllegalArgumentException(
          "storage URI '" + uri + "' must have the form file:///PATH or s3://BUCKET/PREFIX");
    }
    try {
      return new DirectoryObjectStore(Path.of(uri));
    } catch (IllegalArgumentException malformed) {
      throw new IllegalArgumentException(
          "storage URI '" + uri + "' must have the form file:///PATH: " + malformed.getMessage(),
          malformed);
    }
  }
}
