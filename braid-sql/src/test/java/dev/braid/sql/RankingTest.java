package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RankingPlan;
import dev.braid.core.plan.RowOrder;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RankingTest {
  private static final String JOB =
      """
      CREATE SOURCE events (ts TIMESTAMP, seller VARCHAR, cents BIGINT)
      WITH (bootstrap_servers = 'kafka.invalid:9092', topic = 'events');
      CREATE MATERIALIZED VIEW sellers AS
      SELECT seller, SUM(cents) AS revenue, AVG(cents) AS mean, MAX(seller) AS name
      FROM events GROUP BY seller;
      CREATE MATERIALIZED VIEW recent AS SELECT seller, COUNT(*) AS sales
      FROM HOP(events, ts, INTERVAL '1' SECOND, INTERVAL '10' MINUTE) GROUP BY seller, window_start;
      CREATE MATERIALIZED VIEW top
      """;

  @ParameterizedTest
  @CsvSource({
    "Revenue DESC, revenue, true",
    "mean, mean, false",
    "mean ASC NULLS LAST, mean, false",
    "version desc nulls last, version, true"
  })
  void rankingAddsNoView(String order, String column, boolean isDescending) throws Exception {
    JobPlan plan = compileJob("AS SELECT * FROM SELLERS ORDER BY " + order + " LIMIT 100;");

    assertThat(plan.views()).hasSize(2);
    assertThat(plan.rankings())
        .containsExactly(
            new RankingPlan("top", "sellers", new RowOrder(column, isDescending), 100));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          AS SELECT * FROM sellers | must be a ranking
          AS SELECT * FROM sellers WHERE revenue > 0 ORDER BY revenue LIMIT 1 | must be a ranking
          AS SELECT * FROM sellers ORDER BY revenue | expected LIMIT
          AS SELECT * FROM sellers ORDER BY revenue LIMIT 0 | from 1 to 1000
          AS SELECT * FROM sellers ORDER BY revenue LIMIT 1001 | from 1 to 1000
          AS SELECT * FROM sellers ORDER BY revenue LIMIT 99999999999 | from 1 to 1000
          AS SELECT * FROM sellers ORDER BY revenue LIMIT 5 OFFSET 5 | OFFSET
          AS SELECT * FROM recent ORDER BY sales LIMIT 51 | from 1 to 50 for a view with 600 windows
          AS SELECT * FROM sellers ORDER BY name LIMIT 1 | columns are revenue, mean, version
          AS SELECT * FROM sellers ORDER BY seller LIMIT 1 | cannot be ordered by 'seller'
          AS SELECT * FROM sellers ORDER BY revenue, mean LIMIT 1 | one ORDER BY column
          AS SELECT * FROM sellers ORDER BY revenue NULLS FIRST LIMIT 1 | only NULLS LAST
          WITH (retention = '1 day') AS SELECT * FROM recent ORDER BY sales LIMIT 1 | takes no options
          AS SELECT seller FROM events GROUP BY seller ORDER BY seller | SELECT * FROM view ORDER BY
          AS SELECT * FROM sellers ORDER BY mean LIMIT 1; CREATE SINK s FROM top | cannot have a sink
          """)
  void invalidRankingIsRefusedWithItsReason(String rest, String reason) {
    assertThatThrownBy(() -> compileJob(rest))
        .isInstanceOf(JobFileException.class)
        .hasMessageContaining(reason);
  }

  private static JobPlan compileJob(String rest) throws JobFileException {
    return JobCompiler.compileJob(JOB + rest, Map.of());
  }
}
