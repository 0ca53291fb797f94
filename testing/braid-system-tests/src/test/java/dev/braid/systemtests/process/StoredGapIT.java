package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Json;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.localkafka.KafkaBroker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Resumes jobs in which release 0.4.1 has accepted losses. scripts/record-stored-gaps made them.
 */
class StoredGapIT {
  private static final String JOB = "counts";
  private static final String NEW_JOB = "counts-2";
  private static final Path JOB_FILE = StoredSample.EXTENDED_JOB.resolveSibling("counts.sql");

  /** The keys of one round of the recording. */
  private static final List<String> ROUND_KEYS =
      IntStream.range(0, 10_000)
          .mapToObj(index -> index % 2 == 0 ? "hot" : "k" + index % 100)
          .toList();

  /** Begins with the last export of the earlier release. */
  private final Map<String, Long> expectedTotals = new TreeMap<>();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private BraidScript braid;
  private KafkaBroker broker;
  private Topics topics;
  private BraidClient client;

  @AfterEach
  void stopCluster() throws IOException {
    braid.runCommand("cluster", "down", "--dir", "cluster");
    broker.stop();
  }

  @Test
  void jobContinuesExactlyAfterAResetARebuildAndAGapOfItsSource() throws Exception {
    startSample("finished");
    int recordedRowCount = topics.readRecords("results").size();
    takeOverTopic();

    assertExactResults(JOB, "results");
    assertThat(topics.readRecords("results")).hasSize(recordedRowCount);
    countRound(JOB, "results");
    assertThat(startNewJob()).doesNotContain("Losses");
    countRound(NEW_JOB, "new-results");
  }

  @Test
  void takeoverRestoresTheRowsThatACopyHasLowered() throws Exception {
    startSample("lowered-by-copy");
    assertThat(readTopicTotals("results")).isNotEqualTo(expectedTotals);

    takeOverTopic();

    assertExactResults(JOB, "results");
    countRound(JOB, "results");
  }

  @Test
  void tasksWhoseCheckpointsPrecedeAGapServeNoLowerRow() throws Exception {
    startSample("unsaved");

    waitForFailure("aggregate-totals-0", "aggregate-totals-1", "before a gap", "--from");
    assertThat(readTotals(JOB)).isEmpty();
    assertThat(readTopicTotals("results")).isEqualTo(expectedTotals);

    assertThat(startNewJob("--accept-loss")).contains("offsets 10000 to 19999");
    expectedTotals.replaceAll((key, total) -> total / 2);
    assertExactResults(NEW_JOB, "new-results");
    countRound(NEW_JOB, "new-results");
  }

  @Test
  void sinkStopsIfAnEarlierRestoreHasLeftHigherRowsInItsTopic() throws Exception {
    startSample("switched");
    Map<String, Long> topicTotals = readTopicTotals("results");
    assertThat(topicTotals).isNotEqualTo(expectedTotals);
    waitForFailure("--take-over");

    // The command fails if it sees the failure below.
    Polling.waitUntilAsserted(
        () -> {
          braid.runCommand("repair", JOB, "--take-over");
          assertThat(client.getJob(JOB).get("failures").toString()).contains("a higher version");
        });

    assertThat(readTopicTotals("results")).isEqualTo(topicTotals);
    assertThat(startNewJob("--accept-loss")).contains("diverged");
    assertExactResults(NEW_JOB, "new-results");
    countRound(NEW_JOB, "new-results");
  }

  private void startSample(String scenario) throws Exception {
    Path clusterDirectory = directory.toRealPath().resolve("cluster");
    braid = new BraidScript(directory);
    broker = StoredSample.unpackSample("gaps-" + scenario, clusterDirectory);
    topics = new Topics(broker.getAddress().formatHostAndPort());
    for (String line : Files.readAllLines(clusterDirectory.resolve("rows.jsonl"))) {
      JsonNode row = parseJson(line);
      expectedTotals.put(row.get("k").asText(), row.get("total").asLong());
    }
    broker.start();
    broker.waitUntilReady();
    StoredSample.startCluster(braid);
    client = LocalCluster.openCluster(clusterDirectory).openClient();
  }

  /** The job knows that the sample was recorded in another directory. */
  private void takeOverTopic() {
    waitForFailure("--take-over");
    Polling.waitUntilAsserted(() -> braid.runCommand("repair", JOB, "--take-over").expectSuccess());
  }

  private void waitForFailure(String... expectedTexts) {
    Polling.waitUntilAsserted(
        () -> assertThat(client.getJob(JOB).get("failures").toString()).contains(expectedTexts));
  }

  /** Returns the output of the submission. */
  private String startNewJob(String... options) throws IOException {
    braid.runCommand("cancel", JOB, "--force").expectSuccess();
    Files.writeString(
        directory.resolve(NEW_JOB + ".sql"),
        Files.readString(JOB_FILE).replace("'results'", "'new-results'"));
    List<String> arguments = new ArrayList<>(List.of("submit", NEW_JOB + ".sql", "--from", JOB));
    arguments.addAll(List.of(options));
    return braid.runCommand(arguments.toArray(String[]::new)).expectSuccess();
  }

  private void countRound(String job, String resultTopic) throws Exception {
    topics.sendValues("events", 0, ROUND_KEYS.stream().map("{\"k\":\"%s\"}"::formatted).toList());
    ROUND_KEYS.forEach(key -> expectedTotals.merge(key, 1L, Long::sum));
    assertExactResults(job, resultTopic);
  }

  private void assertExactResults(String job, String resultTopic) {
    Polling.waitUntilAsserted(
        () -> {
          assertThat(readTotals(job)).isEqualTo(expectedTotals);
          assertThat(readTopicTotals(resultTopic)).isEqualTo(expectedTotals);
        });
  }

  /** Omits the keys that are unavailable or have no row. */
  private Map<String, Long> readTotals(String job) {
    Map<String, Long> totals = new TreeMap<>();
    List<String> keys = ROUND_KEYS.stream().distinct().toList();
    for (KeyResult result : client.getRows(job, "totals", keys, Duration.ofSeconds(2))) {
      if (result.row() != null) {
        totals.put(result.key().asText(), result.row().get("total").asLong());
      }
    }
    return totals;
  }

  private Map<String, Long> readTopicTotals(String topic) {
    Map<String, Long> totals = new TreeMap<>();
    for (ConsumerRecord<String, String> record : topics.readRecords(topic)) {
      if (record.value() == null) {
        totals.remove(record.key());
      } else {
        totals.put(record.key(), parseJson(record.value()).get("total").asLong());
      }
    }
    return totals;
  }

  private static JsonNode parseJson(String text) {
    try {
      return Json.MAPPER.readTree(text);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
