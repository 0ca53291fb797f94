package dev.braid.connectors.storage;

import java.net.URI;
import java.nio.file.Path;

/** Selects the object store that a URI names. Only an {@code s3:} URI loads the AWS SDK. */
public final class BlockingObjectStores {
  private BlockingObjectStores() {}

  /**
   * Returns the store at {@code uri} without contacting it.
   *
   * @throws IllegalArgumentException if {@code uri} is invalid, or the AWS settings are
   */
  public static BlockingObjectStore openStore(URI uri) {
    return isS3(uri)
        ? S3ObjectStore.openStore(S3Location.parseUri(uri))
        : new DirectoryObjectStore(parseDirectory(uri));
  }

  /** Throws {@link IllegalArgumentException} if {@code uri} cannot name a store. */
  public static void checkUri(URI uri) {
    var unused = isS3(uri) ? S3Location.parseUri(uri) : parseDirectory(uri);
  }

  private static boolean isS3(URI uri) {
    return "s3".equalsIgnoreCase(uri.getScheme());
  }

  private static Path parseDirectory(URI uri) {
    if (!"file".equalsIgnoreCase(uri.getScheme())) {
      throw new IllegalArgumentException(
          "storage URI '" + uri + "' must have the form file:///PATH or s3://BUCKET/PREFIX");
    }
    try {
      return Path.of(uri);
    } catch (IllegalArgumentException malformed) {
      throw new IllegalArgumentException(
          "storage URI '" + uri + "' must have the form file:///PATH: " + malformed.getMessage(),
          malformed);
    }
  }
}
