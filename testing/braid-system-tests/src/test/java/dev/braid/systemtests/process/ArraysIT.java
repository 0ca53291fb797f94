package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Json;
import dev.braid.core.record.RecordLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The lines of carts, with a hot item and hopping windows, on a file and through a kill. */
class ArraysIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 2 --coordinators 1 --worker-memory 256m --worker-threads 1 --partitions 2");

  private static final String JOB_TEXT =
      """
      CREATE SOURCE events (ts TIMESTAMP, zone VARCHAR, lines ARRAY<ROW<item_id VARCHAR, quantity BIGINT>>)
      WITH (bootstrap_servers = '${kafka}', topic = 'events');
      CREATE MATERIALIZED VIEW items AS SELECT line.item_id, window_start, SUM(line.quantity) AS quantity,
        APPROX_PERCENTILE(line.quantity, 0.95), MIN_BY(ts AT TIME ZONE IFNULL(zone, 'Asia/Tokyo'), line.quantity)
      FROM HOP(events, ts, INTERVAL '1' HOUR, INTERVAL '2' HOUR) CROSS JOIN UNNEST(lines) AS line
      GROUP BY line.item_id, window_start;
      CREATE SINK results FROM items WITH (bootstrap_servers = '${kafka}', topic = 'item-hours');
      """;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long START_MILLIS = 500_000 * HOUR_MILLIS;
  private static final int CARTS_PER_SEND = 10_000;

  private record Total(long quantity, long version) {
    Total addTotal(Total other) {
      return new Total(quantity + other.quantity, version + other.version);
    }
  }

  private final Topics topics = new Topics(CLUSTER.readManifest().kafka());
  private final Random random = new Random(1);
  private final List<String> carts = new ArrayList<>();
  private final Map<String, Total> expectedTotals = new HashMap<>();
  private int invalidCount;

  @Test
  void eachLineOfAValidCartCountsOnce() throws Exception {
    BraidScript braid = CLUSTER.getScript();
    Files.writeString(braid.directory().resolve("carts.sql"), JOB_TEXT);
    braid.runCommand("submit", "carts.sql", "--parallelism", "4").expectSuccess();
    sendCarts();
    waitUntilExact();
    Polling.waitUntilAsserted(
        () -> assertThat(getStatus().get("hot_keys").toString()).contains("sale"));

    sendCarts();
    CLUSTER.openNodes().killNode("worker-0");
    sendCarts();
    waitUntilExact();

    Files.write(braid.directory().resolve("carts.jsonl"), carts);
    BraidScript.Result run = braid.runCommand("run", "carts.sql", "--input", "carts.jsonl");
    assertThat(parseLastTotals(run.expectSuccess().lines().toList())).isEqualTo(expectedTotals);
    assertThat(new HashSet<>(topics.readLastValues("item-hours").values()))
        .isEqualTo(
            run.expectSuccess()
                .replace("\"view\":\"items\",", "")
                .lines()
                .collect(Collectors.toSet()));
    assertThat(run.errors()).contains("rejected " + invalidCount + " of");
  }

  /** The first cart of each partition is at the limit on an array, and the second is past it. */
  private void sendCarts() throws Exception {
    for (int partition = 0; partition < 2; partition++) {
      List<String> values =
          IntStream.range(0, CARTS_PER_SEND)
              .mapToObj(
                  index ->
                      generateCart(
                          index < 2 ? RecordLimits.MAX_ARRAY_LENGTH + index : random.nextInt(6),
                          index % 100 == 99))
              .toList();
      topics.sendValues("events", partition, values);
      carts.addAll(values);
    }
  }

  private String generateCart(int lineCount, boolean hasInvalidLine) {
    boolean isValid = !hasInvalidLine && lineCount <= RecordLimits.MAX_ARRAY_LENGTH;
    invalidCount += isValid ? 0 : 1;
    List<String> lines = new ArrayList<>();
    for (int index = 0; index < lineCount; index++) {
      String item = random.nextBoolean() ? "sale" : "item-" + random.nextInt(300);
      int quantity = random.nextInt(1_000_000);
      lines.add("{\"item_id\":\"" + item + "\",\"quantity\":" + quantity + "}");
      for (int hour = 0; isValid && hour < 2; hour++) {
        expectedTotals.merge(
            item + "/" + (START_MILLIS - hour * HOUR_MILLIS),
            new Total(quantity, 1),
            Total::addTotal);
      }
    }
    if (hasInvalidLine) {
      lines.add("{\"item_id\":\"sale\",\"quantity\":0.5}");
    }
    return "{\"ts\":" + START_MILLIS + ",\"lines\":" + lines + "}";
  }

  private void waitUntilExact() {
    Polling.waitUntilAsserted(
        () -> {
          assertThat(getStatus().path("rejected_count").asLong()).isEqualTo(invalidCount);
          assertThat(
                  parseLastTotals(
                      topics.readRecords("item-hours").stream()
                          .map(ConsumerRecord::value)
                          .toList()))
              .isEqualTo(expectedTotals);
        });
  }

  /** Also asserts that no key's version falls. */
  private static Map<String, Total> parseLastTotals(List<String> rows) {
    Map<String, Total> totals = new HashMap<>();
    for (String json : rows) {
      JsonNode row = parseRow(json);
      Total total = new Total(row.get("quantity").asLong(), row.get("version").asLong());
      Total previous =
          totals.put(row.get("item_id").asText() + "/" + row.get("window_start"), total);
      assertThat(total.version).isGreaterThanOrEqualTo(previous == null ? 1 : previous.version);
    }
    return totals;
  }

  private static JsonNode parseRow(String json) {
    try {
      return Json.MAPPER.readTree(json);
    } catch (IOException failure) {
      throw new AssertionError(json, failure);
    }
  }

  private static JsonNode getStatus() {
    return CLUSTER.openWorkerClients().get(0).getJob("carts");
  }
}
