package dev.braid.server.node;

import static dev.braid.server.node.TestCluster.waitUntilAsserted;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.braid.server.http.Json;
import dev.braid.server.http.RequestTarget;
import dev.braid.server.node.TestClient.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The routes on a running cluster. Each test has its own job, named like its input topic. */
class HttpRoutesIT {
  private static final String SQL =
      """
      CREATE SOURCE events (shop VARCHAR NOT NULL, amount BIGINT)
      WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = '${input}', format = 'json');
      CREATE MATERIALIZED VIEW shops AS
      SELECT shop, SUM(amount) AS total FROM events GROUP BY shop;
      CREATE MATERIALIZED VIEW pairs AS
      SELECT shop, amount, COUNT(*) AS event_count FROM events GROUP BY shop, amount;
      CREATE SINK results FROM shops
      WITH (connector = 'kafka', bootstrap_servers = '${kafka}', topic = '${output}');
      """;

  private static TestCluster cluster;
  private static TestClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    cluster.startNodes();
    client = new TestClient(cluster.workers.get(0));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void everyNodeRefusesFieldsAndValuesThatItWouldIgnore() throws IOException {
    startJob("fields", List.of(formatEvent("a")));
    String job = "/v1/jobs/fields";
    String view = job + "/views/shops";
    readRow(client, view + "/rows/a", 1);
    for (Node node : cluster.listNodes()) {
      TestClient nodeClient = new TestClient(node);
      assertBadRequest(
          nodeClient.post(view + "/batch-get", Map.of("keys", List.of("a"), "min_version", 9)),
          "unknown body field 'min_version'",
          "accepts keys, last, until, merge, timeout_ms");
      assertBadRequest(
          nodeClient.post(view + "/batch-get", new RawValue("{\"keys\":[\"a\"],\"keys\":[]}")),
          "Duplicate field 'keys'");
      assertBadRequest(
          nodeClient.post("/v1/jobs", Map.of("name", "other", "sql", SQL, "paralellism", 16)),
          "unknown body field 'paralellism'");
      assertBadRequest(
          nodeClient.put(job, Map.of("sql", SQL, "params", Map.of())),
          "unknown body field 'params'");
      assertBadRequest(nodeClient.put(job, Map.of("sql", SQL, "name", "other")), "cannot rename");
      assertBadRequest(
          nodeClient.post(job + "/tasks/source-0/restart", Map.of("hold_ms", 5)),
          "unknown body field 'hold_ms'",
          "accepts none");
      assertBadRequest(
          nodeClient.get(view + "/rows/a?min_version=9&min_version=1"), "several different values");
    }
  }

  private static void assertBadRequest(TestClient.Reply reply, String... expectedTexts) {
    assertThat(reply.text()).contains(expectedTexts);
    assertThat(reply.status()).isEqualTo(400);
  }

  @Test
  void inputTopicWhoseRetentionIsBelowTheAgeOfBackupsIsRefused() throws IOException {
    cluster.kafka.createTopic("brief", 1, Map.of("retention.ms", "60000"));
    Map<String, String> parameters =
        Map.of("kafka", cluster.kafka.getBootstrapServers(), "input", "brief", "output", "unused");

    assertBadRequest(
        client.post("/v1/jobs", Map.of("name", "brief", "sql", SQL, "parameters", parameters)),
        "retention.ms=60000",
        "at least 1800000");
  }

  @Test
  void jobThatIsStoredWithoutAStartRunsAfterASecondSubmission() throws IOException {
    cluster.kafka.createTopic("deferred", 2);
    cluster.produceRecords("deferred", 0, List.of(formatEvent("a")));
    Map<String, String> parameters =
        Map.of(
            "kafka",
            cluster.kafka.getBootstrapServers(),
            "input",
            "deferred",
            "output",
            "deferred-results");
    Map<String, Object> body =
        Map.of(
            "name",
            "deferred",
            "sql",
            SQL,
            "parameters",
            parameters,
            "parallelism",
            4,
            "start",
            false);

    Reply reply = client.post("/v1/jobs", body);

    assertThat(reply.status()).as(reply.text()).isEqualTo(201);
    assertThat(reply.parseJson().get("state").textValue()).isEqualTo("cancelled");
    assertThat(client.post("/v1/jobs", body).status()).isEqualTo(409);
    assertBadRequest(
        client.post("/v1/jobs", Map.of("name", "other", "sql", SQL, "start", "false")),
        "start must be true or false");
    assertThat(submitJob("deferred", "deferred", "deferred-results").status()).isEqualTo(201);
    readRow(client, "/v1/jobs/deferred/views/shops/rows/a", 1);
    waitUntilAsserted(
        () ->
            assertThat(client.get("/v1/jobs/deferred/tasks").parseJson().findValuesAsText("epoch"))
                .containsOnly("1"));
  }

  @Test
  void everyNodeReadsArbitraryKeys() throws IOException {
    List<String> keys = List.of("a/b", "a+b", "a b", "", ".", "..", "%2F", "?#&", "日本🛒", "\"\\\n");
    startJob("keys", keys.stream().map(HttpRoutesIT::formatEvent).toList());
    for (Node node : cluster.listNodes()) {
      for (String key : keys) {
        String path = new RequestTarget(List.of(key), Map.of()).encode();
        JsonNode row = readRow(new TestClient(node), "/v1/jobs/keys/views/shops/rows" + path, 1);
        assertThat(row.get("shop").textValue()).isEqualTo(key);
        assertThat(row.get("total").longValue()).isEqualTo(7);
      }
    }
    assertThat(readRow(client, "/v1/jobs/keys/views/pairs/rows/a%2Fb/7", 1).get("event_count"))
        .hasToString("1");
    assertThat(client.get("/v1/jobs/keys/views/pairs/rows/a").status()).isEqualTo(400);
    assertThat(client.get("/v1/jobs/keys/views/shops/rows/other").status()).isEqualTo(404);
    assertThat(client.get("/v1/jobs/keys/views/other/rows/a").text()).contains("has no view");
    assertThat(client.get("/v1/jobs/other/views/shops/rows/a").text()).contains("does not exist");
    assertThat(client.get("/v1/jobs/keys/views/shops/rows/.?min_version=2&timeout_ms=50").status())
        .isEqualTo(503);
    assertThat(client.get("/v1/jobs/keys/views/shops/rows/x?min_version=1&timeout_ms=50").status())
        .isEqualTo(503);
  }

  @Test
  void batchKeepsRequestOrderAndOneHeldKeyDoesNotFailTheOthers() throws IOException {
    List<String> keys = List.of("a", "b", "c", "d", "e", "f", "g", "h");
    startJob("batch", keys.stream().map(HttpRoutesIT::formatEvent).toList());
    String view = "/v1/jobs/batch/views/shops";
    keys.forEach(key -> readRow(client, view + "/rows/" + key, 1));
    JsonNode results =
        client.post(view + "/batch-get", Map.of("keys", List.of("b", 42, "a", "b"))).parseJson();
    assertThat(results.findValuesAsText("key")).containsExactly("b", "42", "a", "b");
    assertThat(results.findValuesAsText("status")).containsExactly("ok", "absent", "ok", "ok");
    assertThat(
            client
                .post(view + "/batch-get", Map.of("keys", Collections.nCopies(10_000, "a")))
                .parseJson()
                .get("results"))
        .hasSize(10_000);
    assertThat(
            client
                .post(view + "/batch-get", Map.of("keys", Collections.nCopies(10_001, "a")))
                .text())
        .contains("the limit is 10000");

    String owner = client.get(view + "/paths/a").parseJson().get("owner").textValue();
    holdTask("batch", owner);
    results =
        client.post(view + "/batch-get", Map.of("keys", keys, "timeout_ms", 1_000)).parseJson();
    assertThat(results.findValuesAsText("status")).startsWith("unavailable").contains("ok");
    assertThat(client.get(view + "/rows/a?timeout_ms=50").status()).isEqualTo(503);
  }

  @Test
  void readWaitsForThePlacementOnAWorkerThatHasJustStarted() throws IOException {
    startJob("late", List.of(formatEvent("a")));
    List<String> addresses = cluster.coordinators.stream().map(Node::getNodeAddress).toList();
    try (Node worker = cluster.startWorker("late-worker", addresses)) {
      assertThat(
              readRow(new TestClient(worker), "/v1/jobs/late/views/shops/rows/a", 1).get("total"))
          .hasToString("7");
    }
    for (Node node : cluster.coordinators) {
      waitUntilAsserted(
          () ->
              assertThat(new TestClient(node).get("/v1/cluster").parseJson().get("workers"))
                  .hasSize(2));
    }
  }

  @Test
  void hotKeyIsReportedWithItsPartialTasks() throws IOException {
    startJob("hot", Collections.nCopies(20_000, formatEvent("star")));
    readRow(client, "/v1/jobs/hot/views/shops/rows/star", 20_000);
    JsonNode path = client.get("/v1/jobs/hot/views/shops/paths/star").parseJson();
    assertThat(path.get("partials")).hasSizeGreaterThan(1);
    assertThat(path.get("sink").textValue()).startsWith("sink-results-");
    waitUntilAsserted(
        () -> {
          JsonNode job = client.get("/v1/jobs/hot").parseJson();
          assertThat(job.get("hot_keys").findValues("key"))
              .map(JsonNode::toString)
              .containsExactlyInAnyOrder("\"star\"", "[\"star\",\"7\"]");
          assertThat(job.get("lag_offsets")).hasToString("0");
          String time =
              readRow(client, "/v1/jobs/hot/views/shops/rows/star", 1)
                  .get("complete_through")
                  .asText();
          assertThat(time).matches(".*\\.\\d{3}Z");
          assertThat(Instant.parse(time)).isBetween(Instant.now().minusSeconds(60), Instant.now());
        });
  }

  @Test
  void rejectedCountDoesNotFallWhileItsSourceIsDown() throws IOException {
    startJob("rejects", List.of(formatEvent("a"), "not JSON", "{}"));
    TestClient first = new TestClient(cluster.coordinators.get(0));
    waitUntilAsserted(
        () ->
            assertThat(first.get("/v1/jobs/rejects").parseJson().findValuesAsText("offset"))
                .containsExactly("1", "2"));
    holdTask("rejects", "source-0");
    for (Node node : cluster.listNodes()) {
      JsonNode job = new TestClient(node).get("/v1/jobs/rejects").parseJson();
      assertThat(job.get("rejected_count")).hasToString("2");
      assertThat(job.get("rejected_count_is_current")).hasToString("false");
    }
  }

  @Test
  void restartRaisesTheEpochOfThatTaskOnly() throws IOException {
    startJob("restart", List.of(formatEvent("a")));
    assertThat(client.post("/v1/jobs/restart/tasks/other/restart", "").status()).isEqualTo(404);
    assertThat(client.post("/v1/jobs/restart/tasks/source-0/restart", "").status()).isEqualTo(202);
    waitUntilAsserted(
        () -> {
          JsonNode tasks = client.get("/v1/jobs/restart/tasks").parseJson().get("tasks");
          assertThat(tasks.findValuesAsText("state")).containsOnly("running");
          assertThat(tasks.findValuesAsText("epoch")).startsWith("2").containsOnlyOnce("2");
          assertThat(tasks.get(0).get("metrics").path("position")).hasToString("1");
          assertThat(client.get("/v1/jobs/restart").parseJson().at("/recoveries/0/tasks"))
              .hasToString("[\"source-0\"]");
        });
    assertThat(client.get("/metrics").text()).contains("{job_name=\"restart\",kind=");
  }

  @Test
  void cancelledJobResumesButNoNewJobTakesItsResultTopic() throws IOException {
    startJob("resume", List.of(formatEvent("a")));
    waitUntilAsserted(
        () ->
            assertThat(
                    client
                        .get("/v1/jobs/resume/tasks")
                        .parseJson()
                        .findValuesAsText("rows_written"))
                .contains("1"));
    assertThat(submitJob("resume", "resume", "resume-results").status()).isEqualTo(409);
    assertThat(client.delete("/v1/jobs/resume").status()).isEqualTo(200);
    waitUntilAsserted(
        () -> assertThat(client.get("/v1/jobs/resume/views/shops/rows/a").status()).isEqualTo(409));
    assertThat(submitJob("second", "resume", "resume-results").text())
        .contains("belongs to job 'resume'");

    assertThat(submitJob("resume", "resume", "resume-results").status()).isEqualTo(201);
    assertThat(readRow(client, "/v1/jobs/resume/views/shops/rows/a", 1).get("version"))
        .hasToString("1");

    assertThat(client.delete("/v1/jobs/resume?delete_state=true").status()).isEqualTo(200);
    waitUntilAsserted(() -> assertThat(client.get("/v1/jobs/resume").status()).isEqualTo(404));
    assertThat(submitJob("resume", "resume", "resume-results").text())
        .contains("already holds records");
  }

  @Test
  void invalidSubmissionIsRefusedWithItsCause() {
    Reply mistake = client.post("/v1/jobs", Map.of("name", "a", "sql", "\n  DROP VIEW a;"));
    assertThat(mistake.status()).isEqualTo(400);
    assertThat(mistake.parseJson().get("line")).hasToString("2");
    assertThat(submitJob("../a", "input", "output").text()).contains("name '../a' does not match");
    assertThat(client.post("/v1/jobs", List.of()).text()).contains("must be a JSON object");
    Reply missingTopic = submitJob("a", "missing-topic", "output");
    assertThat(missingTopic.status()).isEqualTo(400);
    assertThat(missingTopic.text()).contains("missing-topic");
  }

  @Test
  void clusterListsItsNodes() {
    JsonNode report = client.get("/v1/cluster").parseJson();
    assertThat(report.findValuesAsText("url"))
        .containsExactlyInAnyOrderElementsOf(
            cluster.listNodes().stream().map(Node::getUrl).toList());
    assertThat(new TestClient(cluster.coordinators.get(0)).get("/metrics").text())
        .contains("braid_live_workers 2.0", "braid_object_store_requests_total");
  }

  private static void startJob(String name, List<String> events) throws IOException {
    cluster.kafka.createTopic(name, 2);
    cluster.produceRecords(name, 0, events);
    Reply reply = submitJob(name, name, name + "-results");
    assertThat(reply.status()).as(reply.text()).isEqualTo(201);
    for (Node node : cluster.coordinators) {
      waitUntilAsserted(
          () ->
              assertThat(new TestClient(node).get("/v1/jobs").text())
                  .contains("\"name\":\"" + name + "\",\"state\":\"running\""));
    }
  }

  private static Reply submitJob(String name, String input, String output) {
    Map<String, String> parameters =
        Map.of("kafka", cluster.kafka.getBootstrapServers(), "input", input, "output", output);
    return client.post(
        "/v1/jobs", Map.of("name", name, "sql", SQL, "parameters", parameters, "parallelism", 4));
  }

  private static void holdTask(String job, String task) {
    String path = "/v1/jobs/" + job + "/tasks/" + task + "/restart?hold_ms=600000";
    assertThat(client.post(path, "").status()).isEqualTo(202);
  }

  private static JsonNode readRow(TestClient reader, String path, long minimumVersion) {
    Reply reply = reader.get(path + "?timeout_ms=60000&min_version=" + minimumVersion);
    assertThat(reply.status()).as(path + " " + reply.text()).isEqualTo(200);
    return reply.parseJson();
  }

  private static String formatEvent(String shop) {
    return new String(Json.encodeValue(Map.of("shop", shop, "amount", 7)), UTF_8);
  }
}
