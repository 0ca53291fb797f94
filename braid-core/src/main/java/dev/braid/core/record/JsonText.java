package dev.braid.core.record;

import dev.braid.base.bytes.ByteWords;
import dev.braid.base.bytes.ByteWriter;
import java.nio.charset.StandardCharsets;

/** Converts between JSON scalars and bytes without allocation. */
final class JsonText {
  static final long LOW_BITS = 0x0101010101010101L;
  static final long HIGH_BITS = 0x8080808080808080L;
  static final byte[] NULL = encodeUtf8("null");
  static final byte[] TRUE = encodeUtf8("true");
  static final byte[] FALSE = encodeUtf8("false");
  private static final long EIGHT_DIGITS = 100_000_000;
  private static final byte[] CONTROL_ESCAPE = encodeUtf8("\\u00");

  private JsonText() {}

  static byte[] encodeUtf8(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static boolean isWhitespace(int character) {
    return character == ' ' || character == '\t' || character == '\r' || character == '\n';
  }

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  /** Returns the number of ASCII digits at the start of a little-endian {@code word}. */
  static int countLeadingDigits(long word) {
    long values = word ^ ('0' * LOW_BITS);
    // Adding 0x76 sets the high bit of a value above 9. A carry can only disturb later bytes.
    return Long.numberOfTrailingZeros(((values + 0x76 * LOW_BITS) | values) & HIGH_BITS) >>> 3;
  }

  /** Returns the value of the first {@code digitCount} bytes of {@code word}, from 1 to 8. */
  private static long combineDigits(long word, int digitCount) {
    long digits = (word & (0x0F * LOW_BITS)) << (Long.SIZE - Byte.SIZE * digitCount);
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
    long quadruples = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
    return (quadruples * 10_000 + (quadruples >>> 32)) & 0xFFFFFFFFL;
  }

  /**
   * Sets the number of {@code value} from its text. Returns false unless the text is an optional
   * minus sign and ASCII digits, within 64 bits.
   */
  static boolean parseInteger(Value value) {
    long word = ByteWords.readWord(value.bytes, value.offset);
    if (value.length > 0 && countLeadingDigits(word) >= value.length) {
      value.number = combineDigits(word, value.length);
      return true;
    }
    return parseAnyInteger(value);
  }

  /** Like {@link #parseInteger}, which itself handles only one to eight digits without a sign. */
  private static boolean parseAnyInteger(Value value) {
    byte[] text = value.bytes;
    int end = value.offset + value.length;
    boolean isNegative = value.length > 0 && text[value.offset] == '-';
    int start = value.offset + (isNegative ? 1 : 0);
    // Accumulates the negation, because Long.MIN_VALUE has no positive counterpart.
    long negation = 0;
    // The first group takes the remainder, so that every later one has eight digits.
    int digitCount = ((end - start - 1) & 7) + 1;
    for (int index = start; index < end; index += digitCount, digitCount = Long.BYTES) {
      long word = ByteWords.readWord(text, index);
      if (countLeadingDigits(word) < digitCount || negation < Long.MIN_VALUE / EIGHT_DIGITS) {
        return false;
      }
      negation = negation * EIGHT_DIGITS - combineDigits(word, digitCount);
      if (negation > 0) {
        return false;
      }
    }
    value.number = isNegative ? negation : -negation;
    return start < end && (isNegative || negation != Long.MIN_VALUE);
  }

  static void writeRaw(byte[] text, ByteWriter target) {
    target.writeBytes(text, 0, text.length);
  }

  static void writeInteger(long number, ByteWriter target) {
    if (number >= 0 && number < 10) {
      target.writeByte('0' + (int) number);
    } else {
      writeAnyInteger(number, target);
    }
  }

  private static void writeAnyInteger(long number, ByteWriter target) {
    if (number < 0) {
      target.writeByte('-');
    }
    // Long.MIN_VALUE has no positive counterpart, but its two parts have.
    long upperDigits = Math.abs(number / EIGHT_DIGITS);
    long lowerDigits = Math.abs(number % EIGHT_DIGITS);
    if (upperDigits == 0) {
      writeLeadingDigits(lowerDigits, target);
      return;
    }
    if (upperDigits < EIGHT_DIGITS) {
      writeLeadingDigits(upperDigits, target);
    } else {
      writeLeadingDigits(upperDigits / EIGHT_DIGITS, target);
      target.writeLong(splitDigits(upperDigits % EIGHT_DIGITS) + '0' * LOW_BITS);
    }
    target.writeLong(splitDigits(lowerDigits) + '0' * LOW_BITS);
  }

  /** Writes a {@code number} of up to eight digits without leading zeros. */
  private static void writeLeadingDigits(long number, ByteWriter target) {
    long digits = splitDigits(number);
    int zeroCount = Long.numberOfTrailingZeros(digits | 1L << (Long.SIZE - Byte.SIZE)) >>> 3;
    target.writePrefix(
        (digits + '0' * LOW_BITS) >>> (Byte.SIZE * zeroCount), Long.BYTES - zeroCount);
  }

  /**
   * Returns the eight decimal digits of {@code number}, with the most significant in the first
   * byte.
   */
  private static long splitDigits(long number) {
    // Each step divides all lanes at once, by multiplying with a scaled reciprocal.
    long quadruples = (number / 10_000) | ((number % 10_000) << 32);
    long hundreds = ((quadruples * 10_486) >>> 20) & 0x0000007F0000007FL;
    long pairs = hundreds | (quadruples - 100 * hundreds) << 16;
    long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
    return tens | (pairs - 10 * tens) << 8;
  }

  /** Writes UTF-8 text as a JSON string, in which only what JSON requires is escaped. */
  static void writeString(byte[] text, int offset, int length, ByteWriter target) {
    target.writeByte('"');
    int unwritten = offset;
    int plainEnd = JsonStrings.skipPlainAscii(text, offset, offset + length);
    for (int index = plainEnd; index < offset + length; index++) {
      int character = text[index] & 0xFF;
      if (character == '"' || character == '\\') {
        target.writeBytes(text, unwritten, index - unwritten);
        target.writeByte('\\');
        unwritten = index;
      } else if (character < ' ') {
        target.writeBytes(text, unwritten, index - unwritten);
        writeRaw(CONTROL_ESCAPE, target);
        target.writeByte(Character.forDigit(character >> 4, 16));
        target.writeByte(Character.forDigit(character & 15, 16));
        unwritten = index + 1;
      }
    }
    target.writeBytes(text, unwritten, offset + length - unwritten);
    target.writeByte('"');
  }

  /** Writes the UTF-8 encoding of {@code codePoint}. */
  static void writeCodePoint(int codePoint, ByteWriter target) {
    if (codePoint < 0x80) {
      target.writeByte(codePoint);
      return;
    }
    int continuationCount = codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    target.writeByte((0xFF80 >> continuationCount) | (codePoint >> (6 * continuationCount)));
    for (int shift = 6 * (continuationCount - 1); shift >= 0; shift -= 6) {
      target.writeByte(0x80 | ((codePoint >> shift) & 0x3F));
    }
  }
}
