package dev.braid.core.record;

import java.math.BigDecimal;

/**
 * Distinguishes the representation error of binary floating point, as in 3.3000000000000003, from
 * digits that the producer intended, as in 0.004. The thresholds are part of the stored format.
 * journal/input-rules-version-2.md explains them.
 */
final class FloatingPointNoise {
  /** A number with fewer significant digits is taken as written. */
  private static final int MIN_SIGNIFICANT_DIGITS = 13;

  private static final int MAX_TEXT_LENGTH = 80;
  private static final int MAX_SCALE = 100;

  /** The error of a long sum or of a difference, in units of the column's last digit. */
  private static final BigDecimal MAX_ACCUMULATED_ERROR = new BigDecimal("1e-6");

  /** The error of a few operations on a large number, relative to that number. */
  private static final BigDecimal MAX_RELATIVE_ERROR = new BigDecimal("5e-16");

  /** From this error on, in units of the column's last digit, the next digit is not zero. */
  private static final BigDecimal ERROR_LIMIT = new BigDecimal("0.1");

  private FloatingPointNoise() {}

  /** Like {@link DecimalText#parseRounded}, but returns false unless it removes only noise. */
  static boolean parseWithoutNoise(Value value, int scale) {
    if (value.length < MIN_SIGNIFICANT_DIGITS
        || value.length > MAX_TEXT_LENGTH
        || !DecimalText.parseRounded(value, scale)) {
      return false;
    }
    String text = value.decodeText();
    BigDecimal written;
    try {
      written = new BigDecimal(text).stripTrailingZeros();
    } catch (NumberFormatException | ArithmeticException exponentOverflow) {
      return false;
    }
    if (written.precision() < MIN_SIGNIFICANT_DIGITS || written.scale() > MAX_SCALE) {
      return false;
    }
    BigDecimal rounded = BigDecimal.valueOf(value.number, scale);
    BigDecimal error = written.subtract(rounded).abs();
    BigDecimal scaledError = error.scaleByPowerOfTen(scale);
    if (scaledError.compareTo(ERROR_LIMIT) >= 0) {
      return false;
    }
    return scaledError.compareTo(MAX_ACCUMULATED_ERROR) <= 0
        || error.compareTo(written.abs().multiply(MAX_RELATIVE_ERROR)) <= 0
        || isWidenedFloat(text, rounded);
  }

  /** The 32-bit float that is nearest to 19.99 is printed as the double 19.989999771118164. */
  private static boolean isWidenedFloat(String text, BigDecimal rounded) {
    return Double.parseDouble(text) == Float.parseFloat(rounded.toString());
  }
}
