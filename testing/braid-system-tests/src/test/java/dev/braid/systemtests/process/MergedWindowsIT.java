package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cli.Json;
import dev.braid.cli.cluster.NodeRole;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The last five minutes, merged from windows of five seconds, with a hot item and through a kill.
 */
class MergedWindowsIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 3 --coordinators 1 --worker-memory 256m --worker-threads 1 --partitions 2");

  /** In {@code braid run}, the same job with windows of five minutes gives the merged rows. */
  private static final String JOB_TEXT =
      """
      CREATE SOURCE events (ts TIMESTAMP, item VARCHAR, buyer VARCHAR, cents BIGINT)
      WITH (bootstrap_servers = '${kafka}', topic = 'events');
      CREATE FUNCTION second_lowest AS 'example.SecondLowest' USING JAR 'pricing-1.jar';
      CREATE MATERIALIZED VIEW items AS
      SELECT item, window_start, window_end, SUM(cents) AS cents, MIN(cents) AS lowest, AVG(cents) AS mean,
             LATEST(buyer, ts) AS buyer, APPROX_COUNT_DISTINCT(buyer) AS buyers,
             APPROX_PERCENTILE(cents, 0.9) AS p90
      FROM TUMBLE(events, ts, INTERVAL '%1$d' SECOND) GROUP BY item, window_start, window_end;
      CREATE MATERIALIZED VIEW prices AS SELECT window_end, second_lowest(cents) AS second_price
      FROM TUMBLE(events, ts, INTERVAL '%1$d' SECOND) GROUP BY window_end;
      """;

  private static final String FAILING_CLASS =
      """
      import dev.braid.api.*;
      public class Failing implements AggregateFunction<Long> {
        public Signature getSignature() { return Signature.of(SqlType.BIGINT, SqlType.BIGINT); }
        public Long createAccumulator(Arguments arguments) { return 0L; }
        public Long mergeAccumulators(Long a, Long b) { throw new IllegalStateException("no merge"); }
        public Long computeResult(Long accumulator) { return accumulator; }
        public byte[] encodeAccumulator(Long accumulator) { return new byte[0]; }
        public Long decodeAccumulator(byte[] bytes) { return 0L; }
      }""";
  private static final String FAILING_JOB =
      """
      CREATE SOURCE s (ts TIMESTAMP) WITH (bootstrap_servers = '${kafka}', topic = 'times');
      CREATE FUNCTION failing AS 'Failing' USING JAR 'failing.jar';
      CREATE MATERIALIZED VIEW v AS SELECT failing(1) AS f
      FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_start;""";

  private static final String EXPIRING_JOB =
      """
      CREATE SOURCE s (ts TIMESTAMP) WITH (bootstrap_servers = '${kafka}', topic = 'hours');
      CREATE MATERIALIZED VIEW v WITH (retention = '1 hour') AS SELECT COUNT(*) AS n
      FROM TUMBLE(s, ts, INTERVAL '1' HOUR) GROUP BY window_start;""";

  private static final long START_MILLIS = 1_799_238_000_000L;
  private static final int RANGE_MILLIS = 300_000;
  private static final long UNTIL_MILLIS = START_MILLIS + RANGE_MILLIS - 1;
  private static final String QUERY = "?last=60&merge=true&until=" + UNTIL_MILLIS;
  private static final List<String> ITEMS =
      IntStream.range(0, 2_000).mapToObj(index -> "item-" + index).toList();

  private final BraidScript braid = CLUSTER.getScript();
  private final Topics topics = new Topics(CLUSTER.readManifest().kafka());
  private final Path functionDirectory = CLUSTER.getDirectory().resolve("functions");
  private final HttpClient client = HttpClient.newHttpClient();
  private final Random random = new Random(1);
  private final List<String> events = new ArrayList<>();
  private final Map<String, LongSummaryStatistics> expectedCents = new HashMap<>();

  @Test
  void mergedRowsAreExactAndNeverFallThroughAKill() throws Exception {
    FunctionJars.buildJar(
        BraidScript.CHECKOUT.resolve("examples/functions"),
        functionDirectory.resolve("pricing-1.jar"),
        braid.directory());
    Files.writeString(braid.directory().resolve("recent.sql"), JOB_TEXT.formatted(5));
    braid.runCommand("submit", "recent.sql", "--parallelism", "6").expectSuccess();
    sendEvents();
    waitUntilExact();
    Polling.waitUntilAsserted(
        () ->
            assertThat(
                    CLUSTER.openWorkerClients().get(1).getJob("recent").get("hot_keys").toString())
                .contains("item-0"));

    AtomicBoolean isFinished = new AtomicBoolean();
    CompletableFuture<Void> monitor = CompletableFuture.runAsync(() -> monitorVersions(isFinished));
    try {
      sendEvents();
      CLUSTER.openNodes().killNode("worker-0");
      sendEvents();
      waitUntilExact();
    } finally {
      isFinished.set(true);
    }
    monitor.join();

    Map<String, JsonNode> expectedRows = computeWholeWindows();
    for (JsonNode result : readBatch(2_000)) {
      assertThat(removeTime(result)).isEqualTo(expectedRows.get(result.get("key").asText()));
    }
    assertThat(removeTime(parseJson(sendGet("recent/views/prices/windows" + QUERY).body())))
        .isEqualTo(expectedRows.get(""));
    String command = "get --json recent items item-0 --last 60 --merge --until " + UNTIL_MILLIS;
    assertThat(removeTime(braid.runCommand(command.split(" ")).expectJson()))
        .isEqualTo(expectedRows.get("item-0"));
    assertThat(sendGet("recent/views/items/windows/unknown" + QUERY).body())
        .isEqualTo(
            "{\"window_start\":%d,\"window_end\":%d,\"status\":\"absent\"}",
            START_MILLIS, START_MILLIS + RANGE_MILLIS);

    String path = sendGet("recent/views/items/paths/item-1/" + START_MILLIS).body();
    String restart = "recent/tasks/" + parseJson(path).get("owner").asText() + "/restart";
    assertThat(sendPost(restart + "?hold_ms=60000", "").statusCode()).isBetween(200, 299);
    Polling.waitUntilAsserted(
        () ->
            assertThat(
                    sendGet("recent/views/items/windows/item-1" + QUERY + "&timeout_ms=0")
                        .statusCode())
                .isEqualTo(503));
    braid.runCommand("cancel", "recent", "--delete-state").expectSuccess();
  }

  @Test
  void failingUserDefinedMergeFailsOnlyTheRead() throws Exception {
    Path sources = Files.createDirectory(braid.directory().resolve("failing"));
    Files.writeString(sources.resolve("Failing.java"), FAILING_CLASS);
    Files.writeString(braid.directory().resolve("failing.sql"), FAILING_JOB);
    FunctionJars.buildJar(sources, functionDirectory.resolve("failing.jar"), braid.directory());
    topics.createTopic("times", 1);
    topics.sendValues(
        "times",
        0,
        List.of("{\"ts\":" + UNTIL_MILLIS + "}", "{\"ts\":" + (UNTIL_MILLIS - 1_000) + "}"));
    braid.runCommand("submit", "failing.sql", "--parallelism", "1").expectSuccess();

    Polling.waitUntilAsserted(
        () -> {
          HttpResponse<String> response = sendGet("failing/views/v/windows" + QUERY);
          assertThat(response.statusCode()).isEqualTo(400);
          assertThat(response.body()).contains("function failing", "no merge");
        });

    assertThat(CLUSTER.openWorkerClients().get(1).listTasks("failing"))
        .allMatch(task -> task.epoch() == 1 && !task.state().equals("failed"));
    assertThat(sendGet("failing/views/v/windows?last=1&merge=true&until=" + UNTIL_MILLIS).body())
        .contains("\"version\":1,");
    braid.runCommand("cancel", "failing", "--delete-state").expectSuccess();
  }

  @Test
  void rangeWithAnExpiredWindowIsGone() throws Exception {
    Files.writeString(braid.directory().resolve("expiring.sql"), EXPIRING_JOB);
    topics.createTopic("hours", 1);
    long lastMillis = Instant.parse("2020-01-01T23:00:00Z").toEpochMilli();
    // The last five events determine the partition's event time.
    topics.sendValues(
        "hours",
        0,
        IntStream.of(3, 2, 1, 0, 0, 0, 0, 0)
            .mapToObj(age -> "{\"ts\":" + (lastMillis - age * 3_600_000L) + "}")
            .toList());
    braid.runCommand("submit", "expiring.sql", "--parallelism", "1").expectSuccess();
    String path = "expiring/views/v/windows?merge=true&until=" + lastMillis;

    Polling.waitUntilAsserted(
        () -> assertThat(sendGet(path + "&last=3").statusCode()).isEqualTo(410));

    assertThat(parseJson(sendGet(path + "&last=2").body()).at("/row/n").asLong()).isEqualTo(6);
    braid.runCommand("cancel", "expiring", "--delete-state").expectSuccess();
  }

  /** Half of the events are in one window of item-0, and some lie just outside the range. */
  private void sendEvents() throws Exception {
    for (int partition = 0; partition < 2; partition++) {
      List<String> values = new ArrayList<>();
      for (int index = 0; index < 20_000; index++) {
        boolean isHot = random.nextBoolean();
        String item = ITEMS.get(isHot ? 0 : random.nextInt(1 + random.nextInt(ITEMS.size())));
        int offsetMillis =
            isHot ? random.nextInt(5_000) : random.nextInt(-10_000, RANGE_MILLIS + 10_000);
        long cents = random.nextLong(-100_000, 1_000_000);
        values.add(
            "{\"ts\":%d,\"item\":\"%s\",\"buyer\":\"b%d\",\"cents\":%d}"
                .formatted(START_MILLIS + offsetMillis, item, random.nextInt(5_000), cents));
        if (offsetMillis >= 0 && offsetMillis < RANGE_MILLIS) {
          expectedCents.computeIfAbsent(item, unused -> new LongSummaryStatistics()).accept(cents);
        }
      }
      topics.sendValues("events", partition, values);
      events.addAll(values);
    }
  }

  private void waitUntilExact() {
    Polling.waitUntilAsserted(
        () -> {
          JsonNode results = readBatch(2_000);
          assertThat(results).hasSameSizeAs(ITEMS);
          for (JsonNode result : results) {
            LongSummaryStatistics expected = expectedCents.get(result.get("key").asText());
            assertThat(result.get("status").asText()).isEqualTo(expected == null ? "absent" : "ok");
            if (expected != null) {
              assertThat(List.of("/row/version", "/row/cents", "/row/lowest"))
                  .extracting(field -> result.at(field).asLong())
                  .containsExactly(expected.getCount(), expected.getSum(), expected.getMin());
            }
          }
        });
  }

  /** A merge that omitted a recovering window would lower its key's version. */
  private void monitorVersions(AtomicBoolean isFinished) {
    Map<String, Long> versions = new HashMap<>();
    do {
      for (JsonNode result : readBatch(50)) {
        if (!result.get("status").asText().equals("unavailable")) {
          long version = result.at("/row/version").asLong();
          Long previous = versions.put(result.get("key").asText(), version);
          assertThat(version).isGreaterThanOrEqualTo(previous == null ? 0 : previous);
        }
      }
    } while (!isFinished.get());
    assertThat(versions).isNotEmpty();
  }

  /** Returns the rows by item, and that of view prices under the empty string. */
  private Map<String, JsonNode> computeWholeWindows() throws IOException {
    Files.writeString(braid.directory().resolve("whole.sql"), JOB_TEXT.formatted(300));
    Files.write(braid.directory().resolve("events.jsonl"), events);
    Map<String, JsonNode> rows = new HashMap<>();
    braid
        .runCommand(
            "run", "whole.sql", "--input=events.jsonl", "--function-directory=" + functionDirectory)
        .expectSuccess()
        .lines()
        .map(MergedWindowsIT::parseJson)
        .filter(row -> row.get("window_end").asLong() == START_MILLIS + RANGE_MILLIS)
        .forEach(row -> rows.put(row.path("item").asText(), ((ObjectNode) row).without("view")));
    return rows;
  }

  private JsonNode readBatch(int timeoutMillis) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("timeout_ms", timeoutMillis);
    body.put("merge", true).put("last", 60).put("until", UNTIL_MILLIS);
    body.set("keys", Json.MAPPER.valueToTree(ITEMS));
    return parseJson(sendPost("recent/views/items/batch-get", body.toString()).body())
        .path("results");
  }

  private static JsonNode removeTime(JsonNode result) {
    return result.has("row") ? ((ObjectNode) result.get("row")).without("complete_through") : null;
  }

  private HttpResponse<String> sendGet(String path) {
    return client
        .sendAsync(createRequest(path).build(), HttpResponse.BodyHandlers.ofString())
        .join();
  }

  private HttpResponse<String> sendPost(String path, String body) {
    HttpRequest request =
        createRequest(path).POST(HttpRequest.BodyPublishers.ofString(body)).build();
    return client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
  }

  private static HttpRequest.Builder createRequest(String path) {
    String url = CLUSTER.readManifest().listNodes(NodeRole.WORKER).get(1).url();
    return HttpRequest.newBuilder(URI.create(url + "/v1/jobs/" + path));
  }

  private static JsonNode parseJson(String json) {
    try {
      return Json.MAPPER.readTree(json);
    } catch (IOException failure) {
      throw new AssertionError(json, failure);
    }
  }
}
