package dev.braid.core.record;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the numbers of an import exactly. It refuses each spelling that has two readings, or that a
 * spreadsheet uses for a rounded value.
 */
final class ImportedNumbers {
  private static final int MAX_LONG_DIGITS = 18;
  private static final Pattern NUMBER = Pattern.compile("[+-]?[0-9]{1,40}(?:([.,])[0-9]{1,40})?");
  private static final Pattern GROUPED = Pattern.compile("[+-]?[1-9][0-9]{0,2}[.,][0-9]{3}");
  private static final Pattern SCIENTIFIC = Pattern.compile("[+-]?[0-9.,]+[eE][+-]?[0-9]+");

  private ImportedNumbers() {}

  /**
   * Returns {@code text} times {@code 10^scale}, or throws {@link IllegalArgumentException} with a
   * clause that follows the value.
   *
   * @param permitsDecimalComma whether the file may be from a locale that writes 19,90 and 1.000
   */
  static BigInteger parseUnscaled(String text, int scale, boolean permitsDecimalComma) {
    if (scale == 0 && isShortInteger(text)) {
      return BigInteger.valueOf(Long.parseLong(text));
    }
    String number = text.strip();
    Matcher matcher = NUMBER.matcher(number);
    boolean isNumber = matcher.matches();
    boolean hasComma = isNumber && ",".equals(matcher.group(1));
    if (!isNumber || (hasComma && !permitsDecimalComma)) {
      throw new IllegalArgumentException(
          SCIENTIFIC.matcher(number).matches()
              ? "which may be rounded; export it with all its digits"
              : "but must be a number without thousands separators or a unit");
    }
    if (mayBeGrouped(number) && (permitsDecimalComma || scale < 3)) {
      throw new IllegalArgumentException(
          "which may have a thousands separator; remove it, or append a 0 to a fraction");
    }
    BigDecimal unscaled = new BigDecimal(number.replace(',', '.')).movePointRight(scale);
    if (unscaled.stripTrailingZeros().scale() > 0) {
      throw new IllegalArgumentException(
          scale == 0 ? "but must be an integer" : "but may have only " + scale + " decimal places");
    }
    return unscaled.toBigInteger();
  }

  /** Returns whether the separator in {@code number} can be that of thousands. */
  static boolean mayBeGrouped(String number) {
    return GROUPED.matcher(number).matches();
  }

  private static boolean isShortInteger(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < '0' || text.charAt(index) > '9') {
        return false;
      }
    }
    return !text.isEmpty() && text.length() <= MAX_LONG_DIGITS;
  }
}
