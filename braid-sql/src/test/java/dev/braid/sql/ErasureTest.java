package dev.braid.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.RecordEvaluator;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ErasureTest {
  private static final String SOURCE =
      """
      CREATE SOURCE s (ts TIMESTAMP, k VARCHAR NOT NULL, year BIGINT, tags ARRAY<VARCHAR>)
      WITH (bootstrap_servers = 'h:1', topic = 't');
      CREATE MATERIALIZED VIEW other AS SELECT k, COUNT(*) AS n FROM s GROUP BY k;
      """;
  private static final String QUERY = "SELECT k, COUNT(*) FROM s GROUP BY k";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          delete_when = year > 0 | | a condition in single quotes
          delete_when = '' | | in delete_when: expected an expression
          delete_when = 'year >' | | in delete_when: syntax error
          delete_when = 'year > 0; DROP' | | expected the end of the condition
          delete_when = 'k = ''a' | | the quote is never closed
          delete_when = '${condition}' | | a parameter must be inside quotes
          delete_when = 'typo > 0' | | 'typo'
          delete_when = 'year' | | BOOLEAN
          delete_when = 'COUNT(*) > 1' | | COUNT
          delete_when = 'TRUE', delete_when = 'TRUE' | | each at most once
          delete_when = 'TRUE' | SELECT COUNT(*) FROM TUMBLE(s, ts, INTERVAL '1' DAY) GROUP BY k, window_start | a view with windows cannot have delete_when
          delete_when = 'TRUE', retention = '1 day' | SELECT DISTINCT ON (k) * FROM s | DISTINCT ON cannot have delete_when
          delete_when = 'TRUE' | SELECT * FROM other ORDER BY n LIMIT 3 | takes no options
          delete_when = 'TRUE' | SELECT k, COUNT(*) FROM s CROSS JOIN UNNEST(tags) AS tag GROUP BY k | needs a GROUP BY column from the array
          """)
  void invalidOptionIsRefusedWithItsCauseAndLine(String options, String query, String cause) {
    assertThatThrownBy(() -> compileView(options, query == null ? QUERY : query))
        .isInstanceOf(JobFileException.class)
        .hasMessageStartingWith("line 4,")
        .hasMessageContaining(cause);
  }

  @Test
  void conditionTakesParametersInItsOwnStrings() throws JobFileException {
    assertThat(compileView("'delete_when' = 'year = 0 AND k = ''${condition}'''", QUERY))
        .isEqualTo(compileView("DELETE_WHEN = 'year = 0 AND k = ''TRUE'''", QUERY));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          year              | {"k":"erase"}              | false
          year              | {"k":"erase","year":null}  | false
          COALESCE(year, 0) | {"k":"erase"}              | false
          k, year           | {"k":"erase"}              | false
          k, year           | {"k":"erase","year":null}  | true
          year              | {"k":"erase","year":7}     | true
          year              | {"k":"other"}              | true
          COALESCE(year, 0) | {"k":"erase","year":null}  | false
          NULLIF(year, 0)   | {"k":"erase","year":0}     | false
          k, tags[1]        | {"k":"erase"}              | false
          k, tags[1]        | {"k":"erase","tags":[]}    | true
          COALESCE(tags[1], k) | {"k":"erase"}           | true
          """)
  void erasureMustNameItsKey(String key, String record, boolean isAccepted) throws Exception {
    String rejection = findRejection("SELECT COUNT(*) FROM s GROUP BY " + key, record);

    if (isAccepted) {
      assertThat(rejection).isNull();
    } else {
      assertThat(rejection).contains("lacks a column of the key");
    }
  }

  @Test
  void recordThatWhereExcludesNeedsNoValidArray() throws Exception {
    String query =
        "SELECT tag, COUNT(*) FROM s CROSS JOIN UNNEST(tags) AS tag WHERE k = 'cart' AND tag <> '' GROUP BY tag";

    assertThat(findRejection(query, "{\"k\":\"click\",\"tags\":7}")).isNull();
    assertThat(findRejection(query, "{\"k\":\"cart\",\"tags\":7}")).isNotNull();
  }

  private static String findRejection(String query, String record) throws JobFileException {
    String view = "CREATE MATERIALIZED VIEW v WITH (delete_when = 'k = ''erase''') AS " + query;
    byte[] value = record.getBytes(UTF_8);
    return new RecordEvaluator(JobCompiler.compileJob(SOURCE + view, Map.of()), InputRules.V4)
        .evaluateRecord(value, 0, value.length, (index, key, start, length, delta, blobs) -> {});
  }

  private static ViewPlan compileView(String options, String query) throws JobFileException {
    String view = "CREATE MATERIALIZED VIEW v WITH (%s) AS %s".formatted(options, query);
    return JobCompiler.compileJob(SOURCE + view, Map.of("condition", "TRUE")).views().get(1);
  }
}
