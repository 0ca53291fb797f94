package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;
import java.util.Arrays;
import java.util.function.LongPredicate;

/** Algorithms on the valid UTF-8 of {@link Value}s. A position is an index in the value's array. */
final class Utf8Text {
  /** A search counts the partial matches of at least this length, which make it quadratic. */
  private static final int MIN_COUNTED_MATCH_BYTES = 16;

  private Utf8Text() {}

  static int countCodePoints(byte[] text, int start, int end) {
    int count = 0;
    for (int position = start; position < end; position++) {
      count += (text[position] & 0xC0) == 0x80 ? 0 : 1;
    }
    return count;
  }

  /** Returns the position {@code count} code points after {@code start}, or else the text's end. */
  static int skipCodePoints(Value text, int start, long count) {
    int position = start;
    for (long skipped = 0; skipped < count && position < text.getEnd(); skipped++) {
      position += getSequenceLength(text.bytes[position]);
    }
    return position;
  }

  static boolean matchesAt(Value text, int position, Value part) {
    int end = position + part.length;
    return end <= text.getEnd()
        && Arrays.equals(text.bytes, position, end, part.bytes, part.offset, part.getEnd());
  }

  /**
   * Returns the first position of {@code part} from {@code start} on, or -1.
   *
   * @param workCounter gets the length of each long partial match. If it returns false, the search
   *     ends, and its result is undefined.
   */
  static int findText(Value text, int start, Value part, LongPredicate workCounter) {
    for (int position = start; position + part.length <= text.getEnd(); position++) {
      int matchedBytes =
          Arrays.mismatch(
              text.bytes, position, position + part.length, part.bytes, part.offset, part.getEnd());
      if (matchedBytes < 0) {
        return position;
      }
      if (matchedBytes >= MIN_COUNTED_MATCH_BYTES && !workCounter.test(matchedBytes)) {
        break;
      }
    }
    return -1;
  }

  /** Matches a LIKE pattern. {@code workCounter} is that of {@link #findText}. */
  static boolean matchesPattern(Value text, Value pattern, LongPredicate workCounter) {
    int position = text.offset;
    int patternPosition = pattern.offset;
    // A mismatch needs to revise only the most recent %.
    int retryPosition = -1;
    int retryPatternPosition = -1;
    while (position < text.getEnd()) {
      int symbol = patternPosition < pattern.getEnd() ? pattern.bytes[patternPosition] & 0xFF : -1;
      int literalPosition = symbol == '\\' ? patternPosition + 1 : patternPosition;
      if (symbol == '%') {
        retryPatternPosition = ++patternPosition;
        retryPosition = position;
      } else if (symbol == '_') {
        patternPosition++;
        position = skipCodePoints(text, position, 1);
      } else if (symbol >= 0 && pattern.bytes[literalPosition] == text.bytes[position]) {
        patternPosition = literalPosition + 1;
        position++;
      } else if (retryPosition >= 0) {
        int matchedBytes = position - retryPosition;
        if (matchedBytes >= MIN_COUNTED_MATCH_BYTES && !workCounter.test(matchedBytes)) {
          return false;
        }
        retryPosition = skipCodePoints(text, retryPosition, 1);
        position = retryPosition;
        patternPosition = retryPatternPosition;
      } else {
        return false;
      }
    }
    while (patternPosition < pattern.getEnd() && pattern.bytes[patternPosition] == '%') {
      patternPosition++;
    }
    return patternPosition == pattern.getEnd();
  }

  /** Appends the text with each letter in upper or in lower case. */
  static void writeInCase(Value text, boolean isUpper, ByteWriter target) {
    for (int position = text.offset; position < text.getEnd(); ) {
      int length = getSequenceLength(text.bytes[position]);
      int codePoint = text.bytes[position] & (length == 1 ? 0x7F : 0x7F >> length);
      for (int index = 1; index < length; index++) {
        codePoint = (codePoint << 6) | (text.bytes[position + index] & 0x3F);
      }
      int mapped = isUpper ? Character.toUpperCase(codePoint) : Character.toLowerCase(codePoint);
      JsonText.writeCodePoint(
          hasStableCase(codePoint) && hasStableCase(mapped) ? mapped : codePoint, target);
      position += length;
    }
  }

  /**
   * New versions of Unicode, and so of the JDK, add case pairs, which would make results depend on
   * the worker (R1). These Latin, Greek, Cyrillic and Armenian blocks get no new letters.
   */
  private static boolean hasStableCase(int codePoint) {
    return codePoint < 0x0590 || (codePoint >= 0x1E00 && codePoint < 0x2000);
  }

  private static int getSequenceLength(byte firstByte) {
    return firstByte >= 0 ? 1 : Integer.numberOfLeadingZeros(~firstByte << 24);
  }
}
