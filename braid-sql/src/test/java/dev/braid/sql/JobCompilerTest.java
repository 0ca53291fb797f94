package dev.braid.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobCompilerTest {
  private static final String SOURCE =
      """
      CREATE SOURCE s (k VARCHAR, n BIGINT, m BIGINT NOT NULL, "a.B" BOOLEAN, date TIMESTAMP)
      WITH (bootstrap_servers = 'h:1', topic = 'in', strict_types = 'true');
      CREATE MATERIALIZED VIEW v AS
      """;

  /** Jobs store their plans, so every later version must read this file. */
  @Test
  void planWithEveryNodeKindMatchesItsStoredForm() throws Exception {
    ObjectMapper mapper = new ObjectMapper();
    Path stored = Path.of("src/test/resources/stored-plan.json");
    JobPlan storedPlan = mapper.readValue(stored.toFile(), JobPlan.class);
    JobPlan plan =
        JobCompiler.compileJob(
            SOURCE
                + """
                SELECT COALESCE(k, 'none') AS label, COUNT(n), SUM(m) FILTER (WHERE "a.B")
                FROM s WHERE date >= '1970-01-02' AND (n NOT IN (1, NULL) OR k IS NULL)
                GROUP BY label;
                CREATE SINK o FROM v
                WITH (bootstrap_servers = 'h:2', topic = 'out', commit_interval_ms = 250)
                """,
            Map.of(),
            null,
            StoredView.listViews(storedPlan.views(), storedPlan.source()));

    assertThat(storedPlan).isEqualTo(plan);
    assertThat(mapper.writeValueAsString(plan))
        .isEqualTo(mapper.readTree(stored.toFile()).toString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select K, sum(N) as total from S group by k",
        "SELECT e.k, SUM(e.n) total FROM s e GROUP BY 1",
        "SELECT s.k, (SUM((n))) AS \"total\" FROM s /* ; */ GROUP -- ;\n BY `k`;;",
      })
  void equivalentSpellingsGiveTheSamePlan(String query) throws Exception {
    assertThat(compileView(query, Map.of()))
        .isEqualTo(compileView("SELECT k, SUM(n) AS total FROM s GROUP BY k", Map.of()));
  }

  @Test
  void rowHasNoWordThatAnotherWordCanReplace() throws Exception {
    String query =
        """
        SELECT COUNT(*) a, COUNT(m) b, SUM(m) c, COALESCE(SUM(m), 5) d, COUNT(n) e, SUM(n) f
        FROM s GROUP BY k
        """;

    assertThat(compileView(query, Map.of()).layout()).isEqualTo(new RowLayout(2, 2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"x' OR TRUE --", "''", "\\", "\\'; --", "${other}", "$1", "a\nb", ""})
  void parameterAndLiteralAreOnlyEverText(String value) throws Exception {
    String literal = value.replace("'", "''").replace("${", "$${");
    String query = "SELECT k FROM s -- ${unset}\n GROUP BY k, '<${p}>', '" + literal + "'";

    ViewPlan view = compileView(query, Map.of("p", value));

    assertThat(view.keyColumns().get(1).value())
        .isEqualTo(new Expression.TextLiteral("<" + value + ">"));
    assertThat(view.keyColumns().get(2).value()).isEqualTo(new Expression.TextLiteral(value));
  }

  @Test
  void localJobNeedsOnlyTheParametersThatAffectItsResults() throws Exception {
    String job = SOURCE.replace("h:1", "${kafka}") + "SELECT k FROM s WHERE n > '${n}' GROUP BY k";

    assertThat(JobCompiler.compileLocalJob(job, Map.of("n", "-5"), null).views())
        .containsExactly(compileView("SELECT k FROM s WHERE n > -5 GROUP BY k", Map.of()));
    assertThatExceptionOfType(JobFileException.class)
        .isThrownBy(() -> JobCompiler.compileLocalJob(job, Map.of(), null))
        .withMessageContaining("parameter 'n' has no value");
  }

  @Test
  void repeatedParameterCannotInflateThePlanWithoutBound() {
    String query = "SELECT k FROM s WHERE k IN (" + "'${p}', ".repeat(20) + "'') GROUP BY k";

    assertThatExceptionOfType(JobFileException.class)
        .isThrownBy(() -> compileView(query, Map.of("p", "x".repeat(100_000))))
        .withMessageContaining("parameters insert more than");
  }

  @Test
  void longChainOfConditionsIsOneNode() throws Exception {
    String query = "SELECT k FROM s WHERE " + "n = 1 OR ".repeat(4999) + "n = 2 GROUP BY k";

    assertThat(((Expression.Or) compileView(query, Map.of()).filter()).operands()).hasSize(5000);
  }

  private static ViewPlan compileView(String query, Map<String, String> parameters)
      throws JobFileException {
    return JobCompiler.compileJob(SOURCE + query, parameters).views().get(0);
  }
}
