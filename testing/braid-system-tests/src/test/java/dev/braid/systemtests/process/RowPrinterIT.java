package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowPrinterIT {
  private static final int KEY_COUNT = 32_000;

  @Test
  void rankedRowsOfManyWindowsFitASmallHeap(@TempDir Path directory) throws Exception {
    int rowCount = 500_000;
    Files.writeString(
        directory.resolve("job.sql"),
        """
        CREATE SOURCE events (k BIGINT, ts TIMESTAMP) WITH (bootstrap_servers = '${kafka}', topic = 'events');
        CREATE MATERIALIZED VIEW seconds AS SELECT k, COUNT(*) AS n
        FROM TUMBLE(events, ts, INTERVAL '1' SECOND) GROUP BY k, window_start;
        CREATE MATERIALIZED VIEW top AS SELECT * FROM seconds ORDER BY n DESC LIMIT 100;
        """);
    Files.write(
        directory.resolve("events.jsonl"),
        IntStream.range(0, rowCount)
            .mapToObj(row -> "{\"k\":" + row + ",\"ts\":" + (1_798_761_600_000L + row * 10L) + "}")
            .toList());

    Process process = startRun(directory, "-Xmx96m -XX:ActiveProcessorCount=2");
    try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      assertThat(output.lines().count()).isEqualTo(2L * rowCount);
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void wideRowsForASlowReaderFitASmallHeap(@TempDir Path directory) throws Exception {
    String outputs =
        IntStream.range(0, 168)
            .mapToObj(
                "COUNT(*) FILTER (WHERE n = %1$d) AS events_in_hour_of_the_week_%1$d"::formatted)
            .collect(Collectors.joining(", "));
    Files.writeString(
        directory.resolve("job.sql"),
        "CREATE SOURCE events (k BIGINT, n BIGINT) WITH (bootstrap_servers = '${kafka}', topic = 'events');"
            + "CREATE MATERIALIZED VIEW hours AS SELECT k, "
            + outputs
            + " FROM events GROUP BY k;");
    Files.write(
        directory.resolve("events.jsonl"),
        IntStream.range(0, KEY_COUNT).mapToObj("{\"k\":%d,\"n\":1}"::formatted).toList());

    Process process = startRun(directory, "-Xmx256m");
    try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      assertThat(output.readLine()).contains("events_in_hour_of_the_week_167");
      // The command formats as far ahead as it may while nothing reads its output.
      assertThat(process.waitFor(2, TimeUnit.SECONDS)).isFalse();

      assertThat(output.lines().count()).isEqualTo(KEY_COUNT - 1);
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  private static Process startRun(Path directory, String javaOptions) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
                BraidScript.CHECKOUT.resolve("bin/braid").toString(),
                "run",
                "job.sql",
                "--input",
                "events.jsonl")
            .directory(directory.toFile())
            .redirectError(directory.resolve("errors").toFile());
    builder.environment().put("BRAID_JAVA_OPTIONS", javaOptions);
    return builder.start();
  }
}
