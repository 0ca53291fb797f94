package dev.braid.core.record;

import static dev.braid.core.plan.ColumnType.BIGINT;
import static dev.braid.core.plan.ColumnType.BOOLEAN;
import static dev.braid.core.plan.ColumnType.DECIMAL;
import static dev.braid.core.plan.ColumnType.TIMESTAMP;
import static dev.braid.core.plan.ColumnType.VARCHAR;
import static dev.braid.core.record.DecodedColumns.createColumn;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.avro.WriterSchema;
import dev.braid.core.avro.WriterSchemas;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.plan.SourcePlan;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.RandomData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Apache Avro writes the valid records. In schemas and values, a ' stands for a ". */
class AvroScannerTest {
  private static final byte[] PREFIX = {0, 0, 0, 1, 2};
  private static final int SCHEMA_ID = 258;

  private static final String CART_SCHEMA =
      """
      {'type':'record','name':'cart','fields':[
        {'name':'skipped','type':{'type':'map','values':{'type':'array','items':['null','double','float','bytes',
          {'type':'fixed','name':'f','size':3}]}}},
        {'name':'Seller','type':['null','string','int']},
        {'name':'kind','type':{'type':'enum','name':'kind','symbols':['click','cart']}},
        {'name':'isGift','type':['null','boolean']},
        {'name':'user','type':['null',{'type':'record','name':'user','fields':[
          {'name':'id','type':['long','string','boolean']},{'name':'referrer','type':['null','user']}]}]},
        {'name':'lines','type':['null','int',{'type':'array','items':['null',{'type':'record','name':'line','fields':[
          {'name':'item','type':'string'},{'name':'counts','type':{'type':'array','items':['null','long']}}]}]}]}]}
      """;

  private static final SourceColumn[] CART_COLUMNS = {
    createColumn("seller", VARCHAR),
    createColumn("kind", VARCHAR),
    createColumn("isGift", BOOLEAN),
    createColumn("user.id", BIGINT),
    createColumn("user.referrer.id", VARCHAR),
    createColumn("absent", BIGINT),
    createArray(
        "lines",
        createColumn("line.item", VARCHAR),
        createArray("line.counts", createColumn("count", BIGINT)))
  };

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'long' | -9223372036854775808 | BIGINT | -9223372036854775808
          'int' | -42 | VARCHAR | -42
          'int' | 42 | DECIMAL | 42.00
          'int' | 1 | BOOLEAN | invalid
          'long' | 1799238000 | TIMESTAMP | 2027-01-06T12:20:00Z
          'string' | '2027-01-06 12:20' | TIMESTAMP | 2027-01-06T12:20:00Z
          'string' | 'Zürich 😀 and more' | VARCHAR | Zürich 😀 and more
          'string' | '17' | BIGINT | 17
          'float' | 19.99 | DECIMAL | 19.99
          'double' | 3.3000000000000003 | DECIMAL | 3.30
          'double' | 1e10 | BIGINT | 10000000000
          'double' | 0.004 | DECIMAL | invalid
          'double' | 'NaN' | DECIMAL | invalid
          'bytes' | '\\u00d7m\\u00f8' | VARCHAR | 1234
          'bytes' | '\\u00d7m\\u00f8' | BIGINT | invalid
          {'type':'long','logicalType':'timestamp-millis'} | 1000 | TIMESTAMP | 1970-01-01T00:00:01Z
          {'type':'long','logicalType':'timestamp-micros'} | -1 | TIMESTAMP | 1969-12-31T23:59:59.999Z
          {'type':'long','logicalType':'local-timestamp-nanos'} | 1799238000123456789 | TIMESTAMP | 2027-01-06T12:20:00.123Z
          {'type':'long','logicalType':'timestamp-micros'} | 5 | BIGINT | 5
          {'type':'long','logicalType':'timestamp-millis'} | 1000 | VARCHAR | 1970-01-01T00:00:01Z
          {'type':'long','connect.name':'io.debezium.time.MicroTimestamp'} | 2000 | TIMESTAMP | 1970-01-01T00:00:00.002Z
          {'type':'int','logicalType':'date'} | 20824 | VARCHAR | 2027-01-06
          {'type':'int','logicalType':'date'} | 20824 | TIMESTAMP | 2027-01-06T00:00:00Z
          {'type':'int','logicalType':'time-millis'} | 44400000 | VARCHAR | 12:20:00
          {'type':'int','logicalType':'time-millis'} | -1 | VARCHAR | invalid
          {'type':'long','logicalType':'time-micros'} | 1799238000 | TIMESTAMP | invalid
          {'type':'long','logicalType':'unknown'} | 7 | BIGINT | 7
          {'type':'bytes','logicalType':'decimal','precision':9,'scale':2} | '\\u00f81' | DECIMAL | -19.99
          {'type':'bytes','logicalType':'decimal','precision':9,'scale':2} | '\\u00f81' | VARCHAR | -19.99
          {'type':'bytes','logicalType':'decimal','precision':9,'scale':2} | '\\u00f81' | BIGINT | invalid
          {'type':'bytes','logicalType':'decimal','precision':9,'scale':2} | '' | DECIMAL | invalid
          {'type':'bytes','logicalType':'decimal','precision':20,'scale':2} | '\\u007fxxxxxxx' | DECIMAL | invalid
          {'type':'bytes','logicalType':'decimal','precision':9,'scale':3} | '\\u0007\\u00cf' | DECIMAL | invalid
          {'type':'bytes','logicalType':'decimal','precision':9} | '\\u0007' | DECIMAL | 7.00
          {'type':'bytes','logicalType':'big-decimal'} | '\\u0002\\u007b\\u0002' | DECIMAL | 12.30
          {'type':'fixed','name':'f','size':9,'logicalType':'decimal','precision':20,'scale':2} | '\\u0000\\u0000\\u0000\\u0000\\u0000\\u0000\\u0000\\u0001\\u0000' | DECIMAL | 2.56
          {'type':'fixed','name':'f','size':16,'logicalType':'uuid'} | '0123456789abcdef' | VARCHAR | 30313233-3435-3637-3839-616263646566
          {'type':'array','items':'int'} | [1] | BIGINT | invalid
          {'type':'map','values':'int'} | {'a':1} | VARCHAR | invalid
          """)
  void columnReadsAValueOfEachType(
      String type, String value, ColumnType columnType, String expected) throws IOException {
    String schema = formatRecordSchema(type);
    TestDecoder decoder = new TestDecoder(schema, createColumn("v", columnType));

    assertThat(decoder.decodeRecord(encodeJson(schema, "{'v':" + value + "}"))).isEqualTo(expected);
  }

  /** Stored views keep the earlier result, because a replay needs it (R1). */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'int','logicalType':'timestamp-millis' | 1799238000 | TIMESTAMP | 2027-01-06T12:20:00Z | 1970-01-21T19:47:18Z
          'long','logicalType':'date' | 1799238000000 | TIMESTAMP | 2027-01-06T12:20:00Z | invalid
          'long','logicalType':'time-millis' | 44400000 | VARCHAR | 44400000 | 12:20:00
          'int','logicalType':'time-micros' | 1000000 | VARCHAR | 1000000 | 00:00:01
          'bytes','logicalType':'decimal','scale':2 | 'a' | VARCHAR | YQ== | 0.97
          'bytes','logicalType':'decimal','precision':1,'scale':2 | 'a' | DECIMAL | invalid | 0.97
          'bytes','logicalType':'decimal','precision':9,'scale':'2' | 'a' | VARCHAR | YQ== | invalid
          'fixed','name':'f','size':1,'logicalType':'decimal','precision':3 | 'a' | VARCHAR | YQ== | 97
          'fixed','name':'f','size':1,'logicalType':'decimal','precision':2 | 'a' | VARCHAR | 97 | 97
          """)
  void invalidLogicalTypeIsIgnored(
      String type, String value, ColumnType columnType, String expected, String expectedUnderV4)
      throws IOException {
    String schema = formatRecordSchema("{'type':" + type + "}");
    byte[] record = encodeJson(schema, "{'v':" + value + "}");
    SourceColumn column = createColumn("v", columnType);

    assertThat(new TestDecoder(schema, column).decodeRecord(record)).isEqualTo(expected);
    assertThat(new TestDecoder(InputRules.V4, schema, column).decodeRecord(record))
        .isEqualTo(expectedUnderV4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'long' | 80 | the record ends inside a value at byte 6
          'long' | 0200 | more content after the value at byte 6
          'long' | ffffffffffffffffff02 | a long beyond 64 bits at byte 15
          'int' | 8080808010 | an int beyond 32 bits at byte 10
          'boolean' | 02 | a boolean other than 0 and 1 at byte 6
          'string' | 01 | a negative length at byte 6
          'string' | feffffffff0161 | the record ends inside a value at byte 11
          ['null','long'] | 04 | an index that the union or enum does not have at byte 6
          {'type':'array','items':'null'} | feffffffffffff7f00 | more values than the record's length permits at byte 13
          {'type':'array','items':'null'} | ffffffffffffffffff010000 | more values than the record's length permits at byte 16
          """)
  void malformedRecordIsRejectedWhetherOrNotItsFieldIsDeclared(
      String type, String hex, String reason) {
    for (String name : List.of("v", "other")) {
      TestDecoder decoder = new TestDecoder(formatRecordSchema(type), createColumn(name, BIGINT));

      assertThat(decoder.decodeRecord(addPrefix(HexFormat.of().parseHex(hex))))
          .isEqualTo("rejected: invalid Avro for schema id 258: " + reason);
    }
  }

  @Test
  void recordsThatAreNoAvroObjectsAreRejected() {
    TestDecoder decoder = new TestDecoder("'long'", createColumn("v", BIGINT));

    assertThat(decoder.decodeRecord(addPrefix(new byte[] {2})))
        .contains("not an Avro record or map");
    assertThat(decoder.decodeRecord(new byte[4]))
        .contains("does not start with a zero byte and a schema id");
    assertThat(decoder.decodeRecord("{\"v\":1}".getBytes(StandardCharsets.UTF_8)))
        .contains("does not start with a zero byte");
    assertThatThrownBy(() -> decoder.decodeRecord(new byte[6]))
        .hasMessage("schema id 0 has not been resolved");
  }

  @Test
  void invalidUtf8FailsOnlyItsColumn() {
    TestDecoder decoder =
        new TestDecoder(formatRecordSchema("'string'"), createColumn("v", VARCHAR));

    assertThat(decoder.decodeRecord(addPrefix(HexFormat.of().parseHex("14616161616161616161c3"))))
        .isEqualTo("invalid");
  }

  @Test
  void recursionIsBounded() {
    TestDecoder decoder =
        new TestDecoder(formatRecordSchema("['null','r']"), createColumn("v.v.n", BIGINT));
    byte[] chain = new byte[100_000];
    Arrays.fill(chain, (byte) 2);

    assertThat(decoder.decodeRecord(addPrefix(chain))).contains("nesting beyond 200 levels");
    assertThat(
            new TestDecoder(formatRecordSchema("'r'"), createColumn("n", BIGINT))
                .decodeRecord(PREFIX))
        .contains("nesting beyond 200 levels");
  }

  @Test
  void columnPrefersTheExactNameAndFollowsARenamedField() throws IOException {
    String schema =
        """
        {'type':'record','name':'r','fields':[{'name':'id','type':'int'},{'name':'ID','type':'int'},
          {'name':'total','aliases':['amount','id'],'type':'int'},{'name':'tags','type':{'type':'map','values':'string'}}]}
        """;
    TestDecoder decoder =
        new TestDecoder(
            schema,
            createColumn("id", BIGINT),
            createColumn("amount", DECIMAL),
            createColumn("total", BIGINT),
            createColumn("added", TIMESTAMP),
            createColumn("tags.os", VARCHAR));

    assertThat(
            decoder.decodeRecord(
                encodeJson(schema, "{'id':1,'ID':2,'total':3,'tags':{'x':'y','OS':'ios'}}")))
        .isEqualTo("1 3.00 3 NULL ios");
    assertThat(
            decoder.decodeRecord(
                encodeJson(schema, "{'id':1,'ID':2,'total':3,'tags':{'os':'linux','OS':'ios'}}")))
        .endsWith(" linux");
    assertThat(decoder.decodeRecord(encodeJson(schema, "{'id':1,'ID':2,'total':3,'tags':{}}")))
        .endsWith(" NULL");
  }

  @Test
  void arrayHasTheLimitOfJson() throws IOException {
    String schema = formatRecordSchema("{'type':'array','items':'null'}");
    TestDecoder decoder = new TestDecoder(schema, createArray("v", createColumn("n", BIGINT)));
    String elements = ",null".repeat(RecordLimits.MAX_ARRAY_LENGTH - 1);

    assertThat(decoder.decodeRecord(encodeJson(schema, "{'v':[null" + elements + "]}")))
        .hasSize(5 * RecordLimits.MAX_ARRAY_LENGTH + 1);
    assertThat(decoder.decodeRecord(encodeJson(schema, "{'v':[null,null" + elements + "]}")))
        .isEqualTo("invalid");
  }

  /** Each record is then damaged. If it remains valid, it must equal Apache Avro's reading. */
  @Test
  void randomRecordsReadLikeTheirJson() throws IOException {
    Schema schema = parseSchema(CART_SCHEMA);
    TestDecoder avro = new TestDecoder(CART_SCHEMA, CART_COLUMNS);
    TestDecoder json = new TestDecoder(null, CART_COLUMNS);
    Random random = new Random(1);
    int rejectedCount = 0;
    for (Object value : new RandomData(schema, 4000, 1)) {
      byte[] record = encodeValue(schema, value, random.nextBoolean());
      assertThat(avro.decodeRecord(record)).isEqualTo(json.decodeRecord(formatJson(value)));

      record[random.nextInt(PREFIX.length, record.length)] = (byte) random.nextInt(128);
      String columns = avro.decodeRecord(record);
      if (columns.startsWith("rejected")) {
        rejectedCount++;
      } else if (!columns.contains(DecodedColumns.INVALID)) {
        Object expected =
            new GenericDatumReader<>(schema)
                .read(
                    null,
                    DecoderFactory.get()
                        .binaryDecoder(record, PREFIX.length, record.length - PREFIX.length, null));
        assertThat(columns).isEqualTo(json.decodeRecord(formatJson(expected)));
      }
    }
    assertThat(rejectedCount).isBetween(400, 3600);
  }

  private static byte[] formatJson(Object value) {
    return GenericData.get().toString(value).getBytes(StandardCharsets.UTF_8);
  }

  private static SourceColumn createArray(String name, SourceColumn... elementColumns) {
    return new SourceColumn(
        name,
        ColumnType.ARRAY,
        true,
        createColumn(name, BIGINT).path(),
        0,
        0,
        List.of(elementColumns));
  }

  private static String formatRecordSchema(String fieldType) {
    return "{'type':'record','name':'r','fields':[{'name':'v','type':" + fieldType + "}]}";
  }

  private static Schema parseSchema(String schema) {
    return new Schema.Parser().parse(schema.replace('\'', '"'));
  }

  @Test
  void olderRecordTakesTheDefaultOfANewerSchema() throws IOException {
    String older = "{'type':'record','name':'r','fields':[{'name':'k','type':'string'}]}";
    String newer = older.replace("}]}", "},{'name':'quantity','type':'long','default':1}]}");
    TestDecoder decoder = new TestDecoder(older, createColumn("quantity", BIGINT));
    decoder.decoder.setSchemas(
        WriterSchemas.NONE
            .withSchema(SCHEMA_ID, WriterSchema.parseSchema(older.replace('\'', '"')))
            .withSchema(SCHEMA_ID + 1, WriterSchema.parseSchema(newer.replace('\'', '"'))));
    String quantity = decoder.decodeRecord(encodeJson(older, "{'k':'a'}"));

    expectFailure(
        "Avro defaults do not apply to older records",
        "but was",
        () -> assertThat(quantity).isEqualTo("1"));
  }

  private static byte[] encodeJson(String schemaText, String json) throws IOException {
    Schema schema = parseSchema(schemaText);
    Object value =
        new GenericDatumReader<>(schema)
            .read(null, DecoderFactory.get().jsonDecoder(schema, json.replace('\'', '"')));
    return encodeValue(schema, value, /* hasBlockSizes= */ false);
  }

  private static byte[] encodeValue(Schema schema, Object value, boolean hasBlockSizes)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Encoder encoder =
        hasBlockSizes
            ? new EncoderFactory().configureBlockSize(64).blockingBinaryEncoder(bytes, null)
            : EncoderFactory.get().binaryEncoder(bytes, null);
    new GenericDatumWriter<>(schema).write(value, encoder);
    encoder.flush();
    return addPrefix(bytes.toByteArray());
  }

  private static byte[] addPrefix(byte[] value) {
    byte[] record = Arrays.copyOf(PREFIX, PREFIX.length + value.length);
    System.arraycopy(value, 0, record, PREFIX.length, value.length);
    return record;
  }

  /** Formats all columns, with the elements of arrays. It reads JSON if it has no schema. */
  private static final class TestDecoder {
    private final List<SourceColumn> columns;
    private final RecordDecoder decoder;

    TestDecoder(String schema, SourceColumn... columns) {
      this(InputRules.V5, schema, columns);
    }

    TestDecoder(InputRules rules, String schema, SourceColumn... columns) {
      this.columns = List.of(columns);
      SourcePlan source = new SourcePlan("s", "k", "t", this.columns, false);
      decoder =
          new RecordDecoder(
              new JobPlan(
                  source.withSchemaRegistryUrl(schema == null ? null : "r"), List.of(), List.of()),
              rules);
      if (schema != null) {
        decoder.setSchemas(
            WriterSchemas.NONE.withSchema(
                SCHEMA_ID, WriterSchema.parseSchema(schema.replace('\'', '"'))));
      }
      IntStream.range(0, columns.length).forEach(decoder::getColumnValue);
    }

    String decodeRecord(byte[] record) {
      String reason = decoder.decodeRecord(record, 0, record.length);
      return reason != null ? "rejected: " + reason : formatColumns(decoder, columns);
    }

    private static String formatColumns(RecordDecoder decoder, List<SourceColumn> columns) {
      StringJoiner texts = new StringJoiner(" ");
      for (int index = 0; index < columns.size(); index++) {
        SourceColumn column = columns.get(index);
        Value value = decoder.getColumnValue(index);
        texts.add(
            value.array == null || value.isNull
                ? DecodedColumns.formatValue(column, value)
                : formatElements(column.elementColumns(), value));
      }
      return texts.toString();
    }

    private static String formatElements(List<SourceColumn> columns, Value value) {
      ElementDecoder elements = value.array.createDecoder();
      IntStream.range(0, columns.size()).forEach(elements.getColumns()::getColumnValue);
      StringJoiner texts = new StringJoiner(",", "[", "]");
      for (long subscript = 1; subscript <= value.number; subscript++) {
        assertThat(value.array.decodeElement(subscript, elements)).isNull();
        texts.add(formatColumns(elements.getColumns(), columns));
      }
      return texts.toString();
    }
  }
}
