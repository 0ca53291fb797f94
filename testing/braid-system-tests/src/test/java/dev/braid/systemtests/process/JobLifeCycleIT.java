package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Json;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.NodeRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Updates, exports and start positions, with several jobs on one cluster. */
class JobLifeCycleIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 2 --coordinators 1 --worker-memory 512m --worker-threads 1");

  private static final int SHOP_COUNT = 5_000;
  private static final BigDecimal PRICE = new BigDecimal("9007199254740993.10");
  private static final String SOURCE =
"""
CREATE SOURCE orders (shop VARCHAR NOT NULL, price DECIMAL(18, 2))
WITH (bootstrap_servers = '${kafka}', topic = '${topic}');
""";
  private static final String SHOPS =
"""
CREATE MATERIALIZED VIEW shops AS
SELECT shop, SUM(price) AS total, MAX(shop) AS name FROM orders GROUP BY shop;
""";
  private static final String RATIOS =
"""
CREATE MATERIALIZED VIEW ratios AS
SELECT shop, SUM(6 / divisor) AS ratio FROM orders GROUP BY shop;
""";
  private static final String SINK =
      "CREATE SINK results FROM shops WITH (bootstrap_servers = '${kafka}', topic = 'shops');";

  private final Topics topics = new Topics(CLUSTER.readManifest().kafka());
  private final Random random = new Random(1);
  private final Map<String, Long> expectedShops = new HashMap<>();
  private final Map<String, Long> expectedRatios = new HashMap<>();
  private long zeroDivisorCount;
  private long malformedCount;
  private String topic;

  @Test
  void addedViewAndSinkCoverEarlierEventsAndSurviveAKilledWorker() throws Exception {
    startJob("grown");
    String grownSql = SOURCE.replace("2))", "2), divisor BIGINT)") + RATIOS + SHOPS + SINK;
    submitJob("grown", grownSql, "--update").expectSuccess();
    sendOrders();

    assertViewsAndTopic();
    assertThat(openClient().listTasks("grown"))
        .allMatch(task -> task.epoch() == (task.id().startsWith("aggregate-shops") ? 2 : 1));

    submitJob("grown", grownSql, "--update").expectSuccess();
    CLUSTER.openNodes().killNode("worker-1");
    sendOrders();
    assertViewsAndTopic();

    CLUSTER.getScript().runCommand("cancel", "grown").expectSuccess();
    assertThat(submitJob("grown", grownSql, "--update").expectFailure()).contains("is cancelled");
    sendOrders();
    submitJob("grown", grownSql).expectSuccess();
    assertViewsAndTopic();
  }

  @Test
  void replacedViewAndItsSinkAreDroppedWithoutARestartOfOtherTasks() throws Exception {
    startJob("replaced");
    String sink = SINK.replace("'shops'", "'replaced-shops'");
    String stores = SHOPS.replace("shops", "stores");
    submitJob("replaced", SOURCE + SHOPS + stores + sink, "--update").expectSuccess();
    assertThat(submitJob("replaced", SOURCE + stores, "--update").expectFailure())
        .contains("--allow-drop");

    assertThat(submitJob("replaced", SOURCE + stores, "--update", "--allow-drop").expectSuccess())
        .contains("Dropped view shops.", "Dropped sink results.");
    sendOrders();

    assertVersions("replaced", "stores", expectedShops);
    assertThat(openClient().listTasks("replaced"))
        .allMatch(task -> task.epoch() == 1 && task.id().contains("stores"));
    assertThat(CLUSTER.getScript().runCommand("get", "replaced", "shops", "1").expectFailure())
        .contains("has no view 'shops'");
    assertRefusal(SOURCE + stores + SHOPS, "view 'shops' was dropped");
    Polling.waitUntilAsserted(
        () ->
            assertThat(openClient().getJob("replaced").get("rejected_count").asLong())
                .isEqualTo(malformedCount));

    CLUSTER.getScript().runCommand("cancel", "replaced").expectSuccess();
    sendOrders();
    submitJob("successor", SOURCE + stores, "--from", "replaced").expectSuccess();
    assertVersions("successor", "stores", expectedShops);
  }

  @Test
  void appendedAggregateOfANewColumnKeepsTheEarlierTotals() throws Exception {
    startJob("appended");
    String sink = SINK.replace("'shops'", "'appended-shops'");
    submitJob("appended", SOURCE + SHOPS + sink, "--update").expectSuccess();
    Map<String, Long> earlierShops = Map.copyOf(expectedShops);
    String sql =
        SOURCE.replace("2))", "2), divisor BIGINT)")
            + SHOPS.replace(" FROM", ", COUNT(divisor) AS recent FROM")
            + sink;

    assertThat(submitJob("appended", sql, "--update").expectSuccess())
        .contains("View shops counts recent since ");
    sendOrders();
    CLUSTER.getScript().runCommand("cancel", "appended").expectSuccess();
    submitJob("appended", sql).expectSuccess();

    assertVersions("appended", "shops", expectedShops);
    assertThat(exportRows("appended", "shops", null))
        .allSatisfy(
            row ->
                assertThat(row.get("recent").asLong())
                    .isEqualTo(
                        row.get("version").asLong()
                            - earlierShops.getOrDefault(row.get("shop").asText(), 0L)));
    assertThat(CLUSTER.getScript().runCommand("status", "appended").expectSuccess())
        .contains("Appended aggregates", "counting");
  }

  @Test
  void otherChangesAreRefusedWithTheirReason() throws Exception {
    startJob("fixed");

    assertRefusal(SOURCE + SHOPS.replace("MAX", "MIN"), "view 'shops' has changed");
    assertRefusal(SOURCE + SHOPS.replace("shops", "stores"), "view 'shops' is missing");
    assertRefusal(SOURCE.replace(" NOT NULL", "") + SHOPS, "column 'shop' was removed, changed");
    assertRefusal(
        SOURCE.replace("2))", "2), extra BIGINT)") + SHOPS, "only to views that are added");
    assertRefusal(SOURCE.replace("${topic}", "events") + SHOPS, "on topic 'fixed'");
    assertRefusal(SOURCE + SHOPS + SINK.replace("'shops'", "'fixed'"), "is the job's input");
    assertThat(submitJob("fixed", SOURCE + SHOPS, "--update", "--parallelism=9").expectFailure())
        .contains("has parallelism 4");
    assertThat(submitJob("absent", SOURCE + SHOPS, "--update").expectFailure())
        .contains("does not exist");
    assertThat(openClient().listTasks("fixed")).allMatch(task -> task.epoch() == 1);
  }

  @Test
  void exportContinuesOnAnotherNodeAfterAWorkerIsKilled() throws Exception {
    startJob("exported");
    String lines = CLUSTER.getScript().runCommand("export", "exported", "shops").expectSuccess();
    assertThat(lines).hasLineCount(expectedShops.size()).contains("\"total\":" + PRICE + ",");

    JsonNode firstPage = getPage("exported", "limit=1234");
    String cursor = firstPage.get("next_cursor").textValue();
    CLUSTER.openNodes().killNode("worker-0");
    List<String> shops = new ArrayList<>(firstPage.findValuesAsText("shop"));
    assertThat(shops).hasSize(1234);
    exportRows("exported", "shops", cursor).forEach(row -> shops.add(row.get("shop").asText()));

    assertThat(shops.stream().sorted().toList())
        .isEqualTo(expectedShops.keySet().stream().sorted().toList());
    assertThat(getPage("exported", "limit=0").toString()).contains("from 1 to 10000");
    assertThat(getPage("exported", "cursor=1").toString()).contains("must be a next_cursor");
    CLUSTER.getScript().runCommand("cancel", "exported", "--delete-state").expectSuccess();
    submitJob("exported", SOURCE + SHOPS).expectSuccess();
    assertThat(getPage("exported", "cursor=" + cursor).toString())
        .contains("must be a next_cursor");
  }

  @Test
  void jobsOnOneTopicKeepTheirOwnStartThroughAResumption() throws Exception {
    startJob("early");
    Map<String, Long> earlierShops = Map.copyOf(expectedShops);
    String time = Instant.now().toString();
    String sql = SOURCE.replace("topic =", "start_from = '${start}', topic =") + SHOPS;
    submitJob("latest", sql, "--set=start=latest").expectSuccess();
    CLUSTER.getScript().runCommand("cancel", "latest").expectSuccess();
    expectedShops.clear();
    sendOrders();
    submitJob("latest", sql, "--set=start=latest").expectSuccess();
    submitJob("timed", sql, "--set=start=" + time).expectSuccess();
    CLUSTER.openNodes().killNode("worker-1");

    assertVersions("latest", "shops", expectedShops);
    assertVersions("timed", "shops", expectedShops);
    earlierShops.forEach((shop, count) -> expectedShops.merge(shop, count, Long::sum));
    assertVersions("early", "shops", expectedShops);
  }

  private void startJob(String name) throws Exception {
    topic = name;
    topics.createTopic(topic, 2);
    sendOrders();
    submitJob(name, SOURCE + SHOPS).expectSuccess();
    assertVersions(name, "shops", expectedShops);
  }

  private BraidScript.Result submitJob(String name, String sql, String... options)
      throws IOException {
    Files.writeString(CLUSTER.getScript().directory().resolve(name + ".sql"), sql);
    return CLUSTER
        .getScript()
        .runCommand(
            Stream.concat(
                    Stream.of("submit", name + ".sql", "--timeout=2m", "--set=topic=" + topic),
                    Stream.of(options))
                .toArray(String[]::new));
  }

  /** A quarter of the orders belongs to one shop, which is split. */
  private void sendOrders() throws Exception {
    for (int partition = 0; partition < 2; partition++) {
      List<String> values = new ArrayList<>();
      for (int index = 0; index < 6_000; index++) {
        String shop = "s-" + (random.nextInt(4) == 0 ? 0 : random.nextInt(SHOP_COUNT));
        int divisor = random.nextInt(4);
        values.add("{\"shop\":\"%s\",\"price\":%s,\"divisor\":%d}".formatted(shop, PRICE, divisor));
        expectedShops.merge(shop, 1L, Long::sum);
        if (divisor == 0) {
          zeroDivisorCount++;
        } else {
          expectedRatios.merge(shop, 1L, Long::sum);
        }
      }
      // All views reject this record, and the job must count it once.
      values.add(values.size() / 2, "not JSON");
      malformedCount++;
      topics.sendValues(topic, partition, values);
    }
  }

  private void assertViewsAndTopic() {
    assertVersions("grown", "shops", expectedShops);
    assertVersions("grown", "ratios", expectedRatios);
    Polling.waitUntilAsserted(
        () -> {
          Map<String, Long> versions = new HashMap<>();
          for (ConsumerRecord<String, String> record : topics.readRecords("shops")) {
            long version = parseJson(record.value()).get("version").asLong();
            assertThat(version).isGreaterThan(versions.getOrDefault(record.key(), 0L));
            versions.put(record.key(), version);
          }
          assertThat(versions).isEqualTo(expectedShops);
          JsonNode status = openClient().getJob("grown");
          assertThat(status.get("rejected_count").asLong())
              .isEqualTo(zeroDivisorCount + malformedCount);
          assertThat(status.at("/added_views/0/rejected_count").asLong())
              .isEqualTo(zeroDivisorCount + malformedCount);
        });
  }

  private void assertRefusal(String sql, String expectedText) {
    Map<String, String> parameters = Map.of("kafka", topics.kafka(), "topic", topic);
    assertThatThrownBy(() -> openClient().updateJob(topic, sql, parameters, null))
        .hasMessageContaining(expectedText);
  }

  private static void assertVersions(String job, String view, Map<String, Long> expected) {
    Polling.waitUntilAsserted(
        () ->
            assertThat(
                    exportRows(job, view, null).stream()
                        .collect(
                            Collectors.toMap(
                                row -> row.get("shop").asText(),
                                row -> row.get("version").asLong())))
                .isEqualTo(expected));
  }

  private static List<JsonNode> exportRows(String job, String view, String firstCursor) {
    List<JsonNode> rows = new ArrayList<>();
    String cursor = firstCursor;
    do {
      JsonNode page = openClient().exportRows(job, view, cursor);
      page.get("rows").forEach(rows::add);
      cursor = page.get("next_cursor").textValue();
    } while (cursor != null);
    return rows;
  }

  /** Asks the coordinator, which forwards the request. */
  private static JsonNode getPage(String job, String query) throws Exception {
    String url = CLUSTER.readManifest().listNodes(NodeRole.COORDINATOR).get(0).url();
    URI uri = URI.create(url + "/v1/jobs/" + job + "/views/shops/export?timeout_ms=60000&" + query);
    return parseJson(
        HttpClient.newHttpClient()
            .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
            .body());
  }

  private static JsonNode parseJson(String text) {
    try {
      return Json.MAPPER.readTree(text);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static BraidClient openClient() {
    return CLUSTER.openNodes().openClient();
  }
}
