package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.client.BraidClient;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Which keys are split, which of them wait for partial tasks, and that the rows of keys that were
 * split once do not fill the heap.
 */
class HotKeysIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 1 --coordinators 1 --worker-memory 256m --worker-threads 2");

  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final int MINUTE_MILLIS = 60_000;
  private static final int EVENTS_PER_WINDOW = 8192;
  private static final int HOT_SHOP_COUNT = 4;
  private static final int WINDOW_COUNT = 300;
  private static final int DISTINCT_COUNT_COLUMNS = 16;

  @Test
  void keyIsSplitOnlyIfBothItsShareAndItsRateMatter() throws Exception {
    Topics topics = submitJob("rates", "SELECT shop, COUNT(*) AS total FROM visits GROUP BY shop");
    BraidClient client = CLUSTER.openNodes().openClient();

    sendTimedVisits(topics, "rates", 100, index -> "even-" + index % 20);
    sendTimedVisits(topics, "rates", 10, index -> index % 4 == 0 ? "slow" : "cold-" + index);
    sendTimedVisits(topics, "rates", 1000, index -> index % 4 == 0 ? "sale" : "cold-" + index);

    Polling.waitUntilAsserted(
        () ->
            assertThat(readTotals(client, "rates").stream().mapToLong(Long::longValue).sum())
                .isEqualTo(3L * EVENTS_PER_WINDOW));
    assertThat(client.getPath("rates", "counts", "sale").partials()).isNotEmpty();
    assertThat(client.getPath("rates", "counts", "slow").partials()).isEmpty();
    assertThat(client.getPath("rates", "counts", "even-0").partials()).isEmpty();
  }

  @Test
  void sketchesOfSplitWindowsExceedTheHeapAndSurviveAKill() throws Exception {
    String distinctCounts =
        IntStream.range(0, DISTINCT_COUNT_COLUMNS)
            .mapToObj(", APPROX_COUNT_DISTINCT(visitor + %1$d) AS visitors%1$d"::formatted)
            .collect(Collectors.joining());
    Topics topics =
        submitJob(
            "windows",
            "SELECT shop, window_start, COUNT(*) AS total"
                + distinctCounts
                + " FROM TUMBLE(visits, ts, INTERVAL '1' MINUTE) GROUP BY shop, window_start");

    topics.sendCompressedValues(
        "windows", 1, WINDOW_COUNT * EVENTS_PER_WINDOW, HotKeysIT::formatWindowVisit);
    assertExactWindows();
    Polling.waitUntilAsserted(
        () ->
            assertThat(CLUSTER.openNodes().openClient().getJob("windows").get("hot_keys"))
                .isNotEmpty());

    CLUSTER.openNodes().killNode("worker-0");
    CLUSTER.runClusterCommand("up").expectSuccess();
    assertExactWindows();
  }

  @Test
  void onlyASplitKeyWaitsForPartialTasksAfterItsOwnerRestarts() throws Exception {
    Topics topics = submitJob("held", "SELECT shop, COUNT(*) AS total FROM visits GROUP BY shop");
    BraidClient client = CLUSTER.openNodes().openClient();
    sendTimedVisits(topics, "held", 1000, index -> index % 4 == 0 ? "sale" : "cold-" + index);
    // This event is split, and its block stays incomplete, so its marker stays outstanding.
    topics.sendValues("held", 0, List.of("{\"shop\":\"sale\"}"));
    long saleCount = EVENTS_PER_WINDOW / 4 + 1;
    waitUntilTotals(client, List.of("sale"), saleCount);

    restartTasks(client, "partial", Duration.ofHours(1));
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.listTasks("held"))
                .filteredOn(task -> task.kind().equals("partial"))
                .allMatch(task -> task.state().equals("held")));
    restartTasks(client, "aggregate", Duration.ZERO);
    List<String> coldKeys =
        IntStream.range(0, 50).mapToObj(index -> "cold-" + (4 * index + 1)).toList();
    topics.sendRecords("held", coldKeys, "{\"shop\":\"%s\"}"::formatted);

    Polling.waitUntilAsserted(
        () ->
            assertThat(client.getRows("held", "counts", List.of("sale"), Duration.ofSeconds(1)))
                .allMatch(result -> result.status().equals("unavailable")));
    waitUntilTotals(client, coldKeys, 2);
    restartTasks(client, "partial", Duration.ZERO);
    waitUntilTotals(client, List.of("sale"), saleCount);
  }

  private static void restartTasks(BraidClient client, String kind, Duration hold) {
    client.listTasks("held").stream()
        .filter(task -> task.kind().equals(kind))
        .forEach(task -> client.restartTask("held", task.id(), hold));
  }

  private static void waitUntilTotals(BraidClient client, List<String> keys, long expectedTotal) {
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.getRows("held", "counts", keys, Duration.ofSeconds(1)))
                .allMatch(
                    result ->
                        result.row() != null
                            && result.row().get("total").asLong() == expectedTotal));
  }

  private static void assertExactWindows() {
    BraidClient client = CLUSTER.openNodes().openClient();
    Polling.waitUntilAsserted(
        () -> {
          if (CLUSTER.openWorkerClients().isEmpty()) {
            throw new IllegalStateException("worker-0 has exited");
          }
          JsonNode status = client.getJob("windows");
          assertThat(status.get("state").asText()).isEqualTo("running");
          assertThat(status.get("lag_offsets").asLong(-1)).isZero();
          assertThat(readTotals(client, "windows"))
              .hasSize(WINDOW_COUNT * HOT_SHOP_COUNT)
              .containsOnly((long) EVENTS_PER_WINDOW / HOT_SHOP_COUNT);
        });
  }

  private static String formatWindowVisit(int index) {
    long timeMillis = START_MILLIS + (long) (index / EVENTS_PER_WINDOW) * MINUTE_MILLIS;
    return "{\"shop\":\"s-"
        + index % HOT_SHOP_COUNT
        + "\",\"visitor\":"
        + index
        + ",\"ts\":"
        + timeMillis
        + "}";
  }

  /** The job reads a new topic of the same name. */
  private static Topics submitJob(String name, String query) throws Exception {
    Topics topics = new Topics(CLUSTER.readManifest().kafka());
    topics.createTopic(name, 1);
    Files.writeString(
        CLUSTER.getScript().directory().resolve(name + ".sql"),
        """
        CREATE SOURCE visits (shop VARCHAR NOT NULL, visitor BIGINT, ts TIMESTAMP)
        WITH (bootstrap_servers = '${kafka}', topic = '%s');
        CREATE MATERIALIZED VIEW counts AS %s;
        """
            .formatted(name, query));
    CLUSTER
        .getScript()
        .runCommand("submit", name + ".sql", "--timeout=2m", "--parallelism=4")
        .expectSuccess();
    return topics;
  }

  /** Sends at once, with the Kafka timestamps of {@code eventsPerSecond}. */
  private static void sendTimedVisits(
      Topics topics, String topic, int eventsPerSecond, IntFunction<String> shops) {
    long startMillis = System.currentTimeMillis() - Duration.ofHours(1).toMillis();
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", topics.kafka()),
            new StringSerializer(),
            new StringSerializer())) {
      for (int index = 0; index < EVENTS_PER_WINDOW; index++) {
        var unused =
            producer.send(
                new ProducerRecord<>(
                    topic,
                    0,
                    startMillis + 1000L * index / eventsPerSecond,
                    null,
                    "{\"shop\":\"" + shops.apply(index) + "\"}"));
      }
    }
  }

  private static List<Long> readTotals(BraidClient client, String job) {
    List<Long> totals = new ArrayList<>();
    String cursor = null;
    do {
      JsonNode page = client.exportRows(job, "counts", cursor);
      page.get("rows").forEach(row -> totals.add(row.get("total").asLong()));
      cursor = page.path("next_cursor").textValue();
    } while (cursor != null);
    return totals;
  }
}
