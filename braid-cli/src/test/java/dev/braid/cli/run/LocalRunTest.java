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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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

  @Test
  void rowsAndTiesOfADistributedViewAreInTheOrderOfTheEncodedKeys() throws Exception {
    String views =
        """
        CREATE MATERIALIZED VIEW d DISTRIBUTED BY (k) AS SELECT k, n, COUNT(*) AS c FROM s GROUP BY k, n;
        CREATE MATERIALIZED VIEW top AS SELECT * FROM d ORDER BY c DESC LIMIT 2;
        """;
    String input = "{\"k\":\"cy\",\"n\":1}\n{\"k\":\"anna\",\"n\":1}\n{\"k\":\"bo\",\"n\":1}\n";

    assertThat(evaluateInput(JOB + views, input, Long.MAX_VALUE))
        .map(line -> line.split("\"", -1)[3] + ":" + line.split("\"", -1)[7])
        .endsWith("d:anna", "d:bo", "d:cy", "top:anna", "top:bo");
  }

  /** The smallest budget spills each ranked row, and the largest spills none. */
  @ParameterizedTest
  @ValueSource(longs = {1, 10_000, Long.MAX_VALUE})
  void eachWindowHasItsFirstRowsWithAnyMemoryBudget(long memoryBytes) throws Exception {
    String job =
        """
        CREATE SOURCE s (k VARCHAR, n BIGINT, ts TIMESTAMP) WITH (bootstrap_servers = 'kafka:1', topic = 't');
        CREATE MATERIALIZED VIEW v AS SELECT k, SUM(n) AS total
        FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY k, window_start;
        CREATE MATERIALIZED VIEW top AS SELECT * FROM v ORDER BY total DESC LIMIT 3;
        """;
    String input =
        IntStream.range(0, 400)
            .mapToObj(
                index ->
                    "{\"k\":\"k%s\",\"n\":%s,\"ts\":%s}\n"
                        .formatted(index * 7 % 20, index, 1_798_761_600_000L + index / 20 * 1_000L))
            .collect(Collectors.joining());

    assertThat(evaluateInput(job, input, memoryBytes))
        .filteredOn(line -> line.startsWith("{\"view\":\"top\""))
        .map(line -> Integer.parseInt(line.replaceAll(".*\"total\":([0-9]+).*", "$1")))
        .isEqualTo(IntStream.range(0, 60).mapToObj(row -> row / 3 * 20 + 19 - row % 3).toList());
  }

  private static List<String> evaluateInput(String input, long memoryBytes) throws Exception {
    return evaluateInput(JOB, input, memoryBytes);
  }

  private static List<String> evaluateInput(String job, String input, long memoryBytes)
      throws Exception {
    StringWriter output = new StringWriter();
    try (LocalRun run = new LocalRun(JobCompiler.compileJob(job, Map.of()), memoryBytes)) {
      byte[] bytes = input.getBytes(UTF_8);
      run.evaluateInput(new ChunkReader(new ByteArrayInputStream(bytes), byteCount -> {}), 3);
      run.printResults(new PrintWriter(output), new PrintWriter(new StringWriter()));
    }
    return output.toString().lines().toList();
  }
}
