package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Json;
import dev.braid.cli.cluster.NodeRole;
import java.io.IOException;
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
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The top sellers and one seller's items, with refunds, a hot key, a kill and a held owner. */
class RankingsIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 3 --coordinators 1 --worker-memory 256m --worker-threads 1 --partitions 2");

  private static final String JOB_TEXT =
      """
      CREATE SOURCE events (ts TIMESTAMP, seller VARCHAR, item VARCHAR, cents BIGINT)
      WITH (bootstrap_servers = '${kafka}', topic = 'events');
      CREATE MATERIALIZED VIEW sellers AS SELECT seller, SUM(cents) AS revenue, AVG(cents) AS mean
      FROM events GROUP BY seller;
      CREATE MATERIALIZED VIEW hours AS SELECT seller, SUM(cents) AS revenue
      FROM TUMBLE(events, ts, INTERVAL '1' HOUR) GROUP BY seller, window_start;
      CREATE MATERIALIZED VIEW items DISTRIBUTED BY (seller) INTO 3 BUCKETS AS
      SELECT seller, item, SUM(cents) AS revenue FROM events GROUP BY seller, item;
      CREATE MATERIALIZED VIEW hourly_items DISTRIBUTED BY (seller) AS
      SELECT seller, item, SUM(cents) AS revenue
      FROM TUMBLE(events, ts, INTERVAL '1' HOUR) GROUP BY seller, item, window_start;
      CREATE SINK item_rows FROM items WITH (bootstrap_servers = '${kafka}', topic = 'item-rows');
      CREATE MATERIALIZED VIEW top_sellers AS SELECT * FROM sellers ORDER BY revenue DESC LIMIT 100;
      CREATE MATERIALIZED VIEW top_hours AS SELECT * FROM hours ORDER BY revenue DESC LIMIT 100;
      """;
  private static final String ADDED_RANKING =
      "CREATE MATERIALIZED VIEW cheapest AS SELECT * FROM sellers ORDER BY mean LIMIT 1;";
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long START_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  private record Sale(long timeMillis, String seller, String item, long cents) {
    String formatJson() {
      return "{\"ts\":%d,\"seller\":\"%s\",\"item\":\"%s\",\"cents\":%d}"
          .formatted(timeMillis, seller, item, cents);
    }
  }

  private final BraidScript braid = CLUSTER.getScript();
  private final Topics topics = new Topics(CLUSTER.readManifest().kafka());
  private final HttpClient client = HttpClient.newHttpClient();
  private final Random random = new Random(1);
  private final List<Sale> sales = new ArrayList<>();

  @Test
  void rankingsAndListsAreExactThroughRefundsAndFailures() throws Exception {
    Files.writeString(braid.directory().resolve("shop.sql"), JOB_TEXT);
    braid.runCommand("submit", "shop.sql", "--parallelism", "4").expectSuccess();
    sendRandomSales();
    waitUntilExact();
    Polling.waitUntilAsserted(
        () ->
            assertThat(CLUSTER.openWorkerClients().get(1).getJob("shop").get("hot_keys").toString())
                .contains("s-0", "i-0"));

    sendRandomSales();
    CLUSTER.openNodes().killNode("worker-0");
    // More sellers fall than the owners have candidates.
    sendSales(
        sumSales(sale -> true, Sale::seller).subList(1, 1_200).stream()
            .map(row -> new Sale(START_MILLIS, row.getKey(), "refund", -row.getValue()))
            .toList());
    waitUntilExact();
    checkResultTopic();
    checkCommands();
    checkRefusals();
    checkUpdate();
    checkHeldOwners();
  }

  private void waitUntilExact() {
    Predicate<Sale> inHour = sale -> sale.timeMillis() < START_MILLIS + HOUR_MILLIS;
    Predicate<Sale> ofHotSeller = sale -> sale.seller().equals("s-0");
    Polling.waitUntilAsserted(
        () -> {
          assertRows(
              readJson("top_sellers/top"), "seller", sumSales(sale -> true, Sale::seller), 100);
          assertRows(
              readJson("top_hours/top?window_start=2026-01-01T00:00:00Z"),
              "seller",
              sumSales(inHour, Sale::seller),
              100);
          assertRows(
              readJson("items/prefix/s-0?order_by=revenue&limit=10"),
              "item",
              sumSales(ofHotSeller, Sale::item),
              10);
          assertRows(
              readJson("hourly_items/prefix/s-0?order_by=revenue&window_start=" + START_MILLIS),
              "item",
              sumSales(ofHotSeller.and(inHour), Sale::item),
              100);
          List<Map.Entry<String, Long>> listed = new ArrayList<>();
          for (String cursor = ""; cursor != null; ) {
            JsonNode page = readJson("items/prefix/s-0?limit=700" + cursor);
            listed.addAll(decodeRows(page.path("rows"), "item"));
            cursor =
                page.hasNonNull("next_cursor")
                    ? "&cursor=" + page.get("next_cursor").asText()
                    : null;
          }
          listed.sort(Map.Entry.comparingByKey());
          assertThat(listed)
              .isEqualTo(
                  sumSales(ofHotSeller, Sale::item).stream()
                      .sorted(Map.Entry.comparingByKey())
                      .toList());
        });
  }

  /** A restarted sink must recognize its records, whose keys lack the header. */
  private void checkResultTopic() {
    Map<String, Long> expected =
        sumSales(sale -> true, sale -> "[\"" + sale.seller() + "\",\"" + sale.item() + "\"]")
            .stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    Polling.waitUntilAsserted(
        () -> {
          Map<String, Long> versions = new HashMap<>();
          Map<String, Long> revenues = new HashMap<>();
          topics.visitRecords(
              "item-rows",
              record -> {
                JsonNode row = parseJson(record.value());
                Long previous = versions.put(record.key(), row.get("version").asLong());
                assertThat(row.get("version").asLong())
                    .isGreaterThan(previous == null ? 0 : previous);
                revenues.put(record.key(), row.get("revenue").asLong());
              });
          assertThat(revenues.equals(expected)).as("the topic has the expected rows").isTrue();
        });
  }

  private void checkCommands() throws IOException {
    List<Map.Entry<String, Long>> sellers = sumSales(sale -> true, Sale::seller);
    List<Map.Entry<String, Long>> items = sumSales(sale -> sale.seller().equals("s-0"), Sale::item);
    assertRows(
        runCommand("top --json shop top_sellers --limit 7").expectJson(), "seller", sellers, 7);
    assertThat(runCommand("top shop top_hours --window-start " + START_MILLIS).expectSuccess())
        .contains("SELLER", "s-0", "Ranked through 20");
    assertRows(
        runCommand("list --json shop items s-0 --order-by revenue").expectJson(),
        "item",
        items,
        100);
    assertThat(runCommand("list --json shop items s-0").expectJson().get("rows"))
        .hasSameSizeAs(items);
    assertThat(
            runCommand("list shop items s-0 --order-by revenue --ascending --limit 1")
                .expectSuccess())
        .contains(items.get(items.size() - 1).getKey() + " ");

    Files.write(
        braid.directory().resolve("sales.jsonl"), sales.stream().map(Sale::formatJson).toList());
    List<JsonNode> localRows =
        runCommand("run shop.sql --input sales.jsonl")
            .expectSuccess()
            .lines()
            .filter(line -> line.contains("top_sellers"))
            .map(RankingsIT::parseJson)
            .toList();
    assertThat(decodeRows(localRows, "seller")).isEqualTo(sellers.subList(0, 100));
  }

  private void checkRefusals() {
    assertThat(
            List.of(
                "sellers/top",
                "top_sellers/rows/s-0",
                "top_sellers/top?limit=101",
                "top_sellers/top?window_start=0",
                "top_hours/top?window_start=1",
                "sellers/prefix/s-0",
                "items/prefix/s-0/i-0",
                "items/prefix/s-0?order_by=item",
                "items/prefix/s-0?ascending=true",
                "items/prefix/s-1?cursor="
                    + readJson("items/prefix/s-0?limit=1").get("next_cursor").asText()))
        .allMatch(path -> sendRequest("GET", "views/" + path).statusCode() == 400);
    assertThat(sendRequest("GET", "views/unknown/top").statusCode()).isEqualTo(404);
    assertThat(readJson("items/prefix/unknown").toString())
        .isEqualTo("{\"rows\":[],\"next_cursor\":null}");
    assertThat(readJson("top_hours/top").get("rows")).isEmpty();
  }

  private void checkUpdate() throws Exception {
    sendSales(List.of(new Sale(START_MILLIS, "bargain", "i", -900_000_000)));
    Files.writeString(braid.directory().resolve("shop.sql"), JOB_TEXT + ADDED_RANKING);
    runCommand("submit --update shop.sql").expectSuccess();
    Polling.waitUntilAsserted(
        () ->
            assertThat(readJson("cheapest/top").at("/rows/0/seller").asText())
                .isEqualTo("bargain"));
  }

  private void checkHeldOwners() {
    for (String path : List.of("sellers/paths/s-0", "items/paths/s-0/i-0")) {
      String owner = readJson(path).get("owner").asText();
      assertThat(sendRequest("POST", "tasks/" + owner + "/restart?hold_ms=60000").statusCode())
          .isBetween(200, 299);
    }
    Polling.waitUntilAsserted(
        () ->
            assertThat(List.of("top_sellers/top?", "items/prefix/s-0?order_by=revenue&"))
                .allMatch(
                    path ->
                        sendRequest("GET", "views/" + path + "timeout_ms=300").statusCode()
                            == 503));
    assertThat(readJson("top_hours/top?window_start=" + START_MILLIS).get("rows")).hasSize(100);
  }

  /** Seller s-0 has half of the events, and half of those are of item i-0. */
  private void sendRandomSales() throws Exception {
    sendSales(
        Stream.generate(
                () ->
                    new Sale(
                        START_MILLIS + random.nextLong(2 * HOUR_MILLIS),
                        "s-" + (random.nextBoolean() ? 0 : random.nextInt(2_000)),
                        "i-" + (random.nextBoolean() ? 0 : random.nextInt(10_000)),
                        random.nextLong(-1_000_000, 100_000_000)))
            .limit(30_000)
            .toList());
  }

  private void sendSales(List<Sale> newSales) throws Exception {
    List<String> values = newSales.stream().map(Sale::formatJson).toList();
    topics.sendValues("events", 0, values.subList(0, values.size() / 2));
    topics.sendValues("events", 1, values.subList(values.size() / 2, values.size()));
    sales.addAll(newSales);
  }

  /** Returns the sums by key, highest first. */
  private List<Map.Entry<String, Long>> sumSales(
      Predicate<Sale> filter, Function<Sale, String> keyGetter) {
    Map<String, Long> sums = new TreeMap<>();
    sales.stream()
        .filter(filter)
        .forEach(sale -> sums.merge(keyGetter.apply(sale), sale.cents(), Long::sum));
    return sums.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .toList();
  }

  private static void assertRows(
      JsonNode reply, String keyField, List<Map.Entry<String, Long>> expected, int rowCount) {
    assertThat(decodeRows(reply.path("rows"), keyField)).isEqualTo(expected.subList(0, rowCount));
  }

  private static List<Map.Entry<String, Long>> decodeRows(
      Iterable<JsonNode> rows, String keyField) {
    List<Map.Entry<String, Long>> entries = new ArrayList<>();
    rows.forEach(
        row -> entries.add(Map.entry(row.get(keyField).asText(), row.get("revenue").asLong())));
    return entries;
  }

  private BraidScript.Result runCommand(String command) {
    return braid.runCommand(command.split(" "));
  }

  private JsonNode readJson(String viewPath) {
    HttpResponse<String> response = sendRequest("GET", "views/" + viewPath);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return parseJson(response.body());
  }

  private HttpResponse<String> sendRequest(String method, String path) {
    String url = CLUSTER.readManifest().listNodes(NodeRole.WORKER).get(1).url();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/v1/jobs/shop/" + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    return client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
  }

  private static JsonNode parseJson(String json) {
    try {
      return Json.MAPPER.readTree(json);
    } catch (IOException failure) {
      throw new AssertionError(json, failure);
    }
  }
}
