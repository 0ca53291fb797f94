package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.cluster.NodeRole;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kills the broker, and cuts the end off a result partition's log before it starts again. */
class ResultTruncationIT extends CountingJobFixture {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 1 --coordinators 1 --worker-memory 256m --worker-threads 1");

  private static final int ROUND_KEY_COUNT = 500;

  private final Map<String, Long> expectedCounts = new HashMap<>();

  ResultTruncationIT() {
    super(CLUSTER);
  }

  @Test
  void lostRowsAreWrittenAgainWithAndWithoutFurtherInput() throws Exception {
    submitJobAndWriteRows();
    truncateResultPartition(0.4);
    waitUntilTopicIsExact();

    truncateResultPartition(0.7);
    sendExpectedKeys(listKeys("d", ROUND_KEY_COUNT));
    waitUntilTopicIsExact();

    assertThat(client.getJob(job).path("failures")).isEmpty();
  }

  @Test
  void lossIsFoundFromCheckpointsAfterThePartitionHasRegrown() throws Exception {
    submitJobAndWriteRows();
    client.cancelJob(job, false);
    Path log = findLog(resultTopic);
    long oldSizeBytes = Files.size(log);
    truncateResultPartition(0.4);
    // Rows without their events would show a loss of input.
    sendExpectedKeys(listKeys("regrown", 4 * ROUND_KEY_COUNT));
    // These stand for the rows of other owners, so that the job can stay down meanwhile.
    topics.sendRecords(resultTopic, listKeys("regrown", 4 * ROUND_KEY_COUNT), this::formatRow);
    assertThat(Files.size(log)).isGreaterThan(oldSizeBytes);

    braid.runCommand("submit", job + ".sql").expectSuccess();

    waitUntilTopicIsExact();
    URI worker = URI.create(CLUSTER.readManifest().listNodes(NodeRole.WORKER).get(0).url());
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.getMetrics(worker))
                .containsPattern("braid_task_result_losses_total\\{.*" + job + ".*} [1-9]"));
  }

  @Test
  void lostRowOfAnExpiredWindowDegradesTheJobUntilTheLossIsAccepted() throws Exception {
    submitJob(
        1,
        "k VARCHAR, ts TIMESTAMP",
        """
        WITH (retention = '10 seconds') AS SELECT k, window_start, COUNT(*) AS n
        FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_start, k""");
    writeWindow("kept", 0);
    long keptBytes = Files.size(findLog(resultTopic));
    writeWindow("lost", 1);
    writeWindow("live", 2);
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.getJob(job).at("/expiry/0/horizon").asText())
                .startsWith("2020-01-01T00:01:50"));

    truncateLog(resultTopic, keptBytes);

    waitForWindowRow("live");
    String loss =
        "windows that end from 2020-01-01T00:01:01Z to 2020-01-01T00:01:50Z, in partition 0 of topic '%s'"
            .formatted(resultTopic);
    waitUntilDegraded(loss);
    client.listTasks(job).forEach(task -> client.restartTask(job, task.id(), Duration.ZERO));
    writeWindow("later", 2);
    waitUntilDegraded(loss);
    acceptLoss(loss);
    assertThat(client.getJob(job).path("state").asText()).isEqualTo("running");
  }

  private void waitUntilDegraded(String loss) {
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.getJob(job).toString())
                .contains("\"state\":\"degraded\"", "expired_rows_lost", loss));
  }

  private static List<String> listKeys(String prefix, int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> prefix + index).toList();
  }

  private void submitJobAndWriteRows() throws Exception {
    submitJob(1);
    for (String prefix : List.of("a", "b", "a", "c")) {
      sendExpectedKeys(listKeys(prefix, ROUND_KEY_COUNT));
      waitUntilTopicIsExact();
    }
  }

  /** Sends five events of {@code key} in that minute, and waits for their row. */
  private void writeWindow(String key, int minute) throws Exception {
    topics.sendValues(
        job,
        0,
        Collections.nCopies(
            5, "{\"k\":\"%s\",\"ts\":\"2020-01-01T00:%02d:00Z\"}".formatted(key, minute)));
    waitForWindowRow(key);
  }

  private void waitForWindowRow(String key) {
    Polling.waitUntilAsserted(
        () ->
            assertThat(topics.readLastValues(resultTopic).values())
                .anyMatch(row -> row.contains(key) && row.contains("\"n\":5,")));
  }

  private void sendExpectedKeys(List<String> keys) throws Exception {
    sendKeys(keys);
    keys.forEach(key -> expectedCounts.merge(key, 1L, Long::sum));
  }

  private String formatRow(String key) {
    return "{\"k\":\"%s\",\"n\":%d,\"version\":%<d}".formatted(key, expectedCounts.get(key));
  }

  private void truncateResultPartition(double keptFraction) throws IOException {
    truncateLog(resultTopic, (long) (keptFraction * (double) Files.size(findLog(resultTopic))));
  }

  private void waitUntilTopicIsExact() throws IOException {
    Polling.waitUntilAsserted(
        () -> {
          Map<String, String> rows = topics.readLastValues(resultTopic);
          assertThat(
                  expectedCounts.keySet().stream()
                      .filter(key -> !formatRow(key).equals(rows.get(key)))
                      .count())
              .as("keys whose last row is missing or outdated")
              .isZero();
        });
    assertVersionsIncrease();
  }
}
