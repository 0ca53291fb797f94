package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlinkDialectTest {
  private static final String COLUMNS =
      "k STRING, n BIGINT, r ROW<a INT, b INT>, lines ARRAY<ROW<qty INT, t TIMESTAMP>>, ts AS TO_TIMESTAMP_LTZ(n, 0), half AS 2 / n";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'earliest-offset' | earliest",
        "'latest-offset' | latest",
        "'timestamp', 'scan.startup.timestamp-millis' = '86400000' | 1970-01-02"
      })
  void pastedTableHasThePlanOfASource(String mode, String start) throws Exception {
    String view = "CREATE MATERIALIZED VIEW v AS SELECT watermark FROM s GROUP BY 1";
    String table =
        """
        CREATE TABLE IF NOT EXISTS s ( -- it's pasted
          watermark STRING COMMENT 'key') COMMENT 'events' /* " */
        WITH ('connector' = 'kafka', 'topic' = 't', 'properties.bootstrap.servers' = 'h:1', 'properties.group.id' = 'g',
          'value.format' = 'json', 'json.ignore-parse-errors' = 'true', 'scan.startup.mode' = %s);
        """
            .formatted(mode);
    String source =
        "CREATE SOURCE s (watermark VARCHAR) WITH (bootstrap_servers = 'h:1', topic = 't', start_from = '%s');"
            .formatted(start);

    assertThat(JobCompiler.compileJob((table + view).replace(' ', '\u00A0'), Map.of()))
        .isEqualTo(JobCompiler.compileJob(source + view, Map.of()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          IF(n > 0, 1, 2.5) | 1.0
          IF(r.a > 0, 1 / (n - n), 2) | 2
          IFNULL(r.a, 7) | 7
          IFNULL(TRY_CAST(k AS INT), -1) | -1
          TRY_CAST(n AS DECIMAL(4, 1)) | null
          TRY_CAST('12' AS INT) | 12
          ts | 1799238007000
          DATE_FORMAT(ts, 'dd.MM.yy HH:mm:ss.SSS') | "06.01.27 12:20:07.000"
          DATE_FORMAT(ts, 'yyyyMMdd''T''HH') | "20270106T12"
          DATE_FORMAT(lines[1].t, 'yyyy-') | null
          'a\u00A0b' = 'a b' | false
          """)
  void expressionHasItsValue(String expression, String expected) throws Exception {
    LocalView view = new LocalView(COLUMNS, "SELECT " + expression + " AS c FROM s GROUP BY 1");

    assertThat(view.addRecord("{\"k\":\"x\",\"n\":1799238007}")).isNull();

    assertThat(view.takeRows()).containsExactly("{\"c\":" + expected + ",\"version\":1}");
  }

  @Test
  void tryCastDoesNotHideAFailureOfItsOperand() throws Exception {
    LocalView view = new LocalView(COLUMNS, "SELECT TRY_CAST(half AS TEXT) AS c FROM s GROUP BY 1");

    assertThat(view.addRecord("{\"n\":0}")).contains("division by zero");
    assertThat(view.addRecord("{\"n\":\"x\"}")).contains("column n is BIGINT");
  }

  @Test
  void plainViewsPassOnTheirColumnsJoinsAndFilters() throws Exception {
    String views =
        """
        CREATE VIEW sold AS SELECT k AS shop, s.r AS pair, half, l.* FROM s, UNNEST(lines) l WHERE k <> 'test';
        CREATE TEMPORARY VIEW doubled AS SELECT *, qty * 2 AS amount FROM sold WHERE half > 0;
        """;
    LocalView view =
        new LocalView(
            COLUMNS,
            views,
            "SELECT d.shop, pair.b, window_start, SUM(amount) FROM TUMBLE(doubled, t, INTERVAL '1' DAY) d GROUP BY 1, 2, 3",
            null);
    String lines = "\"lines\":[{\"qty\":1,\"t\":\"1970-01-02\"},{\"qty\":4,\"t\":\"1970-01-02\"}]}";

    for (String fields :
        List.of(
            "\"k\":\"a\",\"n\":1,\"r\":{\"b\":5},",
            "\"k\":\"a\",\"n\":3,",
            "\"k\":\"test\",\"n\":1,",
            "\"n\":0,")) {
      assertThat(view.addRecord("{" + fields + lines)).isNull();
    }

    assertThat(view.takeRows())
        .containsExactly(
            "{\"shop\":\"a\",\"b\":5,\"window_start\":86400000,\"sum\":10,\"version\":2}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT k FROM s GROUP BY k | need CREATE MATERIALIZED VIEW
          SELECT missing FROM s | has no column 'missing'
          SELECT k FROM p | from an earlier plain view
          SELECT n + 1 FROM s | needs a name
          SELECT *, k FROM s | 'k' is used twice
          SELECT x.* FROM s | is not supported
          SELECT * EXCEPT (k) FROM s | is not supported
          SELECT k FROM s; CREATE VIEW q AS SELECT n FROM p | view p has no column 'n'
          SELECT t FROM s, UNNEST(lines); CREATE MATERIALIZED VIEW w WITH (retention = '1 day') AS SELECT COUNT(*) FROM TUMBLE(p, t, INTERVAL '1' DAY) GROUP BY window_start | must belong to the record
          """)
  void wrongPlainViewIsRefused(String query, String expectedReason) {
    assertThatThrownBy(
            () ->
                new LocalView(
                    COLUMNS, "CREATE VIEW p AS " + query + ";", "SELECT k FROM s GROUP BY k", null))
        .isInstanceOf(JobFileException.class)
        .hasMessageContaining(expectedReason);
  }

  @ParameterizedTest
  @CsvSource({"n + n, too complex", "n + 1 + 1 + 1, nested deeper than 64"})
  void chainOfPlainViewsCannotGrowWithoutBound(String expression, String expectedReason) {
    String views =
        IntStream.range(0, 60)
            .mapToObj(
                index ->
                    "CREATE VIEW p%s AS SELECT %s AS n FROM %s;"
                        .formatted(index, expression, index == 0 ? "s" : "p" + (index - 1)))
            .collect(Collectors.joining());

    assertThatThrownBy(() -> new LocalView(COLUMNS, views, "SELECT n FROM p59 GROUP BY n", null))
        .hasMessageContaining(expectedReason);
  }

  @Test
  void columnsInsideAnArrayCountTowardTheLimit() {
    String fields =
        IntStream.range(0, 1025)
            .mapToObj(index -> "c" + index + " INT")
            .collect(Collectors.joining(","));

    assertThatThrownBy(() -> new LocalView("a ARRAY<ROW<" + fields + ">>", ""))
        .hasMessageContaining("at most 1024 columns");
  }
}
