package dev.braid.core.record;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Validates a whole record against RFC 8259 in one pass, and locates the declared fields. An
 * accepted record causes no allocation. journal/record-decoding.md compares it with libraries.
 *
 * <p>Each scan method takes the position of a token, and returns the position after it, or {@link
 * #FAILED} once the reason is set.
 */
final class JsonScanner {
  private static final int FAILED = -1;
  private static final int END_OF_RECORD = -1;
  private static final byte[] BYTE_ORDER_MARK = JsonText.encodeUtf8("\uFEFF");

  private final FieldIndex fields;
  private final JsonStrings strings = new JsonStrings();

  private int recordStart;
  private int end;
  private @Nullable String reason;

  JsonScanner(Field[] fields) {
    this.fields = new FieldIndex(fields);
  }

  /** Sets the fields that the record has. Returns null, or the reason for the rejection. */
  @Nullable String scanRecord(byte[] bytes, int offset, int length) {
    recordStart = offset;
    end = offset + length;
    reason = null;
    strings.clear();
    boolean hasMark = bytes[offset] != '{' && startsWith(bytes, offset, BYTE_ORDER_MARK);
    int position = skipWhitespace(bytes, offset + (hasMark ? BYTE_ORDER_MARK.length : 0));
    if (peekByte(bytes, position) != '{') {
      return "the record is not a JSON object";
    }
    position = scanObject(bytes, position, 1);
    if (position != FAILED && skipWhitespace(bytes, position) != end) {
      failAt(position, "more content after the JSON object");
    }
    return reason;
  }

  private int scanObject(byte[] bytes, int start, int depth) {
    int position = skipWhitespace(bytes, start + 1);
    if (peekByte(bytes, position) == '}') {
      return position + 1;
    }
    while (true) {
      if (peekByte(bytes, position) != '"') {
        return failAt(position, "invalid JSON: expected a field name");
      }
      int nameEnd = scanString(bytes, position);
      if (nameEnd == FAILED) {
        return FAILED;
      }
      Field field = depth == 1 ? findField(bytes, position + 1, nameEnd - 1) : null;
      position = skipWhitespace(bytes, nameEnd);
      if (peekByte(bytes, position) != ':') {
        return failAt(position, "invalid JSON: expected ':'");
      }
      position = scanValue(bytes, skipWhitespace(bytes, position + 1), depth, field);
      if (position == FAILED) {
        return FAILED;
      }
      position = skipWhitespace(bytes, position);
      int separator = peekByte(bytes, position);
      if (separator != ',') {
        return separator == '}'
            ? position + 1
            : failAt(position, "invalid JSON: expected ',' or '}'");
      }
      position = skipWhitespace(bytes, position + 1);
    }
  }

  private int scanArray(byte[] bytes, int start, int depth) {
    int position = skipWhitespace(bytes, start + 1);
    if (peekByte(bytes, position) == ']') {
      return position + 1;
    }
    while (true) {
      position = scanValue(bytes, position, depth, null);
      if (position == FAILED) {
        return FAILED;
      }
      position = skipWhitespace(bytes, position);
      int separator = peekByte(bytes, position);
      if (separator != ',') {
        return separator == ']'
            ? position + 1
            : failAt(position, "invalid JSON: expected ',' or ']'");
      }
      position = skipWhitespace(bytes, position + 1);
    }
  }

  /** Scans a value inside a container at {@code depth}, and stores it in {@code field} if any. */
  private int scanValue(byte[] bytes, int start, int depth, @Nullable Field field) {
    int first = peekByte(bytes, start);
    if (first == '"') {
      int position = scanString(bytes, start);
      if (field != null && position != FAILED) {
        boolean isUnicode = strings.extractText(bytes, start + 1, position - 1, field.value);
        field.setJsonType(isUnicode ? JsonType.STRING : JsonType.MALFORMED_STRING);
      }
      return position;
    }
    if (first == '-' || JsonText.isDigit(first)) {
      return scanNumber(bytes, start, field);
    }
    return first == '{' || first == '['
        ? scanContainer(bytes, start, depth + 1, field)
        : scanKeyword(bytes, start, field);
  }

  private int scanContainer(byte[] bytes, int start, int depth, @Nullable Field field) {
    if (depth > RecordLimits.MAX_NESTING_DEPTH) {
      return failAt(start, "nesting beyond " + RecordLimits.MAX_NESTING_DEPTH + " levels");
    }
    boolean isObject = bytes[start] == '{';
    if (field != null) {
      field.setJsonType(isObject ? JsonType.OBJECT : JsonType.ARRAY);
    }
    return isObject ? scanObject(bytes, start, depth) : scanArray(bytes, start, depth);
  }

  private int scanKeyword(byte[] bytes, int start, @Nullable Field field) {
    int first = peekByte(bytes, start);
    byte[] keyword = first == 't' ? JsonText.TRUE : first == 'f' ? JsonText.FALSE : JsonText.NULL;
    if (!startsWith(bytes, start, keyword)) {
      return failAt(start, "invalid JSON: expected a value");
    }
    if (field != null) {
      field.setJsonType(first == 'n' ? JsonType.NULL : JsonType.BOOLEAN);
      field.value.setBoolean(first == 't');
    }
    return start + keyword.length;
  }

  private int scanNumber(byte[] bytes, int start, @Nullable Field field) {
    int digits = bytes[start] == '-' ? start + 1 : start;
    int integerEnd = peekByte(bytes, digits) == '0' ? digits + 1 : scanDigits(bytes, digits);
    int position = integerEnd;
    if (position != FAILED && peekByte(bytes, position) == '.') {
      position = scanDigits(bytes, position + 1);
    }
    if (position != FAILED && (peekByte(bytes, position) | 0x20) == 'e') {
      int sign = peekByte(bytes, position + 1);
      position = scanDigits(bytes, position + (sign == '+' || sign == '-' ? 2 : 1));
    }
    if (field != null) {
      field.setJsonType(position == integerEnd ? JsonType.INTEGER : JsonType.DECIMAL);
      field.value.setText(bytes, start, position - start);
    }
    return position;
  }

  private int scanDigits(byte[] bytes, int start) {
    int position = start;
    int digitCount;
    do {
      digitCount = JsonText.countLeadingDigits(JsonText.readWord(bytes, position));
      position += digitCount;
    } while (digitCount == Long.BYTES && position < end);
    position = Math.min(position, end);
    return position > start ? position : failAt(start, "invalid JSON: expected a digit");
  }

  private int scanString(byte[] bytes, int start) {
    int stop = strings.scanContent(bytes, start + 1, end);
    return peekByte(bytes, stop) == '"'
        ? stop + 1
        : failAt(stop, JsonStrings.describeError(bytes, stop, end));
  }

  private @Nullable Field findField(byte[] bytes, int start, int nameEnd) {
    if (!strings.hasEscapes()) {
      return fields.findField(bytes, start, nameEnd - start);
    }
    Value name = strings.extractName(bytes, start, nameEnd);
    return fields.findField(name.bytes, name.offset, name.length);
  }

  private int skipWhitespace(byte[] bytes, int start) {
    int position = start;
    while (position < end && bytes[position] <= ' ' && JsonText.isWhitespace(bytes[position])) {
      position++;
    }
    return position;
  }

  private int peekByte(byte[] bytes, int position) {
    return position < end ? bytes[position] : END_OF_RECORD;
  }

  private boolean startsWith(byte[] bytes, int start, byte[] prefix) {
    return end - start >= prefix.length
        && Arrays.equals(bytes, start, start + prefix.length, prefix, 0, prefix.length);
  }

  private int failAt(int position, String cause) {
    reason = cause + " at byte " + (position - recordStart);
    return FAILED;
  }
}
