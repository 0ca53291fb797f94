package dev.braid.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks of a result topic while another job's Kafka cluster is unreachable. */
class BlockedTopicCheckIT extends StoppingJobFixture {
  @Test
  void cancellationDoesNotWaitForAnotherJobsKafka(@TempDir Path directory) throws Exception {
    blockTopicCheckOfAnotherJob(directory);
    deleteResults();

    assertThat(cancelJob()).contains("\"has_delivered_rows\":true");
    assertThat(readResultKeys()).hasSize(KEY_COUNT);
  }

  @Test
  void periodicTopicCheckDoesNotWaitForAnotherJobsKafka(@TempDir Path directory) throws Exception {
    blockTopicCheckOfAnotherJob(directory);
    deleteResults();

    TestCluster.waitUntilAsserted(() -> assertThat(readResultKeys()).hasSize(KEY_COUNT));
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
}
