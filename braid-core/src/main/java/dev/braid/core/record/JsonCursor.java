package dev.braid.core.record;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the members of an object, or the elements of an array, in JSON that {@link
 * JsonScanner} has validated. A scalar has no entries.
 */
final class JsonCursor {
  private final byte[] bytes;
  private final int end;
  private final JsonStrings strings;
  private final boolean isObject;
  private final boolean isContainer;

  private int nameStart;
  private int valueStart;
  private int valueEnd;

  /** Creates a cursor before the first entry of the value that starts at {@code start}. */
  JsonCursor(byte[] bytes, int start, int end) {
    this(bytes, start, end, new JsonStrings());
  }

  JsonCursor(byte[] bytes, int start, int end, JsonStrings strings) {
    this.bytes = bytes;
    this.end = end;
    this.strings = strings;
    isObject = bytes[start] == '{';
    isContainer = isObject || bytes[start] == '[';
    valueEnd = start + 1;
  }

  /** Moves to the next entry, or returns false if there is none. */
  boolean moveToNext() {
    if (!isContainer) {
      return false;
    }
    int position = skipSeparators(valueEnd);
    if (isClosingBracket(bytes[position])) {
      return false;
    }
    nameStart = position;
    valueStart = isObject ? skipSeparators(skipValue(position)) : position;
    valueEnd = skipValue(valueStart);
    return true;
  }

  /** Returns the current member's name, which is empty in an array. */
  String getName() {
    return isObject ? readString(nameStart) : "";
  }

  /** Returns whether the name that {@link #getName} has just returned is written with escapes. */
  boolean hasEscapedName() {
    return strings.hasEscapes();
  }

  int getValueStart() {
    return valueStart;
  }

  int getValueEnd() {
    return valueEnd;
  }

  /** Returns the current value: the text of a string, and the JSON of any other value. */
  String getText() {
    return bytes[valueStart] == '"'
        ? readString(valueStart)
        : new String(bytes, valueStart, valueEnd - valueStart, StandardCharsets.UTF_8);
  }

  byte[] copyValue() {
    return Arrays.copyOfRange(bytes, valueStart, valueEnd);
  }

  /** Returns a cursor over the entries of the current value. */
  JsonCursor openValue() {
    return new JsonCursor(bytes, valueStart, end, strings);
  }

  /** Consumes the members, and returns the text of the last one that has {@code name}, or null. */
  @Nullable String findText(String name) {
    String text = null;
    while (moveToNext()) {
      text = getName().equals(name) ? getText() : text;
    }
    return text;
  }

  private String readString(int start) {
    strings.clear();
    int stop = strings.scanContent(bytes, start + 1, end);
    return strings.extractName(bytes, start + 1, stop).decodeText();
  }

  private int skipValue(int start) {
    int position = start;
    int depth = 0;
    do {
      byte character = bytes[position];
      depth += character == '{' || character == '[' ? 1 : isClosingBracket(character) ? -1 : 0;
      position = 1 + (character == '"' ? strings.scanContent(bytes, position + 1, end) : position);
    } while (depth > 0 || !(isSeparator(bytes[position]) || isClosingBracket(bytes[position])));
    return position;
  }

  private int skipSeparators(int start) {
    int position = start;
    while (isSeparator(bytes[position])) {
      position++;
    }
    return position;
  }

  private static boolean isSeparator(byte character) {
    return character == ',' || character == ':' || JsonText.isWhitespace(character);
  }

  private static boolean isClosingBracket(byte character) {
    return character == '}' || character == ']';
  }
}
