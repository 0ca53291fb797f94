package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each event is in 1,440 windows, so the deltas of a small backlog exceed the heap many times. */
class HoppingBacklogIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 2 --coordinators 1 --partitions 1 --worker-memory 256m --worker-threads 1");

  private static final String JOB_TEXT =
      """
      CREATE SOURCE events (ts TIMESTAMP, shop BIGINT)
      WITH (bootstrap_servers = '${kafka}', topic = 'events');
      CREATE MATERIALIZED VIEW days AS SELECT shop, window_start, COUNT(*) AS events
      FROM HOP(events, ts, INTERVAL '1' MINUTE, INTERVAL '1' DAY) GROUP BY shop, window_start;
      """;
  private static final long START_MILLIS = Instant.parse("2020-01-02T00:00:00Z").toEpochMilli();
  private static final long MINUTE_MILLIS = 60_000;
  private static final int WINDOWS_PER_EVENT = 1440;
  private static final int SHOP_COUNT = 2000;

  /** Each shop has one event in each minute. */
  private static final int MINUTE_COUNT = 12;

  @Test
  void clusterCountsEveryWindowThroughTheLossOfAWorker() throws Exception {
    String kafka = CLUSTER.readManifest().kafka();
    new Topics(kafka)
        .sendCompressedValues(
            "events", 1, SHOP_COUNT * MINUTE_COUNT, HoppingBacklogIT::formatEvent);
    BraidClient client = CLUSTER.openNodes().openClient();
    client.submitJob("hop", JOB_TEXT, Map.of("kafka", kafka), 4);
    client.waitUntilRunning("hop", Polling.TIMEOUT);
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.getJob("hop").path("records_read").asLong())
                .isGreaterThan(SHOP_COUNT));

    // The source's buffer is lost with it, so the owners beside it need a replay from Kafka.
    String sourceWorker =
        client.listTasks("hop").stream()
            .filter(task -> task.kind().equals("source"))
            .findFirst()
            .orElseThrow()
            .worker();
    CLUSTER.openNodes().findProcess(sourceWorker).orElseThrow().destroyForcibly();

    for (int shop = 0; shop < SHOP_COUNT; shop += 97) {
      List<List<Long>> keys = listWindowKeys(shop);
      Polling.waitUntilAsserted(
          () ->
              client
                  .getRows("hop", "days", keys, Duration.ofSeconds(2))
                  .forEach(HoppingBacklogIT::checkRow));
    }
    assertThat(CLUSTER.openWorkerClients()).hasSize(1);
  }

  /** A record has almost 1 MiB of deltas for each view, and these heaps allow 4 MiB. */
  @Test
  void recordWhoseDeltasExceedTheLimitIsCountedInEveryView() throws Exception {
    String kafka = CLUSTER.readManifest().kafka();
    String shop = "s".repeat(680);
    Topics topics = new Topics(kafka);
    topics.createTopic("long-keys", 1);
    topics.sendCompressedValues(
        "long-keys", 1, 3, index -> "{\"ts\":%s,\"shop\":\"%s\"}".formatted(START_MILLIS, shop));
    BraidClient client = CLUSTER.openNodes().openClient();

    client.submitJob("wide", formatWideJob(64), Map.of("kafka", kafka), 1);
    List<List<Object>> keys = List.of(List.of(shop, START_MILLIS));
    for (int index = 0; index < 64; index++) {
      String view = "days" + index;
      Polling.waitUntilAsserted(
          () ->
              assertThat(client.getRows("wide", view, keys, Duration.ofSeconds(2)))
                  .singleElement()
                  .matches(
                      result ->
                          result.status().equals("ok")
                              && result.row().get("events").asLong() == 3));
    }
    CLUSTER.getScript().runCommand("cancel", "wide", "--delete-state").expectSuccess();
    assertThat(CLUSTER.openWorkerClients()).hasSize(2);
  }

  @Test
  void runCommandPrintsEveryWindowWithASmallHeap() throws Exception {
    BraidScript braid = CLUSTER.getScript().withVariable("BRAID_JAVA_OPTIONS", "-Xmx96m");
    int shopCount = 500;
    Files.writeString(braid.directory().resolve("hop.sql"), JOB_TEXT);
    Files.write(
        braid.directory().resolve("events.jsonl"),
        IntStream.range(0, shopCount).mapToObj(HoppingBacklogIT::formatEvent).toList());
    BraidScript.Result result = braid.runCommand("run", "hop.sql", "--input", "events.jsonl");
    assertThat(result.exitCode()).as(result.errors()).isZero();
    assertThat(result.output().lines().filter(line -> line.contains("\"events\":1,")).count())
        .isEqualTo((long) shopCount * WINDOWS_PER_EVENT);
  }

  private static String formatWideJob(int viewCount) {
    String[] statements =
        JOB_TEXT
            .replace("shop BIGINT", "shop VARCHAR")
            .replace("'events'", "'long-keys'")
            .split(";", -1);
    return IntStream.range(0, viewCount)
        .mapToObj(view -> statements[1].replace("days", "days" + view))
        .collect(Collectors.joining(";", statements[0] + ";", ";"));
  }

  private static String formatEvent(int index) {
    return "{\"ts\":%s,\"shop\":%s}"
        .formatted(START_MILLIS + index / SHOP_COUNT * MINUTE_MILLIS, index % SHOP_COUNT);
  }

  private static List<List<Long>> listWindowKeys(long shop) {
    return IntStream.range(1 - WINDOWS_PER_EVENT, MINUTE_COUNT)
        .mapToObj(minute -> List.of(shop, START_MILLIS + minute * MINUTE_MILLIS))
        .toList();
  }

  private static void checkRow(KeyResult result) {
    long firstMinute = (result.key().get(1).asLong() - START_MILLIS) / MINUTE_MILLIS;
    assertThat(result.status()).isEqualTo("ok");
    assertThat(result.row().get("events").asLong())
        .as("events of %s", result.key())
        .isEqualTo(
            Math.min(MINUTE_COUNT, firstMinute + WINDOWS_PER_EVENT) - Math.max(0, firstMinute));
  }
}
