package dev.braid.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.Operation;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.RecordEvaluator;
import dev.braid.core.record.RowFormatter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compiles the files of stored jobs. The compiler of da05373 wrote initial-dialect.json. */
class StoredViewTest {
  private static final Path RESOURCES = Path.of("src/test/resources");
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Test
  void storedViewKeepsItsPlanWhileAnAddedViewGetsTheCurrentDialect() throws Exception {
    String text = Files.readString(RESOURCES.resolve("initial-dialect.sql"));
    JobPlan stored =
        MAPPER.readValue(RESOURCES.resolve("initial-dialect.json").toFile(), JobPlan.class);
    String updatedText =
        text
            + "CREATE MATERIALIZED VIEW added AS SELECT SUM(n) / 100 AS quotient FROM s GROUP BY k";

    JobCompiler.checkJob(updatedText, Map.of());
    JobPlan updated = compileUpdate(updatedText, stored);

    assertThat(compileUpdate(text, stored)).isEqualTo(stored);
    assertThat(updated.views())
        .extracting(view -> ((OutputColumn.Computed) view.outputColumns().get(0)).type())
        .containsExactly(ColumnType.BIGINT, ColumnType.DECIMAL);
    JobPlan restored = MAPPER.readValue(MAPPER.writeValueAsBytes(updated), JobPlan.class);
    assertThat(compileUpdate(updatedText, restored)).isEqualTo(updated);
  }

  @Test
  void storedJobAboveTheWordLimitResumesButGetsNoFurtherView() throws Exception {
    String source =
        "CREATE SOURCE s (n BIGINT, t TIMESTAMP) WITH (bootstrap_servers = 'h:1', topic = 't');";
    StringBuilder views = new StringBuilder();
    List<StoredView> storedViews = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      views.append(formatWideView(index));
      JobPlan plan = JobCompiler.compileJob(source + formatWideView(index), Map.of());
      storedViews.addAll(StoredView.listViews(plan.views(), plan.source()));
    }

    JobCompiler.checkJob(source + views, Map.of());
    assertThat(JobCompiler.compileJob(source + views, Map.of(), null, storedViews).views())
        .isEqualTo(storedViews.stream().map(StoredView::plan).toList());
    assertThatThrownBy(() -> JobCompiler.compileJob(source + views, Map.of()))
        .hasMessageContaining("the limit is 1500000");
    assertThatThrownBy(
            () ->
                JobCompiler.compileJob(
                    source + formatWideView(6) + views, Map.of(), null, storedViews))
        .hasMessageContaining("the limit is 1500000");
  }

  @Test
  void outputOfAJobWithTheFirstInputRulesKeepsItsValue() throws Exception {
    String text =
        """
        CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = 'h:1', topic = 't');
        CREATE MATERIALIZED VIEW v AS SELECT CAST(k AS TIMESTAMP) AS t FROM s GROUP BY k
        """;
    JobPlan current = JobCompiler.compileJob(text, Map.of());
    ViewPlan unversionedView = current.views().get(0).withLanguageVersion(0);
    JobPlan plan =
        JobCompiler.compileJob(
            text, Map.of(), null, List.of(new StoredView(unversionedView, current.source())));
    ObjectNode json =
        MAPPER.valueToTree(
            new JobTopology(
                1,
                "job",
                "job-1",
                plan,
                Parallelism.ofAggregateCount(1),
                HotKeyPolicy.DEFAULT,
                new InputTopic("id", List.of(0L)),
                List.of()));
    json.remove("ruleSwitches");

    JobPlan upgraded = MAPPER.treeToValue(json, JobTopology.class).plan();

    assertThat(formatRow(plan)).startsWith("\"t\":1799238000000");
    assertThat(formatRow(upgraded)).startsWith("\"t\":null");
    assertThat(compileUpdate(text, upgraded)).isEqualTo(upgraded);
  }

  @Test
  void storedViewKeepsItsDistinctEstimatorAndItsReadingOfCompactDates() throws Exception {
    String text =
        """
        CREATE SOURCE s (k VARCHAR, t TIMESTAMP)
        WITH (bootstrap_servers = 'h:1', topic = 't', timestamp_unit = 'milliseconds');
        CREATE MATERIALIZED VIEW v AS SELECT APPROX_COUNT_DISTINCT(t) AS n FROM s
        WHERE t = TIMESTAMP '2027-01-06 12:20:00' GROUP BY k
        """;
    JobPlan current = JobCompiler.compileJob(text, Map.of());
    ViewPlan storedView = current.views().get(0).withLanguageVersion(1);
    JobPlan stored =
        compileUpdate(text, new JobPlan(current.source(), List.of(storedView), List.of()));

    assertThat(MAPPER.writeValueAsString(stored)).contains("{\"kind\":\"distinct\"}");
    assertThat(MAPPER.writeValueAsString(current)).contains("\"monotonic\":true");
    for (JobPlan plan : List.of(stored, current)) {
      assertThat(MAPPER.readValue(MAPPER.writeValueAsBytes(plan), JobPlan.class)).isEqualTo(plan);
    }
    assertThat(countDeltasOfCompactDate(stored)).isZero();
    assertThat(countDeltasOfCompactDate(current)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"TIMESTAMP, MAX(t)", "VARCHAR, MAX(CAST(t AS TIMESTAMP))"})
  void onlyANewViewAcceptsAZoneNameAfterZ(String type, String output) throws Exception {
    String query = "SELECT %s AS t1 FROM s GROUP BY 'all'".formatted(output);
    String record = "{\"t\":\"2027-01-06T12:20Z[Europe/London]\"}";
    LocalView view = new LocalView("t " + type, query);
    JobPlan stored = compileStoredView(formatJob("t " + type, query), 2);

    assertThat(view.addRecord(record)).isNull();
    assertThat(view.takeRows()).singleElement().asString().startsWith("{\"t1\":1799238000000,");
    assertThat(
            new RecordEvaluator(stored, InputRules.V2)
                .evaluateRecord(
                    record.getBytes(UTF_8),
                    0,
                    record.length(),
                    (index, key, offset, length, delta, blobs) -> {}))
        .isNotNull();
  }

  @Test
  void outputOfANewViewAcceptsAZoneNameAfterZ() throws Exception {
    LocalView view =
        new LocalView("t VARCHAR", "SELECT CAST(MAX(t) AS TIMESTAMP) AS t1 FROM s GROUP BY 'all'");

    view.addRecord("{\"t\":\"2027-01-06T12:20:00.000Z[Africa/Accra]\"}");

    assertThat(view.takeRows()).singleElement().asString().startsWith("{\"t1\":1799238000000,");
  }

  @ParameterizedTest
  @CsvSource({"k || NOT b IS NULL", "k || NOT b || k IS NULL"})
  void onlyAStoredViewMayHaveNotAfterAConcatenation(String expression) throws Exception {
    String text =
        formatJob("k VARCHAR, b BOOLEAN", "SELECT MAX(" + expression + ") AS m FROM s GROUP BY k");

    JobCompiler.checkJob(text, Map.of());
    assertThat(compileStoredView(text, 2).views()).hasSize(1);
    assertThatThrownBy(() -> JobCompiler.compileJob(text, Map.of()))
        .hasMessageContaining("NOT after || needs parentheses");
  }

  @Test
  void storedViewKeepsRoundingTimesAwayFrom1970() throws Exception {
    String text =
        formatJob("t TIMESTAMP", "SELECT CAST(t AS TIMESTAMP(0)) AS c FROM s GROUP BY 1, t");

    List<Expression> keys = compileStoredView(text, 3).views().get(0).listKeyInputs();

    Expression unit = new Expression.NumberLiteral(1000);
    Expression seconds = Expression.Call.of(Operation.DIVIDE_HALF_UP, keys.get(1), unit);
    assertThat(keys.get(0)).isEqualTo(Expression.Call.of(Operation.MULTIPLY, seconds, unit));
  }

  private static String formatJob(String columns, String query) {
    return "CREATE SOURCE s (%s) WITH (bootstrap_servers = 'h:1', topic = 't'); CREATE MATERIALIZED VIEW v AS %s"
        .formatted(columns, query);
  }

  private static JobPlan compileStoredView(String text, int languageVersion) throws Exception {
    JobPlan other =
        JobCompiler.compileJob(formatJob("k VARCHAR", "SELECT k FROM s GROUP BY k"), Map.of());
    ViewPlan view = other.views().get(0).withLanguageVersion(languageVersion);
    return compileUpdate(text, new JobPlan(other.source(), List.of(view), List.of()));
  }

  private static int countDeltasOfCompactDate(JobPlan plan) {
    byte[] record = "{\"k\":\"a\",\"t\":\"20270106122000\"}".getBytes(UTF_8);
    List<Integer> views = new ArrayList<>();
    String rejection =
        new RecordEvaluator(plan, InputRules.V2)
            .evaluateRecord(
                record,
                0,
                record.length,
                (view, key, offset, length, delta, blobs) -> views.add(view));
    assertThat(rejection).isNull();
    return views.size();
  }

  private static String formatRow(JobPlan plan) {
    byte[] key = "2027-01-06 12:20:00 UTC".getBytes(UTF_8);
    ByteWriter json = new ByteWriter();
    new RowFormatter(plan.views().get(0))
        .writeFields(key, 0, key.length, new long[] {1}, new byte[0][], json);
    return new String(json.toByteArray(), UTF_8);
  }

  @ParameterizedTest
  @CsvSource({"seconds, milliseconds", "milliseconds, seconds"})
  void newTimestampUnitAppliesOnlyToTheCastsOfAddedViews(String storedUnit, String newUnit)
      throws Exception {
    String source =
        "CREATE SOURCE s (n BIGINT) WITH (bootstrap_servers = 'h:1', topic = 't', timestamp_unit = 'UNIT');";
    String view =
        "CREATE MATERIALIZED VIEW v1 AS SELECT MAX(CAST(n AS TIMESTAMP)) AS t FROM s GROUP BY n;";
    JobPlan stored = JobCompiler.compileJob(source.replace("UNIT", storedUnit) + view, Map.of());
    String text = source.replace("UNIT", newUnit) + view + view.replace("v1", "v2");

    assertThat(compileUpdate(text, stored).views())
        .containsExactly(
            stored.views().get(0), JobCompiler.compileJob(text, Map.of()).views().get(1));
  }

  private static JobPlan compileUpdate(String text, JobPlan stored) throws JobFileException {
    return JobCompiler.compileJob(
        text, Map.of(), null, StoredView.listViews(stored.views(), stored.source()));
  }

  private static String formatWideView(int index) {
    String sums =
        IntStream.range(0, 60)
            .mapToObj("SUM(n + %1$d) AS s%1$d"::formatted)
            .collect(Collectors.joining(", "));
    return "CREATE MATERIALIZED VIEW v%d AS SELECT %s FROM HOP(s, t, INTERVAL '1' MINUTE, INTERVAL '1' DAY) GROUP BY window_start;"
        .formatted(index, sums);
  }
}
