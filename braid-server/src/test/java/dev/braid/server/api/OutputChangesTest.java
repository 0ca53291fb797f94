package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.coordinator.OutputChanges;
import dev.braid.core.coordinator.PlanChange;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.plan.JobPlan;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compiles updates of a view, and applies them to a stored job. */
class OutputChangesTest {
  private static final String SQL =
      """
      CREATE SOURCE s (k VARCHAR, n BIGINT) WITH (bootstrap_servers = 'kafka.invalid:9092', topic = 't');
      CREATE MATERIALIZED VIEW v AS SELECT k, SUM(n) AS total%s FROM s GROUP BY k;""";

  @ParameterizedTest
  @ValueSource(strings = {"AVG(n)", "COUNT(n)", "COUNT(*)", "SUM(n) / COUNT(*)", "UPPER(k)"})
  void columnThatDerivesFromStoredAggregatesIsAppended(String expression) throws Exception {
    assertThat(updateJob(createJob(), expression).plan())
        .isEqualTo(compilePlan(", " + expression + " AS x"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"MAX(n)", "COUNT(k)", "SUM(n + 1)"})
  void columnWithANewAggregateIsRefused(String expression) {
    assertThatThrownBy(() -> updateJob(createJob(), expression))
        .hasMessageContaining("view 'v' has changed");
  }

  @Test
  void importedViewRevealsNoCountThatItsFileLacked() throws Exception {
    JobTopology imported = createJob().withOrigin(JobOrigin.ofImport(List.of(0)));
    assertThat(updateJob(imported, "SUM(n) / COUNT(*)").plan().views().get(0).outputColumns())
        .hasSize(3);
    for (String expression : List.of("AVG(n)", "COUNT(n)")) {
      assertThatThrownBy(() -> updateJob(imported, expression))
          .hasMessageContaining("column 'x' needs a COUNT that the imported rows");
    }
  }

  private static JobTopology updateJob(JobTopology job, String expression) throws JobFileException {
    JobPlan plan = compilePlan(", " + expression + " AS x");
    JobTopology updated = OutputChanges.adoptOutputs(job, plan);
    assertThat(PlanChange.comparePlans(updated, plan).isEmpty()).isTrue();
    return updated;
  }

  private static JobTopology createJob() throws JobFileException {
    return new JobTopology(
        1,
        "j",
        "j-1",
        compilePlan(""),
        Parallelism.ofAggregateCount(2),
        HotKeyPolicy.DEFAULT,
        new InputTopic("t", List.of(0L)),
        List.of());
  }

  private static JobPlan compilePlan(String appendedColumns) throws JobFileException {
    return JobCompiler.compileJob(SQL.formatted(appendedColumns), Map.of(), null);
  }
}
