package dev.braid.connectors.storage;

import java.util.Arrays;
import java.util.regex.Pattern;

/** The syntax of object names, which is the same in every store. */
final class ObjectNames {
  private static final Pattern SEGMENT = Pattern.compile("(?!\\.\\.?$)[A-Za-z0-9._-]+");

  private ObjectNames() {}

  /** A file or key with another name belongs to another program, and no listing has it. */
  static boolean isValidName(String name) {
    return Arrays.stream(name.split("/", -1)).allMatch(SEGMENT.asMatchPredicate());
  }

  static void checkName(String name) {
    for (String segment : name.split("/", -1)) {
      if (!SEGMENT.matcher(segment).matches()) {
        throw new IllegalArgumentException(
            "object name '" + name + "' has the invalid segment '" + segment + "'");
      }
    }
  }

  static void checkPrefix(String prefix) {
    if (!prefix.endsWith("/")) {
      throw new IllegalArgumentException("prefix '" + prefix + "' does not end with a slash");
    }
    checkName(prefix.substring(0, prefix.length() - 1));
  }
}
