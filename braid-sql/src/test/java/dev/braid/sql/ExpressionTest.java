package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What Braid defines for itself, and {@link PostgresComparisonTest} therefore cannot check. */
class ExpressionTest {
  private static final String COLUMNS =
      "k VARCHAR, n BIGINT, zero BIGINT, p DECIMAL(18, 2), t TIMESTAMP, r ROW(s ROW(x BIGINT))";
  private static final String RECORD =
      """
      {"k":"x","n":9223372036854775807,"zero":0,"p":19.9,"t":1799238000123,"r":{"s":{"x":4}}}""";

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          p ; 19.90
          -p / 3 ; -6.633333
          p * 0.001 ; 0.01990
          s.r.s.x + r.s.x ; 8
          n * n / n ; 9223372036854775807
          -n - 1 ; -9223372036854775808
          n + 1 > n ; true
          ROUND(n / 7.0 , -18) ; 1000000000000000000
          ROUND(4999999 / 10000000.0) ; 0
          CAST(n * 10 AS VARCHAR) ; "92233720368547758070"
          CAST(t AS VARCHAR) ; "2027-01-06T12:20:00.123Z"
          CAST(t AS BIGINT) ; 1799238000123
          CAST(' 2027-01-06 ' AS TIMESTAMP) ; 1799193600000
          CAST(zero + 1799238000 AS TIMESTAMP) ; 1799238000000
          CAST(zero + 1799238000123456 AS TIMESTAMP) ; 1799238000123
          CAST(zero + 631152000000 AS TIMESTAMP) ; 631152000000
          CAST(zero + 20270106 AS TIMESTAMP) ; 1799193600000
          CAST(TRUNC(zero + 1799238000123456, -3) AS TIMESTAMP) ; 1799238000123
          CAST(ROUND(zero + 1799238123, -3) AS TIMESTAMP) ; 1799238000000
          CAST((zero + 1799238) * 1000 AS TIMESTAMP) ; 1799238000
          CAST(1799238000 AS TIMESTAMP) ; 1799238000
          CAST('TRUE' AS BOOLEAN) ; true
          UPPER('éжɤ') ; "ÉЖɤ"
          CASE WHEN zero <> 0 THEN n / zero ELSE 5 END ; 5
          COALESCE(zero, n / zero) ; 0
          n / zero = 1 AND zero <> 0 ; false
          n / zero = 1 OR zero = 0 ; true
          """)
  void expressionHasItsValue(String expression, String json) throws Exception {
    LocalView view = new LocalView(COLUMNS, "SELECT " + expression + " AS c FROM s GROUP BY c");

    assertThat(view.addRecord(RECORD)).isNull();
    assertThat(view.takeRows()).containsExactly("{\"c\":" + json + ",\"version\":1}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          SUM(n + 1) ; TRUE ; a number exceeds 64 bits
          MIN((-n - 1) / -1) ; TRUE ; a number exceeds 64 bits
          MAX(ABS(-n - 1)) ; TRUE ; a number exceeds 64 bits
          LATEST(k, n + 1) ; TRUE ; a number exceeds 64 bits
          APPROX_COUNT_DISTINCT(n * 2) ; TRUE ; a number exceeds 64 bits
          COUNT(COALESCE(n / zero, 0)) ; TRUE ; division by zero
          COUNT(*) FILTER (WHERE n % zero = 0) ; TRUE ; division by zero
          COUNT(*) ; (n / zero) IS NULL ; division by zero
          COUNT(*) ; zero = 0 AND n / zero = 1 ; division by zero
          MAX(CAST(k AS BIGINT)) ; TRUE ; not a 64-bit integer
          MAX(CAST(p AS DECIMAL(2, 1))) ; TRUE ; more digits than the DECIMAL type
          MAX(EXTRACT(YEAR FROM CAST(n / 1000 * 1000 AS TIMESTAMP))) ; TRUE ; outside the years 1 to 9999
          MAX(CAST(zero + 5 AS TIMESTAMP)) ; TRUE ; not a time of the years 2000 to 2099
          MAX(CAST(n * n AS TIMESTAMP)) ; TRUE ; not a time of the years 2000 to 2099
          """)
  void failureRejectsTheRecord(String aggregate, String condition, String reason) throws Exception {
    LocalView view =
        new LocalView(
            COLUMNS, "SELECT %s AS c FROM s WHERE %s GROUP BY k".formatted(aggregate, condition));

    assertThat(view.addRecord(RECORD)).startsWith("in view v: ").contains(reason);
    assertThat(view.takeRows()).isEmpty();
    assertThat(view.addRecord("{}")).isNull();
  }

  @Test
  void failureBehindAFilterRejectsNothing() throws Exception {
    String query = "SELECT SUM(n / zero) FILTER (WHERE zero <> 0) AS c FROM s GROUP BY k";
    assertThat(runQuery(query, RECORD)).containsExactly("{\"c\":null,\"version\":1}");
    assertThat(runQuery("SELECT SUM(n / zero) FROM s WHERE zero <> 0 GROUP BY 1 / zero", RECORD))
        .isEmpty();
  }

  @Test
  void sumsAndTheirExpressionsAreExactBeyond64Bits() throws Exception {
    String record = "{\"n\":9223372036854775807,\"p\":-9999999999999999.99}";
    String query = "SELECT SUM(p), AVG(n), CAST(SUM(n) AS BIGINT) + 1 AS c FROM s GROUP BY k";

    assertThat(runQuery(query, Collections.nCopies(100, record).toArray(String[]::new)))
        .containsExactly(
            "{\"sum\":-999999999999999999.00,\"avg\":9223372036854775807.000000,"
                + "\"c\":922337203685477580701,\"version\":100}");
  }

  @Test
  void outputCanUseTheKeyAndIsNullWhereItFails() throws Exception {
    String query =
        "SELECT r.s.x, p * COUNT(*) AS a, MAX(k) = 'x' AS b, 1 / SUM(zero) AS c FROM s GROUP BY r.s.x, p, 'x'";

    assertThat(runQuery(query, RECORD, RECORD))
        .containsExactly("{\"x\":4,\"a\":39.80,\"b\":true,\"c\":null,\"version\":2}");
  }

  @Test
  void latestTakesTheGreatestValueOfTheLatestTimeAndSkipsNull() throws Exception {
    List<String> rows =
        runQuery(
            "SELECT LATEST(k, t) AS a, LATEST(n, t) AS b, MIN(k), MAX(n) FROM s GROUP BY zero",
            "{\"t\":\"1969-12-31T23:59:59.995\",\"k\":\"z\",\"n\":-1}",
            "{\"t\":\"1970-01-01T00:00:00.007\",\"k\":\"\",\"n\":-2}",
            "{\"t\":\"1970-01-01T00:00:00.007\",\"k\":\"b\",\"n\":-3}",
            "{\"t\":\"1970-01-01T00:00:00.008\"}",
            "{\"k\":\"zz\",\"n\":-9223372036854775808}");

    assertThat(rows)
        .containsExactly("{\"a\":\"b\",\"b\":-2,\"min\":\"\",\"max\":-1,\"version\":5}");
  }

  @Test
  void textBeyondALimitRejectsTheRecord() throws Exception {
    LocalView stored = new LocalView(COLUMNS, "SELECT MAX(k) FROM s GROUP BY n");
    LocalView computed =
        new LocalView(COLUMNS, "SELECT COUNT(REPLACE(k, 'x', k)) FROM s GROUP BY n");

    assertThat(stored.addRecord(createTextRecord(16 << 10))).isNull();
    assertThat(stored.addRecord(createTextRecord((16 << 10) + 1))).contains("limit of 16384 bytes");
    assertThat(computed.addRecord(createTextRecord(1024))).isNull();
    assertThat(computed.addRecord(createTextRecord(1 << 20))).contains("limit of 1048576 bytes");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          1.500 ; 1.50
          "-.5" ; -0.50
          15E-2 ; 0.15
          -0.0 ; 0.00
          0e999999999999 ; 0.00
          1.005 ;
          1e16 ;
          1e-999999999999 ;
          "1,5" ;
          "" ;
          true ;
          """)
  void decimalColumnAcceptsOnlyWhatItHoldsExactly(String field, String expected) throws Exception {
    LocalView view = new LocalView(COLUMNS, "SELECT p FROM s GROUP BY p");

    String reason = view.addRecord("{\"p\":" + field + "}");

    if (expected == null) {
      assertThat(reason).startsWith("in view v: column p is DECIMAL");
    } else {
      assertThat(view.takeRows()).containsExactly("{\"p\":" + expected + ",\"version\":1}");
    }
  }

  private static String createTextRecord(int length) {
    return "{\"k\":\"" + "x".repeat(length) + "\"}";
  }

  private static List<String> runQuery(String query, String... records) throws Exception {
    LocalView view = new LocalView(COLUMNS, query);
    for (String record : records) {
      assertThat(view.addRecord(record)).isNull();
    }
    return view.takeRows();
  }
}
