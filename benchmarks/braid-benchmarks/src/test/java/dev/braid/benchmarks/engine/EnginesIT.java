package dev.braid.benchmarks.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.benchmarks.BraidBenchmark;
import dev.braid.cli.Braid;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs every engine on a small input. */
class EnginesIT {
  private static final String SMALL_CLUSTER =
      "--engine-cores 0 --partitions 2 --worker-memory 384m --sellers 2000";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @BeforeAll
  static void setClassPaths() throws IOException {
    for (String module : List.of("braid-peer-flink", "braid-peer-streams")) {
      Path target = Path.of("..", module, "target").toRealPath();
      System.setProperty(
          PeerEngine.CLASS_PATH_PROPERTY_PREFIX + module,
          target.resolve("classes")
              + File.pathSeparator
              + Files.readString(target.resolve("classpath")));
    }
  }

  @Test
  void everyEngineCountsEventsWithUuidsExactly() {
    String output =
        runBenchmark(
            "throughput --engines all --workload cold-uuid --events 50000 --workers 1 --warm-runs 0");

    for (String engine : List.of("braid", "flink-heap", "flink-rocksdb", "flink-sql", "streams")) {
      assertThat(output).contains(engine + " check throughput EXACT events=50000 ");
    }
  }

  @Test
  void flinkCountsExactlyThroughAWorkerKillAndTheSeriesCoversIt() throws IOException {
    Path series = directory.resolve("series.csv");

    String output =
        runBenchmark(
            "freshness --engines flink-heap --rate 5000 --workers 2 --warm-up 1s --steady 1s"
                + " --window 1s --faults kill-worker --peer-setting heartbeat.timeout=20s",
            "--series=" + series);

    assertThat(output).contains("flink-heap check freshness EXACT");
    assertThat(Files.readAllLines(series))
        .anyMatch(row -> row.matches("flink-heap,kill-worker,0,[1-9][0-9]*,[0-9]+"));
  }

  private String runBenchmark(String words, String... furtherArguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitCode =
        Braid.executeCommand(
            new BraidBenchmark(),
            writer,
            writer,
            Stream.of(
                    (words + " " + SMALL_CLUSTER).split(" "),
                    furtherArguments,
                    new String[] {"--directory=" + directory})
                .flatMap(Stream::of)
                .toArray(String[]::new));
    assertThat(exitCode).as("the exit code after:%n%s", output).isZero();
    return output.toString();
  }
}
