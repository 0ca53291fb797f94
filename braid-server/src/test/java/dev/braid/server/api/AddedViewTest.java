package dev.braid.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.connectors.function.FunctionDirectory;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.JobPlan;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An added view counts what a new job with the same file would, or the update is refused. */
class AddedViewTest {
  private static final String QUERY =
      "SELECT k, COUNT(*) FILTER (WHERE CAST(paid AS BOOLEAN)) AS n FROM events GROUP BY k;";
  private static final String FIRST_SQL =
      "CREATE SOURCE events (k VARCHAR, paid VARCHAR)"
          + " WITH (bootstrap_servers = 'h:1', topic = 'events', strict_types = 'true');"
          + " CREATE MATERIALIZED VIEW payments AS "
          + QUERY;
  private static final String UPDATED_SQL =
      FIRST_SQL + " CREATE MATERIALIZED VIEW payments_2 AS " + QUERY;

  @Test
  void unrepairedTruncationRequiresAStatedStart() throws JobFileException {
    JobStatus job =
        createStatus(JobCompiler.compileJob(FIRST_SQL, Map.of()), List.of(TaskId.ofSource(0)));
    SubmitRequest request = parseUpdate(job, UPDATED_SQL);
    SubmitRequest requestWithStart =
        parseUpdate(job, UPDATED_SQL.replace("WITH (", "WITH (start_from = 'earliest', "));

    assertThatThrownBy(() -> StoredJobChecks.checkAddedViewStart(job, request, List.of(0L)))
        .hasMessageContaining("records of partition 0 in a truncation");
    assertThatCode(() -> StoredJobChecks.checkAddedViewStart(job, requestWithStart, List.of(0L)))
        .doesNotThrowAnyException();
  }

  private static SubmitRequest parseUpdate(JobStatus job, String sql) {
    byte[] body = "{\"sql\":\"%s\"}".formatted(sql).getBytes(UTF_8);
    return SubmitRequest.parseBody(body, "job", new FunctionDirectory(null), List.of(job));
  }

  private static JobStatus createStatus(JobPlan plan, List<TaskId> truncatedSources) {
    JobTopology job =
        new JobTopology(
            1,
            "job",
            "job-1",
            plan,
            Parallelism.ofAggregateCount(1),
            HotKeyPolicy.DEFAULT,
            new InputTopic("id", List.of(0L)),
            List.of());
    return new JobStatus(job, JobStatus.State.RUNNING, 0, 0, 0, truncatedSources);
  }
}
