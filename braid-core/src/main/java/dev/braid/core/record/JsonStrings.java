package dev.braid.core.record;

import static dev.braid.core.record.JsonText.HIGH_BITS;
import static dev.braid.core.record.JsonText.LOW_BITS;

import dev.braid.base.bytes.ByteWords;
import dev.braid.base.bytes.ByteWriter;
import java.util.HexFormat;

/** Validates and unescapes the strings of one record. */
final class JsonStrings {
  private static final String SHORT_ESCAPES = "\"\\/bfnrt";
  private static final String SHORT_ESCAPE_VALUES = "\"\\/\b\f\n\r\t";
  private static final int UNICODE_ESCAPE_BYTES = 6;

  /** Holds the text of the record's strings that have escapes. Other strings are not copied. */
  private final ByteWriter unescaped = new ByteWriter();

  private final Value name = new Value();
  private boolean hasEscapes;

  /** Invalidates the previous record's texts. */
  void clear() {
    unescaped.clear();
  }

  void releaseBuffer() {
    name.clearValue();
    unescaped.releaseArray();
  }

  /** Returns whether the string that was scanned last has an escape. */
  boolean hasEscapes() {
    return hasEscapes;
  }

  /** Returns the position of the closing quote, of the first invalid sequence, or {@code end}. */
  int scanContent(byte[] bytes, int start, int end) {
    hasEscapes = false;
    int position = skipPlainAscii(bytes, start, end);
    return position == end || bytes[position] == '"' ? position : scanRest(bytes, position, end);
  }

  /** Describes why {@link #scanContent} stopped at a position that holds no quote. */
  static String describeError(byte[] bytes, int position, int end) {
    if (position == end) {
      return "invalid JSON: unterminated string";
    }
    if (bytes[position] == '\\') {
      return "invalid JSON: unknown escape";
    }
    return bytes[position] < 0 ? "invalid UTF-8" : "invalid JSON: control character in a string";
  }

  /**
   * Stores the text of the string that was scanned last, whose content has the given range. Returns
   * false if it has half a surrogate pair, which JSON allows but UTF-8 does not.
   */
  boolean extractText(byte[] bytes, int start, int end, Value target) {
    if (hasEscapes) {
      return unescapeText(bytes, start, end, target);
    }
    target.setText(bytes, start, end - start);
    return true;
  }

  /** Returns the text of {@link #extractText} in a holder that the next call reuses. */
  Value extractName(byte[] bytes, int start, int end) {
    extractText(bytes, start, end, name);
    return name;
  }

  private int scanRest(byte[] bytes, int start, int end) {
    int position = start;
    while (position < end) {
      boolean isEscape = bytes[position] == '\\';
      int length =
          isEscape ? measureEscape(bytes, position, end) : measureUtf8(bytes, position, end);
      if (length == 0) {
        break;
      }
      hasEscapes |= isEscape;
      position = skipPlainAscii(bytes, position + length, end);
    }
    return position;
  }

  /** Finds the first quote, backslash, control or non-ASCII byte, eight bytes at a time. */
  static int skipPlainAscii(byte[] bytes, int start, int end) {
    int position = start;
    while (true) {
      long matches = findStopBits(ByteWords.readWord(bytes, position));
      if (matches != 0) {
        return Math.min(end, position + (Long.numberOfTrailingZeros(matches) >>> 3));
      }
      position += Long.BYTES;
      if (position >= end) {
        return end;
      }
    }
  }

  /**
   * Returns a word whose lowest set bit is in the first quote, backslash, control or non-ASCII byte
   * of {@code word}, or 0.
   */
  static long findStopBits(long word) {
    // Each term sets a matching byte's high bit. Its borrow can only disturb later bytes.
    long quotes = (word ^ ('"' * LOW_BITS)) - LOW_BITS;
    long backslashes = (word ^ ('\\' * LOW_BITS)) - LOW_BITS;
    long controls = word - ' ' * LOW_BITS;
    return (quotes | backslashes | controls | word) & HIGH_BITS;
  }

  /** Returns the length of a valid escape, in which a surrogate pair is one escape, or else 0. */
  private static int measureEscape(byte[] bytes, int start, int end) {
    if (start + 1 < end && SHORT_ESCAPES.indexOf(bytes[start + 1]) >= 0) {
      return 2;
    }
    int first = readCodeUnit(bytes, start, end);
    if (first < 0) {
      return 0;
    }
    if (!Character.isSurrogate((char) first)) {
      return UNICODE_ESCAPE_BYTES;
    }
    int second = readCodeUnit(bytes, start + UNICODE_ESCAPE_BYTES, end);
    return second >= 0 && Character.isSurrogatePair((char) first, (char) second)
        ? 2 * UNICODE_ESCAPE_BYTES
        : UNICODE_ESCAPE_BYTES;
  }

  /** Returns the value of an escape with four hexadecimal digits, or -1. */
  private static int readCodeUnit(byte[] bytes, int start, int end) {
    if (end - start < UNICODE_ESCAPE_BYTES || bytes[start] != '\\' || bytes[start + 1] != 'u') {
      return -1;
    }
    int unit = 0;
    for (int index = start + 2; index < start + UNICODE_ESCAPE_BYTES; index++) {
      if (!HexFormat.isHexDigit(bytes[index])) {
        return -1;
      }
      unit = unit << 4 | HexFormat.fromHexDigit(bytes[index]);
    }
    return unit;
  }

  static boolean isValidUtf8(byte[] bytes, int start, int end) {
    int position = start;
    while (position < end
        && (ByteWords.readPrefix(bytes, position, end - position) & HIGH_BITS) == 0) {
      position += Long.BYTES;
    }
    for (int length; position < end; position += length) {
      length = bytes[position] >= 0 ? 1 : measureUtf8(bytes, position, end);
      if (length == 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the length of a well-formed UTF-8 sequence of two to four bytes, or else 0. */
  private static int measureUtf8(byte[] bytes, int start, int end) {
    int lead = bytes[start] & 0xFF;
    int length = lead < 0xE0 ? 2 : lead < 0xF0 ? 3 : 4;
    if (lead < 0xC2 || lead > 0xF4 || end - start < length) {
      return 0;
    }
    // The second byte's range excludes overlong forms, surrogates and values beyond U+10FFFF.
    int second = bytes[start + 1] & 0xFF;
    int minimum = lead == 0xE0 ? 0xA0 : lead == 0xF0 ? 0x90 : 0x80;
    int maximum = lead == 0xED ? 0x9F : lead == 0xF4 ? 0x8F : 0xBF;
    boolean isValid = second >= minimum && second <= maximum;
    for (int index = start + 2; index < start + length; index++) {
      isValid &= (bytes[index] & 0xC0) == 0x80;
    }
    return isValid ? length : 0;
  }

  private boolean unescapeText(byte[] bytes, int start, int end, Value target) {
    boolean isUnicode = true;
    int textStart = unescaped.size();
    for (int position = start; position < end; ) {
      if (bytes[position] != '\\') {
        unescaped.writeByte(bytes[position++]);
        continue;
      }
      int length = measureEscape(bytes, position, end);
      int codePoint =
          length == 2
              ? SHORT_ESCAPE_VALUES.charAt(SHORT_ESCAPES.indexOf(bytes[position + 1]))
              : readCodeUnit(bytes, position, end);
      if (length > UNICODE_ESCAPE_BYTES) {
        int second = readCodeUnit(bytes, position + UNICODE_ESCAPE_BYTES, end);
        codePoint = Character.toCodePoint((char) codePoint, (char) second);
      }
      isUnicode &= length != UNICODE_ESCAPE_BYTES || !Character.isSurrogate((char) codePoint);
      JsonText.writeCodePoint(codePoint, unescaped);
      position += length;
    }
    // If the writer later replaces its array, this one keeps the text.
    target.setText(unescaped.getArray(), textStart, unescaped.size() - textStart);
    return isUnicode;
  }
}
