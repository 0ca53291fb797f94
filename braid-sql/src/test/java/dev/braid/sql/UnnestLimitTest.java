package dev.braid.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.record.RecordEvaluator;
import dev.braid.testsupport.ExpectedFailure;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds on the time and the memory that one record takes. */
class UnnestLimitTest {
  private static final String SOURCE =
      """
      CREATE SOURCE s (body VARCHAR, tags ARRAY<VARCHAR>, lines ARRAY<ROW<sku VARCHAR, qty BIGINT>>)
      WITH (bootstrap_servers = 'h:1', topic = 't');
      """;
  private static final String TAGS =
      "SELECT COUNT(*) AS n FROM s CROSS JOIN UNNEST(tags) WITH ORDINALITY AS t(tag, tag_index) ";
  private static final String WORK_FAILURE = "bytes that it may read for one record";

  private static final String RECORDS = "SELECT COUNT(*) AS n FROM s ";
  private static final String VIEW_WORK_FAILURE = "its expressions together exceed the limit";

  private final long[] deltaCounts = new long[64];

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CROSS JOIN UNNEST(lines) AS line GROUP BY line.sku",
        "GROUP BY lines[1 + tag_index - tag_index].qty",
        "WHERE LOWER(body || tag) NOT LIKE '%sale%' GROUP BY tag",
        "GROUP BY LENGTH(SUBSTRING(body, tag_index))",
        "GROUP BY body = COALESCE(NULLIF(tag, 't'), body)",
        "GROUP BY COALESCE(NULLIF(tag, 't'), body) IN ('a', 'b')",
        "GROUP BY TRY_CAST(COALESCE(NULLIF(tag, 't'), body) AS BIGINT)"
      })
  void costlyRecordIsRejectedOnlyForTheViewsThatNeedTheExpression(String clauses) throws Exception {
    RecordEvaluator evaluator =
        new RecordEvaluator(
            compileViews(List.of(TAGS + clauses, TAGS + "GROUP BY tag")), InputRules.V2);

    assertThat(evaluateRecord(evaluator, formatRecord(100, 800_000))).contains(WORK_FAILURE);
    assertThat(deltaCounts).startsWith(0, 100);
    assertThat(evaluateRecord(evaluator, formatRecord(70, 800_000))).isNull();
    assertThat(deltaCounts).startsWith(70, 170);
  }

  @ParameterizedTest
  @CsvSource({"true, 70, 800000", "false, 1, 4000000"})
  void recordIsRejectedIfManyExpressionsTogetherAreCostly(
      boolean hasUnnest, int tagCount, int textBytes) throws Exception {
    String select = hasUnnest ? TAGS : RECORDS;
    String prefix = hasUnnest ? "tag || " : "";
    // The cheap view shares the last step of the costly one.
    JobPlan plan =
        compileViews(
            List.of(
                select + "GROUP BY " + joinConditions(prefix, 0, 200),
                select
                    + "WHERE NOT "
                    + joinConditions(prefix, 199, 200)
                    + " GROUP BY body IS NULL"));
    RecordEvaluator evaluator = new RecordEvaluator(plan, InputRules.V2);

    assertThat(evaluateRecord(evaluator, formatRecord(tagCount, textBytes)))
        .startsWith("in view v0: " + VIEW_WORK_FAILURE);
    assertThat(deltaCounts).startsWith(0, tagCount);
    assertThat(evaluateRecord(evaluator, formatRecord(tagCount, 10_000))).isNull();
    assertThat(deltaCounts).startsWith(tagCount, 2L * tagCount);
  }

  @Test
  void storedViewCountsARecordBeyondTheLimitOfAViewAndReportsProgress() throws Exception {
    JobPlan plan = compileViews(List.of(TAGS + "GROUP BY " + joinConditions("tag || ", 0, 200)));
    RecordEvaluator evaluator = new RecordEvaluator(plan, InputRules.V5);
    AtomicInteger reportCount = new AtomicInteger();
    evaluator.setProgressListener(reportCount::incrementAndGet);

    assertThat(evaluateRecord(evaluator, formatRecord(70, 800_000))).isNull();

    assertThat(deltaCounts).startsWith(70);
    assertThat(reportCount).hasValue(70 * 200 / 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"body LIKE '%PART%'", "STRPOS(body, 'PART')", "LENGTH(REPLACE(body, 'PART', ''))"})
  void quadraticSearchIsRejected(String expression) throws Exception {
    RecordEvaluator evaluator =
        new RecordEvaluator(
            compileViews(
                List.of(
                    RECORDS + "GROUP BY " + expression.replace("PART", "x".repeat(1000) + "y"))),
            InputRules.V2);

    assertThat(evaluateRecord(evaluator, formatRecord(0, 300_000))).contains(VIEW_WORK_FAILURE);
    assertThat(evaluateRecord(evaluator, formatRecord(0, 10_000))).isNull();
    assertThat(deltaCounts).startsWith(1);
  }

  @Test
  void recordIsRejectedIfItsComputedTextsTogetherAreLarge() throws Exception {
    RecordEvaluator evaluator =
        new RecordEvaluator(compileViews(List.of(createConcatenations(0, 100))), InputRules.V2);

    assertThat(measureAllocatedBytes(evaluator, formatRecord(0, 900_000))).isLessThan(64 << 20);
    assertThat(deltaCounts).startsWith(0);
    assertThat(evaluateRecord(evaluator, formatRecord(0, 200_000))).isNull();
    assertThat(evaluateRecord(evaluator, formatRecord(0, 200_000))).isNull();
  }

  @Test
  void computedTextsOfManyViewsFitASmallHeap() throws Exception {
    List<String> queries =
        IntStream.range(0, 8)
            .mapToObj(view -> createConcatenations(16 * view, 16 * view + 16))
            .toList();
    RecordEvaluator evaluator = new RecordEvaluator(compileViews(queries), InputRules.V2);

    long allocatedBytes = measureAllocatedBytes(evaluator, formatRecord(0, 900_000));

    ExpectedFailure.expectFailure(
        "Computed texts of many views can fill a heap",
        "the allocated bytes",
        () -> assertThat(allocatedBytes).as("the allocated bytes").isLessThan(64 << 20));
  }

  @Test
  void workOfManyViewsOnOneRecordTakesAFewSeconds() throws Exception {
    List<String> queries =
        IntStream.range(0, 60)
            .mapToObj(
                view -> TAGS + "GROUP BY " + joinConditions("tag || ", 4 * view, 4 * view + 4))
            .toList();
    RecordEvaluator evaluator = new RecordEvaluator(compileViews(queries), InputRules.V2);
    AtomicInteger reportCount = new AtomicInteger();
    evaluator.setProgressListener(reportCount::incrementAndGet);

    evaluateRecord(evaluator, formatRecord(70, 800_000));

    // A report follows 1.6 MB here, which a LIKE takes about 4 ms to read.
    ExpectedFailure.expectFailure(
        "One record under many views can block an event loop",
        "the progress reports",
        () -> assertThat(reportCount.get()).as("the progress reports").isLessThan(1000));
  }

  @Test
  void secondPassOverTheRowsDoesNotCountTowardTheLimit() throws Exception {
    String query = TAGS + "WHERE NOT (" + joinConditions("tag || ", 0, 20) + ") GROUP BY tag";
    RecordEvaluator evaluator =
        new RecordEvaluator(compileViews(Collections.nCopies(48, query)), InputRules.V2);

    assertThat(evaluateRecord(evaluator, formatRecord(10_000, 1000))).isNull();
    assertThat(IntStream.range(0, 48)).allMatch(view -> deltaCounts[view] == 10_000);
  }

  @Test
  void viewThatExcludesTheRecordIsNotRejectedForTheRowsOfAnother() throws Exception {
    List<String> queries =
        List.of(
            TAGS + "WHERE body = 'a' GROUP BY " + joinConditions("tag || ", 0, 200),
            TAGS + "GROUP BY tag");
    RecordEvaluator evaluator = new RecordEvaluator(compileViews(queries), InputRules.V2);

    assertThat(evaluateRecord(evaluator, formatRecord(70, 800_000))).isNull();
    assertThat(deltaCounts).startsWith(0, 70);
  }

  @Test
  void earlierRulesStillCountACostlyRecord() throws Exception {
    JobPlan plan = compileViews(List.of(TAGS + "CROSS JOIN UNNEST(lines) AS line GROUP BY sku"));

    assertThat(evaluateRecord(new RecordEvaluator(plan, InputRules.V4), formatRecord(100, 800_000)))
        .isNull();
    assertThat(deltaCounts).startsWith(100);
  }

  @Test
  void manyRowsOfManyViewsAreCountedWithoutBeingBuffered() throws Exception {
    String counters =
        IntStream.range(0, 45)
            .mapToObj("COUNT(*) FILTER (WHERE tag = 'v%1$d') AS n%1$d"::formatted)
            .collect(Collectors.joining(", "));
    String query = "SELECT " + counters + " FROM s CROSS JOIN UNNEST(tags) AS tag GROUP BY tag";
    RecordEvaluator evaluator =
        new RecordEvaluator(compileViews(Collections.nCopies(48, query)), InputRules.V2);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(evaluateRecord(evaluator, formatRecord(10_000, 0))).isNull();

    // Buffers for all rows have 177 MB of words.
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(64 << 20);
    assertThat(evaluateRecord(evaluator, formatRecord(1, 0))).isNull();
    assertThat(IntStream.range(0, 48)).allMatch(view -> deltaCounts[view] == 10_001);
  }

  @Test
  void lateFailureOfAnUnbufferedViewEmitsNothing() throws Exception {
    List<String> queries =
        List.of(
            TAGS + "GROUP BY 1000 / (10000 - tag_index)",
            TAGS + "GROUP BY tag",
            TAGS + "WHERE tag_index <= 3 GROUP BY tag");
    RecordEvaluator evaluator = new RecordEvaluator(compileViews(queries), InputRules.V2);

    assertThat(evaluateRecord(evaluator, formatRecord(10_000, 0))).contains("view v0");
    assertThat(deltaCounts).startsWith(0, 10_000, 3);
  }

  private String evaluateRecord(RecordEvaluator evaluator, String json) {
    byte[] record = json.getBytes(UTF_8);
    return evaluator.evaluateRecord(
        record, 0, record.length, (view, key, offset, length, words, blobs) -> deltaCounts[view]++);
  }

  private long measureAllocatedBytes(RecordEvaluator evaluator, String json) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    evaluateRecord(evaluator, json);
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static String createConcatenations(int fromIndex, int toIndex) {
    return IntStream.range(fromIndex, toIndex)
        .mapToObj("'%d' || body = 'a'"::formatted)
        .collect(Collectors.joining(" OR ", RECORDS + "GROUP BY ", ""));
  }

  private static String joinConditions(String prefix, int fromIndex, int toIndex) {
    return IntStream.range(fromIndex, toIndex)
        .mapToObj(index -> "STARTS_WITH(body, %s'%d')".formatted(prefix, index))
        .collect(Collectors.joining(" OR "));
  }

  private static String formatRecord(int tagCount, int textBytes) {
    return "{\"body\":\"%1$s\",\"tags\":[%2$s],\"lines\":[{\"sku\":\"a\",\"other\":\"%1$s\"}]}"
        .formatted("x".repeat(textBytes), String.join(",", Collections.nCopies(tagCount, "\"t\"")));
  }

  private static JobPlan compileViews(List<String> queries) throws JobFileException {
    StringBuilder job = new StringBuilder(SOURCE);
    for (int index = 0; index < queries.size(); index++) {
      job.append("CREATE MATERIALIZED VIEW v%d AS %s;\n".formatted(index, queries.get(index)));
    }
    return JobCompiler.compileJob(job.toString(), Map.of());
  }
}
