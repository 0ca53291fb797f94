package dev.braid.cli.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sql.JobCompiler;
import java.io.ByteArrayInputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalRunTest {
  private static final String JOB =
      """
      CREATE SOURCE s (k VARCHAR, n BIGINT) WITH (bootstrap_servers = 'kafka:1', topic = 't');
      CREATE MATERIALIZED VIEW v AS SELECT k, SUM(n), MIN(n), MAX(k) FROM s GROUP BY k;
      """;

  /** The smallest budget spills after every few chunks, and the largest never does. */
  @ParameterizedTest
  @ValueSource(longs = {1, 6 << 20, Long.MAX_VALUE})
  void rowsAreExactAndOrderedWithAnyMemoryBudget(long memoryBytes) throws Exception {
    Random random = new Random(1);
    StringBuilder input = new StringBuilder();
    TreeMap<String, LongSummaryStatistics> totals = new TreeMap<>();
    for (int line = 0; line < 300_000; line++) {
      // Some keys differ only after their first 16 bytes.
      String key = "é".repeat(random.nextInt(12)) + random.nextInt(1 << random.nextInt(17));
      int amount = random.nextInt();
      input.append("{\"k\":\"%s\",\"n\":%s}\n".formatted(key, amount));
      totals.computeIfAbsent(key, unused -> new LongSummaryStatistics()).accept(amount);
    }
    List<String> expectedRows = new ArrayList<>();
    totals.forEach(
        (key, total) ->
            expectedRows.add(
                "{\"view\":\"v\",\"k\":\"%s\",\"sum\":%s,\"min\":%s,\"max\":\"%s\",\"version\":%s}"
                    .formatted(key, total.getSum(), total.getMin(), key, total.getCount())));

    assertThat(evaluateInput(input.toString(), memoryBytes)).isEqualTo(expectedRows);
  }

  /** In both cases, the bytes before the first line feed resemble a schema registry prefix. */
  @ParameterizedTest
  @ValueSource(strings = {"", "invalid\0"})
  void recordLimitAppliesToEachOfTwoLongLines(String firstLineSuffix) throws Exception {
    String padding = " ".repeat(8 << 20);
    String input =
        " ".repeat(10 << 20)
            + firstLineSuffix
            + "\n{\"k\":\"a\""
            + padding
            + ",\"n\":7"
            + " ".repeat(1 << 20)
            + "}\n";

    assertThat(evaluateInput(input, Long.MAX_VALUE))
        .singleElement()
        .asString()
        .contains("\"sum\":7");
  }

  private static List<String> evaluateInput(String input, long memoryBytes) throws Exception {
    StringWriter output = new StringWriter();
    try (LocalRun run = new LocalRun(JobCompiler.compileJob(JOB, Map.of()), memoryBytes)) {
      byte[] bytes = input.getBytes(UTF_8);
      run.evaluateInput(new ChunkReader(new ByteArrayInputStream(bytes), byteCount -> {}), 3);
      run.printResults(new PrintWriter(output), new PrintWriter(new StringWriter()));
    }
    return output.toString().lines().toList();
  }
}
