package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;
import java.math.RoundingMode;
import java.util.stream.LongStream;

/** Converts between decimal text and unscaled integers, without passing through floating point. */
final class DecimalText {
  /** A larger exponent leaves no digit of any record within 64 bits, or none outside. */
  private static final int MAX_EXPONENT = 100_000_000;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(19).toArray();

  private DecimalText() {}

  /** Returns whether {@code unscaled} has at most {@code precision} digits, which is 1 to 18. */
  static boolean fitsPrecision(long unscaled, int precision) {
    return unscaled > -POWERS_OF_TEN[precision] && unscaled < POWERS_OF_TEN[precision];
  }

  /**
   * Sets the number of {@code value} to its text times {@code 10^scale}. Returns false unless the
   * text is a decimal number, with an optional exponent, and that product is a 64-bit integer.
   */
  static boolean parseExact(Value value, int scale) {
    return parseDecimal(value, scale, RoundingMode.UNNECESSARY);
  }

  /** Like {@link #parseExact}, but rounds the product, and a half away from zero. */
  static boolean parseRounded(Value value, int scale) {
    return parseDecimal(value, scale, RoundingMode.HALF_UP);
  }

  /** Like {@link #parseExact}, but rounds the product down. {@code scale} may be negative. */
  static boolean parseFloor(Value value, int scale) {
    return parseDecimal(value, scale, RoundingMode.FLOOR);
  }

  /** Writes a number with exactly {@code scale} digits after the point. */
  static void writeDecimal(Value unscaled, int scale, ByteWriter target) {
    int firstDigit = target.size() + (unscaled.number < 0 ? 1 : 0);
    if (unscaled.wide == null) {
      JsonText.writeInteger(unscaled.number, target);
    } else {
      JsonText.writeRaw(JsonText.encodeUtf8(unscaled.wide.toString()), target);
    }
    if (scale > 0) {
      while (target.size() - firstDigit <= scale) {
        insertByte('0', firstDigit, target);
      }
      insertByte('.', target.size() - scale, target);
    }
  }

  private static void insertByte(char character, int position, ByteWriter target) {
    target.writeByte(0);
    byte[] bytes = target.getArray();
    System.arraycopy(bytes, position, bytes, position + 1, target.size() - 1 - position);
    bytes[position] = (byte) character;
  }

  private static boolean parseDecimal(Value value, int scale, RoundingMode rounding) {
    byte[] text = value.bytes;
    int end = value.getEnd();
    int start = skipSign(text, value.offset, end);
    int point = skipDigits(text, start, end);
    boolean hasPoint = point < end && text[point] == '.';
    int digitsEnd = hasPoint ? skipDigits(text, point + 1, end) : point;
    int exponent = parseExponent(text, digitsEnd, end);
    if (digitsEnd - start == (hasPoint ? 1 : 0) || exponent == Integer.MIN_VALUE) {
      return false;
    }
    // The power of ten that the next digit has in the product.
    int power = point - start - 1 + exponent + scale;
    // Accumulates the negation, because Long.MIN_VALUE has no positive counterpart.
    long negation = 0;
    boolean isNegative = text[value.offset] == '-';
    boolean isRounded = false;
    for (int index = start; index < digitsEnd || (power >= 0 && negation != 0); index++) {
      if (hasPoint && index == point) {
        continue;
      }
      int digit = index < digitsEnd ? text[index] - '0' : 0;
      if (power >= 0
          ? negation < Long.MIN_VALUE / 10
          : digit != 0 && rounding == RoundingMode.UNNECESSARY) {
        return false;
      }
      if (power >= 0) {
        negation = negation * 10 - digit;
      } else if (rounding == RoundingMode.FLOOR
          ? isNegative && digit != 0 && !isRounded
          : power == -1 && digit >= 5) {
        negation--;
        isRounded = true;
      }
      if (negation > 0) {
        return false;
      }
      power--;
    }
    value.number = isNegative ? negation : -negation;
    return isNegative || negation != Long.MIN_VALUE;
  }

  /** Returns 0 for an empty range, and {@link Integer#MIN_VALUE} if it is not an exponent. */
  private static int parseExponent(byte[] text, int start, int end) {
    if (start == end) {
      return 0;
    }
    int firstDigit = skipSign(text, start + 1, end);
    if ((text[start] | 0x20) != 'e'
        || firstDigit == end
        || skipDigits(text, firstDigit, end) != end) {
      return Integer.MIN_VALUE;
    }
    int magnitude = 0;
    for (int index = firstDigit; index < end; index++) {
      magnitude = Math.min(MAX_EXPONENT, magnitude * 10 + text[index] - '0');
    }
    return text[start + 1] == '-' ? -magnitude : magnitude;
  }

  private static int skipSign(byte[] text, int start, int end) {
    return start < end && (text[start] == '-' || text[start] == '+') ? start + 1 : start;
  }

  private static int skipDigits(byte[] text, int start, int end) {
    int position = start;
    while (position < end && JsonText.isDigit(text[position])) {
      position++;
    }
    return position;
  }
}
