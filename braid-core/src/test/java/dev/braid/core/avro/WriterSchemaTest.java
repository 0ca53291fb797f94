package dev.braid.core.avro;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriterSchemaTest {
  private static final String LIST =
      "{'type':'record','name':'list','fields':[{'name':'a','type':'long'},{'name':'b','type':%s}]}";

  /** Stored schemas pass through the same parser, so it has to keep accepting these forms. */
  @ParameterizedTest
  @ValueSource(
      strings = {"%s", "['null',%s]", "{'type':'array','items':%s}", "{'type':'map','values':%s}"})
  void typeNameMayBeWrappedInAnObject(String container) {
    WriterSchema.Parsed wrapped =
        parseSchema(LIST.formatted(container.formatted("{'type':'list'}")));

    assertThat(wrapped.hasSameEncoding(parseSchema(LIST.formatted(container.formatted("'list'")))))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'name':'a'    | 'name':'a','doc':'text','aliases':['c']     | true
          list          | chain                                       | true
          'long'        | {'type':'long','owner':'sales'}             | true
          'name':'a'    | 'name':'c'                                  | false
          'long'        | 'int'                                       | false
          'long'        | {'type':'long','logicalType':'time-micros'} | false
          'null','list' | 'list','null'                               | false
          """)
  void encodingDependsOnlyOnWhatDecodingUses(String part, String replacement, boolean isSame) {
    String json = LIST.formatted("['null','list']");

    assertThat(parseSchema(json).hasSameEncoding(parseSchema(json.replace(part, replacement))))
        .isEqualTo(isSame);
  }

  @Test
  void optionalColumnsOfAWideTableShareTheirType() {
    String json =
        IntStream.range(0, 900)
            .mapToObj(index -> "{'name':'column_%d','type':['null','string']}".formatted(index))
            .collect(Collectors.joining(",", "{'type':'record','name':'row','fields':[", "]}"));

    WriterSchema.Parsed schema = parseSchema(json);

    assertThat(schema.type().getChild(899)).isSameAs(schema.type().getChild(0));
    assertThat(schema.type().getFieldName(899)).isEqualTo("column_899");
    assertThat(schema.getMemoryBytes()).isBetween(900L * 16, json.length() / 2L);
  }

  private static WriterSchema.Parsed parseSchema(String singleQuotedJson) {
    return WriterSchema.parseSchema(singleQuotedJson.replace('\'', '"'));
  }
}
