package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job whose function ends the worker's process, beside a job that shares those workers. */
class CrashingTaskIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 3 --coordinators 1 --worker-memory 256m --worker-threads 1");

  /** The argument names a file whose content selects the defect. Without the file there is none. */
  private static final String FUNCTION_CLASS =
      """
      import dev.braid.api.*;
      import java.nio.file.*;
      import java.util.*;
      public class Defect implements ScalarFunction {
        static final List<byte[]> LEAK = new LinkedList<>();
        public Signature getSignature() { return Signature.of(SqlType.BIGINT, SqlType.VARCHAR); }
        public Object computeResult(Arguments arguments) {
          try {
            switch (Files.readString(Path.of(arguments.getString(0)))) {
              case "leak" -> { while (true) LEAK.add(new byte[1000]); }
              case "array" -> LEAK.add(new byte[1 << 30]);
              case "native" -> leakUntilKilled();
              default -> System.exit(1);
            }
          } catch (java.io.IOException noDefect) {
            // The test has removed the defect.
          }
          return 1L;
        }
        /** Takes 1 GB outside the heap, and then gets SIGKILL, as from the kernel's OOM killer. */
        static void leakUntilKilled() throws java.io.IOException {
          try {
            Class<?> type = Class.forName("sun.misc.Unsafe");
            var field = type.getDeclaredField("theUnsafe");
            field.setAccessible(true);
            for (int count = 0; count < 100; count++) {
              Object address = type.getMethod("allocateMemory", long.class).invoke(field.get(null), 10_000_000L);
              type.getMethod("setMemory", long.class, long.class, byte.class)
                  .invoke(field.get(null), address, 10_000_000L, (byte) 1);
              Thread.sleep(20);
            }
            new ProcessBuilder("sh", "-c", "kill -KILL " + ProcessHandle.current().pid()).start().waitFor();
          } catch (ReflectiveOperationException | InterruptedException failure) {
            throw new IllegalStateException(failure);
          }
        }
      }""";

  private static final String JOB =
      """
      CREATE SOURCE s (k VARCHAR, file VARCHAR) WITH (bootstrap_servers = '${kafka}', topic = '${topic}');
      CREATE FUNCTION defect AS 'Defect' USING JAR 'defect.jar';
      CREATE MATERIALIZED VIEW v AS SELECT k, SUM(defect(file)) AS total FROM s GROUP BY k;""";

  private static PaymentJob otherJob;

  private final BraidScript braid = CLUSTER.getScript();

  @BeforeAll
  static void startOtherJob() throws Exception {
    Path directory = CLUSTER.getScript().directory();
    Path sources = Files.createDirectory(directory.resolve("defect"));
    Files.writeString(sources.resolve("Defect.java"), FUNCTION_CLASS);
    Files.writeString(directory.resolve("defect.sql"), JOB);
    FunctionJars.buildJar(
        sources, CLUSTER.getDirectory().resolve("functions/defect.jar"), directory);
    otherJob = PaymentJob.startJob(CLUSTER, "other");
  }

  @ParameterizedTest
  @CsvSource({
    "leak, OutOfMemoryError",
    "array, OutOfMemoryError",
    "exit, System.exit",
    "native, native memory"
  })
  void taskFailsWithItsCauseAndTheOtherJobRuns(String defect, String expectedCause)
      throws Exception {
    Path defectFile = Files.writeString(braid.directory().resolve(defect + ".txt"), defect);
    Topics topics = new Topics(CLUSTER.readManifest().kafka());
    topics.createTopic(defect, 2);
    braid
        .runCommand("submit", "defect.sql", "--name=" + defect, "--set=topic=" + defect)
        .expectSuccess();
    BraidClient client = CLUSTER.openNodes().openClient();

    topics.sendValues(defect, 0, List.of("{\"k\":\"a\",\"file\":\"%s\"}".formatted(defectFile)));

    Polling.waitUntilAsserted(
        () ->
            assertThat(client.listTasks(defect))
                .filteredOn(task -> task.state().equals("failed"))
                .extracting(TaskInfo::id)
                .containsExactly("source-0"));
    assertThat(braid.runCommand("status", defect).expectSuccess())
        .contains("keeps ending worker processes", expectedCause);
    // A worker is revoked before its process has exited.
    Polling.waitUntilAsserted(() -> assertThat(CLUSTER.openWorkerClients()).hasSize(1));
    otherJob.sendPayments();
    otherJob.assertExactTotals();

    Files.delete(defectFile);
    braid.runCommand("restart", defect, "source-0").expectSuccess();
    client.waitUntilRunning(defect, Polling.TIMEOUT);
    Polling.waitUntilAsserted(
        () ->
            assertThat(
                    client.getRows(defect, "v", List.of("a"), Duration.ofSeconds(1)).get(0).row())
                .asString()
                .contains("\"total\":1,"));
  }
}
