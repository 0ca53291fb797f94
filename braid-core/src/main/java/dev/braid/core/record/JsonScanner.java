package dev.braid.core.record;

import dev.braid.base.bytes.ByteWords;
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

  private final FieldIndex topLevelFields;
  private final JsonStrings strings = new JsonStrings();
  private final byte[] closingBrackets = new byte[RecordLimits.MAX_NESTING_DEPTH + 1];

  private int recordStart;
  private int end;
  private int nameStart;
  private int nameEnd;
  private @Nullable String reason;

  JsonScanner(FieldIndex topLevelFields) {
    this.topLevelFields = topLevelFields;
  }

  void releaseBuffer() {
    strings.releaseBuffer();
  }

  /**
   * Sets the fields of the object in {@code [offset, end)}. Returns null, or the reason for the
   * rejection, which counts bytes from {@code recordStart}.
   */
  @Nullable String scanRecord(byte[] bytes, int recordStart, int offset, int end) {
    return scanRange(bytes, recordStart, offset, end, 1);
  }

  /** Like {@link #scanRecord}, for an object that is a member of the record's own. */
  @Nullable String scanPayload(byte[] bytes, int offset, int end) {
    return scanRange(bytes, offset, offset, end, 2);
  }

  /**
   * Stores the value in {@code [start, end)}, which is valid JSON, in the field {@code element}.
   */
  void scanElement(byte[] bytes, int start, int end, Field element) {
    this.end = end;
    strings.clear();
    topLevelFields.markMissing();
    scanValue(bytes, start, 1, element);
  }

  /** Returns the position after the value of a top-level member, or -1 if it is invalid. */
  int skipMemberValue(byte[] bytes, int start, int end) {
    this.end = end;
    return scanValue(bytes, start, 1, null);
  }

  private @Nullable String scanRange(
      byte[] bytes, int recordStart, int offset, int end, int depth) {
    this.recordStart = recordStart;
    this.end = end;
    reason = null;
    strings.clear();
    topLevelFields.markMissing();
    int position = offset;
    if (bytes[offset] != '{') {
      boolean hasMark = startsWith(bytes, offset, BYTE_ORDER_MARK);
      position = skipWhitespace(bytes, offset + (hasMark ? BYTE_ORDER_MARK.length : 0));
      if (peekByte(bytes, position) != '{') {
        return "the record is not a JSON object";
      }
    }
    position = scanDeclaredObject(bytes, position, depth, topLevelFields);
    if (position != end && position != FAILED && skipWhitespace(bytes, position) != end) {
      failAt(position, "more content after the JSON object");
    }
    return reason;
  }

  /** Scans an object that has declared fields, and stores them. */
  private int scanDeclaredObject(byte[] bytes, int start, int depth, FieldIndex fields) {
    int position = start + 1;
    for (MemberPrediction member = fields.getFirstMember(); ; member = member.getNext()) {
      if (member.matchesExactName(bytes, position, end)) {
        position = scanValue(bytes, position + member.getPrefixLength(), depth, member.getField());
      } else if (peekByte(bytes, position) == '}') {
        return position + 1;
      } else {
        int next = skipWhitespace(bytes, position);
        if (peekByte(bytes, next) == '}') {
          return next + 1;
        }
        position = scanOtherMember(bytes, position, depth, fields, member);
      }
      if (position == FAILED) {
        return FAILED;
      }
    }
  }

  /** Scans a member that was not predicted, or that has its name in another letter case. */
  private int scanOtherMember(
      byte[] bytes, int start, int depth, FieldIndex fields, MemberPrediction member) {
    Field predicted = member.matchInexactName(bytes, start, end);
    if (predicted != null) {
      return scanValueOfInexactName(bytes, start + member.getPrefixLength(), depth, predicted);
    }
    int position = scanMemberName(bytes, skipWhitespace(bytes, start), member.isFirstMember());
    if (position == FAILED) {
      return FAILED;
    }
    FieldIndex.Match match = findField(bytes, fields);
    member.recordMiss(bytes, start, position, match);
    if (match != null && !match.isExact()) {
      return scanValueOfInexactName(bytes, position, depth, match.field());
    }
    return scanValue(bytes, position, depth, match == null ? null : match.field());
  }

  /** A member with the declared letter case takes precedence, wherever it is in the object. */
  private int scanValueOfInexactName(byte[] bytes, int start, int depth, Field field) {
    if (field.hasExactName()) {
      return scanValue(bytes, start, depth, null);
    }
    int position = scanValue(bytes, start, depth, field);
    field.markInexactName();
    return position;
  }

  /** Scans an array, or an object without declared fields. Recursion could overflow the stack. */
  private int scanUndeclaredContainer(byte[] bytes, int start, int startDepth) {
    int depth = startDepth - 1;
    int position = start;
    do {
      int first = peekByte(bytes, position);
      boolean isOpening = first == '{' || first == '[';
      if (isOpening) {
        if (++depth > RecordLimits.MAX_NESTING_DEPTH) {
          return failAt(position, "nesting beyond " + RecordLimits.MAX_NESTING_DEPTH + " levels");
        }
        closingBrackets[depth] = (byte) (first == '{' ? '}' : ']');
      }
      position = isOpening ? position + 1 : scanValue(bytes, position, depth, null);
      if (position == FAILED) {
        return FAILED;
      }
      position = skipWhitespace(bytes, position);
      boolean isFirst = isOpening;
      while (peekByte(bytes, position) == closingBrackets[depth]) {
        if (depth-- == startDepth) {
          return position + 1;
        }
        position = skipWhitespace(bytes, position + 1);
        isFirst = false;
      }
      position =
          closingBrackets[depth] == '}'
              ? scanMemberName(bytes, position, isFirst)
              : scanElementSeparator(bytes, position, isFirst);
    } while (position != FAILED);
    return FAILED;
  }

  /** Scans a member's comma, name and colon, and sets the name's range. */
  private int scanMemberName(byte[] bytes, int start, boolean isFirst) {
    if (!isFirst && peekByte(bytes, start) != ',') {
      return failAt(start, "invalid JSON: expected ',' or '}'");
    }
    int position = isFirst ? start : skipWhitespace(bytes, start + 1);
    if (peekByte(bytes, position) != '"') {
      return failAt(position, "invalid JSON: expected a field name");
    }
    nameStart = position + 1;
    position = scanString(bytes, position);
    if (position == FAILED) {
      return FAILED;
    }
    nameEnd = position - 1;
    position = skipWhitespace(bytes, position);
    return peekByte(bytes, position) == ':'
        ? skipWhitespace(bytes, position + 1)
        : failAt(position, "invalid JSON: expected ':'");
  }

  private int scanElementSeparator(byte[] bytes, int start, boolean isFirst) {
    if (isFirst) {
      return start;
    }
    return peekByte(bytes, start) == ','
        ? skipWhitespace(bytes, start + 1)
        : failAt(start, "invalid JSON: expected ',' or ']'");
  }

  /** Scans a value inside a container at {@code depth}, and stores it in {@code field} if any. */
  private int scanValue(byte[] bytes, int start, int depth, @Nullable Field field) {
    int first = peekByte(bytes, start);
    if (first == '"') {
      int stop = JsonStrings.skipPlainAscii(bytes, start + 1, end);
      if (peekByte(bytes, stop) != '"') {
        return scanEncodedString(bytes, start, field);
      }
      if (field != null) {
        field.setJsonType(JsonType.STRING);
        field.value.setText(bytes, start + 1, stop - start - 1);
      }
      return stop + 1;
    }
    if (first == '-' || JsonText.isDigit(first)) {
      return scanNumber(bytes, start, field);
    }
    return scanOtherValue(bytes, start, depth, field);
  }

  /** Scans a string value that has more than plain ASCII characters. */
  private int scanEncodedString(byte[] bytes, int start, @Nullable Field field) {
    int position = scanString(bytes, start);
    if (field != null && position != FAILED) {
      boolean isUnicode = strings.extractText(bytes, start + 1, position - 1, field.value);
      field.setJsonType(isUnicode ? JsonType.STRING : JsonType.MALFORMED_STRING);
    }
    return position;
  }

  /** Scans a container or a keyword, or a value with more leading whitespace than predicted. */
  private int scanOtherValue(byte[] bytes, int start, int depth, @Nullable Field field) {
    int first = peekByte(bytes, start);
    if (field != null && field.members != null) {
      // Of two members with one name, the last counts as a whole.
      field.members.markMissing();
    }
    if (first == '{' || first == '[') {
      return scanContainer(bytes, start, depth + 1, field);
    }
    return JsonText.isWhitespace(first)
        ? scanValue(bytes, skipWhitespace(bytes, start), depth, field)
        : scanKeyword(bytes, start, field);
  }

  private int scanContainer(byte[] bytes, int start, int depth, @Nullable Field field) {
    boolean isObject = bytes[start] == '{';
    if (field != null) {
      field.setJsonType(isObject ? JsonType.OBJECT : JsonType.ARRAY);
    }
    if (isObject && field != null && field.members != null) {
      return scanDeclaredObject(bytes, start, depth, field.members);
    }
    int position = scanUndeclaredContainer(bytes, start, depth);
    if (field != null) {
      field.value.setText(bytes, start, position - start);
    }
    return position;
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
      digitCount = JsonText.countLeadingDigits(ByteWords.readWord(bytes, position));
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

  /** Returns the field of the name that was scanned last, if it is declared. */
  private FieldIndex.@Nullable Match findField(byte[] bytes, FieldIndex fields) {
    if (!strings.hasEscapes()) {
      return fields.findField(bytes, nameStart, nameEnd - nameStart);
    }
    Value name = strings.extractName(bytes, nameStart, nameEnd);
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
