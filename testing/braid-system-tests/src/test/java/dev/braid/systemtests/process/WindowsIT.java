package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cli.Json;
import dev.braid.cli.cluster.NodeRole;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Windows and their expiry, as a user sees them on a cluster that starts on a backlog. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WindowsIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 2 --coordinators 1 --worker-memory 512m --worker-threads 1 --partitions 2");

  private static final String JOB_TEXT =
      """
      CREATE SOURCE events (ts TIMESTAMP, shop VARCHAR)
      WITH (bootstrap_servers = '${kafka}', topic = 'events');

      CREATE MATERIALIZED VIEW shops WITH (retention = '1 hour') AS
      SELECT shop, window_start, COUNT(*) AS events
      FROM HOP(events, ts, INTERVAL '1' HOUR, INTERVAL '2' HOUR) GROUP BY window_start, shop;

      CREATE MATERIALIZED VIEW days AS SELECT window_end, COUNT(*) AS events
      FROM TUMBLE(events, ts, INTERVAL '1' DAY) GROUP BY window_end;

      CREATE SINK results FROM shops WITH (bootstrap_servers = '${kafka}', topic = 'shop-hours');
      """;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long DAY_START_MILLIS = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
  private static final int EVENT_COUNT = 20_000;

  /** The row of each key of view shops, as {@code braid run} prints it. */
  private static final Map<String, String> EXPECTED_ROWS = new HashMap<>();

  /** Half of the events are in one hot window, and the others of the day are in random order. */
  @BeforeAll
  static void runBacklogUntilWindowsExpire() throws Exception {
    Random random = new Random(1);
    List<String> events = new ArrayList<>();
    while (events.size() < EVENT_COUNT - 10) {
      events.add(formatEvent("a/b", 0));
      events.add(formatEvent("shop-" + random.nextInt(50), random.nextLong(24 * HOUR_MILLIS)));
    }
    events.addAll(Collections.nCopies(10, formatEvent("a/b", 23 * HOUR_MILLIS)));
    // An empty partition would hold the horizon back for as long as the input is silent.
    openTopics().sendValues("events", 0, events.subList(0, EVENT_COUNT - 5));
    openTopics().sendValues("events", 1, events.subList(EVENT_COUNT - 5, EVENT_COUNT));
    BraidScript braid = CLUSTER.getScript();
    Files.writeString(braid.directory().resolve("hours.sql"), JOB_TEXT);
    Files.write(braid.directory().resolve("events.jsonl"), events);
    for (String line :
        braid
            .runCommand("run", "hours.sql", "--input", "events.jsonl")
            .expectSuccess()
            .lines()
            .toList()) {
      ObjectNode row = (ObjectNode) Json.MAPPER.readTree(line);
      if (row.remove("view").asText().equals("shops")) {
        EXPECTED_ROWS.put(
            "[" + row.get("shop") + "," + row.get("window_start") + "]", row.toString());
      }
    }
    braid.runCommand("submit", "hours.sql", "--parallelism", "2").expectSuccess();
    Polling.waitUntilAsserted(
        () ->
            assertThat(getStatus().at("/expiry/0/horizon").asText())
                .isEqualTo("2020-01-01T22:00:00.000Z"));
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void resultTopicHasEveryWindowOfTheBacklogAndLateEventsAreCountedOnceThroughARestart()
      throws Exception {
    Polling.waitUntilAsserted(
        () -> assertThat(getStatus().get("expired_count").asText()).isEqualTo("0"));

    openTopics().sendValues("events", 0, Collections.nCopies(5000, formatEvent("a/b", 0)));
    CLUSTER.openNodes().findProcess("worker-0").orElseThrow().destroyForcibly();
    Polling.waitUntilAsserted(
        () -> assertThat(CLUSTER.openNodes().findProcess("worker-0")).isEmpty());

    Polling.waitUntilAsserted(
        () -> assertThat(getStatus().get("expired_count").asLong()).isEqualTo(2 * 5000));
    assertThat(openTopics().readLastValues("shop-hours"))
        .hasSizeGreaterThan(1000)
        .isEqualTo(EXPECTED_ROWS);
    assertThat(sendGet("/metrics").body())
        .contains("braid_task_expired_events{job_name=\"hours\",kind=\"aggregate\"} 10000");
    Polling.waitUntilAsserted(
        () ->
            assertThat(CLUSTER.getScript().runCommand("status", "hours").expectSuccess())
                .contains("EXPIRED_COUNT", "10000"));
    assertThat(sendGet("/v1/jobs/hours/views/days/windows?until=2020-01-01").body())
        .contains("\"events\":" + (EVENT_COUNT + 5000));
  }

  @Test
  void readsTellLiveAbsentAndExpiredWindowsApart() throws Exception {
    BraidScript braid = CLUSTER.getScript();
    String rows = "/v1/jobs/hours/views/shops/rows/a%2Fb/";

    JsonNode windows =
        braid
            .runCommand(
                "get",
                "--json",
                "hours",
                "shops",
                "a/b",
                "--last",
                "4",
                "--until",
                "2020-01-01T23:59:00Z")
            .expectJson()
            .get("windows");

    assertThat(windows)
        .extracting(window -> window.get("status").asText())
        .containsExactly("ok", "ok", "absent", "expired");
    assertThat(windows.at("/0/window_end").asLong()).isEqualTo(DAY_START_MILLIS + 25 * HOUR_MILLIS);
    assertThat(windows.at("/1/row/events").asLong()).isEqualTo(10);
    assertThat(sendGet(rows + "2020-01-01T23:00:00Z").body()).contains("\"events\":10,");
    assertThat(sendGet(rows + DAY_START_MILLIS + "?min_version=1").statusCode()).isEqualTo(410);
    assertThat(
            braid.runCommand("get", "hours", "shops", "--json-keys", "[\"a/b\",0]").expectSuccess())
        .contains("expired");
    assertThat(braid.runCommand("get", "hours", "days", "--last", "3").expectSuccess())
        .hasLineCount(4)
        .contains("absent");
    assertThat(braid.runCommand("export", "hours", "shops").expectSuccess())
        .hasLineCount(3 * 50 + 2);
  }

  @ParameterizedTest
  @CsvSource({
    "shops/windows/a?last=0, from 1 to 10000",
    "shops/windows/a?last=10001, from 1 to 10000",
    "shops/windows/a?until=yesterday, ISO 8601",
    "shops/windows/a?merge=true, needs tumbling windows",
    "days/windows?merge=yes, true or false",
    "days/windows/a?merge=true, column count is 1",
    "shops/windows, grouped by (shop)",
    "days/windows/a, column count is 1"
  })
  void invalidRequestIsRefusedWithItsCause(String path, String expectedCause) throws Exception {
    HttpResponse<String> response = sendGet("/v1/jobs/hours/views/" + path);

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains(expectedCause);
  }

  private static String formatEvent(String shop, long timeOfDayMillis) {
    return "{\"shop\":\"%s\",\"ts\":%d}".formatted(shop, DAY_START_MILLIS + timeOfDayMillis);
  }

  private static Topics openTopics() {
    return new Topics(CLUSTER.readManifest().kafka());
  }

  private static JsonNode getStatus() {
    return CLUSTER.openWorkerClients().get(0).getJob("hours");
  }

  private static HttpResponse<String> sendGet(String path) throws Exception {
    URI uri = URI.create(CLUSTER.readManifest().listNodes(NodeRole.WORKER).get(1).url() + path);
    return HttpClient.newHttpClient()
        .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
  }
}
