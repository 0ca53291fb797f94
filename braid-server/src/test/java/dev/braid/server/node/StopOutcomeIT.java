package dev.braid.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.braid.core.control.StopOutcome;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a stop leaves in a job's result topic and consumer group. */
class StopOutcomeIT {
  private static final int KEY_COUNT = 100;
  private static final TopicPartition RESULTS = new TopicPartition("results", 0);
  private static final String SQL =
      """
      CREATE SOURCE events (shop VARCHAR) WITH (bootstrap_servers = '${kafka}', topic = 'events');
      CREATE MATERIALIZED VIEW shops AS SELECT shop, COUNT(*) AS n FROM events GROUP BY shop;
      CREATE SINK results FROM shops WITH (bootstrap_servers = '${kafka}', topic = 'results');
      """;

  private TestCluster cluster;
  private Admin admin;
  private TestClient client;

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

  @Test
  void cancellationWritesDeletedRowsAgain() throws Exception {
    deleteResults();

    assertThat(cancelJob()).contains("\"has_delivered_rows\":true");
    assertThat(readResultKeys()).hasSize(KEY_COUNT);
  }

  @Test
  void cancellationDoesNotWaitForAnotherJobsKafka(@TempDir Path directory) throws Exception {
    blockTopicCheckOfAnotherJob(directory);
    deleteResults();

    assertThat(cancelJob()).contains("\"has_delivered_rows\":true");
    assertThat(readResultKeys()).hasSize(KEY_COUNT);
  }

  @Test
  void cancellationReportsRowsThatTheTopicsRetentionDeletes() throws Exception {
    AlterConfigOp change =
        new AlterConfigOp(new ConfigEntry("retention.ms", "1000"), AlterConfigOp.OpType.SET);
    admin
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "results"), List.of(change)))
        .all()
        .get();
    deleteResults();

    assertThat(cancelJob())
        .contains("\"has_final_checkpoint\":true", "\"has_delivered_rows\":false");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shutdownWritesDeletedRowsAgain(boolean stopsWorkers) throws Exception {
    deleteResults();

    List<CompletableFuture<Optional<StopOutcome>>> exits =
        (stopsWorkers ? cluster.workers : cluster.coordinators)
            .stream().map(StopOutcomeIT::startExit).toList();

    assertThat(exits.stream().flatMap(exit -> exit.join().stream()))
        .containsOnly(StopOutcome.COMPLETE);
    assertThat(readResultKeys()).hasSize(KEY_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exitingWorkersCommitTheFinalOffsetsOfAJobWithAnAddedView(boolean cancelsJob)
      throws Exception {
    String sql =
        SQL
            + "CREATE MATERIALIZED VIEW added AS SELECT shop, COUNT(*) AS n FROM events GROUP BY shop;";
    TestClient.Reply reply =
        client.put(
            "/v1/jobs/job",
            Map.of("sql", sql, "parameters", Map.of("kafka", cluster.kafka.getBootstrapServers())));
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    String group = client.get("/v1/jobs/job").parseJson().get("consumer_group").asText();
    // Kafka creates its offsets topic at the first request, which can outlast a worker's last
    // commit.
    admin.listConsumerGroupOffsets(group).all().get();
    cluster.produceRecords("events", 0, List.of("{\"shop\": \"last\"}"));
    TestClient reader = new TestClient(cluster.workers.get(0));
    TestCluster.waitUntilAsserted(
        () -> assertThat(reader.get("/v1/jobs/job/views/added/rows/last").status()).isEqualTo(200));
    TopicPartition input = new TopicPartition("events", 0);
    if (cancelsJob) {
      assertThat(cancelJob()).contains("\"has_final_checkpoint\":true");
      // The group has this offset if its commit has preceded that of the added view.
      admin.alterConsumerGroupOffsets(group, Map.of(input, new OffsetAndMetadata(0))).all().get();
    }

    cluster.workers.stream()
        .map(StopOutcomeIT::startExit)
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get())
        .extractingByKey(input)
        .returns(KEY_COUNT + 1L, OffsetAndMetadata::offset);
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, COMPLETE",
    "true, false, UNDELIVERED_ROWS",
    "true, true, UNDELIVERED_ROWS"
  })
  void shutdownReportsATopicThatWasDeletedAfterTheWorkersExit(
      boolean deletesTopic, boolean recreatesTopic, StopOutcome expectedOutcome) throws Exception {
    assertThat(runExits(cluster.workers)).containsOnly(StopOutcome.COMPLETE);
    while (!cluster.workers.isEmpty()) {
      cluster.workers.remove(0).close();
    }
    if (deletesTopic) {
      admin.deleteTopics(List.of("results")).all().get();
    }
    // The workers' shutdown request expires after 1 s.
    Thread.sleep(3000);
    if (recreatesTopic) {
      cluster.kafka.createTopic("results", 1, Map.of("cleanup.policy", "compact"));
    }

    assertThat(runExits(cluster.coordinators)).containsOnly(expectedOutcome);
  }

  @Test
  void lastCommitOfOffsetsDoesNotWaitForOtherJobsKafka(@TempDir Path directory) throws Exception {
    try (TestCluster other = new TestCluster(directory)) {
      other.kafka.createTopic("events", 2 * cluster.workers.size());
      for (int index = 0; index < 6; index++) {
        submitJobWithoutSink("other" + index, other.kafka.getBootstrapServers());
      }
      submitJobWithoutSink("recent", cluster.kafka.getBootstrapServers());
    }
    String group = client.get("/v1/jobs/recent").parseJson().get("consumer_group").asText();
    admin.listConsumerGroupOffsets(group).all().get();
    cluster.produceRecords("events", 0, List.of("{\"shop\": \"last\"}"));
    TestClient reader = new TestClient(cluster.workers.get(0));
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(reader.get("/v1/jobs/recent/views/shops/rows/last").status())
                .isEqualTo(200));

    cluster.workers.stream()
        .map(StopOutcomeIT::startExit)
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get())
        .extractingByKey(new TopicPartition("events", 0))
        .returns(KEY_COUNT + 1L, OffsetAndMetadata::offset);
  }

  @Test
  void periodicTopicCheckDoesNotWaitForAnotherJobsKafka(@TempDir Path directory) throws Exception {
    blockTopicCheckOfAnotherJob(directory);
    deleteResults();

    TestCluster.waitUntilAsserted(() -> assertThat(readResultKeys()).hasSize(KEY_COUNT));
  }

  @Test
  void periodicCommitOfOffsetsDoesNotWaitForOtherJobsKafka(@TempDir Path directory)
      throws Exception {
    try (TestCluster other = new TestCluster(directory)) {
      other.kafka.createTopic("events", 2 * cluster.workers.size());
      for (int index = 0; index < 16; index++) {
        submitJobWithoutSink("other" + index, other.kafka.getBootstrapServers());
      }
      submitJobWithoutSink("recent", cluster.kafka.getBootstrapServers());
    }
    String group = client.get("/v1/jobs/recent").parseJson().get("consumer_group").asText();

    TopicPartition input = new TopicPartition("events", 0);
    OffsetAndMetadata marker = new OffsetAndMetadata(777_777);
    admin.alterConsumerGroupOffsets(group, Map.of(input, marker)).all().get();

    TestCluster.waitUntilAsserted(
        () ->
            assertThat(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get())
                .containsKey(input)
                .doesNotContainValue(marker));
  }

  private void blockTopicCheckOfAnotherJob(Path directory) throws Exception {
    try (TestCluster other = new TestCluster(directory)) {
      other.kafka.createTopic("events", 1);
      StringBuilder sql = new StringBuilder(SQL);
      for (int index = 0; index < 32; index++) {
        sql.append(
            "CREATE SINK s%d FROM shops WITH (bootstrap_servers = '${kafka}', topic = 's%d');"
                .formatted(index, index));
      }
      Map<String, String> parameters = Map.of("kafka", other.kafka.getBootstrapServers());
      TestClient.Reply reply =
          client.post(
              "/v1/jobs",
              Map.of(
                  "name",
                  "other",
                  "sql",
                  sql.toString(),
                  "parallelism",
                  1,
                  "parameters",
                  parameters));
      assertThat(reply.status()).as(reply.text()).isEqualTo(201);
    }
    // The check of a healthy topic is shorter.
    await()
        .atMost(Duration.ofMinutes(1))
        .during(Duration.ofSeconds(3))
        .untilAsserted(
            () ->
                assertThat(Thread.getAllStackTraces().entrySet())
                    .filteredOn(entry -> entry.getKey().getName().contains("-result-topics"))
                    .filteredOn(
                        entry ->
                            Arrays.stream(entry.getValue())
                                .anyMatch(frame -> frame.getMethodName().equals("checkTopic")))
                    .hasSizeGreaterThanOrEqualTo(cluster.coordinators.size()));
  }

  private void submitJobWithoutSink(String name, String bootstrapServers) {
    String sql = SQL.substring(0, SQL.indexOf("CREATE SINK")).replace("${kafka}", bootstrapServers);
    TestClient.Reply reply =
        client.post("/v1/jobs", Map.of("name", name, "sql", sql, "parallelism", 1));
    assertThat(reply.status()).as(reply.text()).isEqualTo(201);
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(client.get("/v1/jobs/" + name).parseJson().get("state").asText())
                .isEqualTo("running"));
  }

  /** A request can time out while the cancellation continues. */
  private String cancelJob() {
    TestCluster.waitUntilAsserted(
        () -> assertThat(client.delete("/v1/jobs/job").status()).isEqualTo(200));
    return client.delete("/v1/jobs/job").text();
  }

  private static CompletableFuture<Optional<StopOutcome>> startExit(Node node) {
    return CompletableFuture.supplyAsync(
        () -> node.prepareExit(Duration.ofMinutes(1)), action -> new Thread(action).start());
  }

  private static List<StopOutcome> runExits(List<Node> nodes) {
    List<CompletableFuture<Optional<StopOutcome>>> exits =
        nodes.stream().map(StopOutcomeIT::startExit).toList();
    return exits.stream().flatMap(exit -> exit.join().stream()).toList();
  }

  private void deleteResults() throws Exception {
    admin.deleteRecords(Map.of(RESULTS, RecordsToDelete.beforeOffset(-1))).all().get();
  }

  private Set<String> readResultKeys() {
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
