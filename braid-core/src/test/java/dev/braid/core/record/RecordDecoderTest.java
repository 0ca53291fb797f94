package dev.braid.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.plan.SourcePlan;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Golden cases. Decoding is a stored format (R1): a change here changes what a replay counts. */
class RecordDecoderTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          VARCHAR | "s-42" | s-42 | s-42
          VARCHAR | "" | `` | ``
          VARCHAR | "\\u0073\\/\\"\\ud83d\\ude00é" | s/"😀é | s/"😀é
          VARCHAR | 42 | 42 | rejected
          VARCHAR | -0 | -0 | rejected
          VARCHAR | 123456789012345678901 | 123456789012345678901 | rejected
          VARCHAR | 42.0 | rejected | rejected
          VARCHAR | true | rejected | rejected
          VARCHAR | ["x"] | rejected | rejected
          VARCHAR | {"c":"x"} | rejected | rejected
          VARCHAR | null | NULL | NULL
          BIGINT | 9223372036854775807 | 9223372036854775807 | 9223372036854775807
          BIGINT | -9223372036854775808 | -9223372036854775808 | -9223372036854775808
          BIGINT | 9223372036854775808 | rejected | rejected
          BIGINT | -9223372036854775809 | rejected | rejected
          BIGINT | 18446744073709551617 | rejected | rejected
          BIGINT | "0042" | 42 | rejected
          BIGINT | "-5" | -5 | rejected
          BIGINT | "+5" | rejected | rejected
          BIGINT | " 5" | rejected | rejected
          BIGINT | "-" | rejected | rejected
          BIGINT | "" | rejected | rejected
          BIGINT | "٤٢" | rejected | rejected
          BIGINT | 1.0 | rejected | rejected
          BIGINT | 1e3 | rejected | rejected
          BOOLEAN | true | 1 | 1
          BOOLEAN | false | 0 | 0
          BOOLEAN | 1 | rejected | rejected
          BOOLEAN | "true" | rejected | rejected
          TIMESTAMP | -1 | -1 | -1
          TIMESTAMP | "2027-01-06T12:20:00.123Z" | 1799238000123 | 1799238000123
          TIMESTAMP | "2027-01-06 17:50:00,1239+0530" | 1799238000123 | 1799238000123
          TIMESTAMP | "2027-01-06t11:20-01" | 1799238000000 | 1799238000000
          TIMESTAMP | "2027-01-06T12:19:60" | 1799238000000 | 1799238000000
          TIMESTAMP | "20270106T122000Z" | 1799238000000 | 1799238000000
          TIMESTAMP | "2000-02-29" | 951782400000 | 951782400000
          TIMESTAMP | "2100-02-29" | rejected | rejected
          TIMESTAMP | "2027-00-06" | rejected | rejected
          TIMESTAMP | "2027-13-06" | rejected | rejected
          TIMESTAMP | "2027-01-06T24:00:00Z" | rejected | rejected
          TIMESTAMP | "2027-01-06T12:20:00." | rejected | rejected
          TIMESTAMP | "2027-01-06T12:20:00Z " | rejected | rejected
          TIMESTAMP | "20270106" | rejected | rejected
          TIMESTAMP | "1799238000123" | rejected | rejected
          TIMESTAMP | 1799238000.123 | rejected | rejected
          """)
  void fieldIsConvertedToItsColumnType(
      ColumnType type, String json, String expected, String expectedIfStrict) {
    byte[] record = ("{\"c\":" + json + "}").getBytes(UTF_8);
    String rejection = "^rejected: column c is " + type + ", but .*";

    assertThat(decodeColumn(type, true, false, record).replaceAll(rejection, "rejected"))
        .isEqualTo(expected);
    assertThat(decodeColumn(type, true, true, record).replaceAll(rejection, "rejected"))
        .isEqualTo(expectedIfStrict);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ` { "c" : "x" } ` | x
          `\uFEFF{"c":"x"}` | x
          {"\\u0063":"x"} | x
          {"c":[1],"c":"last"} | last
          {"c":"x","n":{"c":[{"c":1.5}]}} | x
          {"c":"x","c":null} | rejected: column c is NOT NULL, but its field is null
          {"n":{"c":"x"}} | rejected: column c is NOT NULL, but its field is missing
          `` | rejected: the record is empty
          ` ` | rejected: the record is not a JSON object
          [{"c":"x"}] | rejected: the record is not a JSON object
          {"c":"x"}{"c":"x"} | rejected: more content after the JSON object at byte 9
          {"c":"x",} | rejected: invalid JSON: expected a field name at byte 9
          {"c":"x","n":01} | rejected: invalid JSON: expected ',' or '}' at byte 14
          {"c":"x","n":NaN} | rejected: invalid JSON: expected a value at byte 13
          {"c":"x | rejected: invalid JSON: unterminated string at byte 7
          {"c":"\\x"} | rejected: invalid JSON: unknown escape at byte 6
          {"c":"\\ud83d"} | rejected: column c is VARCHAR, but got a string with an unpaired surrogate
          {"c":"x","n":"\\ude00"} | x
          """)
  void wholeRecordIsValidated(String record, String expected) {
    assertThat(decodeRequiredText(record)).isEqualTo(expected);
  }

  @Test
  void releasedRulesMatchNoFieldInAnotherLetterCase() {
    assertThat(decodeColumn(ColumnType.VARCHAR, false, false, "{\"C\":\"x\"}".getBytes(UTF_8)))
        .isEqualTo("rejected: column c is NOT NULL, but its field is missing");
  }

  @ParameterizedTest
  @CsvSource({"80", "c080", "e282", "eda080", "f4908080", "ff"})
  void invalidUtf8InAnUndeclaredFieldRejectsTheRecord(String hexadecimal) {
    byte[] record = HexFormat.of().parseHex("7b226e223a22" + hexadecimal + "227d");

    assertThat(decodeUnderAllRules(ColumnType.VARCHAR, true, false, record))
        .isEqualTo("rejected: invalid UTF-8 at byte 6");
  }

  @Test
  void integerOfAnyLengthReadsAsInBigInteger() {
    Random random = new Random(1);
    for (int index = 0; index < 20_000; index++) {
      BigInteger offset = new BigInteger(random.nextInt(90), random);
      BigInteger base = BigInteger.ONE.shiftLeft(63).multiply(BigInteger.valueOf(index % 3 - 1));
      BigInteger number = random.nextBoolean() ? base.add(offset) : base.subtract(offset);
      byte[] record = ("{\"c\":" + number + "}").getBytes(UTF_8);

      assertThat(decodeUnderAllRules(ColumnType.BIGINT, true, true, record))
          .isEqualTo(
              number.bitLength() < Long.SIZE
                  ? number.toString()
                  : "rejected: column c is BIGINT, but its value is not a 64-bit integer");
    }
  }

  @Test
  void nestingIsAcceptedUpToOneThousandLevels() {
    assertThat(decodeNestedArrays(999)).isEqualTo("x");
    assertThat(decodeNestedArrays(1000)).startsWith("rejected: nesting beyond 1000 levels");
  }

  @Test
  void recordIsAcceptedUpToSixteenMebibytes() {
    String record = "{\"c\":\"x\"}" + " ".repeat((16 << 20) - 9);

    assertThat(decodeRequiredText(record)).isEqualTo("x");
    assertThat(decodeRequiredText(record + " ")).endsWith("exceeds the limit of 16777216 bytes");
  }

  private static String decodeNestedArrays(int depth) {
    return decodeRequiredText("{\"c\":\"x\",\"n\":" + "[".repeat(depth) + "]".repeat(depth) + "}");
  }

  private static String decodeRequiredText(String record) {
    return decodeUnderAllRules(ColumnType.VARCHAR, false, false, record.getBytes(UTF_8));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    {"a":{"x":1,"b":{"c":"deep"},"d":"near"},"d":"top"} | deep near
    {"a":{"d":"near"},"c":"top"}                        | NULL near
    {"a":{"b":null}}                                    | NULL NULL
    {"other":{"a":{"d":"near"}}}                        | NULL NULL
    {"a":{"b":{"c":"first"}},"a":{"d":"last"}}          | NULL last
    {"a":{"b":{"c":"first"}},"a":null}                  | NULL NULL
    {"a":{"b":7},"a":{}}                                | NULL NULL
    {"a":[{"d":"near"}]}                                | column a.b.c needs an object in field 'a', but got an array
    {"a":{"b":"text"}}                                  | column a.b.c needs an object in field 'b', but got a string
    """)
  void nestedColumnsFollowTheirPaths(String record, String expected) {
    List<SourceColumn> columns =
        Stream.of(List.of("a", "b", "c"), List.of("a", "d"))
            .map(
                path ->
                    new SourceColumn(String.join(".", path), ColumnType.VARCHAR, true, path, 0, 0))
            .toList();
    RecordDecoder decoder =
        new RecordDecoder(
            new JobPlan(new SourcePlan("s", "k", "t", columns, false), List.of(), List.of()),
            InputRules.V1);
    List<Value> values = List.of(decoder.getColumnValue(0), decoder.getColumnValue(1));
    byte[] bytes = (record + " ".repeat(32)).getBytes(UTF_8);

    // The second pass uses the names that the first has learned.
    for (int pass = 0; pass < 2; pass++) {
      String reason = decoder.decodeRecord(bytes, 0, bytes.length);
      Stream<String> texts =
          values.stream()
              .map(
                  value ->
                      value.isNull
                          ? "NULL"
                          : new String(value.bytes, value.offset, value.length, UTF_8));
      assertThat(reason != null ? reason : texts.collect(Collectors.joining(" ")))
          .isEqualTo(expected);
    }
  }

  /** Asserts that the result is the same under the released and the current rules. */
  private static String decodeUnderAllRules(
      ColumnType type, boolean nullable, boolean strictTypes, byte[] record) {
    String result = decodeColumn(type, nullable, strictTypes, record, InputRules.V1);
    assertThat(decodeColumn(type, nullable, strictTypes, record, InputRules.V2)).isEqualTo(result);
    return result;
  }

  private static String decodeColumn(
      ColumnType type, boolean nullable, boolean strictTypes, byte[] record) {
    return decodeColumn(type, nullable, strictTypes, record, InputRules.V1);
  }

  private static String decodeColumn(
      ColumnType type, boolean nullable, boolean strictTypes, byte[] record, InputRules rules) {
    List<SourceColumn> columns = List.of(new SourceColumn("c", type, nullable));
    RecordDecoder decoder =
        new RecordDecoder(
            new JobPlan(new SourcePlan("s", "k", "t", columns, strictTypes), List.of(), List.of()),
            rules);
    Value value = decoder.getColumnValue(0);
    String reason = decoder.decodeRecord(record, 0, record.length);
    if (reason != null || value.isNull) {
      return reason != null ? "rejected: " + reason : "NULL";
    }
    return type == ColumnType.VARCHAR
        ? new String(value.bytes, value.offset, value.length, UTF_8)
        : Long.toString(value.number);
  }
}
