package dev.braid.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.connectors.function.FunctionDirectory;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.coordinator.JobUpdate;
import dev.braid.core.coordinator.KafkaAddresses;
import dev.braid.core.coordinator.PlanChange;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.record.RecordEvaluator;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import dev.braid.sql.StoredView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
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

    assertThatThrownBy(() -> StoredJobChecks.checkAddedViewStart(job, request))
        .hasMessageContaining("records of partition 0 in a truncation");
    assertThatCode(() -> StoredJobChecks.checkAddedViewStart(job, requestWithStart))
        .doesNotThrowAnyException();
  }

  @Test
  void addedViewMustStartAsEarlyAsEveryOtherView() throws JobFileException {
    JobTopology first =
        createStatus(JobCompiler.compileJob(FIRST_SQL, Map.of()), List.of()).topology();
    JobTopology updated = applyUpdate(first, UPDATED_SQL);
    JobTopology job =
        updated.withStages(
            updated.plan(), List.of(1000L), updated.results(), updated.addedGroups());

    assertThatThrownBy(() -> StoredJobChecks.checkStartOffsets(job, List.of(900L)))
        .hasMessageContaining("offsets 0 to 899 of partition 0");
  }

  @Test
  void strictViewChecksAStoredViewInTheCurrentDialect() throws JobFileException, IOException {
    JobPlan current = JobCompiler.compileJob(FIRST_SQL, Map.of());
    StoredView earlierView =
        new StoredView(current.views().get(0).withLanguageVersion(0), current.source());
    JobStatus status =
        createStatus(
            JobCompiler.compileJob(FIRST_SQL, Map.of(), null, List.of(earlierView)), List.of());
    JobTopology job = status.topology();
    SubmitRequest request = parseUpdate(status, UPDATED_SQL);
    JobUpdate update =
        new JobUpdate(
            job,
            request.plan(),
            List.of(0L),
            Map.of(),
            request.recompiledViews(),
            request.file(),
            /* allowsDrop= */ false);

    JobTopology updated = PlanChange.comparePlans(job, request.plan()).applyTo(job, update);
    JobTopology moved = KafkaAddresses.adoptAddresses(updated, request.plan());
    ObjectMapper mapper = new ObjectMapper();
    JobTopology reloaded =
        mapper.readValue(
            mapper.writeValueAsString(moved.withPartitionCount(0, 2)), JobTopology.class);

    assertThat(countDeltas(reloaded.selectGroup(0), "yes")).isZero();
    assertThat(countDeltas(reloaded.selectGroup(1), "yes")).isOne();
    assertThat(countDeltas(reloaded.selectGroup(1), "invalid")).isZero();
  }

  @Test
  void droppedViewRejectsRecordsOnlyForTheStrictViewsThatWereAddedBeforeItsDrop()
      throws JobFileException {
    String secondView =
        " CREATE MATERIALIZED VIEW counts AS SELECT k, COUNT(*) AS n FROM events GROUP BY k;";
    String source = FIRST_SQL.substring(0, FIRST_SQL.indexOf(';') + 1);
    JobTopology job =
        createStatus(JobCompiler.compileJob(FIRST_SQL + secondView, Map.of()), List.of())
            .topology();

    job = applyUpdate(job, source + secondView + secondView.replace("counts", "later"));

    assertThat(countDeltas(job.selectGroup(0), "yes")).isOne();
    assertThat(countDeltas(job.selectGroup(0), "invalid")).isZero();
    assertThat(countDeltas(job.selectGroup(1), "invalid")).isOne();
  }

  @Test
  void droppedViewRejectsNoRecordWithoutStrictTypes() throws JobFileException {
    String firstSql = FIRST_SQL.replace(", strict_types = 'true'", "");
    String secondView =
        " CREATE MATERIALIZED VIEW counts AS SELECT k, COUNT(*) AS n FROM events GROUP BY k;";
    JobTopology job =
        createStatus(JobCompiler.compileJob(firstSql + secondView, Map.of()), List.of()).topology();

    job = applyUpdate(job, firstSql.substring(0, firstSql.indexOf(';') + 1) + secondView);

    byte[] value = "{\"k\":\"a\",\"paid\":\"invalid\"}".getBytes(UTF_8);
    List<Integer> views = new ArrayList<>();
    assertThat(
            new RecordEvaluator(job.plan(), InputRules.V2)
                .evaluateRecord(
                    value,
                    0,
                    value.length,
                    (view, key, start, length, delta, blobs) -> views.add(view)))
        .isNull();
    assertThat(views).containsExactly(1);
  }

  @Test
  void droppedViewsKeepTheirNamesAndCountTowardTheLimit() throws JobFileException {
    JobTopology job =
        createStatus(JobCompiler.compileJob(FIRST_SQL, Map.of()), List.of()).topology();
    for (int index = 1; index < TaskId.MAX_STAGE_COUNT; index++) {
      job = applyUpdate(job, FIRST_SQL.replace("payments", "payments_" + index));
    }
    JobTopology fullJob = job;

    assertThat(fullJob.listActiveGroups()).containsExactly(TaskId.MAX_STAGE_COUNT - 1);
    assertThat(fullJob.listTasks()).hasSize((int) fullJob.countTasks());
    assertThatThrownBy(() -> applyUpdate(fullJob, FIRST_SQL))
        .hasMessageContaining("view 'payments' was dropped");
    assertThatThrownBy(() -> applyUpdate(fullJob, FIRST_SQL.replace("payments", "last")))
        .hasMessageContaining("65 views including the dropped ones");
  }

  /** Returns the updated job after a round trip through its stored form. */
  private static JobTopology applyUpdate(JobTopology job, String sql) throws JobFileException {
    JobPlan plan = JobCompiler.compileJob(sql, Map.of());
    JobTopology updated =
        PlanChange.comparePlans(job, plan, /* allowsDrop= */ true)
            .applyTo(job, new JobUpdate(job, plan, List.of(0L), Map.of()));
    ObjectMapper mapper = new ObjectMapper();
    return mapper.convertValue(mapper.valueToTree(updated), JobTopology.class);
  }

  private static int countDeltas(JobTopology group, String paid) {
    byte[] value = "{\"k\":\"a\",\"paid\":\"%s\"}".formatted(paid).getBytes(UTF_8);
    AtomicInteger deltaCount = new AtomicInteger();
    new RecordEvaluator(group.plan(), InputRules.V2)
        .evaluateRecord(
            value,
            0,
            value.length,
            (view, key, start, length, delta, blobs) -> deltaCount.incrementAndGet());
    return deltaCount.get();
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
    return new JobStatus(job, JobStatus.State.RUNNING, 0, 0, 0, truncatedSources, List.of());
  }
}
