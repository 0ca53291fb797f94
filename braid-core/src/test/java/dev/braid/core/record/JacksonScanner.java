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
import org.jspecify.annotations.Nullable;

/** The reference for {@link JsonScanner}, built on the JDK UTF-8 decoder and Jackson. */
final class JacksonScanner {
  private static final String INVALID = "invalid JSON";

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
    try (JsonParser parser =
        factory.createParser(characters.array(), start, characters.position() - start)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return "not a JSON object";
      }
      for (String name; (name = parser.nextFieldName()) != null; ) {
        checkSurrogates(parser);
        JsonToken token = parser.nextToken();
        checkSurrogates(parser);
        Field field = fieldsByName.get(name);
        if (field != null) {
          setField(field, token, parser);
        }
        for (int depth = token.isStructStart() ? 1 : 0; depth > 0; ) {
          token = parser.nextToken();
          checkSurrogates(parser);
          depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        }
      }
      return parser.nextToken() == null ? null : INVALID;
    } catch (IOException exception) {
      return INVALID;
    }
  }

  private static void checkSurrogates(JsonParser parser) throws IOException {
    char[] text = parser.getTextCharacters();
    int end = parser.getTextOffset() + parser.getTextLength();
    for (int index = parser.getTextOffset(); index < end; index++) {
      if (Character.isSurrogate(text[index])
          && (++index == end || !Character.isSurrogatePair(text[index - 1], text[index]))) {
        throw new IOException("unpaired surrogate");
      }
    }
  }

  private void setField(Field field, JsonToken token, JsonParser parser) throws IOException {
    field.setJsonType(
        switch (token) {
          case VALUE_STRING -> JsonType.STRING;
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
