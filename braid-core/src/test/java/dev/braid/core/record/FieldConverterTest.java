package dev.braid.core.record;

import static dev.braid.core.record.DecodedColumns.INVALID;
import static dev.braid.core.record.DecodedColumns.createColumn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.TimestampUnit;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Golden values of the input rules. A change here changes what a replay counts. */
class FieldConverterTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BIGINT | 2.0 | 2
          BIGINT | -1.0E7 | -10000000
          BIGINT | 1200e-2 | 12
          BIGINT | -0.0 | 0
          BIGINT | 9.223372036854775807e18 | 9223372036854775807
          BIGINT | 9.223372036854775808e18 | invalid
          BIGINT | 1998.9999999999998 | 1999
          BIGINT | 2.5 | invalid
          BIGINT | 2.000001 | invalid
          BIGINT | 1e999999999999 | invalid
          BIGINT | 1.23456789012345e-999999999999 | invalid
          BIGINT | 1.23456789012345e-999999999 | invalid
          DECIMAL | 3.3000000000000003 | 3.30
          DECIMAL | -0.7999999999999999 | -0.80
          DECIMAL | 99.9999999999986 | 100.00
          DECIMAL | 0.09999999997671694 | 0.10
          DECIMAL | 5.551115123125783e-17 | 0.00
          DECIMAL | 1234567890.1200001 | 1234567890.12
          DECIMAL | 19.989999771118164 | 19.99
          DECIMAL | 0.1000000000000000055511151231257827 | 0.10
          DECIMAL | 0.004 | invalid
          DECIMAL | 0.004000000000000001 | invalid
          DECIMAL | 1e-18 | invalid
          DECIMAL | 1.0000000001 | invalid
          DECIMAL | 0.3333333333333333 | invalid
          DECIMAL | 99999999999999.004 | invalid
          DECIMAL | 1234567890.1201 | invalid
          DECIMAL | 9999999999999999.999999999999 | invalid
          TIMESTAMP | 1799236800 | 2027-01-06T12:00:00Z
          TIMESTAMP | 1799236800.25 | 2027-01-06T12:00:00.250Z
          TIMESTAMP | 1799236800123 | 2027-01-06T12:00:00.123Z
          TIMESTAMP | 1799236800123.9 | 2027-01-06T12:00:00.123Z
          TIMESTAMP | 1799236800123999 | 2027-01-06T12:00:00.123Z
          TIMESTAMP | 1799236800123999999 | 2027-01-06T12:00:00.123Z
          TIMESTAMP | 1.7992368E9 | 2027-01-06T12:00:00Z
          TIMESTAMP | 946684799 | 1970-01-11T22:58:04.799Z
          TIMESTAMP | 946684800 | 2000-01-01T00:00:00Z
          TIMESTAMP | 4102444799 | 2099-12-31T23:59:59Z
          TIMESTAMP | 4102444800 | 1970-02-17T11:34:04.800Z
          TIMESTAMP | 5000 | 1970-01-01T00:00:05Z
          TIMESTAMP | -1.25 | 1969-12-31T23:59:59.998Z
          TIMESTAMP | 1e19 | invalid
          VARCHAR | 42.0 | invalid
          BOOLEAN | 1 | invalid
          """)
  void numberIsConvertedWithAndWithoutStrictTypes(ColumnType type, String json, String expected) {
    DecodedColumns lenient =
        new DecodedColumns(InputRules.V3, false, null, createColumn("c", type));
    DecodedColumns strict = new DecodedColumns(InputRules.V3, true, null, createColumn("c", type));

    assertThat(lenient.decodeRecord("{'c':" + json + "}")).isEqualTo(expected);
    assertThat(
            strict.decodeRecord("{'c':" + json + "}").replaceAll("rejected: column c.*", INVALID))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "BIGINT, 2.0, 2",
    "BIGINT, +5, 5",
    "DECIMAL, 3.3000000000000003, 3.30",
    "TIMESTAMP, 1799236800000, 2027-01-06T12:00:00Z",
    "TIMESTAMP, 1799236800.5, 2027-01-06T12:00:00.500Z"
  })
  void numberInAStringIsConvertedUnlessTypesAreStrict(
      ColumnType type, String text, String expected) {
    DecodedColumns strict = new DecodedColumns(true, null, createColumn("c", type));

    assertThat(decodeValue(type, "'" + text + "'")).isEqualTo(expected);
    assertThat(strict.decodeRecord("{'c':'" + text + "'}")).startsWith("rejected: column c is");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-06T12:00:00Z",
        " 2027-01-06T12:00:00Z ",
        "2027-01-06 12:00:00 UTC",
        "2027-01-06 12:00:00.000123 Z",
        "2027-01-06 13:00:00 +0100",
        "2027-01-06 13:00:00 +01:00",
        "2027-01-06 13:00 UTC+1",
        "2027-01-06 17:30 GMT+5:30",
        "2027-01-06 13:00:00 +0100 CET",
        "2027-01-06T13:00:00+01:00[Europe/Paris]",
        "2027-01-06T12:00Z[UTC]",
        "2027/01/06 12:00:00",
        "2027.1.6 12:00",
        "2027-01-06 7:00 AM -05",
        "2027-01-07 12:00am +12",
        "20270106120000",
        "Wed, 06 Jan 2027 12:00:00 GMT",
        "6 January 2027 12:00",
        "06-JAN-2027 12:00:00",
        "06/Jan/2027:04:00:00 -0800",
        "Jan 6, 2027, 12:00:00\u202FPM",
        "Wednesday, January 6, 2027 at 12:00 PM",
        "Wed Jan 06 2027 13:00:00 GMT+0100 (Central European Standard Time)",
        "Wed Jan  6 12:00:00 2027",
        "Wed Jan 06 12:00:00 UTC 2027",
        "Wed Jan 06 12:00:00 +0000 2027"
      })
  void usualSpellingOfATimeIsAccepted(String text) {
    assertThat(decodeValue(ColumnType.TIMESTAMP, "'" + text + "'"))
        .isEqualTo("2027-01-06T12:00:00Z");
  }

  @ParameterizedTest
  @CsvSource({
    "01/06/2027, ambiguous",
    "13/06/2027 12:00, ambiguous",
    "6.1.27, ambiguous",
    "2027-01-06 12:00:00 CST, numeric offset",
    "2027-01-06T12:00:00[Europe/Paris], numeric offset",
    "2027/02/30, not a valid time",
    "2027/13/01, not a valid time",
    "2027-01-06 13:00 PM, not a valid time",
    "06 Jan 27, not a valid time",
    "12:00:00, not a valid time",
    "2027, a date or an epoch number",
    "202701061200, a date or an epoch number",
    "'', not a valid time"
  })
  void ambiguousOrImpossibleTimeIsInvalid(String text, String expectedCause) {
    DecodedColumns columns = new DecodedColumns(createColumn("c", ColumnType.TIMESTAMP));

    assertThat(columns.decodeRecord("{'c':'" + text + "'}")).isEqualTo(INVALID);
    assertThat(columns.getFailure(0)).contains(expectedCause);
  }

  @ParameterizedTest
  @CsvSource({
    "SECONDS, 60.5, 1970-01-01T00:01:00.500Z",
    "SECONDS, \"60\", 1970-01-01T00:01:00Z",
    "SECONDS, 9223372036854775807, invalid",
    "MILLISECONDS, 1799236800, 1970-01-21T19:47:16.800Z",
    "SECONDS, \"20270106122000\", 2027-01-06T12:20:00Z",
    "MILLISECONDS, \"20270106122000\", 2027-01-06T12:20:00Z",
    "MILLISECONDS, \"20270106\", 1970-01-01T05:37:50.106Z",
    "MICROSECONDS, \"20270106122000\", 1970-08-23T14:35:06.122Z",
    "MICROSECONDS, -1, 1969-12-31T23:59:59.999Z",
    "NANOSECONDS, 1799236800000, 1970-01-01T00:29:59.236Z"
  })
  void statedUnitReplacesTheDetection(TimestampUnit unit, String json, String expected) {
    DecodedColumns columns =
        new DecodedColumns(InputRules.V3, false, unit, createColumn("c", ColumnType.TIMESTAMP));

    assertThat(columns.decodeRecord("{'c':" + json + "}")).isEqualTo(expected);
  }

  @Test
  void totalOfDoublesReadsAsTheExactTotalButAThirdDigitNeverDisappears() {
    DecodedColumns columns = new DecodedColumns(createColumn("c", ColumnType.DECIMAL));
    Random random = new Random(1);
    for (int order = 0; order < 20_000; order++) {
      long totalCents = 0;
      double total = 0;
      for (int itemCount = 1 + random.nextInt(20); itemCount > 0; itemCount--) {
        int cents = random.nextInt(100_000);
        int quantity = random.nextInt(12) - 2;
        totalCents += (long) cents * quantity;
        total += cents / 100.0 * quantity;
      }
      double totalWithFee = total + (1 + random.nextInt(9)) / 1000.0;

      assertThat(columns.decodeOnce("{'c':" + total + "}"))
          .as("%s", total)
          .isEqualTo(BigDecimal.valueOf(totalCents, 2).toPlainString());
      assertThat(columns.decodeOnce("{'c':" + totalWithFee + "}")).isEqualTo(INVALID);
    }
  }

  @ParameterizedTest
  @CsvSource({",", "SECONDS,", "MILLISECONDS,", "MICROSECONDS,", "NANOSECONDS,"})
  void compactDateIsNeverAnEpochNumberInANewView(TimestampUnit unit) {
    DecodedColumns columns =
        new DecodedColumns(false, unit, createColumn("c", ColumnType.TIMESTAMP));

    assertThat(columns.decodeRecord("{'c':'20270106'}")).isEqualTo("2027-01-06T00:00:00Z");
    assertThat(columns.decodeRecord("{'c':'20270106122000'}")).isEqualTo("2027-01-06T12:20:00Z");
    assertThat(columns.decodeRecord("{'c':'20270106122000.5'}"))
        .isEqualTo("2027-01-06T12:20:00.500Z");
    assertThat(columns.decodeRecord("{'c':20270106}"))
        .isEqualTo(unit == null ? "2027-01-06T00:00:00Z" : INVALID);
    assertThat(columns.decodeRecord("{'c':20270106122000}"))
        .isEqualTo(unit == null ? "2027-01-06T12:20:00Z" : INVALID);
    for (String text : List.of("2027", "202701", "20270230", "202701061220", "20270106122000123")) {
      assertThat(columns.decodeRecord("{'c':'" + text + "'}")).as(text).isEqualTo(INVALID);
    }
  }

  @ParameterizedTest
  @CsvSource({
    ", 946684799, invalid",
    ", 946684800, 2000-01-01T00:00:00Z",
    ", 1000000000, 2001-09-09T01:46:40Z",
    ", 1799236800.25, 2027-01-06T12:00:00.250Z",
    ", 1799236800123999, 2027-01-06T12:00:00.123Z",
    ", 4102444800, invalid",
    ", 5000, invalid",
    ", -86400, invalid",
    ", 0, 1970-01-01T00:00:00Z",
    ", 631152000000, 1990-01-01T00:00:00Z",
    ", -315619200000, 1960-01-01T00:00:00Z",
    ", 631152000000000, invalid",
    "MILLISECONDS, 1000000000, 1970-01-12T13:46:40Z",
    "MILLISECONDS, 2027, 1970-01-01T00:00:02.027Z",
    "SECONDS, 946684799, 1999-12-31T23:59:59Z",
    "SECONDS, \"60\", 1970-01-01T00:01:00Z",
    "SECONDS, 2027010612, 2034-03-26T18:30:12Z",
    "SECONDS, 9223372036854775807, invalid"
  })
  void newViewReadsATimeOf1970OnlyWithAStatedUnit(
      TimestampUnit unit, String json, String expected) {
    DecodedColumns columns =
        new DecodedColumns(false, unit, createColumn("c", ColumnType.TIMESTAMP));

    assertThat(columns.decodeRecord("{'c':" + json + "}")).isEqualTo(expected);
  }

  private static String decodeValue(ColumnType type, String json) {
    return new DecodedColumns(createColumn("c", type)).decodeRecord("{'c':" + json + "}");
  }
}
