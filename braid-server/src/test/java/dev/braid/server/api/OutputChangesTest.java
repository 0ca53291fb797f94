package dev.braid.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.coordinator.OutputChanges;
import dev.braid.core.coordinator.PlanChange;
import dev.braid.core.job.AggregateStarts;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.RecordEvaluator;
import dev.braid.core.record.RowFormatter;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import dev.braid.sql.StoredView;
import java.util.Collections;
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
  void columnWithANewAggregateBeginsAGeneration(String expression) throws Exception {
    JobTopology job = updateJob(createJob(), expression);

    assertThat(AppendReport.describeAppends(job))
        .containsExactly(
            new AppendReport(
                "v", List.of("x"), "preparing", null, Collections.singletonList(null)));
    assertThat(applyUpdate(job, SQL.formatted(", " + expression + " AS x"))).isEqualTo(job);
  }

  @Test
  void allAggregatesOfAColumnHaveOneStart() throws Exception {
    String columns =
        ", AVG(n + 1) AS mean, SUM(n + 1) / COUNT(*) AS ratio, COUNT(*) AS events, MIN(n) + SUM(n) AS mixed, MAX(k) AS name, MAX_BY(n, n) AS latest";
    JobTopology job = startAt(applyUpdate(createJob(), SQL.formatted(columns)), 2);

    assertThat(computeRow(job, "{\"k\":\"a\",\"n\":100}"))
        .isEqualTo(
            "\"k\":\"a\",\"total\":100,\"mean\":null,\"ratio\":null,\"events\":1,\"mixed\":null,\"name\":null,\"latest\":null,\"version\":1");
    assertThat(
            computeRow(
                job,
                "{\"k\":\"a\",\"n\":100}",
                "{\"k\":\"a\",\"n\":200}",
                "{\"k\":\"a\",\"n\":3}",
                "{\"k\":\"a\",\"n\":5}"))
        .matches(
            "\"k\":\"a\",\"total\":308,\"mean\":5[.0]*,\"ratio\":5[.0]*,\"events\":4,\"mixed\":11,\"name\":\"a\",\"latest\":5,\"version\":4");
  }

  @Test
  void laterColumnDerivesFromAnAppendedAggregate() throws Exception {
    JobTopology job = startAt(updateJob(createJob(), "MAX(n)"), 1);

    job = applyUpdate(job, SQL.formatted(", MAX(n) AS x, MAX(n) * 2 AS doubled"));
    job = applyUpdate(job, SQL.formatted(", MAX(n) AS x, MAX(n) * 2 AS doubled, MIN(n) AS y"));

    assertThat(AppendReport.describeAppends(job))
        .map(AppendReport::columns)
        .containsExactly(List.of("x", "doubled"), List.of("y"));
  }

  @Test
  void newSourceColumnAndItsAggregateRejectNoRecordBeforeTheirStart() throws Exception {
    String sql =
        SQL.formatted(", SUM(6 / tax) AS x").replace("n BIGINT", "n BIGINT, tax BIGINT NOT NULL");
    JobTopology job = startAt(applyUpdate(createJob(), sql), 2);
    String withoutTax = "{\"k\":\"a\",\"n\":1}";
    String withZero = "{\"k\":\"a\",\"n\":1,\"tax\":0}";

    assertThat(
            computeRow(job, withoutTax, withZero, withoutTax, withZero, withZero.replace('0', '2')))
        .isEqualTo("\"k\":\"a\",\"total\":3,\"x\":3,\"version\":3");
    assertThat(applyUpdate(job, sql)).isEqualTo(job);
  }

  @Test
  void columnOverASumWithoutACounterIsRefusedUnlessItHasTheSameDefault() throws Exception {
    String sql = SQL.replace("SUM(n)", "COALESCE(SUM(n), 0)");
    JobTopology job =
        createJob().withPlan(JobCompiler.compileJob(sql.formatted(""), Map.of(), null));

    assertThatThrownBy(() -> applyUpdate(job, sql.formatted(", SUM(n) / COUNT(*) AS x")))
        .hasMessageContaining("use that form here too");
    assertThat(
            AppendReport.describeAppends(
                applyUpdate(job, sql.formatted(", COALESCE(SUM(n), 0) / COUNT(*) AS x"))))
        .isEmpty();
  }

  @Test
  void countOfANewNotNullColumnOmitsTheEarlierEvents() throws Exception {
    String sql = SQL.replace("n BIGINT", "n BIGINT, tax BIGINT NOT NULL");
    JobTopology job = startAt(applyUpdate(createJob(), sql.formatted(", COUNT(tax) AS x")), 2);
    job = applyUpdate(job, sql.formatted(", COUNT(tax) AS x, COUNT(tax) * 2 AS y"));
    String withoutTax = "{\"k\":\"a\",\"n\":1}";

    assertThat(computeRow(job, withoutTax, withoutTax, "{\"k\":\"a\",\"n\":1,\"tax\":5}"))
        .isEqualTo("\"k\":\"a\",\"total\":3,\"x\":1,\"y\":2,\"version\":3");
  }

  @Test
  void appendedAggregateRejectsNoEarlierRecordByItsSize() throws Exception {
    String sql =
        SQL.replace("n BIGINT", "n BIGINT, items ARRAY<BIGINT>, ts TIMESTAMP")
            .replace("SELECT k", "SELECT item, window_start")
            .replace(
                "FROM s GROUP BY k",
                "FROM HOP(s, ts, INTERVAL '5' MINUTE, INTERVAL '1' DAY) CROSS JOIN UNNEST(items) AS item GROUP BY item, window_start");
    JobTopology stored =
        createJob().withPlan(JobCompiler.compileJob(sql.formatted(""), Map.of(), null));
    JobTopology job = startAt(applyUpdate(stored, sql.formatted(", SUM(n + 1) AS x")), 1);
    byte[] value =
        "{\"ts\":1799238000000,\"items\":%s}"
            .formatted(Collections.nCopies(135, 7))
            .getBytes(UTF_8);

    assertThat(List.of(0, 1))
        .map(
            offset ->
                new RecordEvaluator(
                            AggregateStarts.of(job, 0).selectPlan(job.plan(), offset),
                            InputRules.V4)
                        .evaluateRecord(
                            value, 0, value.length, (view, key, start, length, delta, blobs) -> {})
                    == null)
        .as("whether the record is counted before and after the switch")
        .containsExactly(true, false);
  }

  @Test
  void changeOfAnExistingAggregateIsRefused() {
    assertThatThrownBy(
            () ->
                applyUpdate(
                    createJob(), SQL.formatted(", MAX(n) AS x").replace("SUM(n)", "SUM(n + 1)")))
        .hasMessageContaining("view 'v' has changed");
  }

  @Test
  void importedViewRevealsNoCountThatItsFileLacked() throws Exception {
    JobTopology imported =
        createJob()
            .withOrigin(
                JobOrigin.ofImport(List.of(0)).withOutcome(JobOrigin.State.STARTED, List.of()));
    assertThat(updateJob(imported, "SUM(n) / 100.0").plan().views().get(0).outputColumns())
        .hasSize(3);
    assertThat(updateJob(imported, "AVG(n + 1)").listIncompleteSwitches()).hasSize(1);
    for (String expression : List.of("AVG(n)", "COUNT(n)", "COUNT(*)", "SUM(n) / COUNT(*)")) {
      assertThatThrownBy(() -> updateJob(imported, expression))
          .hasMessageContaining("column 'x' needs a COUNT that the imported rows");
    }
  }

  private static JobTopology updateJob(JobTopology job, String expression) throws JobFileException {
    return applyUpdate(job, SQL.formatted(", " + expression + " AS x"));
  }

  /** Returns the updated job after a round trip through its stored form. */
  private static JobTopology applyUpdate(JobTopology job, String sql) throws JobFileException {
    JobPlan plan = JobCompiler.compileJob(sql, Map.of(), null, StoredView.listViews(job));
    JobTopology updated = OutputChanges.adoptOutputs(job, plan);
    assertThat(PlanChange.comparePlans(updated, plan).isEmpty()).isTrue();
    ObjectMapper mapper = new ObjectMapper();
    return mapper.convertValue(mapper.valueToTree(updated), JobTopology.class);
  }

  private static JobTopology startAt(JobTopology job, long offset) {
    return job.withRuleSwitches(
        job.ruleSwitches()
            .withAggregateSwitches(
                job.listIncompleteSwitches().stream()
                    .map(each -> each.withPendingOffsets(1, 0).withOffset(0, offset))
                    .toList()));
  }

  /** Returns the fields of the only row of {@code records}, whose offsets begin at 0. */
  private static String computeRow(JobTopology job, String... records) {
    ViewPlan view = job.plan().views().get(0);
    RowLayout layout = view.layout();
    long[] words = new long[layout.getWidth()];
    byte[][] blobs = new byte[layout.getBlobCount()][];
    for (int offset = 0; offset < records.length; offset++) {
      byte[] value = records[offset].getBytes(UTF_8);
      new RecordEvaluator(AggregateStarts.of(job, 0).selectPlan(job.plan(), offset), InputRules.V2)
          .evaluateRecord(
              value,
              0,
              value.length,
              (unusedView, key, start, length, delta, deltaBlobs) -> {
                layout.merge(words, 0, delta, 0);
                layout.mergeBlobs(blobs, deltaBlobs, 0);
              });
    }
    layout.computeResults(blobs);
    ByteWriter json = new ByteWriter();
    new RowFormatter(view).writeFields(new byte[] {'a'}, 0, 1, words, blobs, json);
    return new String(json.toByteArray(), UTF_8);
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
