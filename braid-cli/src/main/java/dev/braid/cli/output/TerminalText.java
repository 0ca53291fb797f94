package dev.braid.cli.output;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Json;
import java.io.UncheckedIOException;
import java.util.HexFormat;

/** Keeps users' text from moving the cursor, recolouring the terminal or reordering a line. */
public final class TerminalText {
  private TerminalText() {}

  /**
   * Replaces control characters, line separators and bidirectional overrides with JSON's Unicode
   * escapes. Compact JSON therefore keeps its meaning.
   */
  public static String escapeControls(String text) {
    StringBuilder escaped = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (isControl(character)) {
        escaped.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }

  /** Returns {@code value} as one line of JSON. */
  public static String formatJson(JsonNode value) {
    try {
      return escapeControls(Json.MAPPER.writeValueAsString(value));
    } catch (JsonProcessingException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static boolean isControl(char character) {
    return Character.isISOControl(character)
        || (character >= 0x2028 && character <= 0x202E)
        || (character >= 0x2066 && character <= 0x2069);
  }
}
