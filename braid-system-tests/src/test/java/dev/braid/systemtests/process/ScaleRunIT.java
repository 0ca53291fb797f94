package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.systemtests.OmittedTests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** scripts/scale-run in a distribution, with TLS, and with loopback addresses as its machines. */
class ScaleRunIT {
  private static final int LEAD_SECONDS = 8;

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
  void runWithFaultsIsTimedAndExact() throws IOException {
    try {
      runOnAllHosts("start");
      runOnAllHosts("submit", "--parallelism=4");
      runOnAllHosts(
          "run",
          "--start-at=" + (Instant.now().getEpochSecond() + LEAD_SECONDS),
          "--load=0:8:2000,2:2:1000",
          "--faults=5:kill:first-rack");
    } finally {
      runOnAllHosts("stop");
    }

    // The load has 18,000 events, and each second adds 1,000 unique and 32 hot probes.
    assertThat(readReport("scale-verify.log")).contains("26256 events", " 0 violations");
    assertThat(readReport("scale-measure.log"))
        .contains("worker_lost", NETWORK + "2-0", NETWORK + "2-1")
        .containsPattern("from 0 s, off all paths: http=\\d+/\\d+");
    assertThat(readReport("machine-" + NETWORK + "3.log").lines()).hasSizeGreaterThan(2);
  }

  @Test
  void faultWithAnUnknownTargetIsRefused() {
    BraidScript.Result result =
        runOnHost(1, "run", "--start-at=1", "--load=0:1:1", "--faults=1:kill:third-rack");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errors()).contains("'1:kill:third-rack' is no host or rack");
  }

  private static void runOnAllHosts(String... arguments) throws IOException {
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
              "%s %s %s %s",
              result,
              readReport("scale-submit.log"),
              readReport("scale-measure.log"),
              readReport("scale-verify.log"))
          .isZero();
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
        .withVariable("BRAID_CLUSTER_SECRET", "0123456789abcdef".repeat(4))
        .withVariable("BRAID_ADMIN_TOKEN", "fedcba9876543210".repeat(4))
        .withVariable("AWS_ACCESS_KEY_ID", "scale-test")
        .withVariable("AWS_SECRET_ACCESS_KEY", "scale-test-secret")
        .withVariable("BRAID_JAVA_OPTIONS", "-Xmx512m -XX:ActiveProcessorCount=2")
        .runCommand(Stream.concat(Stream.of(arguments), common).toArray(String[]::new));
  }

  private static String readReport(String name) throws IOException {
    Path file = directory.resolve("reports").resolve(name);
    return Files.exists(file) ? Files.readString(file) : "";
  }

  private static BraidScript openProgram(Path program) {
    return new BraidScript(program, directory, new BraidScript(directory).environment());
  }
}
