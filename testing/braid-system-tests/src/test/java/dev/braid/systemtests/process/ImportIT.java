package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.cluster.NodeRole;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code braid submit --import}, {@code braid backup --to} and {@code braid sql}. */
class ImportIT extends CountingJobFixture {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 2 --coordinators 1 --worker-memory 512m --worker-threads 1");

  private static final String SQL =
      """
      -- Counts keys.
      CREATE SOURCE s (k VARCHAR NOT NULL) WITH (bootstrap_servers = '${kafka}', topic = '${input}');
      CREATE MATERIALIZED VIEW v AS SELECT k, COUNT(*) AS n FROM s GROUP BY k;
      CREATE SINK r FROM v WITH (bootstrap_servers = '${kafka}', topic = '${results}');
      """;

  ImportIT() {
    super(CLUSTER);
  }

  @Test
  void importedTotalsContinueAtTheirOffsetsAndSurviveTheLossOfTheJob() throws Exception {
    String second = job + "-b";
    topics.createTopic(job, 1);
    topics.createTopic(second, 2);
    topics.setTopicSetting(second, "retention.ms", Long.toString(Duration.ofHours(3).toMillis()));
    sendKeys(Collections.nCopies(10_007, "hot"));
    topics.sendValues(second, 1, Collections.nCopies(5, "{\"k\":\"k1\"}"));
    topics.deleteRecords(job, Map.of(0, 7L));
    writeFile("job.sql", SQL);
    String rows =
        IntStream.range(0, 3000)
            .mapToObj(index -> "k" + index + ";2\r\n")
            .collect(Collectors.joining("", "\uFEFFk;n\r\nhot;1000000\r\n", ""));

    writeFile("v.csv", rows + "k5;1\r\n");
    assertThat(submitImport(6, 3).expectFailure())
        .contains("Kafka has deleted the records before offset 7");
    assertThat(submitImport(7, 6).expectFailure())
        .contains("partition 1 of topic '" + second + "', which ends at offset 5");
    assertThat(submitImport(7, 3).expectFailure())
        .contains("v.csv:3003: the row repeats the key of line 8");
    assertThat(topics.readRecords(resultTopic)).isEmpty();

    writeFile("v.csv", rows);
    assertThat(submitImport(7, 3).expectSuccess())
        .contains("View v starts with 3001 imported rows");
    waitForRow("hot", 1_010_000);
    waitForRow("k1", 4);
    Polling.waitUntilAsserted(() -> assertThat(topics.readLastValues(resultTopic)).hasSize(3001));
    assertVersionsIncrease();

    String copy = braid.directory().resolve("copy").toUri().toString();
    JsonNode first = braid.runCommand("backup", job, "--to", copy, "--json").expectJson();
    assertThat(Duration.between(Instant.now(), Instant.parse(first.path("usable_until").asText())))
        .isBetween(Duration.ofMinutes(170), Duration.ofHours(3));
    JsonNode repeated = braid.runCommand("backup", job, "--to", copy, "--json").expectJson();
    assertThat(repeated.path("written_bytes").asLong())
        .isLessThan(repeated.path("total_bytes").asLong() / 2);
    assertThat(braid.runCommand("sql", job).expectSuccess()).isEqualTo(SQL);

    sendKeys(List.of("hot", "k1"));
    client.cancelJob(job, true);
    topics.deleteRecords(job, Map.of(0, 4096L));
    writeFile("job.sql", braid.runCommand("sql", copy).expectSuccess());
    resultTopic += "-2";
    submitJob("--from", copy).expectSuccess();
    waitForRow("hot", 1_010_001);
    waitForRow("k1", 5);
    Polling.waitUntilAsserted(() -> assertThat(topics.readLastValues(resultTopic)).hasSize(3001));
    assertThat(braid.runCommand("backup", job, "--to", copy).expectFailure())
        .contains("holds a copy of another job");
  }

  @Test
  void signalDuringTheUploadDeletesTheJob() throws Exception {
    topics.createTopic(job, 1);
    topics.createTopic(job + "-b", 2);
    writeFile("job.sql", SQL);
    writeOffsets(0, 0);
    BraidScript.Execution command =
        startSubmission("--import", "v=/dev/stdin", "--import-offsets", "offsets.json");
    // The rows exceed a pipe's buffer, so the write returns only once the upload has begun.
    OutputStream input = command.process().getOutputStream();
    input.write(
        ("k,n\n"
                + IntStream.range(0, 200_000)
                    .mapToObj(index -> "k" + index + ",2\n")
                    .collect(Collectors.joining()))
            .getBytes(StandardCharsets.UTF_8));
    assertThat(braid.runCommand("status", job).expectSuccess())
        .contains("waits for the upload of its import");

    // Unlike Process.destroy, this leaves the pipe open.
    command.process().toHandle().destroy();

    assertThat(command.waitForResult().expectFailure()).contains("Job " + job + " is deleted");
    writeFile("v.csv", "k,n\nhot,3\n");
    submitImport(0, 0).expectSuccess();
    waitForRow("hot", 3);
    assertThat(
            braid
                .runCommand("backup", job, "--to", CLUSTER.readManifest().storage())
                .expectFailure())
        .contains("the cluster's own store");
  }

  @Test
  void erasedKeyStaysErasedThroughAKillARescaleAndACopy() throws Exception {
    topics.createTopic(job, 1);
    topics.createTopic(job + "-b", 2);
    String sql =
        SQL.replace("NOT NULL", "NOT NULL, erases BOOLEAN")
            .replace("VIEW v AS", "VIEW v WITH (delete_when = 'erases') AS");
    writeFile("job.sql", sql);
    writeFile("v.csv", "k,n\nhot,1000000\ncold,7\nkept,2\n");
    submitImport(0, 0).expectSuccess();
    sendKeys(Collections.nCopies(10_000, "hot"));
    waitForRow("hot", 1_010_000);
    assertThat(topics.readTopicSetting(resultTopic, "max.compaction.lag.ms")).isEqualTo("86400000");

    topics.sendValues(
        job + "-b",
        0,
        List.of("{\"k\":\"hot\",\"erases\":true}", "{\"k\":\"cold\",\"erases\":true}"));
    checkErasures(3);
    writeFile("job.sql", sql.replace("'erases'", "'NOT erases'"));
    assertThat(submitJob("--update").expectFailure()).contains("view 'v' has changed");
    CLUSTER.openNodes().killNode("worker-1");
    checkErasures(4);
    CLUSTER.runClusterCommand("start-node", "worker-1").expectSuccess();
    braid.runCommand("rescale", job, "--parallelism", "4").expectSuccess();
    checkErasures(5);

    String copy = braid.directory().resolve("erased-copy").toUri().toString();
    braid.runCommand("backup", job, "--to", copy).expectSuccess();
    client.cancelJob(job, true);
    writeFile("job.sql", sql);
    resultTopic += "-2";
    braid
        .runCommand(
            "submit",
            "job.sql",
            "--name",
            job,
            "--from",
            copy,
            "--set",
            "input=" + job + ";" + job + "-b",
            "--set",
            "results=" + resultTopic)
        .expectSuccess();
    checkErasures(6);
  }

  /** Sends more events of all keys, after which the key "kept" has {@code keptCount}. */
  private void checkErasures(long keptCount) throws Exception {
    sendKeys(Collections.nCopies(5_000, "hot"));
    sendKeys(List.of("cold", "kept"));
    waitForRow("kept", keptCount);
    Polling.waitUntilAsserted(
        () -> {
          assertThat(client.getRows(job, "v", List.of("hot", "cold"), Duration.ofSeconds(2)))
              .allMatch(result -> result.status().equals("erased"));
          assertThat(topics.readLastValues(resultTopic))
              .containsEntry("hot", null)
              .containsEntry("cold", null);
        });
    assertThat(topics.readRecords(resultTopic).stream().filter(record -> record.value() == null))
        .hasSize(2);
    assertThat(sendGet("rows/hot?min_version=5").statusCode()).isEqualTo(410);
    assertThat(sendGet("export").body()).contains("kept").doesNotContain("hot", "cold");
  }

  private HttpResponse<String> sendGet(String path) throws Exception {
    String url = CLUSTER.readManifest().listNodes(NodeRole.WORKER).get(0).url();
    return HttpClient.newHttpClient()
        .send(
            HttpRequest.newBuilder(URI.create(url + "/v1/jobs/" + job + "/views/v/" + path))
                .build(),
            HttpResponse.BodyHandlers.ofString());
  }

  private BraidScript.Result submitImport(long firstOffset, long lastOffset) throws IOException {
    writeOffsets(firstOffset, lastOffset);
    return submitJob("--import", "v=v.csv", "--import-offsets", "offsets.json");
  }

  private void writeOffsets(long firstOffset, long lastOffset) throws IOException {
    writeFile(
        "offsets.json",
        "{\"%1$s-b\": {\"1\": %3$d, \"0\": 0}, \"%1$s\": {\"0\": %2$d}}"
            .formatted(job, firstOffset, lastOffset));
  }

  private BraidScript.Result submitJob(String... options) {
    return startSubmission(options).waitForResult();
  }

  private BraidScript.Execution startSubmission(String... options) {
    Stream<String> command =
        Stream.of(
            "submit",
            "job.sql",
            "--name",
            job,
            "--parallelism",
            "2",
            "--set",
            "input=" + job + ";" + job + "-b",
            "--set",
            "results=" + resultTopic);
    return braid.startCommand(Stream.concat(command, Stream.of(options)).toArray(String[]::new));
  }

  private void writeFile(String name, String text) throws IOException {
    Files.writeString(braid.directory().resolve(name), text);
  }

  private void waitForRow(String key, long expectedCount) {
    Polling.waitUntilAsserted(
        () ->
            assertThat(topics.readLastValues(resultTopic).get(key))
                .contains("\"n\":" + expectedCount + ",\"version\":" + expectedCount));
  }
}
