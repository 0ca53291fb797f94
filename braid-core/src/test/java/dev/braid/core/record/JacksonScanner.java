package dev.braid.core.record;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The reference for {@link JsonScanner}, built on the JDK UTF-8 decoder and Jackson. */
final class JacksonScanner {
  private static final String INVALID = "invalid JSON";

  /** Jackson refuses half a surrogate pair in a name, so it gets this private-use character. */
  private static final char HALF_PAIR_MARKER = 0xE123;

  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\u[dD][89abAB]\\p{XDigit}{2}\\\\u[dD][c-fC-F]\\p{XDigit}{2}|(\\\\u[dD][89a-fA-F]\\p{XDigit}{2})|\\\\.");

  private final JsonFactory factory =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(RecordLimits.MAX_NESTING_DEPTH)
                  .maxNameLength(RecordLimits.MAX_RECORD_BYTES)
                  .maxNumberLength(RecordLimits.MAX_RECORD_BYTES)
                  .maxStringLength(RecordLimits.MAX_RECORD_BYTES)
                  .build())
          .build();
  private final CharsetDecoder utf8 = StandardCharsets.UTF_8.newDecoder();
  private final Map<String, Field> fieldsByName = new HashMap<>();
  private CharBuffer characters = CharBuffer.allocate(0);

  JacksonScanner(Field[] fields) {
    for (Field field : fields) {
      fieldsByName.put(field.column.name(), field);
    }
  }

  /** Sets the fields that the record has. Returns null, or the reason for the rejection. */
  @Nullable String scanRecord(byte[] bytes, int offset, int length) {
    if (characters.capacity() < length) {
      characters = CharBuffer.allocate(length);
    }
    if (utf8.reset()
        .decode(ByteBuffer.wrap(bytes, offset, length), characters.clear(), true)
        .isError()) {
      return "invalid UTF-8";
    }
    int start = characters.get(0) == 0xFEFF ? 1 : 0;
    String text =
        ESCAPE
            .matcher(characters.flip().position(start))
            .replaceAll(
                escape -> escape.group(1) == null ? "$0" : String.valueOf(HALF_PAIR_MARKER));
    try (JsonParser parser = factory.createParser(text)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return "not a JSON object";
      }
      for (String name; (name = parser.nextFieldName()) != null; ) {
        JsonToken token = parser.nextToken();
        Field field = fieldsByName.get(name);
        if (field != null) {
          setField(field, token, parser);
        }
        for (int depth = token.isStructStart() ? 1 : 0; depth > 0; ) {
          token = parser.nextToken();
          depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        }
      }
      return parser.nextToken() == null ? null : INVALID;
    } catch (IOException exception) {
      return INVALID;
    }
  }

  private void setField(Field field, JsonToken token, JsonParser parser) throws IOException {
    field.setJsonType(
        switch (token) {
          case VALUE_STRING ->
              parser.getText().indexOf(HALF_PAIR_MARKER) < 0
                  ? JsonType.STRING
                  : JsonType.MALFORMED_STRING;
          case VALUE_NUMBER_INT -> JsonType.INTEGER;
          case VALUE_NUMBER_FLOAT -> JsonType.DECIMAL;
          case VALUE_TRUE, VALUE_FALSE -> JsonType.BOOLEAN;
          case START_ARRAY -> JsonType.ARRAY;
          case START_OBJECT -> JsonType.OBJECT;
          default -> JsonType.NULL;
        });
    field.value.setBoolean(token == JsonToken.VALUE_TRUE);
    field.value.setText(parser.getText());
  }
}
