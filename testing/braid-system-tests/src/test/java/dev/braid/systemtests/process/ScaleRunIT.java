package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.systemtests.OmittedTests;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The tools for scale in a distribution, with TLS, and with loopback addresses as machines. */
class ScaleRunIT {
  private static final int LEAD_SECONDS = 8;

  /** Only P3 or P4 is violated, which a busy test machine can cause. */
  private static final int TIMING_EXIT_CODE = 3;

  /** The brokers' ports are fixed, so each build on this machine has its own addresses. */
  private static final String NETWORK =
      "127.%d.%d."
          .formatted(
              1 + ProcessHandle.current().pid() / 256 % 250, ProcessHandle.current().pid() % 256);

  private static final List<String> INVENTORY =
      List.of(
          "1 broker",
          "1 store",
          "1 coordinator",
          "1 producer",
          "1 driver",
          "1 verifier",
          "3 verifier",
          "2 worker first-rack 2",
          "3 worker second-rack");

  @RegisterExtension
  static final ExecutionCondition PROGRAMS =
      context -> OmittedTests.requirePrograms(context, "minio", "python3");

  @TempDir static Path directory;

  @BeforeAll
  static void packageDistribution() throws IOException {
    openProgram(BraidScript.CHECKOUT.resolve("scripts/package-distribution"))
        .runCommand("braid", "braid-benchmarks")
        .expectSuccess();
    Files.write(directory.resolve("hosts.txt"), INVENTORY.stream().map(NETWORK::concat).toList());
  }

  @Test
  void runWithFaultsIsTimedAndExact() {
    try {
      runOnAllHosts(
          "all",
          "--parallelism=4",
          "--state-mb=0.1",
          "--rack-state-mb=first-rack=1",
          "--seeded-rate=100",
          "--lead-seconds=" + LEAD_SECONDS,
          "--load=0:8:2000,2:2:1000",
          "--faults=5:kill:first-rack",
          "--replace-after=3");
      Polling.waitUntilAsserted(
          () ->
              assertThat(readReport(NETWORK + "2-0.log"))
                  .containsSubsequence("joined as session", "joined as session"));
    } finally {
      runOnAllHosts("stop");
    }

    // The load has 18,000 events. Each second adds 1,000 unique probes, 32 hot
    // probes and 2,000 tracked events.
    int updateCount = 0;
    for (int host : List.of(1, 3)) {
      String report = readReport("scale-verify-" + NETWORK + host + ".log");
      assertThat(report).contains("42256 events", " 0 violations", "P2 passed", "P5 passed");
      updateCount +=
          Pattern.compile("(\\d+) updates of seeded keys")
              .matcher(report)
              .results()
              .mapToInt(match -> Integer.parseInt(match.group(1)))
              .sum();
    }
    // Each of 800 events updates a seeded key in both views.
    assertThat(updateCount).isEqualTo(1600);
    assertThat(readReport("scale-measure-" + NETWORK + "1.log"))
        .contains("worker_lost", NETWORK + "2-0", NETWORK + "2-1")
        .contains("P1 passed", "P2 passed", "P5 passed")
        .containsPattern("restarts: [1-9]\\d* by faults")
        .containsPattern("and [1-9]\\d* seeded rows")
        .containsPattern("from 0 s, off all paths: http=\\d+/\\d+");
    assertThat(readReport("scale-submit-" + NETWORK + "1.log"))
        .containsPattern("90% after \\d+ ms");
    assertThat(
            openProgram(directory.resolve("braid/scripts/scale-report"))
                .runCommand(
                    "reports",
                    "--inventory=hosts.txt",
                    "--start-at=0",
                    "--seconds=9999999999",
                    "--raw-directory=reports/scale-raw")
                .expectSuccess())
        .containsPattern("worker x 2 \\| 1 \\| \\d+\\.\\d%")
        .containsPattern("HTTP \\| On \\| .* leader on " + NETWORK + "1 ");
    assertThat(readReport("scale-threads-" + NETWORK + "3.log"))
        .contains(",all threads,", "," + NETWORK + "3-0-tasks-");
  }

  @Test
  void realOwnersAmongStubWorkersAreExact() {
    BraidScript.Result result =
        openProgram(directory.resolve("braid/bin/braid-benchmark"))
            .withVariable("BRAID_JAVA_OPTIONS", "-Xms512m -Xmx512m -Xmn128m")
            .runCommand(
                "stub-cluster",
                "--workers=32",
                "--coordinators=3",
                "--tls",
                "--source-workers=1",
                "--owner-workers=1",
                "--parallelism=32",
                "--rate=2000",
                "--window=1s",
                "--warm-up=1s",
                "--jvm-option=-XX:TieredStopAtLevel=1",
                "--directory=" + directory);

    assertThat(result.exitCode()).as("%s", result).isZero();
    assertThat(result.output())
        .contains("check: EXACT")
        .containsPattern("rack-loss: tasks=[1-9]")
        .containsPattern("load o0 cores=\\S+ rss_mb=\\d+ packets_per_s=[1-9]");
  }

  @Test
  void faultWithAnUnknownTargetIsRefused() {
    BraidScript.Result result =
        runOnHost(1, "run", "--start-at=1", "--load=0:1:1", "--faults=1:kill:third-rack");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errors()).contains("'1:kill:third-rack' is no host or rack");
  }

  private static void runOnAllHosts(String... arguments) {
    List<CompletableFuture<BraidScript.Result>> executions =
        Stream.of(1, 2, 3)
            .map(
                host ->
                    CompletableFuture.supplyAsync(
                        () -> runOnHost(host, arguments), task -> new Thread(task).start()))
            .toList();
    for (BraidScript.Result result : executions.stream().map(CompletableFuture::join).toList()) {
      assertThat(result.exitCode())
          .as(
              "%s %s",
              result,
              Stream.of("submit", "seed", "measure", "verify")
                  .flatMap(
                      step ->
                          Stream.of(1, 3)
                              .map(
                                  host ->
                                      readReport("scale-" + step + "-" + NETWORK + host + ".log")))
                  .toList())
          .isIn(0, TIMING_EXIT_CODE);
    }
  }

  private static BraidScript.Result runOnHost(int host, String... arguments) {
    Stream<String> common =
        Stream.of(
            "--inventory=hosts.txt",
            "--host=" + NETWORK + host,
            "--data-directory=data",
            "--output-directory=reports",
            "--partitions=3",
            "--sellers=1000");
    return openProgram(directory.resolve("braid/scripts/scale-run"))
        .withVariable("BRAID_CLUSTER_SECRET", "7c1e94b0d35fa8267e09c4b1f3a5d862")
        .withVariable("BRAID_ADMIN_TOKEN", "fedcba9876543210".repeat(4))
        .withVariable("AWS_ACCESS_KEY_ID", "scale-test")
        .withVariable("AWS_SECRET_ACCESS_KEY", "scale-test-secret")
        .withVariable("BRAID_JAVA_OPTIONS", "-Xmx512m -XX:ActiveProcessorCount=2")
        .runCommand(Stream.concat(Stream.of(arguments), common).toArray(String[]::new));
  }

  private static String readReport(String name) {
    Path file = directory.resolve("reports").resolve(name);
    try {
      return Files.exists(file) ? Files.readString(file) : "";
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static BraidScript openProgram(Path program) {
    return new BraidScript(program, directory, new BraidScript(directory).environment());
  }
}
