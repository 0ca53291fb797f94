package dev.braid.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.StopOutcome;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Starts a cluster and a job with a sink for each test, and stops them on request. */
abstract class StoppingJobFixture {
  static final int KEY_COUNT = 100;
  private static final TopicPartition RESULTS = new TopicPartition("results", 0);
  static final String SQL =
      """
      CREATE SOURCE events (shop VARCHAR) WITH (bootstrap_servers = '${kafka}', topic = 'events');
      CREATE MATERIALIZED VIEW shops AS SELECT shop, COUNT(*) AS n FROM events GROUP BY shop;
      CREATE SINK results FROM shops WITH (bootstrap_servers = '${kafka}', topic = 'results');
      """;

  TestCluster cluster;
  Admin admin;
  TestClient client;

  @BeforeEach
  void startJob(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    String kafka = cluster.kafka.getBootstrapServers();
    admin = Admin.create(Map.of("bootstrap.servers", kafka));
    cluster.kafka.createTopic("events", 1);
    cluster.kafka.createTopic(
        "results", 1, Map.of("cleanup.policy", "delete", "retention.ms", "-1"));
    cluster.startNodes();
    client = new TestClient(cluster.coordinators.get(0));
    TestClient.Reply reply =
        client.post(
            "/v1/jobs",
            Map.of(
                "name", "job", "sql", SQL, "parallelism", 2, "parameters", Map.of("kafka", kafka)));
    assertThat(reply.status()).as(reply.text()).isEqualTo(201);
    cluster.produceRecords(
        "events",
        0,
        IntStream.range(0, KEY_COUNT).mapToObj(index -> "{\"shop\": \"s" + index + "\"}").toList());
    TestCluster.waitUntilAsserted(() -> assertThat(readResultKeys()).hasSize(KEY_COUNT));
  }

  @AfterEach
  void closeCluster() throws IOException {
    admin.close();
    cluster.close();
  }

  /** A request can time out while the cancellation continues. */
  String cancelJob() {
    TestCluster.waitUntilAsserted(
        () -> assertThat(client.delete("/v1/jobs/job").status()).isEqualTo(200));
    return client.delete("/v1/jobs/job").text();
  }

  static CompletableFuture<Optional<StopOutcome>> startExit(Node node) {
    return CompletableFuture.supplyAsync(
        () -> node.prepareExit(Duration.ofMinutes(1)), action -> new Thread(action).start());
  }

  void deleteResults() throws Exception {
    admin.deleteRecords(Map.of(RESULTS, RecordsToDelete.beforeOffset(-1))).all().get();
  }

  Set<String> readResultKeys() {
    Set<String> keys = new HashSet<>();
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                cluster.kafka.getBootstrapServers(),
                "auto.offset.reset",
                "earliest"),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(RESULTS));
      long endOffset = consumer.endOffsets(List.of(RESULTS)).get(RESULTS);
      while (consumer.position(RESULTS) < endOffset) {
        consumer.poll(Duration.ofMillis(100)).forEach(record -> keys.add(record.key()));
      }
    }
    return keys;
  }
}
