package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Records and rows near their size limits, which together are several times the heap. */
class LargeValuesIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 1 --coordinators 1 --partitions 1 --worker-memory 256m --worker-threads 2");

  private static final String JOB_FORMAT =
      """
      CREATE SOURCE notes (id BIGINT, body VARCHAR) WITH (bootstrap_servers = '${kafka}', topic = '%s');
      CREATE MATERIALIZED VIEW texts AS SELECT id, %s FROM notes GROUP BY id;
      """;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private final String kafka = CLUSTER.readManifest().kafka();
  private final Topics topics = new Topics(kafka);
  private final BraidClient client = CLUSTER.openNodes().openClient();

  @Test
  void sourcesDoNotKeepTheBuffersOfTheirLargestRecords() throws Exception {
    int partitionCount = 64;
    int bodyLength = 3_000_000;
    String record = "{\"id\":1,\"body\":\"" + "\\n".repeat(bodyLength) + "\"}";
    topics.createTopic("records", partitionCount);
    topics.sendCompressedValues("records", partitionCount, partitionCount, index -> record);
    submitJob("records", "SUM(LENGTH(body)) AS total");

    Polling.waitUntilAsserted(
        () ->
            assertThat(client.getRows("records", "texts", List.of(1), READ_TIMEOUT).get(0).row())
                .asString()
                .contains("\"total\":" + partitionCount * bodyLength + ","));
    client.cancelJob("records", true);
  }

  @Test
  void batchOfLargeRowsIsAnsweredInParts() throws Exception {
    int keyCount = 3000;
    String body = "x".repeat(16_000);
    topics.createTopic("rows", 1);
    topics.sendCompressedValues(
        "rows", 1, keyCount, index -> "{\"id\":%s,\"body\":\"%s\"}".formatted(index, body));
    submitJob(
        "rows",
        IntStream.range(0, 8)
            .mapToObj(index -> "MAX(body || '%1$s') AS text%1$s".formatted(index))
            .collect(Collectors.joining(", ")));

    List<Integer> missingKeys =
        IntStream.range(0, keyCount).boxed().collect(Collectors.toCollection(ArrayList::new));
    Polling.waitUntilAsserted(
        () -> {
          for (KeyResult result : client.getRows("rows", "texts", missingKeys, READ_TIMEOUT)) {
            if (result.row() != null) {
              assertThat(result.row().get("text7").asText()).isEqualTo(body + 7);
              missingKeys.remove(Integer.valueOf(result.key().asInt()));
            }
          }
          assertThat(missingKeys).isEmpty();
        });
    assertThat(client.getRows("rows", "texts", Collections.nCopies(10_000, "1"), READ_TIMEOUT))
        .extracting(KeyResult::status)
        .startsWith("ok")
        .endsWith("unavailable");
    client.cancelJob("rows", true);
  }

  private void submitJob(String name, String aggregates) {
    client.submitJob(name, JOB_FORMAT.formatted(name, aggregates), Map.of("kafka", kafka), 4);
    client.waitUntilRunning(name, Polling.TIMEOUT);
  }
}
