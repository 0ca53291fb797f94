package dev.braid.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What workers commit to a job's consumer group, periodically and at a stop. */
class GroupOffsetCommitIT extends StoppingJobFixture {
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
        .map(StoppingJobFixture::startExit)
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get())
        .extractingByKey(input)
        .returns(KEY_COUNT + 1L, OffsetAndMetadata::offset);
  }

  @Test
  void newWorkersCommitTheStoredOffsetsOfACancellation() throws Exception {
    String group = client.get("/v1/jobs/job").parseJson().get("consumer_group").asText();
    String expectedField = "\"final_offsets\":[{\"partition\":0,\"offset\":" + KEY_COUNT + "}]";
    assertThat(cancelJob()).contains(expectedField);
    assertThat(client.get("/v1/jobs/job").text()).contains(expectedField);
    TopicPartition input = new TopicPartition("events", 0);

    cluster.workers.forEach(Node::close);
    cluster.workers.clear();
    admin.alterConsumerGroupOffsets(group, Map.of(input, new OffsetAndMetadata(1))).all().get();
    cluster.workers.add(
        cluster.startWorker(
            "worker-0", cluster.coordinators.stream().map(Node::getNodeAddress).toList()));

    TestCluster.waitUntilAsserted(
        () ->
            assertThat(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get())
                .extractingByKey(input)
                .returns((long) KEY_COUNT, OffsetAndMetadata::offset));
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
        .map(StoppingJobFixture::startExit)
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get())
        .extractingByKey(new TopicPartition("events", 0))
        .returns(KEY_COUNT + 1L, OffsetAndMetadata::offset);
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
}
