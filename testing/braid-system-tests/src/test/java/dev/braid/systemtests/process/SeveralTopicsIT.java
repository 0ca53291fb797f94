package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Json;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One source over three topics, which grow, lose a worker and are replaced one at a time. */
class SeveralTopicsIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 2 --coordinators 1 --worker-memory 512m --worker-threads 1");

  private static final String JOB_TEXT =
      """
      CREATE SOURCE events (seller VARCHAR NOT NULL, cents BIGINT)
      WITH (bootstrap_servers = '${kafka}', %s);
      CREATE MATERIALIZED VIEW sellers AS SELECT seller, SUM(cents) AS cents FROM events GROUP BY seller;
      CREATE SINK results FROM sellers WITH (bootstrap_servers = '${kafka}', topic = '%s');
      """;
  private static final String ADDED_VIEW =
      "CREATE MATERIALIZED VIEW later AS SELECT seller, SUM(cents) AS cents FROM events GROUP BY seller;";

  private record Total(long cents, long version) {
    Total addTotal(Total other) {
      return new Total(cents + other.cents, version + other.version);
    }
  }

  private final BraidScript braid = CLUSTER.getScript();
  private final Topics topics = new Topics(CLUSTER.readManifest().kafka());
  private final BraidClient client = CLUSTER.openWorkerClients().get(1);
  private final Random random = new Random(1);
  private final Map<String, Total> expectedTotals = new HashMap<>();

  /** The end offset of each partition, by {@code TOPIC-PARTITION}. */
  private final Map<String, Long> endOffsets = new TreeMap<>();

  @Test
  void everyPartitionCountsOnceThroughGrowthAKillAndAnUpdate() throws Exception {
    topics.createTopic("clicks", 2);
    topics.createTopic("carts", 1);
    writeJob("shop", "topic = 'clicks; carts; payments'", "");
    assertThat(braid.runCommand("submit", "shop.sql").expectFailure())
        .contains("topic 'payments' does not exist");
    topics.createTopic("payments", 1);
    sendEvents("clicks", 2);
    sendEvents("carts", 1);
    braid.runCommand("submit", "shop.sql", "--parallelism", "2").expectSuccess();
    waitUntilExact("shop");

    topics.setPartitionCount("carts", 2);
    sendEvents("carts", 2);
    waitUntilExact("shop");
    topics.setPartitionCount("clicks", 3);
    sendEvents("clicks", 3);
    CLUSTER.openNodes().killNode("worker-0");
    sendEvents("payments", 1);
    long invalidOffset = topics.sendValues("carts", 1, List.of("{}"))[0];
    sendEvents("carts", 2);
    waitUntilExact("shop");
    assertThat(listSources("shop"))
        .containsExactly("clicks-0", "clicks-1", "carts-0", "payments-0", "carts-1", "clicks-2");
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.getJob("shop").get("rejected_records").toString())
                .contains("\"topic\":\"carts\",\"partition\":1,\"offset\":" + invalidOffset));
    assertThat(braid.runCommand("status", "shop").expectSuccess()).contains("carts:1");

    writeJob("shop", "topic = 'clicks;carts'", "");
    assertThat(braid.runCommand("submit", "--update", "shop.sql").expectFailure())
        .contains("on topic 'clicks;carts;payments'");
    writeJob("shop", "topic = 'clicks;carts;payments', start_from = 'latest'", ADDED_VIEW);
    braid.runCommand("submit", "--update", "shop.sql").expectSuccess();
    Map<String, Total> earlierTotals = Map.copyOf(expectedTotals);
    expectedTotals.clear();
    sendEvents("clicks", 3);
    sendEvents("carts", 2);
    waitForRows("shop", "later");
    earlierTotals.forEach((seller, total) -> expectedTotals.merge(seller, total, Total::addTotal));
    waitUntilExact("shop");

    String group = "braid-" + client.listTasks("shop").get(0).storagePrefix().split("/", -1)[1];
    client.cancelJob("shop", false);
    Polling.waitUntilAsserted(() -> assertThat(readGroupOffsets(group)).isEqualTo(endOffsets));
    client.cancelJob("shop", true);
  }

  @Test
  void replacedTopicContinuesAtItsStatedOffsetsAndTheOthersAtTheirOwn() throws Exception {
    topics.createTopic("views", 1);
    topics.createTopic("orders", 2);
    writeJob("site", "topic = 'views;orders'", "");
    braid.runCommand("submit", "site.sql", "--parallelism", "2").expectSuccess();
    topics.setPartitionCount("views", 2);
    sendEvents("views", 2);
    sendEvents("orders", 2);
    waitUntilExact("site");

    topics.deleteTopic("orders");
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.listTasks("site"))
                .filteredOn(task -> task.state().equals("failed"))
                .extracting(task -> task.id())
                .containsExactly("source-1", "source-2"));
    sendEvents("views", 2);
    waitUntilExact("site");
    topics.createTopic("orders", 1);
    assertThat(repairJob("earliest").expectFailure())
        .contains("'orders' has 1 partitions, but the job needs at least 2");
    topics.setPartitionCount("orders", 2);
    topics.sendValues("orders", 1, List.of("{\"seller\":\"hot\"}"));
    sendEvents("orders", 2);
    assertThat(repairJob("views:0=0").expectFailure()).contains("[orders], but has 'views'");
    assertThat(repairJob("0=0").expectFailure()).contains("for partition 1 of topic 'orders'");
    assertThat(repairJob("0=0,orders:1=1").expectSuccess())
        .contains("orders:1")
        .doesNotContain("views");
    sendEvents("views", 2);
    waitUntilExact("site");
    assertThat(client.listTasks("site").get(0).epoch()).isOne();

    client.cancelJob("site", false);
    topics.createTopic("new-views", 3);
    topics.sendValues("new-views", 2, List.of("{\"seller\":\"hot\"}"));
    sendEvents("new-views", 3);
    sendEvents("orders", 2);
    writeJob("next", "topic = 'orders;new-views'", "");
    assertThat(
            braid
                .runCommand(
                    "submit next.sql --from site --accept-loss --resume-from earliest".split(" "))
                .expectFailure())
        .contains("topic 'orders' must stay in position 2");
    writeJob("next", "topic = 'new-views;orders'", "");
    String submit = "submit next.sql --from site --accept-loss --resume-from 0=0,1=0,new-views:2=1";
    assertThat(braid.runCommand(submit.split(" ")).expectSuccess())
        .contains("the former topic's partition 0, unless topic 'new-views'");
    waitUntilExact("next");
    assertThat(listSources("next"))
        .containsExactly("new-views-0", "orders-0", "orders-1", "new-views-1", "new-views-2");
    client.cancelJob("next", true);
    client.cancelJob("site", true);
  }

  private BraidScript.Result repairJob(String offsets) {
    return braid.runCommand("repair", "site", "--accept-loss", "--resume-from", offsets);
  }

  private void writeJob(String name, String sourceOptions, String suffix) throws IOException {
    Files.writeString(
        braid.directory().resolve(name + ".sql"),
        JOB_TEXT.formatted(sourceOptions, name + "-results") + suffix);
  }

  /** Each partition gets another number of events, so that no two have the same offsets. */
  private void sendEvents(String topic, int partitionCount) throws Exception {
    for (int partition = 0; partition < partitionCount; partition++) {
      List<String> values = new ArrayList<>();
      for (int count = random.nextInt(5_000, 15_000); count > 0; count--) {
        String seller = random.nextBoolean() ? "hot" : "s" + random.nextInt(200);
        int cents = random.nextInt(-1_000, 100_000);
        values.add("{\"seller\":\"%s\",\"cents\":%d}".formatted(seller, cents));
        expectedTotals.merge(seller, new Total(cents, 1), Total::addTotal);
      }
      long[] offsets = topics.sendValues(topic, partition, values);
      endOffsets.put(topic + "-" + partition, offsets[offsets.length - 1] + 1);
    }
  }

  private void waitUntilExact(String job) {
    waitForRows(job, "sellers");
    Polling.waitUntilAsserted(
        () -> {
          Map<String, Total> totals = new HashMap<>();
          for (var record : topics.readRecords(job + "-results")) {
            Total total = parseTotal(parseJson(record.value()));
            Total previous = totals.put(record.key(), total);
            assertThat(total.version).isGreaterThan(previous == null ? 0 : previous.version);
          }
          assertThat(totals).isEqualTo(expectedTotals);
        });
  }

  private void waitForRows(String job, String view) {
    Polling.waitUntilAsserted(
        () -> {
          Map<String, Total> totals = new HashMap<>();
          for (KeyResult result :
              client.getRows(
                  job, view, List.copyOf(expectedTotals.keySet()), Duration.ofSeconds(1))) {
            totals.put(
                result.key().asText(), result.row() == null ? null : parseTotal(result.row()));
          }
          assertThat(totals).isEqualTo(expectedTotals);
        });
  }

  private List<String> listSources(String job) {
    return client.getTasks(job).findParents("topic").stream()
        .map(task -> task.get("topic").asText() + "-" + task.get("partition"))
        .toList();
  }

  private Map<String, Long> readGroupOffsets(String group) {
    Map<String, Long> offsets = new TreeMap<>();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", topics.kafka()))) {
      admin
          .listConsumerGroupOffsets(group)
          .partitionsToOffsetAndMetadata()
          .toCompletionStage()
          .toCompletableFuture()
          .join()
          .forEach((partition, committed) -> offsets.put(partition.toString(), committed.offset()));
    }
    return offsets;
  }

  private static Total parseTotal(JsonNode row) {
    return new Total(row.get("cents").asLong(), row.get("version").asLong());
  }

  private static JsonNode parseJson(String json) {
    try {
      return Json.MAPPER.readTree(json);
    } catch (IOException failure) {
      throw new AssertionError(json, failure);
    }
  }
}
