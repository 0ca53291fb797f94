package dev.braid.cli.load;

import java.util.HexFormat;
import java.util.SplittableRandom;

/** How the number of a seller or an item is written in an event, and so in a result's key. */
public enum IdentifierFormat {
  /** A prefix and the decimal number, such as {@code s-17}. */
  PREFIXED {
    @Override
    public String formatIdentifier(String prefix, int number) {
      return prefix + number;
    }

    @Override
    public int parseIdentifier(String prefix, String text) {
      try {
        return text.startsWith(prefix)
            ? Integer.parseInt(text, prefix.length(), text.length(), 10)
            : INVALID_NUMBER;
      } catch (NumberFormatException e) {
        return INVALID_NUMBER;
      }
    }
  },

  /** A pseudorandom UUID. Its last 32 bits are the number, XORed with its first 32 bits. */
  UUID {
    @Override
    public String formatIdentifier(String prefix, int number) {
      SplittableRandom random = new SplittableRandom((long) prefix.hashCode() << 32 | number);
      long high = random.nextLong();
      long low = random.nextLong() << 32 | ((high >>> 32) ^ number);
      return new java.util.UUID(high, low).toString();
    }

    @Override
    public int parseIdentifier(String prefix, String text) {
      try {
        int number = HexFormat.fromHexDigits(text, 0, 8) ^ HexFormat.fromHexDigits(text, 28, 36);
        return formatIdentifier(prefix, number).equals(text) ? number : INVALID_NUMBER;
      } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
        return INVALID_NUMBER;
      }
    }
  };

  private static final int INVALID_NUMBER = -1;

  public abstract String formatIdentifier(String prefix, int number);

  /** Returns the inverse of {@link #formatIdentifier}, or a negative number for any other text. */
  public abstract int parseIdentifier(String prefix, String text);
}
