package dev.braid.connectors.storage;

import java.net.URI;
import java.util.regex.Pattern;

/**
 * The part of a bucket that a store occupies.
 *
 * @param keyPrefix empty, or ends with a slash
 */
record S3Location(String bucket, String keyPrefix) {
  private static final Pattern BUCKET = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");

  /** Parses {@code s3://BUCKET} or {@code s3://BUCKET/PREFIX}. */
  static S3Location parseUri(URI uri) {
    try {
      String bucket = uri.getRawAuthority();
      if (bucket == null || !BUCKET.matcher(bucket).matches()) {
        throw new IllegalArgumentException(
            "BUCKET must be 3 to 63 lowercase letters, digits, dots and hyphens");
      }
      if (uri.getRawQuery() != null || uri.getRawFragment() != null) {
        throw new IllegalArgumentException("it must have no query and no fragment");
      }
      String prefix = uri.getRawPath().replaceAll("^/|/$", "");
      if (prefix.isEmpty()) {
        return new S3Location(bucket, "");
      }
      ObjectNames.checkName(prefix);
      return new S3Location(bucket, prefix + "/");
    } catch (IllegalArgumentException malformed) {
      throw new IllegalArgumentException(
          "storage URI '%s' must have the form s3://BUCKET/PREFIX: %s"
              .formatted(uri, malformed.getMessage()),
          malformed);
    }
  }

  String resolveName(String name) {
    ObjectNames.checkName(name);
    return keyPrefix + name;
  }

  String resolvePrefix(String prefix) {
    ObjectNames.checkPrefix(prefix);
    return keyPrefix + prefix;
  }

  String getName(String key) {
    return key.substring(keyPrefix.length());
  }
}
