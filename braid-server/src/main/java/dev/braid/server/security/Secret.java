package dev.braid.server.security;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.regex.Pattern;

/** A cluster secret or a token. No message and no {@link #toString} shows its value. */
public final class Secret {
  private static final int MIN_LENGTH = 32;
  private static final int MAX_LENGTH = 1_024;
  private static final int MAX_COUNT = 16;

  /** The characters of a bearer token (RFC 6750), which include hexadecimal and Base64. */
  private static final Pattern ALPHABET = Pattern.compile("[A-Za-z0-9._~+/=-]+");

  /** A byte order mark counts as white space. */
  private static final Pattern SEPARATOR = Pattern.compile("[\\s\\uFEFF]+");

  private final byte[] value;

  private Secret(String value) {
    this.value = value.getBytes(StandardCharsets.US_ASCII);
  }

  /**
   * Parses one or more secrets that white space separates.
   *
   * @param origin the file or variable that {@code text} is from
   * @throws IllegalArgumentException if there is none, or one is malformed
   */
  public static List<Secret> parseList(String text, String origin) {
    List<String> values = SEPARATOR.splitAsStream(text).filter(word -> !word.isEmpty()).toList();
    if (values.isEmpty() || values.size() > MAX_COUNT) {
      throw new IllegalArgumentException(
          "%s holds %d values, expected 1 to %d".formatted(origin, values.size(), MAX_COUNT));
    }
    for (int index = 0; index < values.size(); index++) {
      String value = values.get(index);
      if (value.length() < MIN_LENGTH
          || value.length() > MAX_LENGTH
          || !ALPHABET.matcher(value).matches()) {
        throw new IllegalArgumentException(
            ("value %d in %s must have %d to %d characters of %s, such as the output of"
                    + " `openssl rand -hex 32`")
                .formatted(index + 1, origin, MIN_LENGTH, MAX_LENGTH, ALPHABET));
      }
    }
    return values.stream().map(Secret::new).toList();
  }

  /** Compares in a time that does not depend on this secret. */
  public boolean matches(byte[] candidate) {
    return MessageDigest.isEqual(candidate, value);
  }

  /** Returns whether the value is a pattern or text, which an offline search would find. */
  public boolean isGuessable() {
    return GuessabilityCheck.isGuessable(revealValue());
  }

  public String revealValue() {
    return new String(value, StandardCharsets.US_ASCII);
  }

  byte[] getBytes() {
    return value.clone();
  }

  @Override
  public String toString() {
    return "[secret]";
  }
}
