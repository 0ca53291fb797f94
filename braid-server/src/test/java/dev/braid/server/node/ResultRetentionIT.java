package dev.braid.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The coordinators' care for the result topic of a view whose windows expire. */
class ResultRetentionIT {
  private static final String SQL =
      """
      CREATE SOURCE events (shop VARCHAR, ts TIMESTAMP) WITH (bootstrap_servers = '${kafka}', topic = 'events');
      CREATE MATERIALIZED VIEW shops WITH (retention = '1 second') AS
      SELECT shop, window_start, COUNT(*) AS n
      FROM TUMBLE(events, ts, INTERVAL '1' SECOND) GROUP BY shop, window_start;
      CREATE SINK results FROM shops WITH (bootstrap_servers = '${kafka}', topic = 'results');
      CREATE SINK brief FROM shops WITH (bootstrap_servers = '${kafka}', topic = 'short');
      """;

  @Test
  void retentionIsExtendedAndADeletionDuringARestartIsReported(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        Admin admin =
            Admin.create(Map.of("bootstrap.servers", cluster.kafka.getBootstrapServers()))) {
      cluster.kafka.createTopic("events", 1);
      cluster.kafka.createTopic(
          "results", 1, Map.of("cleanup.policy", "compact,delete", "retention.ms", "86400000"));
      cluster.kafka.createTopic(
          "short", 1, Map.of("cleanup.policy", "compact,delete", "retention.ms", "60000"));
      cluster.startNodes();
      TestClient client = new TestClient(cluster.coordinators.get(0));
      TestClient.Reply reply =
          client.post(
              "/v1/jobs",
              Map.of(
                  "name",
                  "job",
                  "sql",
                  SQL,
                  "parallelism",
                  1,
                  "parameters",
                  Map.of("kafka", cluster.kafka.getBootstrapServers())));
      assertThat(reply.status()).as(reply.text()).isEqualTo(201);

      ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "short");
      TestCluster.waitUntilAsserted(
          () ->
              assertThat(
                      Long.parseLong(
                          admin
                              .describeConfigs(List.of(topic))
                              .all()
                              .get()
                              .get(topic)
                              .get("retention.ms")
                              .value()))
                  .isGreaterThan(180_000));

      // The first event is in this window or an earlier one.
      produceEvent(cluster);
      String rowPath =
          "/v1/jobs/job/views/shops/rows/a/" + System.currentTimeMillis() / 1000 * 1000;
      TestCluster.waitUntilAsserted(
          () -> {
            produceEvent(cluster);
            assertThat(new TestClient(cluster.workers.get(0)).get(rowPath).status()).isEqualTo(410);
          });
      TopicPartition partition = new TopicPartition("results", 0);
      long firstRowOffset = readFirstRowOffset(cluster, partition);
      cluster.restartCoordinators(
          () ->
              admin
                  .deleteRecords(
                      Map.of(partition, RecordsToDelete.beforeOffset(firstRowOffset + 1)))
                  .all()
                  .toCompletionStage()
                  .toCompletableFuture()
                  .join());

      TestCluster.waitUntilAsserted(
          () ->
              assertThat(new TestClient(cluster.coordinators.get(0)).get("/v1/jobs/job").text())
                  .contains("expired_rows_lost"));
      TestCluster.waitUntilAsserted(
          () ->
              assertThat(new TestClient(cluster.coordinators.get(0)).delete("/v1/jobs/job").text())
                  .contains("\"has_delivered_rows\":false"));
    }
  }

  @Test
  void cancellationReportsADeletionUnderWrongSettingsAfterItsWindowsHaveExpired(
      @TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        Admin admin =
            Admin.create(Map.of("bootstrap.servers", cluster.kafka.getBootstrapServers()))) {
      cluster.kafka.createTopic("events", 1);
      cluster.kafka.createTopic(
          "results", 1, Map.of("cleanup.policy", "compact,delete", "retention.ms", "86400000"));
      cluster.startNodes();
      TestClient client = new TestClient(cluster.coordinators.get(0));
      Map<String, String> parameters = Map.of("kafka", cluster.kafka.getBootstrapServers());
      TestClient.Reply reply =
          client.post(
              "/v1/jobs",
              Map.of("name", "job", "sql", SQL, "parallelism", 1, "parameters", parameters));
      assertThat(reply.status()).as(reply.text()).isEqualTo(201);
      produceUntilCurrentWindowExpires(cluster);

      AlterConfigOp change =
          new AlterConfigOp(
              new ConfigEntry("retention.bytes", "1048576"), AlterConfigOp.OpType.SET);
      admin
          .incrementalAlterConfigs(
              Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "results"), List.of(change)))
          .all()
          .get();
      admin
          .deleteRecords(Map.of(new TopicPartition("results", 0), RecordsToDelete.beforeOffset(-1)))
          .all()
          .get();
      // The topic's first remaining record must be older than a window's lifetime too.
      produceUntilCurrentWindowExpires(cluster);
      produceUntilCurrentWindowExpires(cluster);

      TestCluster.waitUntilAsserted(
          () -> assertThat(client.delete("/v1/jobs/job").status()).isEqualTo(200));
      assertThat(client.delete("/v1/jobs/job").text())
          .contains("\"has_final_checkpoint\":true", "\"has_delivered_rows\":false");
    }
  }

  /** Transaction markers, such as the topic's reservation at offset 0, precede the first row. */
  private static long readFirstRowOffset(TestCluster cluster, TopicPartition partition) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            cluster.kafka.getBootstrapServers(),
            "auto.offset.reset",
            "earliest",
            "isolation.level",
            "read_committed");
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(partition));
      List<Long> rowOffsets = new ArrayList<>();
      TestCluster.waitUntilAsserted(
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(row -> rowOffsets.add(row.offset()));
            assertThat(rowOffsets).isNotEmpty();
          });
      return rowOffsets.get(0);
    }
  }

  private static void produceUntilCurrentWindowExpires(TestCluster cluster) {
    String rowPath = "/v1/jobs/job/views/shops/rows/a/" + System.currentTimeMillis() / 1000 * 1000;
    TestCluster.waitUntilAsserted(
        () -> {
          produceEvent(cluster);
          assertThat(new TestClient(cluster.workers.get(0)).get(rowPath).status()).isEqualTo(410);
        });
  }

  private static void produceEvent(TestCluster cluster) {
    cluster.produceRecords(
        "events",
        0,
        List.of("{\"shop\": \"a\", \"ts\": %d}".formatted(System.currentTimeMillis())));
  }
}
