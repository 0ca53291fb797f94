package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.TimestampUnit;
import dev.braid.core.plan.ViewPlan;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NamesAndTypesTest {
  private static final String COUNT_QUERY = "SELECT c, COUNT(*) AS n FROM s GROUP BY c";

  @Test
  void everyKeywordOfTheParserCanNameAColumnExceptTheDocumentedOnes() throws JobFileException {
    Set<String> words =
        new TreeSet<>(
            List.of(
                "year month day hour minute second date time timestamp text number value offset"
                    .split(" ", -1)));
    for (Field constant : CCJSqlParserConstants.class.getFields()) {
      if (constant.getName().startsWith("K_")) {
        words.add(constant.getName().substring(2).toLowerCase(Locale.ROOT));
      }
    }
    words.removeAll(Set.of("null", "true", "false"));
    List<Object> expected = describeViewOverColumn("plain");
    List<String> refusedWords = new ArrayList<>();

    for (String word : words) {
      try {
        assertThat(describeViewOverColumn(word)).as(word).isEqualTo(expected);
      } catch (JobFileException refusal) {
        refusedWords.add(word);
      }
    }

    assertThat(words).hasSizeGreaterThan(300);
    assertThat(refusedWords).isSubsetOf("case", "distinct", "not", "select", "when");
  }

  @Test
  void keywordsKeepTheirMeaningBesideColumnsOfTheSameName() throws Exception {
    LocalView view =
        new LocalView(
            "year BIGINT, day BIGINT, timestamp TIMESTAMP, interval BIGINT, end BIGINT, order ROW(from VARCHAR)",
            """
            SELECT EXTRACT(YEAR FROM timestamp + INTERVAL '1' DAY) - year AS month, order.from,
                   SUM(CASE WHEN timestamp > TIMESTAMP '2020-01-01' THEN day + interval ELSE end END) AS total
            FROM s GROUP BY month, order.from
            """);

    view.addRecord(
        """
        {"year":2000,"day":6,"timestamp":"2026-12-31","interval":1,"order":{"from":"a"}}""");

    assertThat(view.takeRows())
        .containsExactly("{\"month\":27,\"from\":\"a\",\"total\":7,\"version\":1}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          VARCHAR(255)                      | VARCHAR
          varchar(2147483647)               | VARCHAR
          CHAR(2)                           | VARCHAR
          CHARACTER VARYING(40)             | VARCHAR
          NVARCHAR(MAX)                     | VARCHAR
          SMALLINT                          | BIGINT
          TINYINT                           | BIGINT
          INT(11) UNSIGNED                  | BIGINT
          int8                              | BIGINT
          BOOL                              | BOOLEAN
          DEC(12, 2)                        | DECIMAL(12, 2)
          TIMESTAMP(3)                      | TIMESTAMP
          TIMESTAMP(0)                      | TIMESTAMP
          TIMESTAMP_LTZ(3)                  | TIMESTAMP
          timestamptz                       | TIMESTAMP
          DATETIME(6)                       | TIMESTAMP
          timestamp with time zone          | TIMESTAMP
          TIMESTAMP(6) WITHOUT TIME ZONE    | TIMESTAMP
          TIMESTAMP(3) WITH LOCAL TIME ZONE | TIMESTAMP
          """)
  void typeNameOfAnotherDialectGivesTheSamePlan(String type, String expectedType)
      throws JobFileException {
    assertThat(compileJob("c " + type + " NOT NULL", "", COUNT_QUERY))
        .isEqualTo(compileJob("c " + expectedType + " NOT NULL", "", COUNT_QUERY));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CAST(c AS VARCHAR(4))                     | "2027"
          c::CHARACTER VARYING(7)                   | "2027/01"
          CAST(LEFT(c, 4) AS SMALLINT)              | 2027
          CAST(c AS TIMESTAMP(3))                   | 1799236800567
          CAST(c AS TIMESTAMP WITH TIME ZONE)       | 1799236800567
          CAST(c AS TIMESTAMP(1))                   | 1799236800600
          CAST(c AS TIMESTAMP(0))                   | 1799236801000
          """)
  void castAppliesTheLengthOrPrecisionOfItsType(String cast, String expectedJson) throws Exception {
    LocalView view = new LocalView("c VARCHAR(2)", "SELECT " + cast + " AS x FROM s GROUP BY 1");

    assertThat(view.addRecord("{\"c\":\"2027/01/06 12:00:00.567\"}")).isNull();

    assertThat(view.takeRows()).containsExactly("{\"x\":" + expectedJson + ",\"version\":1}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"seconds", "milliseconds", "microseconds", "NANOSECONDS"})
  void sourceCanStateTheUnitOfEpochNumbers(String unit) throws JobFileException {
    JobPlan plan = compileJob("c TIMESTAMP", ", timestamp_unit = '" + unit + "'", COUNT_QUERY);

    assertThat(plan.source().timestampUnit())
        .isEqualTo(TimestampUnit.valueOf(unit.toUpperCase(Locale.ROOT)));
  }

  private static List<Object> describeViewOverColumn(String name) throws JobFileException {
    String query =
        """
        SELECT @ AS k, SUM(@ * 2) FILTER (WHERE @ > 0 AND s.@ IN (1, @)) AS total,
               MAX(CASE WHEN @ IS NULL THEN @ ELSE CAST(@ AS BIGINT) END) AS highest
        FROM s WHERE @ BETWEEN 1 AND @ GROUP BY @
        """;
    ViewPlan view = compileJob(name + " BIGINT", "", query.replace("@", name)).views().get(0);
    return Arrays.asList(view.filter(), view.listKeyInputs(), view.aggregates());
  }

  private static JobPlan compileJob(String columns, String options, String query)
      throws JobFileException {
    return JobCompiler.compileJob(
        "CREATE SOURCE s (%s) WITH (bootstrap_servers = 'h:1', topic = 't'%s); CREATE MATERIALIZED VIEW v AS %s"
            .formatted(columns, options, query),
        Map.of());
  }
}
